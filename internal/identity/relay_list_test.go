package identity_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

// relayListVersion1 is ownRelays, and must stay readable.
const relayListVersion1 = "lirra-relays-1-abnacaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaeyaaaeaibxmbaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaebaaeg3qaaaaaaaaaaaaaaaaaabdvgmdlhsre"

var (
	ownRelays    = identity.RelayList{{Key: wire.PublicKey{1}, Address: netip.MustParseAddrPort("192.0.2.1:443")}, {Key: wire.PublicKey{2}, Address: netip.MustParseAddrPort("[2001:db8::1]:7500")}}
	friendRelays = identity.RelayList{{Key: wire.PublicKey{3}, Address: netip.MustParseAddrPort("192.0.2.3:7500")}}
)

func TestRelayListsCanBePastedAroundAnInvitation(t *testing.T) {
	network := identitytest.NewNetwork(1)
	invitation := identity.Invitation{Network: network.Manifest.GetNetwork(), Credential: network.IssueCredential(7)}
	plain, friend := invitation.Encode(), friendRelays.String()
	invitation.Relays = ownRelays
	for text, expected := range map[string]identity.RelayList{
		plain:                                nil,
		plain + relayListVersion1:            ownRelays,
		strings.ToUpper(invitation.Encode()): ownRelays,
		"bob," + invitation.Encode() + "\n" + friend + ".": slices.Concat(friendRelays, ownRelays),
		friend + " " + plain:                    friendRelays,
		plain + strings.Repeat(", "+friend, 40): slices.Repeat(friendRelays, 2*identity.MaxRelayListLength),
	} {
		if parsed, err := identity.ParseInvitation(text); err != nil || parsed.Credential != invitation.Credential || !slices.Equal(parsed.Relays, expected) {
			t.Errorf("%q has the relays %v and the error %v, expected %v", text, parsed.Relays, err, expected)
		}
	}
	for text, expected := range map[string]string{
		friend:                                          "append it to one",
		plain + friend[:len(friend)-5]:                  "relay list is truncated",
		plain[:len(plain)-5] + friend:                   "invitation is truncated",
		plain + "lirra-relays-2-aaaa":                   "version 2",
		plain + slices.Repeat(friendRelays, 9).String(): "too many",
	} {
		if _, err := identity.ParseInvitation(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave %v, expected %q", text, err, expected)
		}
	}
}

// An earlier release then names the version, instead of a wrong character.
func TestInvitationWithRelaysHasVersion3(t *testing.T) {
	network := identitytest.NewNetwork(1)
	invitation := identity.Invitation{Network: network.Manifest.GetNetwork(), Credential: network.IssueCredential(7)}
	for _, relays := range []identity.RelayList{nil, ownRelays} {
		invitation.Relays = relays
		if text := invitation.Encode(); strings.HasPrefix(text, "lirra-invitation-3-") != (relays != nil) {
			t.Errorf("the invitation with %d relays is %q", len(relays), text)
		}
	}
}

func FuzzRelayLists(f *testing.F) {
	f.Add(invitationVersion3 + relayListVersion1)
	f.Add(relayListVersion1)
	f.Fuzz(func(t *testing.T, text string) {
		if invitation, err := identity.ParseInvitation(text); err == nil && len(invitation.Relays) > 2*identity.MaxRelayListLength {
			t.Errorf("the invitation has %d relays", len(invitation.Relays))
		}
		if list, err := identity.ParseRelayList(text); err == nil {
			if parsed, err := identity.ParseRelayList(list.String()); err != nil || !slices.Equal(parsed, list) {
				t.Errorf("%v became %v, %v", list, parsed, err)
			}
		}
	})
}
