// Package packet parses, builds and rewrites the IP packets of a TUN device.
package packet

import (
	"bytes"
	"encoding/binary"
	"net/netip"
)

// Protocol is an IP protocol number.
type Protocol uint8

// The protocols.
const (
	ICMPv4 Protocol = 1
	TCP    Protocol = 6
	UDP    Protocol = 17
	ICMPv6 Protocol = 58
)

// The TCP flags.
const (
	FlagSYN = 0x02
	FlagRST = 0x04
	FlagACK = 0x10
)

const (
	// MaxSize is the size of the largest packet.
	MaxSize = ipv6HeaderSize + maxLength

	maxLength      = 1<<16 - 1
	ipv4HeaderSize = 20
	ipv6HeaderSize = 40
	tcpHeaderSize  = 20
	// shortHeaderSize is the header size of UDP and ICMP.
	shortHeaderSize    = 8
	ipv4ChecksumOffset = 10
	// maxQuotedSize is the part of a packet that is used in an ICMP error.
	maxQuotedSize = 128
)

// Packet is a view of an unfragmented TCP, UDP or ICMP packet. For ICMP the ports are zero.
type Packet struct {
	Protocol            Protocol
	Source, Destination netip.AddrPort
	// Bytes is the whole packet, and segment the part after the IP header.
	Bytes, segment []byte
}

// Parse reports whether data is such a packet. It verifies no checksum: the kernel may not have computed it.
func Parse(data []byte) (p Packet, isValid bool) {
	const fragmentMask = 0x3fff
	var headerSize, size int
	switch {
	case len(data) >= ipv4HeaderSize && data[0]>>4 == 4 && binary.BigEndian.Uint16(data[6:])&fragmentMask == 0:
		p.Protocol, headerSize, size = Protocol(data[9]), 4*int(data[0]&0xf), int(binary.BigEndian.Uint16(data[2:]))
	case len(data) >= ipv6HeaderSize && data[0]>>4 == 6:
		p.Protocol, headerSize, size = Protocol(data[6]), ipv6HeaderSize, ipv6HeaderSize+int(binary.BigEndian.Uint16(data[4:]))
	}
	if headerSize < ipv4HeaderSize || size > len(data) || size < headerSize+shortHeaderSize {
		return Packet{}, false
	}
	p.Bytes, p.segment = data[:size], data[headerSize:size]
	var sourcePort, destinationPort uint16
	switch {
	case p.Protocol == UDP, p.Protocol == TCP && len(p.segment) >= tcpHeaderSize:
		sourcePort, destinationPort = binary.BigEndian.Uint16(p.segment), binary.BigEndian.Uint16(p.segment[2:])
	case p.Protocol != ICMPv4 && p.Protocol != ICMPv6:
		return Packet{}, false
	}
	addresses := p.getAddressBytes()
	source, _ := netip.AddrFromSlice(addresses[:len(addresses)/2])
	destination, _ := netip.AddrFromSlice(addresses[len(addresses)/2:])
	p.Source, p.Destination = netip.AddrPortFrom(source, sourcePort), netip.AddrPortFrom(destination, destinationPort)
	return p, true
}

func (p Packet) isIPv4() bool { return p.Bytes[0]>>4 == 4 }

// getAddressBytes returns the adjacent source and destination addresses in the IP header.
func (p Packet) getAddressBytes() []byte {
	if p.isIPv4() {
		return p.Bytes[12:ipv4HeaderSize]
	}
	return p.Bytes[8:ipv6HeaderSize]
}

// Clone returns a view of a copy of the bytes.
func (p Packet) Clone() Packet {
	cloned, _ := Parse(bytes.Clone(p.Bytes))
	return cloned
}

// HasFlag reports whether a TCP packet has flag.
func (p Packet) HasFlag(flag byte) bool { return p.segment[13]&flag != 0 }

// GetSequenceNumber applies to a TCP packet.
func (p Packet) GetSequenceNumber() uint32 { return binary.BigEndian.Uint32(p.segment[4:]) }

