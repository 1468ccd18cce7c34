package proxy

import (
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

func TestAssociationCountsBothDescriptors(t *testing.T) {
	server, _ := startProxy(t, Config{DescriptorLimit: 4})
	control := sendRequest(t, server, socksGreeting+encodeRequest(commandAssociate, netip.AddrPortFrom(netip.IPv4Unspecified(), 0)))
	checkBytes(t, control, socksNoPassword+"\x05\x00")
	if server.ReserveDescriptor() {
		t.Fatal("a descriptor is free beside an association, expected both to be in use")
	}
	_ = control.Close()
	clienttest.WaitUntil(t, server.ReserveDescriptor)
	clienttest.WaitUntil(t, server.ReserveDescriptor)
}

func TestSharedFlowCountsItsDescriptor(t *testing.T) {
	server, user := startProxy(t, Config{DescriptorLimit: 2})
	path, target := filepath.Join(t.TempDir(), "s"), startTarget(t, clienttest.EchoBytes)
	server.ShareSession(clienttest.RequireValue(net.Listen("unix", path)), "")
	input, inputWriter := io.Pipe()
	go func() { _ = RelaySharedStreams(t.Context(), path, "", target, input, &outputBuffer{}) }()
	clienttest.WaitUntil(t, func() bool { return user.GetStatus().Counters.Transport.OpenedFlows == 1 })
	if server.ReserveDescriptor() {
		t.Error("the only descriptor is free beside a shared flow")
	}
	_ = inputWriter.Close()
	clienttest.WaitUntil(t, server.ReserveDescriptor)
}

func TestClientsWithoutThePasswordHoldFewLargeHeads(t *testing.T) {
	server, _ := startProxy(t, Config{Password: "secret"})
	head := "CONNECT " + clienttest.StartOrigin(t, clienttest.EchoBytes).String() + " HTTP/1.0\r\n" + strings.Repeat("a\n", largeHeadSize*3/4)
	first := sendRequest(t, server, head)
	for range 2 * maxLargeHeadCount {
		sendRequest(t, server, head)
	}
	checkReset(t, first)
	clienttest.WaitUntil(t, func() bool {
		reply := make([]byte, len(connectReply))
		_, _ = io.ReadFull(sendRequest(t, server, head+"Proxy-Authorization: Basic OnNlY3JldA==\r\n\r\n"), reply)
		return string(reply) == connectReply
	})
}
