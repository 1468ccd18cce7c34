package proxy

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/testing/closedport"
	"lirra.example/lirra/internal/testing/pause"
	"lirra.example/lirra/internal/wire"
)

const (
	socksGreeting   = "\x05\x01\x00"
	socksNoPassword = "\x05\x00"
	socksLogin      = "\x05\x02\x00\x02\x01\x04user\x06secret"
)

func encodeRequest(command byte, address netip.AddrPort) string {
	return string(appendSOCKSAddress([]byte{socksVersion, command, 0}, address))
}

func encodeNameRequest(name string, port uint16) string {
	return "\x05\x01\x00\x03" + string(wire.AppendUint(wire.AppendShortBytes(nil, name), uint64(port), 2))
}

func encodeReply(code socksCode) string { return string([]byte{5, byte(code), 0, 1, 0, 0, 0, 0, 0, 0}) }

func TestSOCKSReplyCodes(t *testing.T) {
	server, _ := startProxy(t, Config{})
	originPort := clienttest.StartOrigin(t, clienttest.EchoBytes).Port()
	closedAddress := closedport.ReserveAddress(t)
	for request, code := range map[string]socksCode{
		encodeNameRequest(clienttest.OriginName, originPort):                                                   0,
		encodeRequest(commandConnect, netip.AddrPortFrom(netip.MustParseAddr("::ffff:127.0.0.1"), originPort)): 0,
		encodeNameRequest("127.0.0.2", originPort):                                                             2,
		encodeNameRequest("unknown.test", 80) + strings.Repeat("x", 10_000):                                    4,
		encodeRequest(commandConnect, closedAddress):                                                           5,
		encodeRequest(2, closedAddress):                                                                        7,
		"\x05\x01\x00\x09":                                                                                     8,
		encodeNameRequest("", 80):                                                                              1,
		encodeNameRequest(clienttest.OriginName, 0):                                                            1,
		"\x04\x01\x00":         1,
		"\x05\x01\x00\x01\x7f": 1,
	} {
		checkExchange(t, server, socksGreeting+request, socksNoPassword+encodeReply(code))
	}
	checkReset(t, sendRequest(t, server, "\x16\x03"))
	if count := server.GetCounters().MalformedRequests; count != 7 {
		t.Errorf("counted %d malformed requests, expected 7", count)
	}
}

func TestSOCKSConnectsToIPv6(t *testing.T) {
	server, _ := startProxy(t, Config{})
	listener, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skipf("the host has no IPv6 loopback: %v", err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			clienttest.EchoBytes(conn.(*net.TCPConn))
		}
	}()
	checkExchange(t, server, socksGreeting+encodeRequest(commandConnect, convertAddress(listener.Addr()))+"x", socksNoPassword+encodeReply(0)+"x")
}

func TestSOCKSPassword(t *testing.T) {
	server, _ := startProxy(t, Config{Username: "user", Password: "secret"})
	request := encodeRequest(commandConnect, clienttest.StartOrigin(t, clienttest.EchoBytes)) + "x"
	checkExchange(t, server, socksLogin+request, "\x05\x02\x01\x00"+encodeReply(0)+"x")
	checkExchange(t, server, socksGreeting+request, "\x05\xff")
	for _, login := range []string{"\x04user\x06SECRET", "\x04user\x00", "\x04USER\x06secret"} {
		checkExchange(t, server, "\x05\x01\x02\x01"+login+request, "\x05\x02\x01\x01")
	}
	if count := server.GetCounters().AuthenticationFailures; count != 4 {
		t.Errorf("counted %d authentication failures, expected 4", count)
	}
}

func TestUDPAssociate(t *testing.T) {
	t.Parallel()
	pause.RequireSuccess(t, pause.DatagramExpiry, func() error { return checkUDPAssociation(t) })
}