// GetPayload applies to a UDP packet.
func (p Packet) GetPayload() []byte { return p.segment[shortHeaderSize:] }

// IsEchoRequest reports whether the packet is a ping.
func (p Packet) IsEchoRequest() bool {
	return p.Protocol == ICMPv4 && p.segment[0] == 8 || p.Protocol == ICMPv6 && p.segment[0] == 128
}

// parseQuote returns a copy of the packet that p quotes, if p is an ICMP error with the given type and code for its family.
func (p Packet) parseQuote(ipv4Message, ipv6Message [2]byte) (quoted Packet, isValid bool) {
	if p.Protocol != ICMPv4 && p.Protocol != ICMPv6 {
		return Packet{}, false
	}
	// The quote may end 8 bytes after its IP header, so it is padded and its length field is replaced.
	message, data := [2]byte(p.segment), append(bytes.Clone(p.GetPayload()), make([]byte, tcpHeaderSize-shortHeaderSize)...)
	data = data[:min(len(data), maxQuotedSize)]
	switch {
	case p.Protocol == ICMPv4 && message == ipv4Message && len(data) >= ipv4HeaderSize:
		binary.BigEndian.PutUint16(data[2:], uint16(len(data)))
	case p.Protocol == ICMPv6 && message == ipv6Message && len(data) >= ipv6HeaderSize:
		binary.BigEndian.PutUint16(data[4:], uint16(len(data)-ipv6HeaderSize))
	default:
		return Packet{}, false
	}
	return Parse(data)
}

// ParsePortUnreachable returns the endpoints of the datagram whose port an ICMP error reports as closed.
func (p Packet) ParsePortUnreachable() (source, destination netip.AddrPort, isValid bool) {
	datagram, _ := p.parseQuote([2]byte{3, 3}, [2]byte{1, 4})
	return datagram.Source, datagram.Destination, datagram.Protocol == UDP
}

// ParseTooBig returns a copy of the start of the TCP segment that an ICMP error reports as too large for a link (RFC 1191, RFC 8201).
func (p Packet) ParseTooBig() (segment Packet, isValid bool) {
	segment, _ = p.parseQuote([2]byte{3, 4}, [2]byte{2, 0})
	return segment, segment.Protocol == TCP && segment.isIPv4() == (p.Protocol == ICMPv4)
}

// RewriteTCP replaces the endpoints in p.Bytes with others of the same family, without reading the payload.
// hasPartialChecksum means that the checksum field holds only the sum of the pseudo-header, as with offloading.
func (p Packet) RewriteTCP(source, destination netip.AddrPort, hasPartialChecksum bool) {
	addresses, ports, field := p.getAddressBytes(), p.segment[:4], p.getChecksumField()
	oldAddressSum, oldPortSum := addBytes(0, addresses), addBytes(0, ports)
	appendAddresses(addresses[:0], source.Addr(), destination.Addr())
	appendPorts(ports[:0], source, destination)
	addressChange, portChange := addBytes(^oldAddressSum, addresses), addBytes(^oldPortSum, ports)
	if p.isIPv4() {
		adjustChecksum(p.Bytes[ipv4ChecksumOffset:], addressChange)
	}
	if hasPartialChecksum {
		binary.BigEndian.PutUint16(field, addBytes(addressChange, field))
	} else {
		adjustChecksum(field, addWord(addressChange, portChange))
	}
}

// ClearTimestamp zeroes the value of a TCP packet's timestamp option, without updating the checksum.
func (p Packet) ClearTimestamp() {
	const endKind, paddingKind, timestampKind, timestampSize = 0, 1, 8, 10
	headerSize := min(max(4*int(p.segment[12]>>4), tcpHeaderSize), len(p.segment))
	for options := p.segment[tcpHeaderSize:headerSize]; len(options) >= timestampSize && options[0] != endKind; {
		switch options[0] {
		case timestampKind:
			clear(options[2:6])
			return
		case paddingKind:
			options = options[1:]
		default:
			options = options[min(max(int(options[1]), 2), len(options)):]
		}
	}
}
