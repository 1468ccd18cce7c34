package registry_test

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// Each traversal gives a relay an attestation of the user's address that names the relay.
func TestRelayCannotListAUsersAttestedAddress(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 1, false)
	var token wire.AttachToken
	n.Filter = func(_, _ netip.AddrPort, datagram []byte) bool {
		if signal, _ := wire.ParseSignal(datagram); signal.Type == wire.TypeAddressRequest {
			token = signal.Token // With its own token, an honest relay forwards the attestation too.
		}
		return true
	}
	r := n.StartRelay(relay.Config{}, link.Config{NAT: link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true}})
	n.RunFor(time.Second)
	status, user := r.GetStatus(0), n.NewPeer(netip.AddrPortFrom(n.AllocateIP(), 0))
	user.Send(n.Directory.GetLocalAddress(), nat.AttestationRequest{Token: token, Relay: status.ID}.Append(nil))
	n.RunFor(time.Second)
	n.Directory.Send(status.ObservedAddress, user.TakeReceived()[0])
	n.RunFor(2*registrytest.Latency + time.Millisecond)
	if gateway := n.Gateways[0]; gateway.GetCounters().RejectedPackets != 1 || gateway.BuildTable(n.Now()).Entries[0].Address != status.ObservedAddress {
		t.Errorf("the gateway lists %v, expected %v and a rejected claim", gateway.BuildTable(n.Now()).Entries[0].Address, status.ObservedAddress)
	}
}