// checkUDPAssociation sends each datagram once, and returns an error if one is lost.
func checkUDPAssociation(t *testing.T) error {
	user := clienttest.StartClient(t)
	server := clienttest.RequireValue(Listen(clienttest.LoopbackAddress, user.Opener, Config{}))
	defer server.Close()
	var application, otherSender, origin *net.UDPConn
	for _, conn := range []**net.UDPConn{&application, &otherSender, &origin} {
		*conn = clienttest.RequireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(clienttest.LoopbackAddress)))
		defer (*conn).Close()
	}
	control := sendRequest(t, server, socksGreeting+encodeRequest(commandAssociate, unspecifiedAddress))
	reader := socksReader{stream: control}
	if reply := reader.readBytes(5); string(reply) != socksNoPassword+"\x05\x00\x00" {
		t.Fatalf("reply is %q, error %v", reply, reader.err)
	}
	relayAddress := netip.MustParseAddrPort(reader.readTarget().String())
	header := string(appendSOCKSAddress([]byte{0, 0, 0}, convertAddress(origin.LocalAddr())))
	for _, size := range []int{0, 100, 8000} {
		payload := string(clienttest.GenerateBytes(size))
		clienttest.RequireValue(application.WriteToUDPAddrPort([]byte(header+payload), relayAddress))
		gatewayAddress, err := clienttest.ReceiveDatagram(t, origin, payload)
		if err != nil {
			return err
		}
		clienttest.RequireValue(origin.WriteToUDPAddrPort([]byte(payload), gatewayAddress))
		if _, err := clienttest.ReceiveDatagram(t, application, header+payload); err != nil {
			return err
		}
		clienttest.RequireValue(otherSender.WriteToUDPAddrPort([]byte(header+"other port"), relayAddress))
		clienttest.RequireValue(application.WriteToUDPAddrPort([]byte("\x00\x00\x01"+header[3:]+"fragment"), relayAddress))
	}
	clienttest.WaitUntil(t, func() bool { return server.GetCounters().DroppedDatagrams == 6 })
	_ = control.Close()
	clienttest.WaitUntil(t, func() bool { return user.GetStatus().Counters.Transport.FinishedFlows == 1 })
	return nil
}

func FuzzNegotiateSOCKS(f *testing.F) {
	for _, seed := range []string{"", socksGreeting, socksLogin + encodeNameRequest("a", 80), socksLogin + encodeRequest(commandAssociate, unspecifiedAddress)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		server := &Server{config: Config{Password: "secret"}}
		target, refusal := server.negotiateSOCKS(struct {
			io.Reader
			io.Writer
		}{strings.NewReader(input), io.Discard})
		if (refusal == nil) != (server.GetCounters() == Counters{}) {
			t.Fatalf("refusal %q with counters %+v", refusal, server.GetCounters())
		}
		isValid := target.Network == wire.NetworkUDP || target.Host != "" && target.Port != 0
		if refusal == nil && (!isValid || !strings.Contains(input, "\x06secret")) {
			t.Fatalf("accepted target %+v", target)
		}
	})
}

func FuzzParseSOCKSDatagram(f *testing.F) {
	for _, seed := range []string{"", "\x00\x00\x00\x03\x01a\x00\x35data", "\x00\x00\x00\x01\x7f\x00", "\x00\x00\x01\x04"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		frame, isValid := parseSOCKSDatagram(datagram)
		if isValid && (datagram[2] != 0 || !bytes.HasSuffix(datagram, append(wire.AppendUint(nil, uint64(frame.Port), 2), frame.Payload...))) {
			t.Fatalf("frame %+v does not match its datagram", frame)
		}
	})
}

func TestSOCKS4(t *testing.T) {
	server, user := startProxy(t, Config{})
	port := string(wire.AppendUint(nil, uint64(clienttest.StartOrigin(t, clienttest.EchoBytes).Port()), 2))
	const granted, rejected, loopback = "\x00\x5a\x00\x00\x00\x00\x00\x00", "\x00\x5b\x00\x00\x00\x00\x00\x00", "\x7f\x00\x00\x01user\x00"
	checkExchange(t, server, "\x04\x01"+port+loopback+"data", granted+"data")
	checkExchange(t, server, "\x04\x01"+port+"\x00\x00\x00\x01\x00"+clienttest.OriginName+"\x00data", granted+"data")
	checkExchange(t, server, "\x04\x01"+port+"\x00\x00\x00\x01\x00unknown.test\x00", rejected)
	checkExchange(t, server, "\x04\x02"+port+loopback, rejected)
	protected := clienttest.RequireValue(Listen(clienttest.LoopbackAddress, user.Opener, Config{Password: "user"}))
	defer protected.Close()
	checkExchange(t, protected, "\x04\x01"+port+loopback, "\x00\x5d\x00\x00\x00\x00\x00\x00")
}

func FuzzNegotiateSOCKS4(f *testing.F) {
	f.Add("\x04\x01\x00\x50\x00\x00\x00\x01user\x00host\x00")
	f.Fuzz(func(t *testing.T, input string) {
		target, refusal := new(Server).negotiateSOCKS4(strings.NewReader(input))
		if refusal == nil && (target.Port == 0 || target.Host == "" || len(target.Host) > wire.MaxHostLength) {
			t.Fatalf("accepted target %+v", target)
		}
	})
}
