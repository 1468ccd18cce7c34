package identity_test

import (
	"reflect"
	"strings"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

// invitationVersion3 must stay readable. Its keys are for tests only.
const invitationVersion3 = "lirra-invitation-3-afic3lpluy6i5ib2rieuz67xd72sfpnwr7sfqxszhcsc5taywmrew5achhe6jbzyz6egl3p36kerthdrpxo6esnagty2n5yqlj7rljk5yakaebgaaabacan3caqacdnyaaaaaaaaaaaaaaaaaaaqdo2tizivdpz4qan3cp5yqizydjzc2boppefoxpbwsp4immcekbm4tebajqaaaibadoyqeaaq3oaaaaaaaaaaaaaaaaaaaia3waaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaah3vxx5aun6ym4gyunpwolgfz7dqm2dvdentvf4nwqp6zfxlcuaaaaaaaaaaaaaaaaaaaaaaaabzpfzm2im6dvdjv5lz6mpd2puwqnzxs7xdiw6febo3636tx3znqq5wkbxv63lqqmksnz422ahl7juxzg5jeobomispwzi2zzhbx3qaq4aacc5uhi5dqom5c6l3gojxw45bomv4gc3lqnrss6yinmrxhgotufzsxqylnobwgk5omidja"

func TestInvitationWithCarriers(t *testing.T) {
	network := identitytest.NewNetwork(1)
	invitation := identity.Invitation{Network: network.Manifest.GetNetwork(), Credential: network.IssueCredential(7)}
	networkString, plain := invitation.Network.String(), invitation.Encode()
	invitation.Network.Directories[1].Carriers = []string{"https://front.example/a", "dns:t.example"}
	if strings.HasPrefix(plain, "lirra-invitation-3-") || invitation.Network.String() != networkString {
		t.Error("a string that holds no carrier has changed")
	}
	for _, text := range []string{invitationVersion3, invitation.Encode()} {
		parsed, err := identity.ParseInvitation(text)
		if err != nil || parsed.Credential != invitation.Credential || parsed.Network.Directories[0].Carriers != nil ||
			!reflect.DeepEqual(parsed.Network.Directories[1].Carriers, invitation.Network.Directories[1].Carriers) {
			t.Errorf("parsed = %+v, %v", parsed, err)
		}
	}
}
