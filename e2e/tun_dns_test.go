//go:build linux

package e2e

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"lirra.example/lirra/internal/testing/knownbug"
)

// startZoneServer answers over UDP and TCP with the matching records, or else with the SOA records. It ignores names below silent.test.
func (h publicHost) startZoneServer(zone ...string) {
	handler := dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
		response, question := new(dns.Msg).SetReply(query), query.Question[0]
		response.RecursionAvailable = true
		for _, line := range zone {
			if record, _ := dns.NewRR(line); record.Header().Name == question.Name && record.Header().Rrtype == question.Qtype {
				response.Answer = append(response.Answer, record)
			} else if record.Header().Rrtype == dns.TypeSOA {
				response.Ns = append(response.Ns, record)
			}
		}
		if !dns.IsSubDomain("silent.test.", question.Name) {
			_ = writer.WriteMsg(response)
		}
	})
	socket, listener := h.listenUDP(h.getAddress(53).String()), h.listenTCP(h.getAddress(53).String())
	go func() { _ = dns.ActivateAndServe(listener, nil, handler) }()
	go func() { _ = dns.ActivateAndServe(nil, socket, handler) }()
}

// newZoneDeployment gives the gateways a name server with zone, in which ORIGIN stands for the origin's address.
func newZoneDeployment(t *testing.T, zone string, regions ...string) *tunDeployment {
	d := newTUNDeployment(t)
	server := d.addPublicHost()
	server.startZoneServer(strings.Split(strings.ReplaceAll(zone, "ORIGIN", d.origin.ip.String()), "\n")...)
	d.nameServer = server.ip
	for _, region := range regions {
		d.addGateway(region, "")
	}
	d.startPublicRelays(4 * len(regions))
	return d
}

func TestTUNAnswersForALinkLocalNameServer(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.writeFile("resolv.conf", "nameserver fe80::1%wan\n")
	checkLeaks, sender := d.startLeakCapture(), d.startTunnel("")
	for _, script := range []string{"getent ahostsv4 origin.test", "dig +short +tcp origin.test"} {
		requireText(t, d.user.runScript("%s", script), d.origin.ip.String())
	}
	port := d.user.runScript(`nft list table inet lirra | grep 'udp dport 53 dnat' | grep -oE '[0-9]+$'`)
	requireText(t, d.user.runScript("dig +short -p %s @2001:db8:2::2 origin.test", port), d.origin.ip.String())
	d.router.requireFailure("dig +time=1 +tries=1 -p " + port + " @2001:db8:2::2 origin.test")
	d.user.setNameServer(d.user.ip.Prev())
	checkLeaks(sender.stopGracefully)
}

// boundQueryScript prints the address of origin.test from the server in its argument, once for each way to bind a socket to an interface.
const boundQueryScript = `
import socket, struct, sys
IP_UNICAST_IF = 50
query = struct.pack(">6H", 1, 0x100, 1, 0, 0, 0) + b"\6origin\4test\0\0\1\0\1"
by_name = socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"wan"
by_index = socket.IPPROTO_IP, IP_UNICAST_IF, struct.pack(">I", socket.if_nametoindex("wan"))
for kind, option, prefix in (socket.SOCK_DGRAM, by_name, b""), (socket.SOCK_DGRAM, by_index, b""), (socket.SOCK_STREAM, by_name, struct.pack(">H", len(query))):
    client = socket.socket(type=kind)
    client.settimeout(20)
    client.setsockopt(*option)
    client.connect((sys.argv[1], 53))
    client.send(prefix + query)
    print(socket.inet_ntoa(client.recv(512)[-4:]))
`

func TestTUNAnswersALocalCacheThatBindsItsQueries(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.writeFile("resolv.conf", "nameserver 127.0.0.1\n")
	d.user.writeFile("query.py", boundQueryScript)
	checkLeaks, sender := d.startLeakCapture(), d.startTunnel("")
	if output := d.user.runScript("python3 query.py 192.168.77.1"); strings.Count(output, d.origin.ip.String()) != 3 {
		t.Errorf("got %q, expected %s three times", output, d.origin.ip)
	}
	d.user.setNameServer(d.user.ip.Prev())
	checkLeaks(sender.stopGracefully)
}

