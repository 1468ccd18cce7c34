//go:build linux

package e2e

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/pause"
)

const (
	socksSucceeded    = 0
	socksConnect      = 1
	socksUDPAssociate = 3
)

func appendSOCKSAddress(buffer []byte, address netip.AddrPort) []byte {
	const addressTypeIPv4 = 1
	return binary.BigEndian.AppendUint16(append(append(buffer, addressTypeIPv4), address.Addr().AsSlice()...), address.Port())
}

// sendSOCKSRequest returns the connection to the sender's proxy and its reply.
func (h *host) sendSOCKSRequest(command byte, target netip.AddrPort) (net.Conn, []byte) {
	conn, err := h.dialAddress(h.t.Context(), "tcp", defaultProxyAddress)
	requireSuccess(h.t, err)
	h.t.Cleanup(func() { _ = conn.Close() })
	requireSuccess(h.t, conn.SetDeadline(time.Now().Add(stepTimeout)))
	const methodReplySize, replySize = 2, 10
	response := make([]byte, methodReplySize+replySize)
	_, writeError := conn.Write(appendSOCKSAddress([]byte{5, 1, 0, 5, command, 0}, target))
	_, readError := io.ReadFull(conn, response)
	requireSuccess(h.t, errors.Join(writeError, readError))
	return conn, response[methodReplySize:]
}

func (h *host) startUDPEcho(address netip.AddrPort) {
	h.serveUDP(address.String(), func(request []byte, _ netip.AddrPort) []byte { return request })
}

func TestUDPAssociate(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startRelays(d.addPrivateHost(coneNAT))
	user, echoAddress := d.addPrivateHost(coneNAT), d.origin.getAddress(5300)
	d.origin.startUDPEcho(echoAddress)
	d.startSender(user, "")

	pause.RequireSuccess(t, pause.DatagramExpiry, func() error {
		_, reply := user.sendSOCKSRequest(socksUDPAssociate, netip.MustParseAddrPort("0.0.0.0:0"))
		if reply[1] != socksSucceeded {
			t.Fatalf("reply code %d, expected success", reply[1])
		}
		return user.tryUDPEcho(netip.AddrPortFrom(netip.AddrFrom4([4]byte(reply[4:])), binary.BigEndian.Uint16(reply[8:])).String(), appendSOCKSAddress([]byte{0, 0, 0}, echoAddress))
	})
}

// checkUDPEcho sends datagrams to address, and expects each back.
func (h *host) checkUDPEcho(address string) {
	pause.RequireSuccess(h.t, pause.DatagramExpiry, func() error { return h.tryUDPEcho(address, nil) })
}

// tryUDPEcho sends datagrams that start with header once each, and returns an error if one is lost.
func (h *host) tryUDPEcho(address string, header []byte) error {
	t := h.t
	socket, err := h.dialAddress(t.Context(), "udp", address)
	requireSuccess(t, err)
	defer socket.Close()
	for _, size := range []int{1, 512, 1400, 8000} {
		requireSuccess(t, socket.SetReadDeadline(time.Now().Add(5*time.Second)))
		datagram, received := slices.Concat(header, bytes.Repeat([]byte{'x'}, size)), make([]byte, 1<<16)
		_, writeError := socket.Write(datagram)
		receivedSize, readError := socket.Read(received)
		if errors.Is(readError, os.ErrDeadlineExceeded) {
			return readError
		}
		requireSuccess(t, errors.Join(writeError, readError))
		if !bytes.Equal(received[:receivedSize], datagram) {
			t.Errorf("received %x, expected %x", received[:receivedSize], datagram)
		}
	}
	return nil
}

func TestRouteSelectsAnotherRegion(t *testing.T) {
	d := newDeployment(newTopology(t))
	// Each origin listens on one gateway's loopback interface, so only that gateway reaches it.
	d.addGateway("eu", "--egress-allow 127.0.0.1").startOrigin("127.0.0.1:8001")
	d.addGateway("us", "--egress-allow 127.0.0.1").startOrigin("127.0.0.1:8002")
	d.startPublicRelays(8)
	for region, target := range map[string]string{"eu": "http://localhost:8001/bytes/100kB", "us": "http://localhost:8002/bytes/100kB"} {
		user := d.addPrivateHost(coneNAT)
		user.writeFile("lirra.toml", "[sender]\nroute = ['localhost="+region+"', 'origin.test=asia']\n")
		requireText(t, d.startSender(user, "--config lirra.toml").readLog(), "has no gateway", "region=asia")
		requireSuccess(t, errors.Join(user.downloadURL(defaultProxyAddress, target), d.downloadPayload(user, "10kB")))
	}
}

