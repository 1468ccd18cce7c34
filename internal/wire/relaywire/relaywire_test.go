package relaywire

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

var (
	testObservation  = Observation{Token: 1, Cookie: Cookie{3, 4}, Address: netip.MustParseAddrPort("[2001:db8::1]:9"), IsProbe: true}
	testRegistration = Registration{Instance: 7, Cookie: Cookie{3, 4}, Rate: wire.Mbit, Ticket: []byte("ticket"), Unavailable: []wire.GatewayID{3, 4}}
	testPackets      = []Packet{
		{Type: TypeHello, Token: 1, Version: 2},
		{Type: TypeCookie, Token: 1, Version: 2, Cookie: Cookie{3, 4}},
		{Type: TypeRegister, Token: 1, Cookie: Cookie{3, 4}, Handshake: []byte("request")},
		{Type: TypeRegisterReply, Token: 1, Handshake: []byte("reply")},
		{Type: TypeUnregistered, Channel: 5},
		{Type: TypeObservation, Observation: testObservation},
		{Type: TypeObservationRequest, Token: 1, RequestsProbe: true, MappedPort: 6},
	}
	testMessages = []Message{
		{Kind: KindHeartbeat, Heartbeat: Heartbeat{SendTime: 1_800_000_000_000_001_000, SentBytes: 1 << 40, QueuedBytes: 9000, Full: true, TraversalRoom: MaxTraversalRoom}},
		{Kind: KindHeartbeat, Heartbeat: Heartbeat{ReplyOverdue: true}},
		{Kind: KindLeaving},
		{Kind: KindAttestedClaim, Attestation: []byte("signed")},
		{Kind: KindClaim, Claim: Claim{wire.IPv6, wire.ReachabilityPublic, testObservation}},
		{Kind: KindAccepted, Ticket: []byte("ticket")},
		{Kind: KindRefused},
		{Kind: KindRedirect, Gateway: 11, Ticket: []byte("ticket")},
		{Kind: KindHeartbeatReply, ShapingRate: 3 * wire.Mbit},
		{Kind: KindIntroduction, Introduction: []byte("sealed")},
		{Kind: KindDuplicateKey},
		{Kind: KindBanned},
		{Kind: KindClassified, Claim: Claim{Family: wire.IPv6}},
	}
)

// fuzzCodec checks that samples, and every input that parses, survive a round trip.
func fuzzCodec[T any](f *testing.F, samples []T, encode func(T, []byte) []byte, parse func([]byte) (T, error)) {
	checkRoundTrip := func(test testing.TB, expected T) {
		if actual, err := parse(encode(expected, nil)); err != nil || !reflect.DeepEqual(actual, expected) {
			test.Fatalf("round trip of %+v = %+v, %v", expected, actual, err)
		}
	}
	for _, sample := range samples {
		checkRoundTrip(f, sample)
		encoded := encode(sample, nil)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)/2])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if parsed, err := parse(input); err == nil {
			checkRoundTrip(t, parsed)
		}
	})
}

func FuzzPacket(f *testing.F) { fuzzCodec(f, testPackets, Packet.Append, ParsePacket) }

func FuzzMessage(f *testing.F) {
	fuzzCodec(f, testMessages, func(m Message, buffer []byte) []byte { return m.append(buffer) }, parseMessage)
}

func FuzzRegistration(f *testing.F) {
	fuzzCodec(f, []Registration{testRegistration}, Registration.append, parseRegistration)
}

type testHandshake struct {
	gatewayKey identity.KeyPair
	initiator  *Initiator
	responder  *Responder
	reply      []byte
}

func startHandshake(test testing.TB) testHandshake {
	random := rand.NewChaCha8([32]byte{})
	relayKey, _ := identity.GenerateKeyPair(random)
	gatewayKey, _ := identity.GenerateKeyPair(random)
	initiator, err := NewInitiator(relayKey, gatewayKey.Public, testRegistration, random)
	if err != nil {
		test.Fatal(err)
	}
	responder, err := NewResponder(gatewayKey, initiator.Request, random)
	if err != nil || responder.RelayKey != relayKey.Public || !reflect.DeepEqual(responder.Registration, testRegistration) {
		test.Fatalf("NewResponder = %+v, %v", responder, err)
	}
	return testHandshake{gatewayKey, initiator, responder, responder.BuildReply(Message{Kind: KindRefused})}
}

func FuzzHandshake(f *testing.F) {
	valid := startHandshake(f)
	for _, input := range [][]byte{nil, valid.initiator.Request, valid.initiator.Request[:70], valid.reply, valid.reply[1:], make([]byte, 100)} {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		h := startHandshake(t)
		if _, err := NewResponder(h.gatewayKey, input, rand.NewChaCha8([32]byte{1})); (err == nil) != bytes.Equal(input, h.initiator.Request) {
			t.Fatalf("NewResponder(%x) returned error %v", input, err)
		}
		if _, _, err := h.initiator.Finish(bytes.Clone(input)); (err == nil) != bytes.Equal(input, h.reply) {
			t.Fatalf("Finish(%x) returned error %v", input, err)
		}
	})
}