func TestTUNRedirectsASocketOnlyWhileItRuns(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.writeFile("resolv.conf", "nameserver fe80::1%wan\n")
	for range 2 {
		sender := d.startTunnel("")
		requireText(t, d.user.runScript("dig +short -b '::#5000' origin.test"), d.origin.ip.String())
		sender.stopGracefully()
		if entries := d.user.runScript("conntrack -L -f ipv6 -p udp --dport 53 2>/dev/null"); entries != "" {
			t.Fatalf("the redirection remains: %s", entries)
		}
	}
}

func TestTUNRedirectsASocketThatSentAQueryWithoutTheRules(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.writeFile("resolv.conf", "nameserver fe80::1%wan\n")
	sender := d.startTunnel("")
	sender.sendSignal(syscall.SIGSTOP)
	d.user.runScript("nft 'flush ruleset; table inet filter { chain rules { type filter hook input priority 0; ct state invalid drop; }; }'")
	d.user.requireFailure("dig +time=1 +tries=1 -b '::#5000' origin.test")
	sender.sendSignal(syscall.SIGCONT)
	d.user.waitForOutput("dig +short +time=1 +tries=1 -b '::#5000' origin.test", d.origin.ip.String())
}

func TestTUNBlocksABoundQueryWhileItsRulesAreMissing(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.writeFile("query.py", boundQueryScript)
	d.startTunnel("").sendSignal(syscall.SIGSTOP)
	d.user.runScript("nft flush ruleset")
	if output, _ := d.user.tryScript(fmt.Sprint("python3 query.py ", d.user.ip.Prev())); output != "" {
		t.Errorf("the local server answered %s", output)
	}
}

// checkNAT64BehindALocalCache lists the cache's server in the directory of dnsmasq, under fileName.
func checkNAT64BehindALocalCache(t *testing.T, fileName string) {
	skipWithoutTUN(t)
	d := newNAT64Deployment(t)
	d.startPublicRelays(3)
	d.router.startDNS64Server(synthesizedAddress)
	user := d.createHost()
	server := netip.AddrPortFrom(netip.MustParseAddr(d.addIPv6Link(user)).Prev(), 53)
	user.serveUDP("127.0.0.53:53", func(query []byte, _ netip.AddrPort) []byte {
		conn, err := user.dialAddress(t.Context(), "udp", server.String())
		if err != nil {
			return nil
		}
		defer conn.Close()
		response := make([]byte, dns.MinMsgSize)
		_, _ = conn.Write(query)
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		size, _ := conn.Read(response) // The client repeats a query that fails.
		return response[:size]
	})
	user.setNameServer(netip.MustParseAddr("127.0.0.53"))
	user.namespaceSetup += fmt.Sprintf("mount -t tmpfs tmpfs /run; mkdir /run/dnsmasq; echo nameserver %s >/run/dnsmasq/%s; ", server.Addr(), fileName)
	d.startSender(user, "--tun")
	requireSuccess(t, d.downloadPayload(user, "100kB"))
}

func TestTUNFindsTheNAT64PrefixBehindALocalCache(t *testing.T) {
	checkNAT64BehindALocalCache(t, "resolv.conf")
}

func TestTUNFindsTheNAT64PrefixBehindACacheWithAnUnlistedServer(t *testing.T) {
	markParallel(t)
	knownbug.ExpectFailure(t, "adapter-5", "cannot fetch the manifest", func(t *testing.T) { checkNAT64BehindALocalCache(t, "other.conf") })
}

func TestTUNDoesNotAnswerForACommentedNameServer(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	server := d.addPublicHost()
	d.user.writeFile("resolv.conf", fmt.Sprintf("#nameserver %s\nnameserver %s # not %[1]s\n", server.ip, d.user.ip.Prev()))
	d.startTunnel("")
	// The gateway's policy denies the server, so any answer would be the gateway's.
	d.user.requireFailure(fmt.Sprintf("dig +time=1 +tries=1 @%s origin.test", server.ip))
	requireText(t, d.user.runScript("dig +short origin.test"), d.origin.ip.String())
}

