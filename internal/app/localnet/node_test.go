//go:build unix

package localnet

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildPlan(t *testing.T) Plan {
	addresses, err := FindFreeAddresses(netip.MustParseAddr("127.0.0.1"), 2)
	requireSuccess(t, err)
	return Plan{StateDirectory: t.TempDir(), GatewayAddresses: addresses[:1], DirectoryAddresses: addresses[1:]}
}

func TestSeedDeterminesManifest(t *testing.T) {
	plan := buildPlan(t)
	provisionSeed := func(seed byte) []byte {
		plan.StateDirectory, plan.Random = t.TempDir(), rand.NewChaCha8([32]byte{seed})
		network, err := Provision(plan)
		requireSuccess(t, err)
		return network.signedManifest
	}
	if first := provisionSeed(1); !bytes.Equal(first, provisionSeed(1)) || bytes.Equal(first, provisionSeed(2)) {
		t.Error("expected equal manifests exactly for equal seeds")
	}
}

func TestNodeLifecycle(t *testing.T) {
	plan, ctx := buildPlan(t), t.Context()
	var err error
	plan.Executable, err = FindExecutable(ctx, t.TempDir())
	requireSuccess(t, err)
	network, err := Provision(plan)
	requireSuccess(t, err)
	t.Setenv("LIRRA_LOG_LEVEL", "invalid, and not inherited")

	misconfigured, err := network.NewNode(RoleGateway, 0, "--loops=-1")
	requireSuccess(t, err)
	if err := misconfigured.Start(ctx); err == nil || !strings.Contains(err.Error(), "--loops") {
		t.Errorf("Start gave %v, expected the node's own message", err)
	}

	node, err := network.NewNode(RoleDirectory, 0)
	requireSuccess(t, err)
	defer node.Kill()
	requireSuccess(t, node.Start(ctx))
	if node.Start(ctx) == nil {
		t.Error("a running node started again")
	}
	if node.Kill(); node.GetPID() != 0 || node.GetExitError() == nil {
		t.Errorf("after Kill, the PID is %d and the exit error %v", node.GetPID(), node.GetExitError())
	}

	requireSuccess(t, node.Start(ctx))
	requireSuccess(t, node.Pause())
	for start := time.Now(); err == nil; {
		if time.Since(start) > startTimeout {
			t.Fatal("the paused node keeps answering")
		}
		requestContext, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		_, err = node.GetStatus(requestContext)
		cancel()
	}
	node.Stop(startTimeout)
	requireSuccess(t, node.GetExitError())
}
