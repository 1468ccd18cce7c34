//go:build linux

package e2e

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/wire"
)

type capturedDatagram struct {
	destination netip.AddrPort
	payload     []byte
}

// startCapture returns a function that lists the UDP datagrams which h has sent since.
func (h publicHost) startCapture() (listDatagrams func() []capturedDatagram) {
	var socket int
	requireSuccess(h.t, h.callInNamespace(func() (err error) {
		protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
		socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, int(protocol))
		return err
	}))
	h.t.Cleanup(func() { _ = unix.Close(socket) })
	requireSuccess(h.t, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20))
	return func() (captured []capturedDatagram) {
		const payloadIndex = wire.IPOverhead
		packet := make([]byte, 1<<16)
		for size, err := unix.Read(socket, packet); err == nil; size, err = unix.Read(socket, packet) {
			if size > payloadIndex && packet[0] == 0x45 && packet[9] == unix.IPPROTO_UDP && netip.AddrFrom4([4]byte(packet[12:])) == h.ip {
				destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[16:])), binary.BigEndian.Uint16(packet[22:]))
				captured = append(captured, capturedDatagram{destination, bytes.Clone(packet[payloadIndex:size])})
			}
		}
		return captured
	}
}

func TestFilterFindsNoSignatureAndRelaysAnswerNoStranger(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(8)
	user, stranger := d.addPublicHost(), d.addPublicHost()
	listDatagrams := user.startCapture()
	d.startSender(user.host, "")
	requireSuccess(t, d.downloadPayload(user.host, "2MB"))
	captured := listDatagrams()
	// The relays have read every captured datagram once a later exchange has passed them.
	requireSuccess(t, d.downloadPayload(user.host, "2MB"))

	socket, firstPayloads := stranger.listenUDP(":0"), map[netip.AddrPort][]byte{}
	for _, datagram := range captured {
		if datagram.destination.Port() == directoryPort {
			continue
		}
		if firstPayloads[datagram.destination] == nil {
			firstPayloads[datagram.destination] = datagram.payload
		}
		for _, probe := range [][]byte{datagram.payload, wire.Signal{Type: wire.TypeAddressRequest}.Append(nil)} {
			_, err := socket.WriteTo(probe, net.UDPAddrFromAddrPort(datagram.destination))
			requireSuccess(t, err)
		}
	}
	requireSuccess(t, socket.SetReadDeadline(time.Now().Add(time.Second)))
	if size, source, err := socket.ReadFrom(make([]byte, wire.MaxDatagramSize)); err == nil {
		t.Errorf("%v has answered the stranger with %d bytes", source, size)
	}

	if len(firstPayloads) < 6 {
		t.Fatalf("the sender has contacted %d relays, expected at least 6", len(firstPayloads))
	}
	// The last index stands for the length.
	var values [wire.PacketHeaderSize + 1]map[int]bool
	for index := range values {
		values[index] = map[int]bool{}
		for _, payload := range firstPayloads {
			if index < wire.PacketHeaderSize {
				values[index][int(payload[index])] = true
			} else {
				values[index][len(payload)] = true
			}
		}
		if len(values[index]) == 1 {
			t.Errorf("the first datagrams to all relays agree at index %d: %v", index, values[index])
		}
	}
}
