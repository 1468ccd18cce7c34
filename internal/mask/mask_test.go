package mask

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func encode(key *Key, datagram []byte, random *rand.Rand) []byte {
	return key.Encode(make([]byte, 0, wire.MaxDatagramSize), datagram, random)
}

func buildDataPacket(size int, random *rand.Rand) []byte {
	header := wire.AppendPadding(wire.Route{Type: wire.TypeData, Attachment: 5, Session: 6}.Append(nil), HeaderSize)
	return appendRandom(header, size-HeaderSize, random)
}

var attachRequest = wire.Signal{Type: wire.TypeAttach, Token: 1, Gateway: 2}.Append(nil)

var traversalProbe = wire.Signal{Type: wire.TypeTraversalProbe, Token: 1}.Append(nil)

func FuzzDecodeReversesEncode(f *testing.F) {
	for _, size := range []int{minSize, maxPaddedSize - 1, maxPaddedSize, MaxSealedSize, MaxSealedSize + 1, wire.MaxDatagramSize} {
		f.Add(buildDataPacket(size, newRandom()))
		f.Add(wire.AppendPadding(bytes.Clone(attachRequest), size))
		f.Add(bytes.Repeat([]byte{byte(wire.TypeAttach - 1)}, size))
	}
	f.Add([]byte{byte(wire.TypeKeepalive)})
	f.Add([]byte{byte(wire.TypeData)})
	f.Add(traversalProbe)
	key, random := NewKey(wire.PublicKey{1}), newRandom()
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if len(datagram) == 0 || len(datagram) > wire.MaxDatagramSize {
			return
		}
		buffer := append(make([]byte, 0, wire.MaxDatagramSize), datagram...)
		encoded := key.Encode(buffer[:0], buffer, random)
		if encoded == nil {
			if len(datagram) <= MaxSealedSize || wire.Type(datagram[0]).IsForwarded() {
				t.Fatalf("cannot encode %x", datagram)
			}
			return
		}
		if least, largest := GetEncodedSizes(datagram); len(encoded) < max(least, len(datagram)) || len(encoded) > min(largest, wire.MaxDatagramSize) {
			t.Fatalf("%d bytes became %d, expected %d to %d", len(datagram), len(encoded), least, largest)
		}
		if decoded, _ := key.Decode(encoded); !bytes.Equal(decoded, datagram) {
			t.Fatalf("decoded %x, expected %x", decoded, datagram)
		}
	})
}

func FuzzStrangerFormsNoSignal(f *testing.F) {
	f.Add(attachRequest)
	f.Add(encode(NewKey(wire.PublicKey{2}), attachRequest, newRandom()))
	f.Add(encode(NewKey(wire.PublicKey{2}), traversalProbe, newRandom()))
	key := NewKey(wire.PublicKey{1})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if decoded, nonce := key.Decode(bytes.Clone(datagram)); nonce != 0 || decoded != nil && (len(decoded) < minSize || !wire.Type(decoded[0]).IsForwarded()) {
			t.Fatalf("decoded %x with nonce %d", decoded, nonce)
		}
	})
}

func TestEveryChangeOfASealedDatagramIsDetected(t *testing.T) {
	key := NewKey(wire.PublicKey{1})
	sealed := encode(key, attachRequest, newRandom())
	for bitIndex := range 8 * len(sealed) {
		changed := bytes.Clone(sealed)
		changed[bitIndex/8] ^= 1 << (bitIndex % 8)
		if decoded, nonce := key.Decode(changed); nonce != 0 || decoded != nil && !wire.Type(decoded[0]).IsForwarded() {
			t.Errorf("bit %d: decoded %x", bitIndex, decoded)
		}
	}
}

// A request's size bounds that of its answer.
func TestSealedDatagramCannotClaimALargerSize(t *testing.T) {
	key := NewKey(wire.PublicKey{1})
	for paddingSize := range 1 << (8 - typeBitCount) {
		for plaintextSize := range wire.MaxDatagramSize - sealOverhead + 1 {
			nonce := wire.AppendPadding([]byte{byte(paddingSize) << typeBitCount}, nonceSize)
			sealed := key.aead.Seal(nonce, key.extendNonce(nonce), bytes.Repeat([]byte{byte(wire.TypeAttach)}, plaintextSize), nil)
			key.maskHeader(sealed, sealed)
			if decoded, _ := key.Decode(sealed); decoded != nil {
				if least, _ := GetEncodedSizes(decoded); least > len(sealed) {
					t.Fatalf("%d bytes were decoded to a request that counts as %d", len(sealed), least)
				}
			}
		}
	}
}