func TestCorruptReplyLeavesInitiatorUsable(t *testing.T) {
	for index := range startHandshake(t).reply {
		h := startHandshake(t)
		corrupt := bytes.Clone(h.reply)
		corrupt[index] ^= 1
		if _, _, err := h.initiator.Finish(corrupt); err == nil {
			t.Fatalf("Finish accepted a flipped bit in byte %d", index)
		}
		if _, verdict, err := h.initiator.Finish(h.reply); err != nil || verdict.Kind != KindRefused {
			t.Fatalf("Finish after a flipped bit in byte %d = %+v, %v", index, verdict, err)
		}
	}
}

func TestChannelRejectsCorruptionReplayAndReflection(t *testing.T) {
	h := startHandshake(t)
	channel, _, err := h.initiator.Finish(h.reply)
	if err != nil {
		t.Fatal(err)
	}
	sealed := channel.Seal(nil, testMessages[0])
	for index := range sealed {
		corrupt := bytes.Clone(sealed)
		corrupt[index] ^= 0x80
		if _, err := h.responder.Channel.Open(corrupt); err == nil {
			t.Fatalf("Open accepted a flipped bit in byte %d", index)
		}
	}
	if opened, err := h.responder.Channel.Open(bytes.Clone(sealed)); err != nil || opened.Heartbeat != testMessages[0].Heartbeat {
		t.Fatalf("Open = %+v, %v", opened, err)
	}
	if _, err := h.responder.Channel.Open(sealed); err == nil {
		t.Fatal("Open accepted a replay")
	}
	if _, err := channel.Open(channel.Seal(nil, testMessages[0])); err == nil {
		t.Fatal("Open accepted a reflected datagram")
	}
	buffer := make([]byte, 0, wire.MaxDatagramSize)
	if count := testing.AllocsPerRun(100, func() { _, err = h.responder.Channel.Open(channel.Seal(buffer, testMessages[0])) }); count != 0 || err != nil {
		t.Fatalf("%v allocations per heartbeat, error %v", count, err)
	}
}

func TestAnswersToUnverifiedAddressesDoNotAmplify(t *testing.T) {
	hello, cookie := Packet{Type: TypeHello}.Append(nil), Packet{Type: TypeCookie}.Append(nil)
	if _, err := ParsePacket(hello[:len(cookie)-1]); err == nil {
		t.Error("a Hello that is smaller than its answer parses")
	}
	request, answer := Packet{Type: TypeObservationRequest}.Append(nil), Packet{Type: TypeObservation, Observation: testObservation}.Append(nil)
	if _, err := ParsePacket(request[:2*len(answer)-1]); err == nil {
		t.Error("an ObservationRequest that is smaller than its two answers parses")
	}
	if size := len(Packet{Type: TypeUnregistered}.Append(nil)); size > wire.RouteSize {
		t.Errorf("Unregistered has %d bytes, more than the smallest forwarded datagram", size)
	}
}

func TestChannelEndsAtTheIntegrityLimit(t *testing.T) {
	h := startHandshake(t)
	sender, _, err := h.initiator.Finish(h.reply)
	if err != nil {
		t.Fatal(err)
	}
	receiver := h.responder.Channel
	receiver.forgeryCount = maxForgeryCount - 2
	for _, isAcceptanceExpected := range []bool{true, false} {
		forged := sender.Seal(nil, testMessages[0])
		forged[len(forged)-1] ^= 1
		if _, err := receiver.Open(forged); err == nil {
			t.Fatal("Open accepted a forged datagram")
		}
		if _, err := receiver.Open(sender.Seal(nil, testMessages[0])); (err == nil) != isAcceptanceExpected {
			t.Errorf("Open of an authentic datagram after %d forgeries = %v", receiver.forgeryCount, err)
		}
	}
}

func TestUnknownOptionsAndKindsAreIgnored(t *testing.T) {
	extend := func(encoded []byte) []byte { return wire.AppendBytesOption(encoded, 200, "future") }
	for _, expected := range append([]Message{{Kind: 0xee}}, testMessages...) {
		if actual, err := parseMessage(extend(expected.append(nil))); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%+v with an unknown option parses as %+v, %v", expected, actual, err)
		}
	}
	if actual, err := parseRegistration(extend(testRegistration.append(nil))); err != nil || !reflect.DeepEqual(actual, testRegistration) {
		t.Errorf("a registration with an unknown option parses as %+v, %v", actual, err)
	}
}
