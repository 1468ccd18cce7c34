package localnet

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	// DescriptionFileName is the name of a ready cluster's Description in its state directory.
	DescriptionFileName = "cluster.json"
	// InvitationFileName is the name of the sender's invitation in a cluster's state directory.
	InvitationFileName    = "invitation.txt"
	stopTimeout           = 5 * time.Second
	maxParallelStartCount = 16
)

// ClusterConfig describes a whole network on loopback addresses.
type ClusterConfig struct {
	Executable, StateDirectory string
	// ProxyAddress defaults to a free loopback port.
	ProxyAddress netip.AddrPort
	// GatewayCount and DirectoryCount default to 1.
	GatewayCount, DirectoryCount, RelayCount int
	// RelayRate is each relay's rate limit, or zero for none.
	RelayRate wire.Rate
	// Flags holds additional command-line arguments per role.
	Flags map[Role][]string
	// ProxyPassword is passed to the sender in its environment.
	ProxyPassword string
}

// Cluster is a running network with one sender. It does not restart nodes.
type Cluster struct {
	Network      *Network
	Nodes        []*Node
	ProxyAddress netip.AddrPort
	Invitation   string

	config ClusterConfig
	lock   io.Closer
}

// Description is the content of DescriptionFileName.
type Description struct {
	Proxy netip.AddrPort    `json:"proxy"`
	Nodes []NodeDescription `json:"nodes"`
}

// NodeDescription locates one process of a cluster.
type NodeDescription struct {
	Name  string         `json:"name"`
	Role  Role           `json:"role"`
	PID   int            `json:"pid"`
	Admin netip.AddrPort `json:"admin"`
}

