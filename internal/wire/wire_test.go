package wire

import (
	"crypto/ed25519"
	"encoding/binary"
	"net/netip"
	"reflect"
	"strings"
	"testing"
)

type appender interface{ Append([]byte) []byte }

// decodeFrame returns the frame at the start of data, or nil.
func decodeFrame(data []byte) appender {
	reader := NewReader(data)
	var frame appender
	switch FrameType(reader.ReadUint(1)) {
	case FrameOpen:
		frame = reader.ReadOpen()
	case FrameFlowState:
		frame = reader.ReadFlowState()
	case FrameMessage:
		frame = reader.ReadMessage()
	case FrameRepair:
		frame = reader.ReadRepair()
	default:
	}
	if reader.Err() != nil {
		return nil
	}
	return frame
}

func FuzzFrameRoundTrip(f *testing.F) {
	for _, frame := range []appender{
		Open{7, Target{NetworkTCP, FamilyIPv6, "origin.test", 443}, true},
		FlowState{9, FlowAccepted | FlowFinished, ReasonStalled, 1 << 40, 1 << 41, 5},
		Message{MessageIntroduce, 1 << 63, 2, []byte{1, 2}},
		Repair{3, 1160, 70000, 4, []byte{9}, true},
	} {
		if decoded := decodeFrame(frame.Append(nil)); !reflect.DeepEqual(decoded, frame) {
			f.Fatalf("decoded %+v, expected %+v", decoded, frame)
		}
		f.Add(frame.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame := decodeFrame(data); frame != nil && !reflect.DeepEqual(decodeFrame(frame.Append(nil)), frame) {
			t.Fatalf("frame %+v changes in a round trip", frame)
		}
	})
}

func FuzzAckBlock(f *testing.F) {
	f.Add((&AckBlock{Path: 3, Delay: 99, Ranges: [MaxAckRanges]PacketRange{{900, 1000}, {1, 800}}, RangeCount: 2}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var block, decoded AckBlock
		reader := NewReader(data)
		if reader.ReadAckBlock(&block); reader.Err() != nil {
			return
		}
		for index, packets := range block.Ranges[:block.RangeCount] {
			if !block.Contains(packets.First) || !block.Contains(packets.Last) || index > 0 && packets.Last >= block.Ranges[index-1].First {
				t.Fatalf("block %+v has an inverted or overlapping range", block)
			}
		}
		reader = NewReader(block.Append(nil))
		if reader.ReadAckBlock(&decoded); decoded != block {
			t.Fatalf("decoded %+v, expected %+v", decoded, block)
		}
	})
}

func TestAckBlockRejectsPacketNumbersAbove32Bits(t *testing.T) {
	const headerSize = 3
	header := (&AckBlock{RangeCount: 1}).Append(nil)[:headerSize]
	for number, isValid := range map[uint64]bool{1<<32 - 1: true, 1 << 32: false} {
		reader := NewReader(append(binary.AppendUvarint(header, number), 0))
		if reader.ReadAckBlock(&AckBlock{}); (reader.Err() == nil) != isValid {
			t.Errorf("packet number %d: error is %v, expected validity %t", number, reader.Err(), isValid)
		}
	}
}

func FuzzSignalRoundTrip(f *testing.F) {
	for signalType := TypeAttach; signalType <= TypeAddressResponse; signalType++ {
		encoded := Signal{Type: signalType, Token: 5, Cookie: 6, ObservedAddress: netip.MustParseAddrPort("[2001:db8::1]:9")}.Append(nil)
		if len(encoded) > signalRequestSize && !signalType.IsRequest() {
			f.Fatalf("signal type %d has %d bytes, which amplifies a %d-byte request", signalType, len(encoded), signalRequestSize)
		}
		f.Add(encoded)
	}
	f.Add(Route{TypeData, 1, 2}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if signal, err := ParseSignal(data); err == nil {
			if decoded, err := ParseSignal(signal.Append(nil)); err != nil || decoded != signal {
				t.Fatalf("decoded %+v (%v), expected %+v", decoded, err, signal)
			}
		}
		if route, err := ParseRoute(data); err == nil && (string(route.Append(nil)) != string(data[:RouteSize]) || byte(route.Session) != data[ShardByteIndex]) {
			t.Fatalf("route %+v does not match %x", route, data)
		}
	})
}

func TestCorruptedObservedAddressIsRejected(t *testing.T) {
	for _, signalType := range []Type{TypeAttached, TypeAddressResponse} {
		for _, address := range []string{"192.0.2.1:9", "[2001:db8::1]:9"} {
			signal := Signal{Type: signalType, Token: 5, ObservedAddress: netip.MustParseAddrPort(address)}
			if decoded, err := ParseSignal(signal.Append(nil)); err != nil || decoded != signal {
				t.Fatalf("decoded %+v (%v), expected %+v", decoded, err, signal)
			}
			for bitIndex := 8; bitIndex < 8*len(signal.Append(nil)); bitIndex++ {
				encoded := signal.Append(nil)
				encoded[bitIndex/8] ^= 1 << (bitIndex % 8)
				if decoded, err := ParseSignal(encoded); err == nil {
					t.Errorf("decoded %+v with bit %d inverted, expected an error", decoded, bitIndex)
				}
			}
		}
	}
}

func TestStatelessResetIsBoundToSessionAndPacket(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	reset := AppendStatelessReset(nil, Route{Session: 4}, 77, key)
	verify := func(datagram []byte, session SessionID, tag PacketTag) bool {
		return VerifyStatelessReset(datagram, session, key.Public().(ed25519.PublicKey), func(other PacketTag) bool { return other == tag })
	}
	if !verify(reset, 4, 77) || verify(reset, 5, 77) || verify(reset, 4, 78) || verify(reset[:len(reset)-1], 4, 77) {
		t.Fatal("a reset must verify only for its own session and packet tag")
	}
}

func TestParseTargetRejectsBadInput(t *testing.T) {
	for _, address := range []string{"origin.test", ":80", "origin.test:0", "origin.test:65536", strings.Repeat("a", 256) + ":80"} {
		if target, err := ParseTarget(address); err == nil {
			t.Errorf("ParseTarget(%q) = %v, expected an error", address, target)
		}
	}
	if target, err := ParseTarget("[::1]:80"); err != nil || target != (Target{Host: "::1", Port: 80}) {
		t.Errorf("ParseTarget of an IPv6 literal = %v, %v", target, err)
	}
}
