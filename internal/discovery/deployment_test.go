package discovery_test

import (
	"context"
	"crypto/rand"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

// deployment is a root machine, directories on loopback and a gateway's store. Nodes replicate only in the steps that a test runs.
type deployment struct {
	t             *testing.T
	root          *operatorMachine
	directories   []*testNode
	gateway       *testNode
	usedAddresses []netip.AddrPort
}

type testNode struct {
	operator.Node
	key            identity.NodeKey
	stateDirectory string
	store          *identity.ManifestStore
	replicator     *discovery.Replicator
	pollDirectory  func(context.Context, identity.DirectoryEntry)
	// stopServer is nil while the node is unreachable.
	stopServer func()
}

type operatorMachine struct {
	*operator.Network
	t              *testing.T
	stateDirectory string
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startDeployment(t *testing.T, directoryCount int) *deployment {
	d := &deployment{t: t, root: &operatorMachine{t: t, stateDirectory: t.TempDir()}}
	network := identitytest.RequireValue(operator.CreateNetwork(d.root.stateDirectory))
	t.Cleanup(func() { requireSuccess(t, network.Close()) })
	d.root.Network, d.gateway = network, d.createNode("gateway")
	requireSuccess(t, d.root.AddGateway(d.gateway.Node))
	for range directoryCount {
		d.addDirectory()
	}
	for _, node := range d.listNodes() {
		d.startNode(node, d.root.readSigned())
	}
	return d
}

func (d *deployment) listNodes() []*testNode { return append(slices.Clone(d.directories), d.gateway) }

func (d *deployment) createNode(name string) *testNode {
	node := &testNode{Node: operator.Node{Name: name}}
	for node.Addresses == nil || slices.Contains(d.usedAddresses, node.Addresses[0]) {
		node.Addresses = identitytest.RequireValue(localnet.FindFreeAddresses(netip.MustParseAddr("127.0.0.1"), 1))
	}
	d.usedAddresses = append(d.usedAddresses, node.Addresses...)
	d.replaceKey(node)
	return node
}

// replaceKey stops node, and gives it a new key and an empty state directory.
func (d *deployment) replaceKey(node *testNode) {
	d.setReachable(node, false)
	node.key, node.stateDirectory = identitytest.RequireValue(identity.GenerateNodeKey(rand.Reader)), d.t.TempDir()
	node.PublicKey = node.key.EncodePublic()
}

func (d *deployment) addDirectory() *testNode {
	node := d.createNode(rand.Text()[:4])
	requireSuccess(d.t, d.root.AddDirectory(node.Node))
	d.directories = append(d.directories, node)
	return node
}

// replaceDirectoryKey follows the operator guide up to the publication.
func (d *deployment) replaceDirectoryKey(node *testNode) {
	d.replaceKey(node)
	requireSuccess(d.t, d.root.UpdateDirectory(node.Node))
	d.startNode(node, d.root.readSigned())
}

// startNode starts or restarts node from its disk, and from signed as its --manifest unless that is nil.
func (d *deployment) startNode(node *testNode, signed []byte) {
	if d.setReachable(node, false); node.store != nil {
		requireSuccess(d.t, node.store.Flush())
	}
	store := identitytest.RequireValue(identity.OpenManifestStore(filepath.Join(node.stateDirectory, identity.ManifestFileName), nil))
	if signed != nil {
		if err := store.Update(signed); !errors.Is(err, identity.ErrOutdatedManifest) {
			requireSuccess(d.t, err)
		}
	}
	node.store, node.replicator = store, discovery.NewReplicator(node.key.Signing, store, nil)
	node.pollDirectory = node.replicator.NewPollFunc()
	d.setReachable(node, node != d.gateway)
	d.t.Cleanup(func() {
		d.setReachable(node, false)
		requireSuccess(d.t, store.Flush())
	})
}

// reinstallDirectories restarts every directory with an empty disk and the root machine's manifest.
func (d *deployment) reinstallDirectories() {
	for _, node := range d.directories {
		node.stateDirectory = d.t.TempDir()
		d.startNode(node, d.root.readSigned())
	}
}

func (d *deployment) setReachable(node *testNode, isReachable bool) {
	if !isReachable && node.stopServer != nil {
		node.stopServer()
		node.stopServer = nil
	} else if isReachable && node.stopServer == nil {
		server := identitytest.RequireValue(directory.Listen(directory.Config{Key: node.key, Store: node.store, Address: node.Addresses[0]}))
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error)
		go func() { done <- server.Run(ctx) }()
		node.stopServer = func() {
			cancel()
			requireSuccess(d.t, <-done)
		}
	}
}

// pollEntry lets node poll one directory, as its Replicator and its ManifestFetcher do.
func (d *deployment) pollEntry(node *testNode, entry identity.DirectoryEntry) {
	if !slices.ContainsFunc(d.directories, func(other *testNode) bool { return other.hasKeyOf(entry) }) {
		discovery.ManifestFetcher{Store: node.store}.FetchFromAddresses(d.t.Context(), entry)
	}
	if !node.hasKeyOf(entry) {
		node.pollDirectory(d.t.Context(), entry)
	}
}

func (d *deployment) pollDirectories(node *testNode) {
	for _, entry := range node.store.Get().Directories {
		d.pollEntry(node, entry)
	}
}

func (d *deployment) listSummaries() (summaries []identity.Summary) {
	for _, node := range d.listNodes() {
		summaries = append(summaries, node.store.GetRecords().GetSummary())
	}
	return summaries
}

// replicateManifests runs rounds in which each node polls each directory, until one changes nothing.
func (d *deployment) replicateManifests() {
	for previous := []identity.Summary(nil); !slices.EqualFunc(previous, d.listSummaries(), identity.Summary.Equal); {
		previous = d.listSummaries()
		for _, node := range d.listNodes() {
			d.pollDirectories(node)
		}
	}
}

// expectConvergence expects a confirmed gateway, and on every disk the same file, which revokes users.
func (d *deployment) expectConvergence(users ...wire.UserID) {
	d.t.Helper()
	d.replicateManifests()
	if !d.gateway.isConfirmed() || slices.ContainsFunc(d.directories, func(node *testNode) bool { return !slices.Equal(node.readStored(), d.gateway.readStored()) }) {
		d.t.Fatalf("the gateway is confirmed: %t, and the nodes have %+v", d.gateway.isConfirmed(), d.listSummaries())
	}
	expectRevoked(d.t, d.gateway.readDisk(), users...)
}

func expectRevoked(t *testing.T, manifest *identity.Manifest, users ...wire.UserID) {
	t.Helper()
	for _, user := range users {
		if !identitytest.IsRevoked(manifest, user) {
			t.Fatalf("the revocations %v lack user %d", manifest.Policy.Revocations, user)
		}
	}
}

func (n *testNode) hasKeyOf(entry identity.DirectoryEntry) bool {
	return entry.SigningKey.Equal(identity.GetPublicKey(n.key.Signing))
}

func (n *testNode) isConfirmed() bool {
	select {
	case <-n.replicator.Confirmed():
		return true
	default:
		return false
	}
}

func (n *testNode) readStored() []byte {
	identitytest.RequireValue(0, n.store.Flush())
	return identitytest.RequireValue(os.ReadFile(filepath.Join(n.stateDirectory, identity.ManifestFileName)))
}

// readDisk returns what the node would load after a crash, or nil.
func (n *testNode) readDisk() *identity.Manifest {
	return identitytest.RequireValue(identity.OpenManifestStore(filepath.Join(n.stateDirectory, identity.ManifestFileName), nil)).Get()
}

// copyMachine returns a machine with a copy of the state directory, without the files in omitted.
func (m *operatorMachine) copyMachine(omitted ...string) *operatorMachine {
	stateDirectory := m.t.TempDir()
	requireSuccess(m.t, os.CopyFS(stateDirectory, os.DirFS(m.stateDirectory)))
	for _, name := range omitted {
		requireSuccess(m.t, os.Remove(filepath.Join(stateDirectory, name)))
	}
	network := identitytest.RequireValue(operator.OpenNetwork(stateDirectory))
	m.t.Cleanup(func() { requireSuccess(m.t, network.Close()) })
	return &operatorMachine{network, m.t, stateDirectory}
}

// createDailyMachine returns a machine with the policy key only.
func (d *deployment) createDailyMachine() *operatorMachine {
	return d.root.copyMachine(operator.RootKeyFileName, operator.SuccessorKeyFileName)
}

func (m *operatorMachine) copyPolicyKey(target *operatorMachine) {
	key := identitytest.RequireValue(identity.LoadNodeKey(filepath.Join(m.stateDirectory, operator.PolicyKeyFileName)))
	requireSuccess(m.t, identity.SaveNodeKey(filepath.Join(target.stateDirectory, operator.PolicyKeyFileName), key))
}

func (m *operatorMachine) readSigned() []byte {
	return identitytest.RequireValue(os.ReadFile(m.GetManifestPath()))
}

func (m *operatorMachine) revokeUser(user wire.UserID) error {
	_, err := m.RevokeUsers([][]operator.User{{{ID: user}}})
	return err
}

func (m *operatorMachine) denyPort(port uint16) error {
	return m.EditRestrictions(identity.Restrictions{DeniedPorts: []uint16{port}}, false)
}

func (m *operatorMachine) rotateRoot() error {
	_, err := m.RotateRoot(filepath.Join(m.stateDirectory, operator.SuccessorKeyFileName))
	return err
}

// publishRecords returns the manifest that lists the directories that it has used.
func (m *operatorMachine) publishRecords() (*identity.Manifest, error) {
	manifest, results, err := discovery.PublishToMajority(m.t.Context(), m.GetRecords(), operator.ListSigningKeys(m.stateDirectory)...)
	if err != nil {
		return nil, errors.Join(append(results, err)...)
	}
	return manifest, nil
}

func (m *operatorMachine) publishManifest() error {
	_, err := m.publishRecords()
	return err
}

func (m *operatorMachine) pullRecords() error {
	contents, err := discovery.FetchMissingRecords(m.t.Context(), m.GetRecords(), operator.ListSigningKeys(m.stateDirectory))
	if err == nil {
		_, err = m.Import(contents...)
	}
	return err
}

func (m *operatorMachine) pullAndPublish() {
	m.t.Helper()
	requireSuccess(m.t, m.pullRecords())
	requireSuccess(m.t, m.publishManifest())
}

func (m *operatorMachine) publishRevocation(user wire.UserID) {
	m.t.Helper()
	requireSuccess(m.t, m.revokeUser(user))
	requireSuccess(m.t, m.publishManifest())
}
