//go:build linux

package e2e

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/knownbug"
)

// connectHosts returns both ends of a connection that sends no keepalives.
func connectHosts(t *testing.T, clientHost, serverHost *host, address netip.AddrPort) (client, server net.Conn) {
	listener := serverHost.listenTCP(address.String())
	client, err := clientHost.dialAddress(t.Context(), "tcp", address.String())
	requireSuccess(t, err)
	server, err = listener.Accept()
	requireSuccess(t, err)
	for _, conn := range []net.Conn{client, server} {
		t.Cleanup(func() { _ = conn.Close() })
		requireSuccess(t, conn.(*net.TCPConn).SetKeepAlive(false))
	}
	return client, server
}

func (d *tunDeployment) requireEarlierDownloadIsReset(clientHost, serverHost *host, address netip.AddrPort) {
	client, server := connectHosts(d.t, clientHost, serverHost, address)
	d.startTunnel("")
	_, err := server.Write([]byte("data"))
	requireSuccess(d.t, err)
	requireReadError(d.t, []net.Conn{client}, syscall.ECONNRESET)
}

const strictFilterScript = "echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter"

func TestTUNResetsAnEarlierDownloadBehindAStrictFilter(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.runScript(strictFilterScript)
	d.requireEarlierDownloadIsReset(d.user.host, d.origin.host, d.origin.getAddress(7000))
}

func TestTUNResetsAnEarlierIPv6DownloadBehindAFirewallsRule(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.runScript(reversePathRuleScript)
	d.requireEarlierDownloadIsReset(d.user.host, d.origin.host, netip.AddrPortFrom(netip.MustParseAddr(originIPv6), 7000))
}

func TestTUNResetsAnEarlierConnectionToALocalResolver(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.runScript(strictFilterScript)
	d.requireEarlierDownloadIsReset(d.user.host, d.router, netip.AddrPortFrom(d.user.ip.Prev(), 853))
}

func TestTUNResetsAContainersEarlierDownload(t *testing.T) {
	markParallel(t)
	knownbug.AllowFailure(t, "adapter-2", "i/o timeout, expected connection reset", func(t *testing.T) {
		d := newTUNDeployment(t, "eu")
		d.requireEarlierDownloadIsReset(d.addContainers(1)[0].host, d.origin.host, d.origin.getAddress(7000))
	})
}

func TestTUNResetsAnEarlierInboundConnectionBehindAStatefulFirewall(t *testing.T) {
	markParallel(t)
	knownbug.AllowFailure(t, "adapter-7", "i/o timeout, expected connection reset", func(t *testing.T) {
		d := newTUNDeployment(t, "eu")
		d.user.runScript(strictFilterScript + "; nft 'table inet filter { chain rules { type filter hook input priority 0; ct state invalid drop; }; }'")
		_, server := connectHosts(t, d.origin.host, d.user.host, d.user.getAddress(7000))
		d.startTunnel("")
		requireReadError(t, []net.Conn{server}, syscall.ECONNRESET)
	})
}

func TestTUNKeepsAnEarlierConnectionThatAnotherRuleRoutesDirectly(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.router.runScript("ip address add 10.0.9.9/32 dev lo")
	d.user.runScript(strictFilterScript+"; ip route add 10.0.0.0/16 via %s table 101; ip rule add from %s table 101 priority 1000", d.user.ip.Prev(), d.user.ip)
	client, server := connectHosts(t, d.user.host, d.router, netip.MustParseAddrPort("10.0.9.9:7000"))
	d.startTunnel("")
	_, err := client.Write([]byte("data"))
	requireSuccess(t, errors.Join(err, server.SetReadDeadline(time.Now().Add(stepTimeout))))
	_, err = io.ReadFull(server, make([]byte, 4))
	requireSuccess(t, err)
}
