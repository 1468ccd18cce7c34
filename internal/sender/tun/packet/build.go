package packet

import (
	"bytes"
	"encoding/binary"
	"net/netip"
)

const hopLimit = 64

func appendAddresses(buffer []byte, source, destination netip.Addr) []byte {
	buffer, _ = source.AppendBinary(buffer) // It never fails.
	buffer, _ = destination.AppendBinary(buffer)
	return buffer
}

func appendPorts(buffer []byte, source, destination netip.AddrPort) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(source.Port())<<16|uint32(destination.Port()))
}

// appendPacket encodes a packet whose transport header has a zero checksum, and computes the checksums.
func appendPacket(buffer []byte, protocol Protocol, source, destination netip.Addr, header, payload []byte) []byte {
	start, size := len(buffer), uint16(len(header)+len(payload))
	if source.Is4() {
		buffer = append(binary.BigEndian.AppendUint16(append(buffer, 0x45, 0), ipv4HeaderSize+size), 0, 0, 0, 0, hopLimit, byte(protocol), 0, 0)
	} else {
		buffer = append(binary.BigEndian.AppendUint16(append(buffer, 0x60, 0, 0, 0), size), byte(protocol), hopLimit)
	}
	buffer = append(append(appendAddresses(buffer, source, destination), header...), payload...)
	p, _ := Parse(buffer[start:])
	if p.isIPv4() {
		binary.BigEndian.PutUint16(p.Bytes[ipv4ChecksumOffset:], ^addBytes(0, p.Bytes[:ipv4HeaderSize]))
	}
	p.ComputeChecksum()
	return buffer
}

// AppendUDP encodes a datagram after buffer. It appends nothing if the families differ or the payload is too large.
func AppendUDP(buffer []byte, source, destination netip.AddrPort, payload []byte) []byte {
	if source.Addr().BitLen() != destination.Addr().BitLen() || len(payload) > maxLength-ipv4HeaderSize-shortHeaderSize {
		return buffer
	}
	var header [shortHeaderSize]byte
	appendPorts(header[:0], source, destination)
	binary.BigEndian.PutUint16(header[4:], uint16(shortHeaderSize+len(payload)))
	return appendPacket(buffer, UDP, source.Addr().WithZone(""), destination.Addr(), header[:], payload)
}

// FragmentIPv6 splits an IPv6 packet without extension headers to the minimum MTU (RFC 8200, 4.5). It returns any other packet whole.
func FragmentIPv6(data []byte, identification uint32) (fragments [][]byte) {
	const minMTU, fragmentProtocol, fragmentHeaderSize = 1280, 44, 8
	const maxPartSize = minMTU - ipv6HeaderSize - fragmentHeaderSize
	if len(data) <= minMTU || data[0]>>4 != 6 {
		return [][]byte{data}
	}
	for offset, payload := 0, data[ipv6HeaderSize:]; offset < len(payload); offset += maxPartSize {
		part, offsetAndFlag := payload[offset:], uint16(offset)
		if len(part) > maxPartSize {
			part, offsetAndFlag = part[:maxPartSize], offsetAndFlag|1
		}
		fragment := append(bytes.Clone(data[:ipv6HeaderSize]), data[6], 0)
		binary.BigEndian.PutUint16(fragment[4:], uint16(fragmentHeaderSize+len(part)))
		fragment[6] = fragmentProtocol
		fragment = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(fragment, offsetAndFlag), identification)
		fragments = append(fragments, append(fragment, part...))
	}
	return fragments
}

// BuildReset returns the answer of a closed port to a TCP packet.
func (p Packet) BuildReset() []byte {
	header := [tcpHeaderSize]byte{12: tcpHeaderSize / 4 << 4, 13: FlagRST}
	appendPorts(header[:0], p.Destination, p.Source)
	if p.HasFlag(FlagACK) {
		copy(header[4:8], p.segment[8:])
	} else {
		binary.BigEndian.PutUint32(header[8:], p.GetSequenceNumber()+1)
		header[13] |= FlagACK
	}
	return appendPacket(nil, TCP, p.Destination.Addr(), p.Source.Addr(), header[:], nil)
}

// BuildProbe returns a SYN-ACK. Whatever its numbers, connection tracking passes it, an established
// socket answers with an ACK (RFC 9293, 3.10.7.4), and an absent socket with a reset.
func BuildProbe(source, destination netip.AddrPort) []byte {
	header := [tcpHeaderSize]byte{12: tcpHeaderSize / 4 << 4, 13: FlagSYN | FlagACK}
	appendPorts(header[:0], source, destination)
	return appendPacket(nil, TCP, source.Addr(), destination.Addr(), header[:], nil)
}

// UnreachableCause holds the codes of ICMP's destination unreachable message.
type UnreachableCause struct{ ipv4Code, ipv6Code byte }

// The causes.
var (
	NetworkUnreachable = UnreachableCause{0, 0}
	HostUnreachable    = UnreachableCause{1, 3}
	Prohibited         = UnreachableCause{13, 1}
)

// BuildUnreachable returns the ICMP error that reports cause to the sender of p.
func (p Packet) BuildUnreachable(cause UnreachableCause) []byte {
	protocol, header := ICMPv6, [shortHeaderSize]byte{1, cause.ipv6Code}
	if p.isIPv4() {
		protocol, header = ICMPv4, [shortHeaderSize]byte{3, cause.ipv4Code}
	}
	return appendPacket(nil, protocol, p.Destination.Addr(), p.Source.Addr(), header[:], p.Bytes[:min(len(p.Bytes), maxQuotedSize)])
}

// ReplaceQuote returns the ICMP error p as the destination of quoted would send it about that packet.
func (p Packet) ReplaceQuote(quoted Packet) []byte {
	header := [shortHeaderSize]byte(p.segment)
	clear(header[2:4])
	quoted = quoted.Clone() // Its endpoints may have been rewritten.
	return appendPacket(nil, p.Protocol, quoted.Destination.Addr(), quoted.Source.Addr(), header[:], quoted.Bytes)
}