func TestTUNRoutesFollowEveryKindOfAnswer(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{"hint": "dig routed.test HTTPS", "tcp": "dig +tcp @ORIGIN routed.test"} {
		t.Run(name, func(t *testing.T) {
			d := newZoneDeployment(t, "routed.test. A ORIGIN\nrouted.test. HTTPS 1 . ipv4hint=ORIGIN", "eu", "us")
			listener := d.origin.listenTCP(":53")
			go func() {
				_ = dns.ActivateAndServe(listener, nil, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
					_ = writer.WriteMsg(new(dns.Msg).SetRcode(query, dns.RcodeNotAuth))
				}))
			}()
			d.startTunnel("--region eu --route routed.test=us")
			d.user.runScript("%s", strings.ReplaceAll(script, "ORIGIN", d.origin.ip.String()))
			requireText(t, d.user.runScript("curl -fsS %s:8000", d.origin.ip), d.gateways[1].ip.String())
			requireText(t, d.user.runScript("dig +tcp +keepopen @%s other.test routed.test", d.origin.ip), "NOTAUTH", "NOERROR")
		})
	}
}

func TestTUNKeepsTheEndOfAStreamFromPort53ForAPausedReader(t *testing.T) {
	const size = 500_000
	d := newTUNDeployment(t, "eu")
	listener := d.origin.listenTCP(":53")
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Write([]byte(strings.Repeat("x", size)))
			_ = conn.Close()
		}
	}()
	d.startTunnel("--route routed.test=eu")
	conn, err := d.user.dialAddress(t.Context(), "tcp", d.origin.getAddress(53).String())
	requireSuccess(t, err)
	defer conn.Close()
	requireSuccess(t, conn.(*net.TCPConn).CloseWrite())
	time.Sleep(8 * time.Second) // Longer than a mapping outlasts its flow.
	requireSuccess(t, conn.SetDeadline(time.Now().Add(stepTimeout)))
	if count, err := io.Copy(io.Discard, conn); count != size || err != nil {
		t.Fatalf("read %d of %d bytes, error %v", count, size, err)
	}
}

func TestTUNAnswersBeforeUnansweredQueriesTimeOut(t *testing.T) {
	d := newZoneDeployment(t, "origin.test. A ORIGIN", "eu")
	d.startTunnel("")
	for network, silentCount := range map[string]int{"tcp": 3, "udp": 300} {
		socket, err := d.user.dialAddress(t.Context(), network, d.user.ip.Prev().String()+":53")
		requireSuccess(t, err)
		defer socket.Close()
		conn := &dns.Conn{Conn: socket}
		for range silentCount {
			requireSuccess(t, conn.WriteMsg(new(dns.Msg).SetQuestion(network+".silent.test.", dns.TypeA)))
		}
		requireSuccess(t, conn.WriteMsg(new(dns.Msg).SetQuestion("origin.test.", dns.TypeA)))
		requireSuccess(t, conn.SetDeadline(time.Now().Add(stepTimeout)))
		response, err := conn.ReadMsg()
		requireSuccess(t, err)
		requireText(t, response.String(), d.origin.ip.String())
	}
}

func TestTUNResolvesNamesWithAnyBytesInALabel(t *testing.T) {
	longLabel := strings.Repeat(`\195\169`, 31)
	names := []string{`a\.b.test.`, `a\ b.test.`, longLabel + "." + longLabel + ".test."}
	d := newZoneDeployment(t, strings.Join(names, " TXT found\n")+" TXT found\n"+`test. SOA ns.test. dns\.admin.test. 1 60 60 60 60`, "eu")
	d.startTunnel("")
	requireText(t, d.user.runScript("dig test MX"), "NOERROR", `dns\.admin.test.`)
	for _, name := range names {
		requireText(t, d.user.runScript("dig +noidnin +noidnout +short '%s' TXT", name), "found")
	}
}
