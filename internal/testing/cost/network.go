//go:build linux

package cost

import (
	"context"
	"fmt"
	"os"
	"time"

	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/discovery"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 50 * time.Millisecond
)

// network is the set of node processes of one measurement.
type network struct {
	*localnet.Cluster
	// lifetime ends with the first error that is passed to fail.
	lifetime context.Context
	fail     context.CancelCauseFunc
}

// runNetwork calls measure while a directory, a gateway, a sender and relayCount unlimited relays run.
func runNetwork(ctx context.Context, config Config, loopCount, relayCount int, measure func(*network) error) error {
	stateDirectory, err := os.MkdirTemp("", "lirra-cost-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(stateDirectory)
	cluster, err := localnet.StartCluster(ctx, localnet.ClusterConfig{
		Executable: config.Executable, StateDirectory: stateDirectory, RelayCount: relayCount,
		Flags: map[localnet.Role][]string{localnet.RoleGateway: append([]string{fmt.Sprint("--loops=", loopCount)}, config.GatewayArguments...)},
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	lifetime, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	return measure(&network{cluster, lifetime, fail})
}

// findProcess returns the first node of role.
func (n *network) findProcess(role localnet.Role) process {
	node := n.ListNodes(role)[0]
	return process{node.GetPID(), node.GetAdminAddress().String()}
}

// sleep returns early, with its cause, on a failure.
func (n *network) sleep(duration time.Duration) error {
	select {
	case <-n.lifetime.Done():
	case <-time.After(duration):
	}
	return context.Cause(n.lifetime)
}

func (n *network) waitUntil(condition func() bool) error {
	for deadline := time.Now().Add(waitTimeout); !condition(); {
		if err := n.sleep(pollInterval); err != nil {
			return err
		} else if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v", waitTimeout)
		}
	}
	return nil
}

// waitForRelays returns once the directory offers count classified relays.
func (n *network) waitForRelays(count int) error {
	err := n.ListNodes(localnet.RoleDirectory)[0].WaitForStatus(n.lifetime, func(status daemon.Status) error {
		if listedCount := status.Directory.Total.RelayCount; listedCount < count {
			return fmt.Errorf("the directory lists %d of %d relays", listedCount, count)
		}
		return nil
	})
	if err != nil {
		n.fail(err)
	}
	return n.sleep(2 * discovery.PushInterval)
}
