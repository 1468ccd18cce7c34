package nat_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/wire"
)

func exchangeDatagram(n *registrytest.Network, peer *registrytest.Peer, request []byte, duration time.Duration) []byte {
	peer.Send(n.Directory.GetLocalAddress(), request)
	n.RunFor(duration)
	return bytes.Join(peer.TakeReceived(), nil)
}

func startPeer(test testing.TB) (*registrytest.Network, *registrytest.Peer) {
	n := registrytest.NewNetwork(test, 1, 0, false)
	return n, n.NewPeer(netip.MustParseAddrPort("192.0.2.1:9"))
}

func FuzzResponderDoesNotAmplify(f *testing.F) {
	for _, requestType := range []wire.Type{wire.TypeAddressRequest, wire.TypeDelayedAddressRequest, wire.TypeClockRequest} {
		f.Add(wire.Signal{Type: requestType}.Append(nil))
		f.Add(wire.Signal{Type: requestType}.Append(nil)[:9])
	}
	f.Add(nat.AttestationRequest{}.Append(nil))
	f.Add(nat.AttestationRequest{}.Append(nil)[:17])
	f.Fuzz(func(t *testing.T, request []byte) {
		n, peer := startPeer(t)
		if answer := exchangeDatagram(n, peer, request[:min(len(request), wire.MaxDatagramSize)], time.Minute); len(answer) > len(request) {
			t.Errorf("%x has an answer of %d bytes", request, len(answer))
		}
	})
}

func FuzzOnlyTheSignedAttestationVerifies(f *testing.F) {
	n, peer := startPeer(f)
	request := nat.AttestationRequest{Token: 1, Relay: 2}
	signed := exchangeDatagram(n, peer, request.Append(nil), time.Second)
	if attestation, err := nat.ParseAttestation(signed); err != nil || attestation.AttestationRequest != request || attestation.Address != peer.GetLocalAddress() {
		f.Fatalf("attestation = %+v, %v", attestation, err)
	}
	f.Add(signed)
	for index := range signed {
		corrupt := bytes.Clone(signed)
		corrupt[index] ^= 1
		f.Add(corrupt)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		attestation, err := nat.ParseAttestation(datagram)
		if isVerified := err == nil && attestation.FindSigner(n.Manifest) != nil; isVerified != bytes.HasPrefix(datagram, signed) {
			t.Errorf("%x is verified: %t", datagram, isVerified)
		}
	})
}

func TestAttestationsAreLimitedPerHost(t *testing.T) {
	n, peer := startPeer(t)
	answerCount := 0
	for range 40 {
		answerCount += min(len(exchangeDatagram(n, peer, nat.AttestationRequest{}.Append(nil), 3*registrytest.Latency)), 1)
	}
	other := n.NewPeer(netip.AddrPortFrom(n.AllocateIP(), 0))
	if answerCount != 16 || len(exchangeDatagram(n, other, nat.AttestationRequest{}.Append(nil), time.Second)) == 0 {
		t.Errorf("one host got %d attestations, expected 16 and no effect on another host", answerCount)
	}
}

func TestDelayedAnswersShareTimers(t *testing.T) {
	const requestCount = 1000
	n, peer := startPeer(t)
	for range requestCount {
		exchangeDatagram(n, peer, wire.Signal{Type: wire.TypeDelayedAddressRequest}.Append(nil), time.Millisecond)
	}
	n.RunFor(nat.TestedIdleDuration - requestCount*time.Millisecond)
	answerCount, batchCount := 0, 0
	for elapsedMilliseconds := range requestCount + 200 {
		if received := peer.TakeReceived(); len(received) > 0 {
			answerCount, batchCount = answerCount+len(received), batchCount+1
		}
		if answerCount > elapsedMilliseconds {
			t.Fatalf("%d answers have arrived %d ms after the first was due, expected at most one per ms", answerCount, elapsedMilliseconds)
		}
		n.RunFor(time.Millisecond)
	}
	if answerCount != requestCount || batchCount > 11 {
		t.Errorf("%d answers in %d batches, expected %d in at most 11", answerCount, batchCount, requestCount)
	}
}
