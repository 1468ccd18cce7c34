package operator

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/identity"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateNode(t testing.TB, name string, port uint16) Node {
	key, err := identity.GenerateNodeKey(rand.Reader)
	requireSuccess(t, err)
	return Node{name, key.EncodePublic(), []netip.AddrPort{netip.AddrPortFrom(netip.IPv6Loopback(), port)}, nil}
}

func createNetwork(t testing.TB) *Network {
	network, err := CreateNetwork(t.TempDir())
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, network.Close()) })
	requireSuccess(t, network.AddDirectory(generateNode(t, "directory", 1)))
	return network
}

func TestRefusedChangesKeepManifest(t *testing.T) {
	network, gateway := createNetwork(t), generateNode(t, "gateway", 2)
	requireSuccess(t, network.AddGateway(gateway))
	manifest, sameKey := network.GetManifest(), generateNode(t, "other", 3)
	sameKey.PublicKey = gateway.PublicKey
	for expected, err := range map[string]error{
		"already lists a node named": network.AddGateway(generateNode(t, "directory", 3)),
		"already has the address":    network.AddGateway(generateNode(t, "other", 1)),
		"already has this key":       network.AddDirectory(sameKey),
		"printable":                  network.AddDirectory(generateNode(t, "a\nb", 3)),
		"must start with":            network.AddDirectory(Node{"other", "key", sameKey.Addresses, nil}),
		"no gateway named":           network.RemoveGateway("directory"),
		"no user":                    network.revokeNames("alice"),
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
	requireSuccess(t, network.AddGateway(generateNode(t, "gateway", 2)))
	previous := network.GetManifest().Gateways[0].ID
	requireSuccess(t, network.RemoveGateway("gateway"))
	requireSuccess(t, network.AddGateway(generateNode(t, "gateway", 2)))
	if network.GetManifest().FindGateway(previous) != nil {
		t.Errorf("the new gateway has the removed gateway's ID %d", previous)
	}
}

func TestGatewayKeyKeepsItsID(t *testing.T) {
	network, node := createNetwork(t), generateNode(t, "gateway", 2)
	requireSuccess(t, network.AddGateway(node))
	previous := network.GetManifest().Gateways[0].ID
	requireSuccess(t, errors.Join(network.RemoveGateway("gateway"), network.AddGateway(node)))
	if id := network.GetManifest().Gateways[0].ID; id != previous {
		t.Errorf("the gateway has ID %d, expected %d", id, previous)
	}
}

func TestNameCanBeInvitedAgainOnlyAfterRevocation(t *testing.T) {
	network := createNetwork(t)
	for range 2 {
		invitation := network.inviteUser("alice", InviteOptions{})
		network.expectResults(t, time.Now(), nil, invitation)
		if _, err := network.InviteUsers([]string{"alice"}, InviteOptions{}); err == nil {
			t.Fatal("a name received two valid invitations")
		}
		requireSuccess(t, network.revokeNames("alice"))
		network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, invitation)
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
			if _, err := network.InviteUsers([]string{fmt.Sprint("user-", index)}, InviteOptions{}); err != nil {
				return err
			}
			return network.revokeNames(fmt.Sprint("user-", index))
		})
	}
	requireSuccess(t, commands.Wait())
	network, err := OpenNetwork(created.directory)
	requireSuccess(t, err)
	defer network.Close()
	if count := len(network.GetManifest().Policy.Revocations); count != userCount {
		t.Errorf("%d users are revoked, expected %d", count, userCount)
	}
}
