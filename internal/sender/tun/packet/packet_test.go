package packet

import (
	"bytes"
	"net/netip"
	"testing"

	"pgregory.net/rapid"
)

func drawAddress(t *rapid.T, size int) netip.AddrPort {
	ip, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "ip"))
	return netip.AddrPortFrom(ip, rapid.Uint16().Draw(t, "port"))
}

func hasValidChecksums(data []byte) bool {
	p, isValid := Parse(data)
	return isValid && p.sumSegment() == 0xffff && (!p.isIPv4() || addBytes(0, data[:ipv4HeaderSize]) == 0xffff)
}

func TestRewriteKeepsChecksumsValid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size, payload := rapid.SampledFrom([]int{4, 16}).Draw(t, "size"), rapid.SliceOf(rapid.Byte()).Draw(t, "payload")
		data := appendPacket(nil, TCP, drawAddress(t, size).Addr(), drawAddress(t, size).Addr(), make([]byte, tcpHeaderSize), payload)
		source, destination := drawAddress(t, size), drawAddress(t, size)
		original, _ := Parse(data)
		original.RewriteTCP(source, destination, false)
		if p, _ := Parse(data); p.Source != source || p.Destination != destination || !hasValidChecksums(data) || !bytes.HasSuffix(data, payload) {
			t.Fatalf("the rewritten packet is %x", data)
		}
		datagram := AppendUDP(nil, source, destination, payload)
		if p, _ := Parse(datagram); p.Source != source || !bytes.Equal(p.GetPayload(), payload) || !hasValidChecksums(datagram) {
			t.Fatalf("the datagram is %x", datagram)
		}
	})
}

func FuzzParse(f *testing.F) {
	for _, ip := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Loopback()} {
		f.Add(appendPacket(nil, TCP, ip, ip, make([]byte, tcpHeaderSize), nil))
		datagram, _ := Parse(AppendUDP(nil, netip.AddrPortFrom(ip, 1), netip.AddrPortFrom(ip, 2), make([]byte, 200)))
		f.Add(datagram.BuildUnreachable(UnreachableCause{3, 4}))
		// A router may quote only 8 bytes of a segment.
		segment, protocol, header := appendPacket(nil, TCP, ip, ip, make([]byte, tcpHeaderSize), nil), ICMPv6, [shortHeaderSize]byte{2, 0}
		if ip.Is4() {
			protocol, header = ICMPv4, [shortHeaderSize]byte{3, 4}
		}
		tooBig, _ := Parse(appendPacket(nil, protocol, ip, ip, header[:], segment[:len(segment)-tcpHeaderSize+shortHeaderSize]))
		if _, isTooBig := tooBig.ParseTooBig(); !isTooBig {
			f.Fatalf("the error from %v was not parsed", ip)
		}
		f.Add(tooBig.Bytes)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, isValid := Parse(bytes.Clone(data))
		if p.Protocol == TCP {
			p.ClearTimestamp()
		}
		if isValid {
			if source, destination, isUnreachable := p.ParsePortUnreachable(); isUnreachable && (!source.IsValid() || !destination.IsValid()) {
				t.Fatalf("the quoted datagram goes from %v to %v", source, destination)
			}
			if segment, isTooBig := p.ParseTooBig(); isTooBig && !hasValidChecksums(p.ReplaceQuote(segment)) {
				t.Fatal("a translated error has an invalid checksum")
			}
		}
		if isValid && (!hasValidChecksums(p.BuildUnreachable(Prohibited)) || p.Protocol == TCP && !hasValidChecksums(p.BuildReset())) {
			t.Fatal("an answer has an invalid checksum")
		}
	})
}