func TestPasswordForwardAndStandardStreams(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	user, neighbor := d.addPublicHost(), d.addPublicHost()
	user.environment = []string{"LIRRA_INVITATION=" + d.operator.runScript("lirra network invite alice")}
	user.requireFailure("lirra sender --listen :1080", "password")

	user.startProcess("lirra sender --listen :1080 --password secret --forward 8080=%s", d.origin.getAddress(80))
	user.waitForOutput(statusScript, readyField)
	request := "curl -fsS --proxy socks5h://" + user.getAddress(1080).String() + " http://" + d.origin.ip.String()
	neighbor.requireFailure(request+" --proxy-user alice:wrong", "rejected")
	requireText(t, neighbor.runScript("%s --proxy-user alice:secret", request), "Hello")
	requireText(t, user.runScript(`printf 'GET / HTTP/1.0\r\n\r\n' | lirra connect %s 80`, d.origin.ip), "Hello")
	user.requireFailure("lirra connect "+d.origin.getAddress(81).String(), "connection refused")
	requireText(t, user.runScript("curl -fsS http://127.0.0.1:8080/"), "Hello")
}

func TestFirstStartWithoutRouteIsRetried(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	user := d.addPublicHost()
	user.runScript("ip route delete default")
	user.startProcess("lirra sender --invitation %s", d.operator.runScript("lirra network invite alice"))
	user.waitForOutput(statusScript, "cannot download the manifest")
	user.requireFailure("curl -fsS --proxy "+defaultProxyAddress+" "+d.buildURL("1kB"), "503")
	user.runScript("ip route add default via %s", user.ip.Prev())
	user.waitForOutput(statusScript, readyField)
	requireSuccess(t, d.downloadPayload(user.host, "10kB"))
}

// connectTimeout is how long `lirra connect` waits for a running sender, and for its last bytes after SIGHUP.
const connectTimeout = 2 * time.Second

func (h *host) readMetric(adminPort int, name string) int {
	value, err := strconv.Atoi(h.runScript("curl -s 127.0.0.1:%d/metrics | sed -n 's/^%s //p'", adminPort, name))
	requireSuccess(h.t, err)
	return value
}

func TestConnectSharesTheSendersSession(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	user := d.addPublicHost()
	user.environment = []string{"LIRRA_INVITATION=" + d.operator.runScript("lirra network invite alice"), "LIRRA_STATE_DIR=state"}
	user.startProcess("lirra sender")
	user.waitForOutput(statusScript, readyField)
	const flowsMetric = "lirra_sender_opened_flows_total"
	pause.RequireSuccess(t, connectTimeout, func() error {
		previousCount := user.readMetric(7480, flowsMetric)
		user.runScript(`seq 60 | xargs -P 30 -I {} sh -c "printf 'GET / HTTP/1.0\r\n\r\n' | lirra connect %s 80 | grep Hello"`, d.origin.ip)
		if count := user.readMetric(7480, flowsMetric) - previousCount; count != 60 {
			return fmt.Errorf("the sender opened %d flows, expected 60", count)
		}
		return nil
	})
}

func TestFastOpenReportsAFailedConnectAsAReset(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	user := d.addPublicHost().host
	d.startSender(user, "--fast-open")
	requireSuccess(t, d.downloadPayload(user, "100kB"))
	conn, reply := user.sendSOCKSRequest(socksConnect, d.origin.getAddress(81))
	if reply[1] != socksSucceeded {
		t.Fatalf("reply code %d, expected success before the connect", reply[1])
	}
	requireReadError(t, []net.Conn{conn}, syscall.ECONNRESET)
	requireText(t, user.runScript("curl -si --proxy %s %s", defaultProxyAddress, d.origin.getAddress(81)), "502", "connection refused")
}

func TestSSHSessionsLeaveNoSessionAndNoMessage(t *testing.T) {
	skipWithoutPrograms(t, "ssh")
	d := newDeployment(newTopology(t), "eu")
	d.origin.startSSHServer()
	d.startPublicRelays(2)
	user := d.addPublicHost()
	user.environment = []string{"SHELL=/bin/sh", "LIRRA_INVITATION=" + d.operator.runScript("lirra network invite alice")}
	var previousCount int
	pause.RequireSuccess(t, connectTimeout, func() error {
		previousCount = d.gateways[0].readMetric(7482, "lirra_gateway_sessions")
		// The count exceeds the burst of a directory's per-user rate limit.
		if output := user.runScript("for run in $(seq 40); do %s -o ProxyCommand='lirra connect %%h %%p' %s address 2>&1 >/dev/null; done", sshCommand, d.origin.ip); output != "" {
			return fmt.Errorf("standard error has %q", output)
		}
		return nil
	})
	waitUntil(t, func() error {
		if count := d.gateways[0].readMetric(7482, "lirra_gateway_sessions"); count > previousCount {
			return fmt.Errorf("the gateway has %d sessions, expected %d", count, previousCount)
		}
		return nil
	})
}
