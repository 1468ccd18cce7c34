package operator

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/identity"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateNode(t *testing.T, name string, port uint16) Node {
	key, err := identity.GenerateNodeKey(rand.Reader)
	requireSuccess(t, err)
	return Node{name, key.EncodePublic(), []netip.AddrPort{netip.AddrPortFrom(netip.IPv6Loopback(), port)}}
}

func createNetwork(t *testing.T) *Network {
	network, err := CreateNetwork(t.TempDir())
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, network.Close()) })
	requireSuccess(t, network.AddDirectory(generateNode(t, "directory", 1)))
	return network
}

func TestRefusedChangesKeepManifest(t *testing.T) {
	network, gateway := createNetwork(t), generateNode(t, "gateway", 2)
	requireSuccess(t, network.AddGateway(gateway, "eu"))
	manifest, sameKey := network.GetManifest(), generateNode(t, "other", 3)
	sameKey.PublicKey = gateway.PublicKey
	for expected, err := range map[string]error{
		"already lists a node named": network.AddGateway(generateNode(t, "directory", 3), ""),
		"already has the address":    network.AddGateway(generateNode(t, "other", 1), ""),
		"already has this key":       network.AddDirectory(sameKey),
		"printable":                  network.AddDirectory(generateNode(t, "a\nb", 3)),
		"must start with":            network.AddDirectory(Node{"other", "key", sameKey.Addresses}),
		"no gateway named":           network.RemoveGateway("directory"),
		"no user":                    network.RevokeUser("alice"),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v lacks %q", err, expected)
		}
	}
	if network.GetManifest() != manifest {
		t.Error("the manifest changed")
	}
}

func TestGatewayIDsAreNotReused(t *testing.T) {
	network := createNetwork(t)
	requireSuccess(t, network.AddGateway(generateNode(t, "gateway", 2), ""))
	previous := network.GetManifest().Gateways[0].ID
	requireSuccess(t, network.RemoveGateway("gateway"))
	requireSuccess(t, network.AddGateway(generateNode(t, "gateway", 2), ""))
	if network.GetManifest().FindGateway(previous) != nil {
		t.Errorf("the new gateway has the removed gateway's ID %d", previous)
	}
}

func TestNameCanBeInvitedAgainOnlyAfterRevocation(t *testing.T) {
	network := createNetwork(t)
	for range 2 {
		text, err := network.InviteUser("alice")
		requireSuccess(t, err)
		invitation, err := identity.ParseInvitation(text)
		requireSuccess(t, err)
		certificate := invitation.Credential.Certificate
		if !certificate.Verify(network.GetManifest().RootKey, invitation.Credential.Key.Public) || network.GetManifest().IsRevoked(certificate.User) {
			t.Fatal("the new invitation is invalid")
		}
		if _, err := network.InviteUser("alice"); err == nil {
			t.Fatal("a name received two valid invitations")
		}
		requireSuccess(t, network.RevokeUser("alice"))
		if !network.GetManifest().IsRevoked(certificate.User) {
			t.Fatal("the invitation is not revoked")
		}
	}
}

func TestConcurrentCommandsLoseNoChange(t *testing.T) {
	const userCount = 8
	created := createNetwork(t)
	requireSuccess(t, created.Close())
	var commands errgroup.Group
	for index := range userCount {
		commands.Go(func() error {
			network, err := OpenNetwork(created.directory)
			if err != nil {
				return err
			}
			defer network.Close()
			if _, err := network.InviteUser(fmt.Sprint("user-", index)); err != nil {
				return err
			}
			return network.RevokeUser(fmt.Sprint("user-", index))
		})
	}
	requireSuccess(t, commands.Wait())
	network, err := OpenNetwork(created.directory)
	requireSuccess(t, err)
	defer network.Close()
	if count := len(network.GetManifest().RevokedUsers); count != userCount {
		t.Errorf("%d users are revoked, expected %d", count, userCount)
	}
}