// StartCluster starts all nodes, waits until relays deliver for the sender, and
// writes DescriptionFileName. ctx bounds only the start.
func StartCluster(ctx context.Context, config ClusterConfig) (*Cluster, error) {
	config.GatewayCount, config.DirectoryCount = cmp.Or(config.GatewayCount, 1), cmp.Or(config.DirectoryCount, 1)
	config.ProxyAddress = cmp.Or(config.ProxyAddress, netip.MustParseAddrPort(freeLoopbackAddress))
	lock, err := lifecycle.LockStateDirectory(config.StateDirectory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{config: config, lock: lock}
	cluster.removeDescription()
	for _, step := range []func(context.Context) error{cluster.startOperatorNodes, cluster.startRelays, cluster.startSender} {
		if err := step(ctx); err != nil {
			cluster.Stop()
			return nil, err
		}
	}
	return cluster, nil
}

// isOwnManifest reports whether an earlier cluster wrote manifest, and not an operator or a node.
func (c *Cluster) isOwnManifest(manifest *identity.Manifest) bool {
	_, err := os.Stat(filepath.Join(c.config.StateDirectory, formatNodeName(RoleDirectory, 0)))
	return err == nil && slices.ContainsFunc(manifest.Directories, func(entry identity.DirectoryEntry) bool { return entry.Addresses[0].Addr().IsLoopback() })
}

// provisionNetwork reuses the previous run's ports if they are free, which keeps its invitations valid.
func (c *Cluster) provisionNetwork() error {
	store, err := identity.OpenManifestStore(filepath.Join(c.config.StateDirectory, identity.ManifestFileName), nil)
	if err != nil {
		return err
	}
	var preferred []netip.AddrPort
	if previous := store.Get(); previous != nil {
		if !c.isOwnManifest(previous) {
			return fmt.Errorf("%s holds the manifest of another network; select a new directory with --state-dir", c.config.StateDirectory)
		}
		for _, entry := range previous.Directories {
			preferred = append(preferred, entry.Addresses[0])
		}
		for _, entry := range previous.Gateways {
			preferred = append(preferred, entry.Addresses[0])
		}
	}
	addresses, err := selectAddresses(netip.MustParseAddrPort(freeLoopbackAddress).Addr(), c.config.DirectoryCount+c.config.GatewayCount, preferred)
	if err != nil {
		return err
	}
	c.Network, err = Provision(Plan{
		Executable: c.config.Executable, StateDirectory: c.config.StateDirectory,
		DirectoryAddresses: addresses[:c.config.DirectoryCount], GatewayAddresses: addresses[c.config.DirectoryCount:],
	})
	return err
}

// addNodes appends count stopped nodes to c.Nodes and returns them.
func (c *Cluster) addNodes(role Role, count int, flags ...string) ([]*Node, error) {
	for index := range count {
		node, err := c.Network.NewNode(role, index, OverrideArguments(flags, c.config.Flags[role]...)...)
		if err != nil {
			return nil, err
		}
		c.Nodes = append(c.Nodes, node)
	}
	return c.ListNodes(role), nil
}

// visitNodes runs each action on all nodes in parallel, one action after the other.
func visitNodes(ctx context.Context, nodes []*Node, actions ...func(*Node, context.Context) error) error {
	for _, action := range actions {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxParallelStartCount)
		for _, node := range nodes {
			group.Go(func() error { return action(node, ctx) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) startOperatorNodes(ctx context.Context) error {
	if err := c.provisionNetwork(); err != nil {
		return err
	}
	directories, err := c.addNodes(RoleDirectory, c.config.DirectoryCount)
	if err != nil {
		return err
	}
	if err := visitNodes(ctx, directories, (*Node).Start); err != nil {
		return err
	}
	gateways, err := c.addNodes(RoleGateway, c.config.GatewayCount, "--loops", "1", "--separate-addresses", "--egress-allow=127.0.0.0/8,::1/128")
	if err != nil {
		return err
	}
	return visitNodes(ctx, gateways, (*Node).Start, (*Node).WaitUntilReady)
}

// startRelays returns once the directories offer every relay, because the sender caches its first lookup.
func (c *Cluster) startRelays(ctx context.Context) error {
	relays, err := c.addNodes(RoleRelay, c.config.RelayCount, fmt.Sprintf("--rate=%dB/s", c.config.RelayRate), "--port-mapping=false")
	if err != nil {
		return err
	}
	if err := visitNodes(ctx, relays, (*Node).Start, (*Node).WaitUntilReady); err != nil {
		return err
	}
	// The next table has the reachability of the last relay.
	time.Sleep(discovery.PushInterval)
	return visitNodes(ctx, c.ListNodes(RoleDirectory), func(node *Node, ctx context.Context) error {
		return node.WaitForStatus(ctx, func(status daemon.Status) error {
			if count := status.Directory.Total.RelayCount; count < len(relays) {
				return fmt.Errorf("the directory lists %d of %d relays", count, len(relays))
			}
			return nil
		})
	})
}

func (c *Cluster) startSender(ctx context.Context) (err error) {
	if c.Invitation, err = c.Network.IssueInvitation(1); err != nil {
		return err
	}
	if err := identity.WriteFileAtomically(filepath.Join(c.config.StateDirectory, InvitationFileName), []byte(c.Invitation+"\n")); err != nil {
		return err
	}
	senders, err := c.addNodes(RoleSender, 1, "--listen", c.config.ProxyAddress.String())
	if err != nil {
		return err
	}
	sender := senders[0]
	sender.Environment = []string{config.GetVariableName("invitation") + "=" + c.Invitation, config.GetVariableName("password") + "=" + c.config.ProxyPassword}
	if err := sender.Start(ctx); err != nil {
		return err
	}
	err = sender.WaitForStatus(ctx, func(status daemon.Status) (err error) {
		if c.ProxyAddress, err = netip.ParseAddrPort(status.ListenAddress); !status.Ready && c.config.RelayCount > 0 {
			return fmt.Errorf("the sender is not connected: %s", status.NotReadyReason)
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.writeDescription()
}

func (c *Cluster) writeDescription() error {
	description := Description{Proxy: c.ProxyAddress}
	for _, node := range c.Nodes {
		description.Nodes = append(description.Nodes, NodeDescription{node.Name, node.Role, node.current.Load().command.Process.Pid, node.GetAdminAddress()})
	}
	content, err := json.MarshalIndent(description, "", "  ")
	if err != nil {
		return err
	}
	return identity.WriteFileAtomically(filepath.Join(c.config.StateDirectory, DescriptionFileName), append(content, '\n'))
}

func (c *Cluster) removeDescription() {
	_ = os.Remove(filepath.Join(c.config.StateDirectory, DescriptionFileName)) // The file may not exist.
}

// ReadDescription returns the Description of the cluster that uses stateDirectory.
func ReadDescription(stateDirectory string) (description Description, err error) {
	content, err := os.ReadFile(filepath.Join(stateDirectory, DescriptionFileName))
	if err == nil {
		err = json.Unmarshal(content, &description)
	}
	return description, err
}

// ListNodes returns the nodes of role in order of their indexes.
func (c *Cluster) ListNodes(role Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Role != role })
}

// Stop stops all nodes, removes DescriptionFileName and unlocks the state directory.
func (c *Cluster) Stop() {
	c.removeDescription()
	// The sender closes its sessions through the relays, which leaves the gateways nothing to drain.
	for _, nodes := range [][]*Node{c.ListNodes(RoleSender), c.Nodes} {
		var stopping sync.WaitGroup
		for _, node := range nodes {
			stopping.Go(func() { node.Stop(stopTimeout) })
		}
		stopping.Wait()
	}
	_ = c.lock.Close() // The lock also ends with the process.
}
