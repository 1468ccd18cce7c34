//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	originIPv6         = "2001:db8:1::2"
	networkStateScript = "ip rule; ip -6 rule; ip route show table all; nft list ruleset; cat /etc/resolv.conf"
	sshCommand         = "ssh -F /dev/null -o LogLevel=error -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null"
	addressScript      = "curl -fsS http://origin.test:8000/"
)

// tunDeployment has a dual-stack user, whose DNS server is on the user's own link.
type tunDeployment struct {
	*deployment
	user publicHost
}

// addIPv6 gives h the address 2001:db8:INDEX::2.
func (n *topology) addIPv6(h publicHost, index int) {
	n.router.runScript("ip address add 2001:db8:%d::1/64 dev $(ip -o route get %s | cut -d ' ' -f 3)", index, h.ip)
	h.runScript("ip address add 2001:db8:%d::2/64 dev wan; ip route add default via 2001:db8:%[1]d::1", index)
}

func skipWithoutTUN(t *testing.T) {
	if _, err := os.Stat("/dev/net/tun"); err != nil {
		t.Skip(err)
	}
}

func newTUNDeployment(t *testing.T, regions ...string) *tunDeployment {
	skipWithoutPrograms(t, "dig", "ssh", "tcpdump", "chromium", "pgrep")
	skipWithoutTUN(t)
	d := &tunDeployment{deployment: newDeployment(newTopology(t))}
	routedOrigin := d.addPublicHost()
	addresses := map[string][]netip.Addr{"origin.test.": {d.origin.ip, netip.MustParseAddr(originIPv6)}, "routed.test.": {routedOrigin.ip}}
	d.nameServer = d.origin.ip
	d.origin.startNameServer(addresses)
	d.addIPv6(d.origin, 1)
	d.origin.startDiagnosticOrigin()
	routedOrigin.startDiagnosticOrigin()
	for index, region := range regions {
		d.addIPv6(d.addGateway(region, fmt.Sprintf("--egress-allow %s,%s", originIPv6, routedOrigin.ip)).publicHost, 3+index)
	}
	d.startPublicRelays(4 * len(regions))
	d.user = d.addPublicHost()
	d.addIPv6(d.user, 2)
	publicHost{d.router, d.user.ip.Prev()}.startNameServer(addresses)
	d.user.setNameServer(d.user.ip.Prev())
	d.user.environment = []string{"LIRRA_INVITATION=" + d.operator.runScript("lirra network invite alice")}
	return d
}

func (d *tunDeployment) startTunnel(flags string) *process {
	sender := d.user.startProcess("lirra sender --tun %s", flags)
	d.user.waitForOutput(statusScript, readyField)
	return sender
}

// startLeakCapture records the packets on the user's link that are DNS or go to the origin.
// The returned function requires that there were none, and that the capture sees one after unblock.
func (d *tunDeployment) startLeakCapture() func(unblock func()) {
	capture := d.user.startProcess("tcpdump -Z root -n -l --immediate-mode -i wan 'port 53 or host %s or host %s'", d.origin.ip, originIPv6)
	d.user.waitForOutput("cat "+capture.logPath, "listening on")
	return func(unblock func()) {
		if log := capture.readLog(); strings.Contains(log, " > ") {
			d.t.Fatalf("packets left outside the tunnel:\n%s", log)
		}
		unblock()
		requireText(d.t, d.user.runScript(addressScript+" -4"), d.user.ip.String())
		d.user.waitForOutput("cat "+capture.logPath, " > ")
	}
}

func TestTUNCarriesUnconfiguredPrograms(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.origin.startSSHServer()
	d.origin.startUDPEcho(d.origin.getAddress(5300))
	d.origin.startUDPEcho(netip.MustParseAddrPort("[" + originIPv6 + "]:5300"))
	localURL, gatewayIP := d.router.startOrigin(d.user.ip.Prev().String()+":80"), d.gateways[0].ip.String()
	d.user.runScript("echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter; ip route add 128.0.0.0/1 via %s", d.user.ip.Prev())
	originalState, checkLeaks, sender := d.user.runScript(networkStateScript), d.startLeakCapture(), d.startTunnel("")

	for script, expected := range map[string]string{
		addressScript + " -4":                    gatewayIP,
		addressScript + " -6":                    "2001:db8:3::2",
		"curl -fsS " + localURL:                  "Hello",
		"dig +short origin.test":                 d.origin.ip.String(),
		"dig +short +tcp origin.test AAAA":       originIPv6,
		"dig +noedns origin.test TXT":            "Truncated, retrying",
		"dig +short origin.test TXT":             `"text" "text"`,
		"dig origin.test":                        "EDNS: version: 0",
		"dig unknown.test":                       "NXDOMAIN",
		"dig +short @origin.test -4 origin.test": d.origin.ip.String(),
		sshCommand + " -4 origin.test address":   gatewayIP,
	} {
		requireText(t, d.user.runScript("%s", script), expected)
	}
	response, err := (&http.Client{Transport: &http.Transport{DialContext: d.user.dialAddress, DisableKeepAlives: true}}).Get(d.buildURL("2MB"))
	requireSuccess(t, err)
	requireSuccess(t, verifyPayload(response))
	for _, ip := range []string{d.origin.ip.String(), originIPv6} {
		d.user.checkUDPEcho(net.JoinHostPort(ip, "5300"))
		for port, expected := range map[string][]error{"81": {syscall.ECONNREFUSED}, "25": {syscall.EHOSTUNREACH, syscall.EACCES}} {
			if _, err := d.user.dialAddress(t.Context(), "tcp", net.JoinHostPort(ip, port)); !slices.ContainsFunc(expected, func(other error) bool { return errors.Is(err, other) }) {
				t.Errorf("connecting returned %v, expected %v", err, expected)
			}
		}
	}
	if page := d.user.loadPage("chromium", "http://origin.test:8000/candidates"); !strings.Contains(page, gatewayIP) || strings.Contains(page, d.user.ip.String()) {
		t.Errorf("WebRTC must report the gateway's address and not the user's:\n%s", page)
	}
	d.user.requireFailure("curl -sS --max-time 1 --interface wan telnet://" + d.user.ip.Prev().String() + ":53")
	d.user.requireFailure("lirra sender restore-network", "a running sender")

	checkLeaks(sender.stopGracefully)
	if state := d.user.runScript(networkStateScript); state != originalState {
		t.Errorf("the network configuration is\n%s\nexpected\n%s", state, originalState)
	}
}

