package systemtest

import (
	"strconv"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestUserRateIsSharedByDevicesWithUnequalFlowCounts(t *testing.T) {
	const rate, duration = 256 * wire.Kbit, 30 * time.Second
	cluster{limits: gateway.Limits{UserRate: rate}}.runTest(t, func(n *network, user *userNode) {
		devices, idle := []*userNode{user.addDevice(), user.addDevice(), user.addDevice()}, user.openIdleFlow()
		for range 180 {
			devices = append(devices, user)
		}
		for _, device := range devices {
			device.openFlow(flowPlan{client: script{staysOpen: true}, origin: script{writeBytes: 10_000_000}})
		}
		n.world.RunFor(duration)
		actual := wire.ComputeRate(n.countReadBytes(), duration)
		n.require(actual >= rate*90/100 && actual <= rate*102/100, "rate = %d, expected about %d", actual, rate)
		for _, f := range n.flows[1:] {
			f.expectGapAtMost(3 * time.Second)
		}
		idle.origin.expectDelivery(100, 5*time.Second)
	})
}

func (u *userNode) openDatagramFlow() *datagramFlow {
	n := u.network
	f := &datagramFlow{user: u, client: datagramEnd{network: n}, origin: datagramEnd{network: n}}
	n.datagramOrigin = &f.origin
	u.host.Post(func(now machine.Time) { u.sender.Open(now, wire.Target{Network: wire.NetworkUDP}, f) })
	n.waitUntil(maxStall, "the open", func() bool { return f.client.socket != nil })
	return f
}

func TestUserRateCarriesDatagramsBesideDownloads(t *testing.T) {
	const duration = 20 * time.Second
	t.Parallel()
	for _, rate := range []wire.Rate{400 * wire.Kbit, 4 * wire.Mbit} {
		t.Run(strconv.Itoa(int(rate)), func(t *testing.T) {
			cluster{limits: gateway.Limits{UserRate: rate}}.runTest(t, func(n *network, user *userNode) {
				f := user.openDatagramFlow()
				f.expectDelays(f.sendFor(duration/4, rate*2/5), 100, 200*time.Millisecond)
				for range 20 {
					user.openFlow(planDownload(100_000_000))
				}
				f.expectDelays(f.sendFor(duration/4, rate/5), 100, 300*time.Millisecond)

				// A flood stays within the rate, and leaves a part to the downloads.
				startTime, startBytes := n.world.Now(), n.countReadBytes()
				f.sendFor(duration, 2*rate)
				streamBytes, datagramBytes := n.countReadBytes()-startBytes, int64(datagramSize*(len(f.client.delays)+len(f.origin.delays)))
				limitBytes := int64(rate.GetByteCount(n.world.Now().Sub(startTime)))
				n.require(streamBytes+datagramBytes <= limitBytes*103/100 && streamBytes >= limitBytes/5,
					"streams got %d bytes and datagrams %d, of a limit of %d", streamBytes, datagramBytes, limitBytes)
			})
		})
	}
}
