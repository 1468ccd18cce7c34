package relay_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// attachWithPacket sends an Attach with a small packet. It returns the answer, the request's size, and whether the gateway got the packet.
func (s *testSender) attachWithPacket(cookie wire.Cookie) (answer wire.Signal, requestSize int, isForwarded bool) {
	s.attachment, s.gateway.Data.Received = 0, nil
	request := wire.Signal{Type: wire.TypeAttach, Token: s.token, Gateway: s.gateway.ID, Cookie: cookie, Packet: string(s.buildDatagram(60))}.Append(nil)
	s.Send(s.relayAddress, request)
	answer = s.receiveSignal()
	s.attachment = answer.Attachment
	return answer, len(request), bytes.Equal(bytes.Join(s.gateway.Data.TakeReceived(), nil), s.buildDatagram(60))
}

// countDeliveredBytes returns how many bytes reach s if the gateway sends datagrams of the given sizes.
func (s *testSender) countDeliveredBytes(sizes ...int) int {
	s.Received = nil
	for _, size := range sizes {
		s.gateway.Data.Send(s.relayAddress, s.buildDatagram(size))
	}
	s.fixture.RunFor(roundTrip)
	return len(bytes.Join(s.TakeReceived(), nil))
}

func TestOneDatagramAttachesAndProbesWithoutAmplification(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	s := f.newSender(f.AllocateIP())
	challenge, requestSize, isForwarded := s.attachWithPacket(0)
	if f.expectSignal(challenge, wire.TypeChallenge, 0); !challenge.IsProvisional || !isForwarded {
		t.Fatalf("challenge = %+v, isForwarded = %t", challenge, isForwarded)
	}
	if byteCount := s.countDeliveredBytes(1200, 132, 40); byteCount != 132 || byteCount+len(challenge.Append(nil)) > requestSize {
		t.Errorf("%d bytes of the gateway followed a request of %d, expected only the reply of 132", byteCount, requestSize)
	}
	if status := f.getStatus(); s.isForwarding() || status.AttachmentCount != 0 || status.Counters.ServedSenderCount != 0 {
		t.Errorf("the provisional attachment forwards, or counts in %+v", status)
	}
	attached, _, isForwarded := s.attachWithPacket(challenge.Cookie)
	if f.expectSignal(attached, wire.TypeAttached, 0); attached.Attachment != challenge.Attachment || !isForwarded || !s.isForwarding() {
		t.Errorf("answer = %+v, expected the working attachment %d", attached, challenge.Attachment)
	}
	if count := f.getStatus().Counters.ServedSenderCount; count != 1 {
		t.Errorf("%d senders were served, expected 1", count)
	}
}

func TestCookieReleasesWhatTheGatewayHasSentMeanwhile(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	s := f.newSender(f.AllocateIP())
	challenge, _, _ := s.attachWithPacket(0)
	if byteCount := s.countDeliveredBytes(slices.Repeat([]int{1200}, 20)...); byteCount != 0 {
		t.Fatalf("%d bytes went to an unverified address", byteCount)
	}
	s.Send(s.relayAddress, wire.Signal{Type: wire.TypeAttach, Token: s.token, Gateway: s.gateway.ID, Cookie: challenge.Cookie}.Append(nil))
	if f.RunFor(roundTrip); len(s.Received) != 1+16 {
		t.Errorf("%d datagrams followed the cookie, expected Attached and 16 packets", len(s.Received))
	}
}

func TestOldAddressKeepsItsTrafficUntilTheCookieReturns(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	old := f.attachSender()
	moved := f.newSender(f.AllocateIP())
	moved.token = old.token
	challenge, _, isForwarded := moved.attachWithPacket(0)
	if !isForwarded || challenge.Attachment != old.attachment || moved.countDeliveredBytes(100) != 100 || !old.isForwarding() {
		t.Fatalf("challenge = %+v, isForwarded = %t: expected the reply at the new address, and all traffic at the old", challenge, isForwarded)
	}
	if moved.attachWithPacket(challenge.Cookie); !moved.isForwarding() || old.isForwarding() {
		t.Error("the cookie has not moved the attachment")
	}
}

func TestProvisionalAttachmentsDisplaceNoSenderAndExpire(t *testing.T) {
	f := newFixture(t, relay.Config{MaxSenderCount: 2}, link.Config{})
	attached, late := f.attachSender(), f.newSender(f.AllocateIP())
	attached.isForwarding()
	for index := range 1000 {
		request := wire.Signal{Type: wire.TypeAttach, Token: wire.AttachToken(index), Gateway: late.gateway.ID, Packet: string(late.buildDatagram(60))}
		f.Inject(netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)}), 1), late.relayAddress, request.Append(nil))
		f.RunFor(time.Millisecond)
	}
	f.RunFor(roundTrip)
	challenge, _, isForwarded := late.attachWithPacket(0)
	if challenge.IsProvisional || isForwarded || !attached.isForwarding() {
		t.Errorf("challenge = %+v, isForwarded = %t: expected a full table, and a working attachment beside it", challenge, isForwarded)
	}
	if answer, _, isForwarded := late.attachWithPacket(challenge.Cookie); answer.Type != wire.TypeAttached || !isForwarded {
		t.Errorf("answer = %+v, isForwarded = %t after the second round trip", answer, isForwarded)
	}
	late.exchangeSignal(wire.TypeDetach, 0)
	if f.RunFor(11 * time.Second); !attached.isForwarding() {
		t.Error("the verified attachment has ended")
	}
	if _, _, isForwarded := f.newSender(f.AllocateIP()).attachWithPacket(0); !isForwarded {
		t.Error("the provisional attachments have not expired")
	}
}