func TestNoBitAndNoSmallLengthIsConstant(t *testing.T) {
	const sampleCount = 4000
	key, random := NewKey(wire.PublicKey{1}), newRandom()
	handshake := wire.AppendPadding(wire.Route{Type: wire.TypeHandshakeRequest}.Append(nil), 200)
	for name, build := range map[string]func() []byte{
		"keepalive": func() []byte { return []byte{byte(wire.TypeKeepalive)} },
		"attach":    func() []byte { return attachRequest },
		"traversal": func() []byte { return traversalProbe },
		"handshake": func() []byte { return handshake },
		"poll":      func() []byte { return buildDataPacket(60, random) },
	} {
		var oneCounts, bitCounts [8 * wire.MaxDatagramSize]int
		countsBySize := map[int]int{}
		for range sampleCount {
			encoded := encode(key, build(), random)
			countsBySize[len(encoded)]++
			for bitIndex := range 8 * len(encoded) {
				bitCounts[bitIndex]++
				oneCounts[bitIndex] += int(encoded[bitIndex/8] >> (bitIndex % 8) & 1)
			}
		}
		for bitIndex, count := range bitCounts {
			// The bound is five standard deviations.
			if excess := 2*oneCounts[bitIndex] - count; excess*excess > 25*count {
				t.Errorf("%s: bit %d is set in %d of %d datagrams", name, bitIndex, oneCounts[bitIndex], count)
			}
		}
		for size, count := range countsBySize {
			if count > sampleCount/10 {
				t.Errorf("%s: %d of %d datagrams have %d bytes", name, count, sampleCount, size)
			}
		}
	}
}

// recorder is a Layer's host and its machine.
type recorder struct {
	Host
	sent, received []byte
}

func (*recorder) GetSendBuffer() []byte                    { return make([]byte, 0, wire.MaxDatagramSize) }
func (r *recorder) Send(_ netip.AddrPort, datagram []byte) { r.sent = datagram }
func (*recorder) Advance(machine.Time) machine.Time        { return machine.Never }
func (r *recorder) HandleDatagram(_ machine.Time, _ netip.AddrPort, datagram []byte) {
	r.received = datagram
}

var relayAddress = netip.MustParseAddrPort("192.0.2.1:7500")

type senderFixture struct {
	*SenderLayer
	recorder
	random *rand.Rand
}

func newSenderFixture() *senderFixture {
	f := &senderFixture{random: newRandom()}
	f.SenderLayer = NewSenderLayer(&f.recorder, [32]byte{1})
	f.SetMachine(&f.recorder)
	f.SetRelayKey(relayAddress, wire.PublicKey{1})
	return f
}

func (f *senderFixture) isSentWith(relay wire.PublicKey, datagram []byte) bool {
	f.SenderLayer.Send(relayAddress, datagram)
	decoded, _ := NewKey(relay).Decode(f.sent)
	return bytes.Equal(decoded, datagram)
}

func (f *senderFixture) isReceivedWith(relay wire.PublicKey, source netip.AddrPort, datagram []byte) bool {
	f.SenderLayer.HandleDatagram(0, source, encode(NewKey(relay), datagram, f.random))
	return bytes.Equal(f.received, datagram)
}

func TestStaleListingOfAnAddressDoesNotInterruptItsRelay(t *testing.T) {
	f, current, other := newSenderFixture(), wire.PublicKey{1}, wire.PublicKey{2}
	packet := buildDataPacket(100, f.random)
	if f.SetRelayKey(relayAddress, other); !f.isSentWith(other, attachRequest) || !f.isSentWith(current, packet) || !f.isReceivedWith(current, relayAddress, packet) {
		t.Error("an unanswered signal has changed the key of the data packets")
	}
	if !f.isReceivedWith(other, relayAddress, traversalProbe) || !f.isSentWith(other, packet) {
		t.Error("a traversal's probe has not changed the key of the data packets")
	}
	if f.SetRelayKey(relayAddress, current); !f.isReceivedWith(current, relayAddress, attachRequest) {
		t.Error("the first key is not accepted again")
	}
	if f.SetRelayKey(relayAddress, other); !f.isReceivedWith(other, relayAddress, attachRequest) || !f.isSentWith(other, packet) || !f.isReceivedWith(other, relayAddress, packet) {
		t.Error("an answer has not changed the key of the data packets")
	}
}

func TestHolePunchFromAnotherPortIsDecoded(t *testing.T) {
	if !newSenderFixture().isReceivedWith(wire.PublicKey{1}, netip.AddrPortFrom(relayAddress.Addr(), 9), attachRequest) {
		t.Error("the signal was not decoded")
	}
}

func TestOnlyUnusedKeysExpire(t *testing.T) {
	f := newSenderFixture()
	f.SetRelayKey(netip.AddrPortFrom(relayAddress.Addr(), 9), wire.PublicKey{2})
	for sweepCount := range machine.Time(3) {
		if f.SenderLayer.Advance(sweepCount * machine.Time(sweepInterval)); !f.isSentWith(wire.PublicKey{1}, attachRequest) {
			t.Fatal("the key in use has expired")
		}
	}
	if len(f.relays) != 1 {
		t.Errorf("%d keys remain, expected 1", len(f.relays))
	}
}

func BenchmarkEncodeAndDecodeFullPacket(b *testing.B) {
	key, random := NewKey(wire.PublicKey{1}), newRandom()
	packet := buildDataPacket(wire.MaxDatagramSize, random)
	for b.Loop() {
		packet, _ = key.Decode(key.Encode(packet[:0], packet, random))
	}
}
