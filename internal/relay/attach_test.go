package relay_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

func TestAttachmentLifecycle(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	s := f.attachSender()
	id := s.attachment
	if answer := s.attach(); answer.Attachment != id || answer.ObservedAddress != s.GetLocalAddress() || !s.isForwarding() {
		t.Fatalf("repeated Attach = %+v, expected working attachment %d", answer, id)
	}
	if receipt := s.exchangeSignal(wire.TypeReceiptRequest, 0); receipt.ReceivedBytes != 400 {
		t.Fatalf("receipt = %+v, expected 400 bytes", receipt)
	}

	s.Peer = f.NewPeer(netip.AddrPortFrom(f.AllocateIP(), 0))
	s.Send(s.relayAddress, s.buildDatagram(100))
	challenge := s.exchangeSignal(wire.TypeReceiptRequest, 0)
	if f.expectSignal(challenge, wire.TypeChallenge, 0); len(s.gateway.Data.Received) != 0 {
		t.Fatal("a datagram from an unverified address was forwarded")
	}
	s.Peer = f.NewPeer(netip.AddrPortFrom(f.AllocateIP(), 0))
	f.expectSignal(s.exchangeSignal(wire.TypeAttach, challenge.Cookie), wire.TypeChallenge, 0)
	if answer := s.attach(); answer.Attachment != id || !s.isForwarding() {
		t.Fatalf("Attach from a new address = %+v, expected working attachment %d", answer, id)
	}

	s.exchangeSignal(wire.TypeDetach, 0)
	f.expectSignal(s.exchangeSignal(wire.TypeReceiptRequest, 0), wire.TypeDetached, wire.DetachUnknown)
	if s.isForwarding() || s.attach().Attachment == id {
		t.Fatalf("attachment %d is still in use after Detach", id)
	}
	s.token, s.gateway = s.token+1, f.Gateways[2-s.gateway.ID]
	f.expectSignal(s.attach(), wire.TypeDetached, wire.DetachWrongGateway)
}

func TestAttachmentsAndCookiesExpire(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	unconfirmed, confirmed, late := f.attachSender(), f.attachSender(), f.newSender(f.AllocateIP())
	cookie := late.exchangeSignal(wire.TypeAttach, 0).Cookie
	confirmed.isForwarding()
	if f.RunFor(11 * time.Second); unconfirmed.isForwarding() {
		t.Fatal("an unconfirmed attachment outlived 11 s of silence")
	}
	if f.RunFor(78 * time.Second); !confirmed.isForwarding() {
		t.Fatal("a confirmed attachment expired within 89 s")
	}
	if f.RunFor(91 * time.Second); confirmed.isForwarding() {
		t.Fatal("a confirmed attachment outlived 91 s of silence")
	}
	f.expectSignal(late.exchangeSignal(wire.TypeAttach, cookie), wire.TypeChallenge, 0)
}

func TestDefaultAdmissionLimit(t *testing.T) {
	checkAdmissionLimit(t, 10*wire.Mbit, 896)
	// A relay without a rate also admits 896, so only this case shows that the rate applies.
	checkAdmissionLimit(t, 2*wire.Mbit, 256)
}

func checkAdmissionLimit(t *testing.T, rate wire.Rate, expectedCount int) {
	f := newFixture(t, relay.Config{Rate: rate}, link.Config{})
	var senders []*testSender
	for range expectedCount {
		s := f.attachSender()
		s.isForwarding()
		senders = append(senders, s)
	}
	f.expectSignal(f.newSender(f.AllocateIP()).attach(), wire.TypeDetached, wire.DetachFull)
	for index, s := range senders {
		if !s.isForwarding() {
			t.Fatalf("sender %d has lost its attachment", index)
		}
	}
	if weight := f.getGateway().BuildTable(f.Now()).Entries[0].Weight; weight != 0 {
		t.Fatalf("weight of a full relay = %v", weight)
	}
}

func TestOneAddressCannotExcludeOthers(t *testing.T) {
	f := newFixture(t, relay.Config{MaxSenderCount: 64}, link.Config{})
	flooder := f.attachSender()
	for range 20 {
		flooder.token++
		flooder.attach()
	}
	if count := f.getStatus().AttachmentCount; count != 4 || !flooder.isForwarding() {
		t.Fatalf("one port holds %d attachments, expected the newest 4", count)
	}
	sharedIP := flooder.GetLocalAddress().Addr()
	for range 60 {
		f.expectSignal(f.newSender(sharedIP).attach(), wire.TypeAttached, 0)
	}
	f.expectSignal(f.newSender(sharedIP).attach(), wire.TypeDetached, wire.DetachFull)
	for range 56 {
		f.attachSender()
	}
	f.expectSignal(f.newSender(f.AllocateIP()).attach(), wire.TypeDetached, wire.DetachFull)
}

