//go:build !portable

package netio

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sourceGenerationSize is the number of newer peers after which a sourceTable may forget one.
const sourceGenerationSize = 1 << 15

// controlBuffer has room for two aligned control messages: a segment size and a local address.
type controlBuffer [9]uint64

func (b *controlBuffer) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(b)), unsafe.Sizeof(*b))
}

// appendControl adds a control message to header.Control, a controlBuffer, and returns its zeroed data.
func (h *messageHeader) appendControl(level, kind int32, size int) []byte {
	message := (*controlBuffer)(unsafe.Pointer(h.Control)).getBytes()[h.Controllen:][:unix.CmsgSpace(size)]
	clear(message)
	control := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	control.Level, control.Type = level, kind
	control.SetLen(unix.CmsgLen(size))
	h.SetControllen(int(h.Controllen) + len(message))
	return message[unix.CmsgLen(0):unix.CmsgLen(size)]
}

// setSendControls replaces the control messages of header. A segmentSize of zero disables segmentation.
func (s *udpSocket) setSendControls(header *messageHeader, peer netip.Addr, segmentSize int) {
	if header.Controllen = 0; segmentSize > 0 {
		binary.NativeEndian.PutUint16(header.appendControl(unix.IPPROTO_UDP, unix.UDP_SEGMENT, 2), uint16(segmentSize))
	}
	switch source := s.sources.find(peer); {
	case !source.IsValid():
	case s.family == unix.AF_INET:
		data := header.appendControl(unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)
		(*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst = source.As4()
	default:
		*(*[16]byte)(header.appendControl(unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)) = source.As16()
	}
}

// parseReceivedControls returns the GRO segment size and the destination address of a message, or their zero values.
func parseReceivedControls(controls []byte) (segmentSize int, local netip.Addr) {
	for len(controls) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(controls)
		switch controls = rest; {
		case err != nil:
			return segmentSize, local
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO:
			segmentSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
			local = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst)
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
			local = netip.AddrFrom16([16]byte(data))
		}
	}
	return segmentSize, local
}

// trackSources makes the socket answer each peer from the local address that the peer last sent to.
func (s *udpSocket) trackSources() error {
	s.sources = &sourceTable{current: map[netip.Addr]netip.Addr{}}
	if s.family == unix.AF_INET {
		return setOption(s.fd, unix.IPPROTO_IP, unix.IP_PKTINFO, int32(1))
	}
	return setOption(s.fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, int32(1))
}

// sourceTable maps peers to local addresses, in two generations. A nil table is empty.
type sourceTable struct{ current, previous map[netip.Addr]netip.Addr }

func (t *sourceTable) record(peer, local netip.Addr) {
	if len(t.current) >= sourceGenerationSize {
		t.previous, t.current = t.current, map[netip.Addr]netip.Addr{}
	}
	t.current[peer] = local
}

func (t *sourceTable) find(peer netip.Addr) netip.Addr {
	if t == nil {
		return netip.Addr{}
	}
	if local, found := t.current[peer]; found {
		return local
	}
	return t.previous[peer]
}
