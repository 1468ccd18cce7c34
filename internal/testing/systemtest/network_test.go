package systemtest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/testing/simulation"
)

// role is the first octet of a node's address.
type role byte

const (
	roleGateway role = 11 + iota
	roleDirectory
	roleRelay
	roleUser
	// roleForgedSource has no node. Its addresses appear only as forged sources.
	roleForgedSource
)

func getRole(address netip.AddrPort) role {
	if address.Addr().Is6() {
		return role(address.Addr().As16()[3]) // See link.GetIPv6Address.
	}
	return role(address.Addr().As4()[0])
}

type networkConfig struct {
	isDualStack                              bool
	seed                                     uint64
	gatewayCount, shardCount, directoryCount int
	limits                                   gateway.Limits
	// regionCount defaults to one region per gateway.
	regionCount int
}

// network is one simulated network and the observations of its checks.
type network struct {
	datagramOrigin *datagramEnd
	t              testing.TB
	world          *simulation.World
	entropy        *rand.ChaCha8
	random         *rand.Rand
	deployment     *deployment.Deployment
	// applications runs every application and origin. It is never paused or killed.
	applications *simulation.Process
	relays       []*relayNode
	users        []*userNode
	flows        []*flow
	addressCount uint16
	usesFastOpen bool
	monitor      datagramMonitor
	impairment   impairment
	readBuffer   [transferSize]byte
}

// newNetwork starts the operator's nodes. Odd seeds run without pooled relay
// state, because the sender's window must keep the promises alone.
func newNetwork(t testing.TB, config networkConfig) *network {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], config.seed)
	n := &network{t: t, world: simulation.NewWorld(), entropy: rand.NewChaCha8(seed), monitor: newDatagramMonitor()}
	n.random, n.applications, n.world.Filter = rand.New(n.entropy), n.world.NewProcess(0), n.filterDatagram
	n.world.View = newMaskView(n)
	var err error
	n.deployment, err = deployment.Start(deployment.Config{
		Gateways: n.placeNodes(roleGateway, cmp.Or(config.gatewayCount, 1), config.regionCount), Directories: n.placeNodes(roleDirectory, cmp.Or(config.directoryCount, 1), 1),
		ShardCount: config.shardCount, Limits: config.limits, DisablePooledState: config.seed%2 == 1,
		IsDualStack: config.isDualStack, Dial: n.dialOrigin, Seed: deployment.DrawSeed(n.entropy),
	})
	n.requireNoError(err)
	n.checkPeriodically(n.world.Now())
	return n
}

func (n *network) placeNodes(kind role, count, regionCount int) (placements []deployment.Placement) {
	for index := range count {
		placements = append(placements, deployment.Placement{
			World: n.world, Address: n.allocateAddress(kind), ClockOffset: n.drawClockOffset(), Region: fmt.Sprint("region-", index%cmp.Or(regionCount, count)),
		})
	}
	return placements
}

// allocateAddress returns an address in a new /24.
func (n *network) allocateAddress(kind role) netip.Addr {
	n.addressCount++
	return netip.AddrFrom4([4]byte{byte(kind), byte(n.addressCount >> 8), byte(n.addressCount), 1})
}

func (n *network) drawClockOffset() time.Duration { return drawBetween(n, -time.Hour, time.Hour) }

func (n *network) drawChance(probability float64) bool {
	return probability > 0 && n.random.Float64() < probability
}

func drawBetween[T ~int | ~int64](n *network, low, high T) T {
	return low + T(n.random.Int64N(int64(high-low)+1))
}

func drawOne[T any](n *network, values ...T) T { return values[n.random.IntN(len(values))] }

func (n *network) formatEvent(format string, arguments ...any) string {
	return fmt.Sprintf("%.3f s: ", n.world.Now().Sub(simulation.StartTime).Seconds()) + fmt.Sprintf(format, arguments...)
}

func (n *network) logEvent(format string, arguments ...any) {
	n.t.Helper()
	n.t.Log(n.formatEvent(format, arguments...))
}

// require ends the test unless condition holds.
func (n *network) require(condition bool, format string, arguments ...any) {
	if condition {
		return
	}
	n.t.Helper()
	for _, user := range n.users {
		n.t.Logf("%v: %+v", user, user.getStatus())
	}
	n.t.Fatal(n.formatEvent("violation: "+format, arguments...))
}

// requireSafety is require for a condition that must hold on every seed, whatever the case's recorded failure rate.
func (n *network) requireSafety(condition bool, format string, arguments ...any) {
	if !condition {
		n.t.Helper()
		n.require(false, seeded.SafetyViolation+": "+format, arguments...)
	}
}

func (n *network) requireNoError(err error) { n.require(err == nil, "%v", err) }

// waitUntil evaluates condition every 10 ms and fails after timeout.
func (n *network) waitUntil(timeout time.Duration, description string, condition func() bool) {
	n.t.Helper()
	for deadline := n.world.Now().Add(timeout); !condition(); n.world.RunFor(10 * time.Millisecond) {
		n.require(n.world.Now() < deadline, "timeout of %v waiting for %s", timeout, description)
	}
}
