package contact

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func TestOnlyALaterManifestReplacesTheInvitationsCarriers(t *testing.T) {
	network := identitytest.NewNetwork(1)
	invitation := identity.Invitation{Network: network.Manifest.GetNetwork()}
	invitation.Network.Directories = slices.Clone(invitation.Network.Directories)
	invitation.Network.Directories[0].Carriers = []string{"https://invitation.example"}
	network.Manifest.Directories[0].Carriers = []string{"dns:manifest.example"}
	relay := identity.ListedRelay{Key: wire.PublicKey{1}, Address: netip.MustParseAddrPort("192.0.2.1:1")}
	invitation.Relays = identity.RelayList{relay}
	store := network.NewStore(2)
	for expected, client := range map[string]Client{
		"[https://invitation.example entry relay]":                  {Store: identitytest.RequireValue(invitation.Network.OpenStore(""))},
		"[https://invitation.example entry relay manifest.example]": {Store: store, OutdatedRevision: store.Get().GetRevision()},
		"[manifest.example entry relay]":                            {Store: store, OutdatedRevision: store.Get().GetRevision() - 1},
	} {
		client.Invitation = invitation
		var carriers []carrier
		for _, r := range client.listRoutes(identity.RelayList{relay}) {
			carriers = append(carriers, r.carrier)
		}
		if fmt.Sprint(carriers) != expected {
			t.Errorf("the carriers are %v, expected %s", carriers, expected)
		}
	}
}