func TestTUNFollowsDomainRoutes(t *testing.T) {
	d := newTUNDeployment(t, "eu", "us")
	d.startTunnel("--route origin.test=eu --route routed.test=us")
	for index, name := range []string{"origin.test", "routed.test"} {
		requireText(t, d.user.runScript("curl -4 -fsS http://%s:8000/", name), d.gateways[index].ip.String())
		requireText(t, d.user.loadPage("chromium", "http://"+name+":8000/candidates"), d.gateways[index].ip.String())
	}
}

// openSilentConnections returns an IPv4 and an IPv6 connection that wait for the rest of a response.
func (d *tunDeployment) openSilentConnections() (conns []net.Conn) {
	for _, ip := range []string{d.origin.ip.String(), originIPv6} {
		conn, err := d.user.dialAddress(d.t.Context(), "tcp", net.JoinHostPort(ip, "8000"))
		requireSuccess(d.t, err)
		d.t.Cleanup(func() { _ = conn.Close() })
		_, writeError := io.WriteString(conn, "GET /stall HTTP/1.0\r\n\r\n")
		_, readError := conn.Read(make([]byte, 1))
		requireSuccess(d.t, errors.Join(writeError, readError, conn.(*net.TCPConn).SetKeepAlive(false)))
		conns = append(conns, conn)
	}
	return conns
}

func requireReadError(t *testing.T, conns []net.Conn, expected error) {
	t.Helper()
	for _, conn := range conns {
		_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
		if _, err := io.ReadAll(conn); !errors.Is(err, expected) {
			t.Errorf("read from %s ended with %v, expected %v", conn.RemoteAddr(), err, expected)
		}
	}
}

func TestTUNBlocksTrafficAndResetsFlowsAfterSIGKILL(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	checkLeaks, sender := d.startLeakCapture(), d.startTunnel("")
	checkBlocked := func() {
		for _, script := range []string{"dig +time=1 +tries=1 origin.test", "curl -m 1 " + d.origin.ip.String(), "curl -m 1 [" + originIPv6 + "]:8000"} {
			d.user.requireFailure(script)
		}
	}
	conns := d.openSilentConnections()
	d.user.runScript("kill -KILL $(pgrep -P %d)", sender.command.Process.Pid)
	requireText(t, d.user.runScript(addressScript), "client")
	sender.sendSignal(syscall.SIGKILL)
	requireReadError(t, conns, syscall.ECONNRESET)
	checkBlocked()
	d.user.waitForOutput("ip link show lirra0 2>&1", "does not exist")
	d.user.requireFailure("lirra sender --tun --invitation wrong", "the invitation must")
	d.user.requireFailure("lirra sender --tun --udp-listen "+d.origin.getAddress(7000).String(), "stays blocked")
	checkBlocked()

	sender = d.startTunnel("")
	conns = d.openSilentConnections()
	d.user.runScript("kill -STOP %d; kill -KILL $(pgrep -P %[1]d); sleep 0.2; kill -KILL %[1]d", sender.command.Process.Pid)
	checkBlocked()
	checkLeaks(func() { d.user.runScript("lirra sender restore-network") })
	requireReadError(t, conns, syscall.ECONNABORTED)
}

func TestDocumentedChromiumCommandHidesTheUsersAddress(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.startProcess("lirra sender")
	d.user.waitForOutput(statusScript, readyField)
	const url = "http://origin.test:8000/candidates"
	commandLine, checkLeaks := regexp.MustCompile("`(chromium [^`]+)`").FindStringSubmatch(readRepositoryFile(t, "docs/user-guide.md"))[1], d.startLeakCapture()
	if page := d.user.loadPage(commandLine, url); !strings.Contains(page, "gathering complete") || strings.Contains(page, d.user.ip.String()) {
		t.Errorf("WebRTC must finish without the user's address:\n%s", page)
	}
	checkLeaks(func() {
		requireText(t, d.user.loadPage("chromium --proxy-server=socks5://"+defaultProxyAddress, url), d.user.ip.String())
	})
}

func TestTUNSlowConnectIsNoRoundTripSample(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.startTunnel("")
	// The origin ignores two SYNs, so the application retransmits its own.
	d.origin.runScript(`nft 'add table ip slow; add chain ip slow input { type filter hook input priority 0; }; add rule ip slow input tcp dport 80 numgen inc mod 1000 < 2 drop'`)
	conn, err := d.user.dialAddress(t.Context(), "tcp", d.origin.getAddress(80).String())
	requireSuccess(t, err)
	defer conn.Close()
	file, err := conn.(*net.TCPConn).File()
	requireSuccess(t, err)
	defer file.Close()
	info, err := unix.GetsockoptTCPInfo(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_INFO)
	requireSuccess(t, err)
	if info.Rtt != 0 {
		t.Errorf("the application's TCP has a round-trip time of %d us, expected no sample", info.Rtt)
	}
}