func TestSpoofedAttachFloodIsBounded(t *testing.T) {
	f := newFixture(t, relay.Config{Rate: wire.Mbit}, link.Config{})
	s, sentBefore := f.attachSender(), f.getStatus().Counters.SentBytes
	s.isForwarding()
	for index := range 10_000 {
		source := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)}), 1)
		f.Inject(source, s.relayAddress, wire.Signal{Type: wire.TypeAttach, Gateway: s.gateway.ID, Cookie: 1}.Append(nil))
		f.RunFor(time.Millisecond)
	}
	f.expectSignal(s.exchangeSignal(wire.TypeReceiptRequest, 0), wire.TypeReceipt, 0)
	if status := f.getStatus(); status.AttachmentCount != 1 || status.Counters.SentBytes-sentBefore > uint64(wire.Mbit.GetByteCount(1300*time.Millisecond)) {
		t.Fatalf("status after a 10 s flood = %+v", status)
	}
}

func TestIntroductionOpensNATOnlyToPublicAddresses(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{NAT: link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true}})
	introduceSender := func(s *testSender) wire.Signal {
		sealed, err := identity.NewIntroductionKey([32]byte{1}).Seal(f.relay.Key.Public, identity.Introduction{Sender: s.GetLocalAddress(), Token: s.token}, f.Entropy)
		if err != nil {
			t.Fatal(err)
		}
		s.gateway.Introduce(f.Now(), discovery.Introduction{Relay: f.getStatus().ID, Sealed: sealed})
		return s.receiveSignal()
	}
	s := f.newSender(f.AllocateIP())
	f.expectSignal(s.attach(), 0, 0)
	f.expectSignal(s.exchangeSignal(wire.TypeAttach, introduceSender(s).Cookie), wire.TypeAttached, 0)
	for _, simulatedIP := range []string{"127.0.0.1", "192.168.1.1", "224.0.0.1"} {
		f.expectSignal(introduceSender(f.newSender(netip.MustParseAddr(simulatedIP))), 0, 0)
	}
}

func FuzzUnauthenticatedDatagram(fuzz *testing.F) {
	for _, datagram := range [][]byte{
		nil, wire.Route{Type: wire.TypeData}.Append(nil), wire.Signal{Type: wire.TypeAttach}.Append(nil),
		wire.Signal{Type: wire.TypeAttach, Gateway: 1, Packet: string(wire.Route{Type: wire.TypeData}.Append(nil))}.Append(nil),
		wire.Signal{Type: wire.TypeReceiptRequest}.Append(nil), wire.Signal{Type: wire.TypeDetach}.Append(nil),
	} {
		fuzz.Add(datagram)
	}
	for packetType := relaywire.TypeHello; packetType <= relaywire.TypeObservationRequest; packetType++ {
		fuzz.Add(relaywire.Packet{Type: packetType, Token: 1 << 60, Handshake: make([]byte, 100)}.Append(nil))
	}
	fuzz.Fuzz(func(t *testing.T, datagram []byte) {
		f := newFixture(t, relay.Config{}, link.Config{})
		s, stranger := f.attachSender(), f.newSender(f.AllocateIP())
		registered := s.gateway.FindByAddress(s.relayAddress)
		datagram = datagram[:min(len(datagram), wire.MaxDatagramSize)]
		for _, destination := range []netip.AddrPort{s.relayAddress, s.gateway.Address} {
			stranger.Send(destination, datagram)
			if f.RunFor(roundTrip); len(bytes.Join(stranger.TakeReceived(), nil)) > len(datagram) {
				t.Fatalf("%v amplifies %x", destination, datagram)
			}
		}
		f.Inject(s.gateway.Address, s.relayAddress, datagram)
		f.Inject(s.relayAddress, s.gateway.Address, datagram)
		if f.RunFor(time.Second); !s.isForwarding() || s.gateway.FindByAddress(s.relayAddress) != registered {
			t.Fatalf("the spoofed datagram %x ended the registration or the attachment", datagram)
		}
	})
}
