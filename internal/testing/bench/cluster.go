//go:build linux

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/sender/window"
	"lirra.example/lirra/internal/wire"
)

// clusterSize describes a network like that of `lirra up`. A relayRate of 0 is unlimited, and a loopCount of 0 selects Config.LoopCount.
type clusterSize struct {
	relayCount, loopCount int
	relayRate             wire.Rate
}

// cluster is a running network of one directory, one gateway, relays and a sender.
type cluster struct {
	*trial
	*localnet.Cluster
	sender     *localnet.Node
	relaysByID map[string]*localnet.Node
	// fail ends the experiment's context with an error.
	fail context.CancelCauseFunc
}

// runCluster calls run while a new cluster is running.
func (t *trial) runCluster(ctx context.Context, size clusterSize, run experiment) (err error) {
	c := &cluster{trial: t, relaysByID: map[string]*localnet.Node{}}
	gatewayFlags := localnet.OverrideArguments([]string{"--loops", fmt.Sprint(cmp.Or(size.loopCount, t.LoopCount))}, t.GatewayArguments...)
	c.Cluster, err = localnet.StartCluster(ctx, localnet.ClusterConfig{
		Executable: t.Executable, StateDirectory: t.directory, RelayCount: size.relayCount, RelayRate: size.relayRate,
		Flags: map[localnet.Role][]string{localnet.RoleGateway: gatewayFlags},
	})
	if err != nil {
		return err
	}
	c.sender = c.getNode(localnet.RoleSender)
	defer c.stopNodes()
	for _, relay := range c.ListNodes(localnet.RoleRelay) {
		status, err := relay.GetStatus(ctx)
		if err != nil {
			return err
		}
		c.relaysByID[status.Relay.RelayID] = relay
	}
	ctx, c.fail = context.WithCancelCause(ctx)
	defer c.fail(nil)
	return run(ctx, c)
}

// getNode returns the first node of role.
func (c *cluster) getNode(role localnet.Role) *localnet.Node { return c.ListNodes(role)[0] }

// stopNodes saves the final status of the sender and the gateway, if they still run, and stops the cluster.
func (c *cluster) stopNodes() {
	ctx, cancel := context.WithTimeout(context.Background(), processStopTimeout)
	defer cancel()
	for _, node := range []*localnet.Node{c.sender, c.getNode(localnet.RoleGateway)} {
		if status, err := fetchAdminPage(ctx, node, admin.StatusPath); err == nil {
			_ = os.WriteFile(filepath.Join(c.directory, node.Name+".status.json"), status, 0o600) // The file is only a diagnostic.
		}
	}
	c.Stop()
}

// waitForRelays returns once the directory offers expectedCount classified relays.
func (c *cluster) waitForRelays(ctx context.Context, expectedCount int) error {
	return waitForRelayCount(ctx, expectedCount, func() (daemon.Status, error) { return c.getNode(localnet.RoleDirectory).GetStatus(ctx) })
}

// fetchWindow returns the sender's relays in descending order of traffic, and its recent evictions.
func (c *cluster) fetchWindow(ctx context.Context) (members []window.RelayStatus, evictions []window.Eviction, err error) {
	status, err := c.sender.GetStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, destination := range status.Sender.Destinations {
		members, evictions = append(members, destination.Relays...), append(evictions, destination.Evictions...)
	}
	slices.SortFunc(members, func(a, b window.RelayStatus) int {
		return cmp.Compare(b.SentBytes+b.ReceivedBytes, a.SentBytes+a.ReceivedBytes)
	})
	return members, evictions, nil
}

// signalBusiestRelays sends signal to at most limit relays of the sender's window, and records their number.
func (c *cluster) signalBusiestRelays(ctx context.Context, signal syscall.Signal, limit int) error {
	members, _, err := c.fetchWindow(ctx)
	if len(members) == 0 {
		return cmp.Or(err, errors.New("the sender's window is empty"))
	}
	var selected []*localnet.Node
	for _, member := range members[:min(limit, len(members))] {
		relay, found := c.relaysByID[member.Relay]
		if !found {
			return fmt.Errorf("relay %s of the sender's window is not in the cluster", member.Relay)
		}
		selected = append(selected, relay)
	}
	c.recordValue("relays signaled", float64(len(selected)), "", Target{})
	return signalNodes(signal, selected...)
}
