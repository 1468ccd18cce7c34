package systemtest

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

var filteredNAT = link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true, IdleTimeout: time.Minute}

// filteredNetwork describes a network and a user who is behind a NAT, 200 ms from the relays.
type filteredNetwork struct {
	gatewayCount, relayCount int
	// regionCount defaults to 1.
	regionCount int
	// Every second relay is public, unless hasOnlyPrivateRelays is set.
	hasOnlyPrivateRelays bool
	routes               []sender.Route
}

func (c filteredNetwork) runTest(t *testing.T, test func(n *network, user *filteredUser)) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed, gatewayCount: c.gatewayCount, regionCount: cmp.Or(c.regionCount, 1)})
		for index := range c.relayCount {
			config := link.Config{Delay: 2 * time.Millisecond}
			if index%2 == 1 || c.hasOnlyPrivateRelays {
				config.NAT = filteredNAT
			}
			n.addRelay(config, 2*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(5 * time.Second)
		user := n.addFilteredUser(link.Config{Delay: 98 * time.Millisecond, NAT: filteredNAT}, c.routes...)
		n.world.RunFor(drawBetween(n, 2*time.Second, 8*time.Second))
		test(n, user)
	})
}

func TestBlockedSenderSurvivesTheDeathOfAllGatewaysButOne(t *testing.T) {
	filteredNetwork{gatewayCount: 4, relayCount: 48}.runTest(t, func(n *network, user *filteredUser) {
		user.isBlocked = true
		user.inspectForwardedRequests()
		for range 3 {
			n.replaceRelays(48, time.Minute, func() { user.openFlow(planDownload(500)) })
			user.waitForService(maxStall).gateway.Process.Kill()
			user.waitForService(2 * maxStall)
		}
	})
}

func TestBlockedSenderKeepsItsStandbyFreshWhileItIsIdle(t *testing.T) {
	filteredNetwork{gatewayCount: 2, relayCount: 40}.runTest(t, func(n *network, user *filteredUser) {
		user.isBlocked = true
		user.stopSender()
		user.restartSender()
		serving := user.waitForService(maxStall).gateway
		for range 2 {
			n.replaceRelays(40, 8*time.Minute, func() {})
		}
		// One lookup per two to three minutes, and those of a small cell's churn.
		n.require(user.directCount <= 8, "%d direct lookups in 16 minutes, expected at most 8", user.directCount)
		serving.Process.Kill()
		user.waitForService(maxStall)
	})
}

func TestBlockedSenderRestartsFromItsEntryRelays(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]filteredNetwork{
		"one cell":      {gatewayCount: 1, relayCount: 36},
		"three cells":   {gatewayCount: 3, relayCount: 72},
		"three regions": {gatewayCount: 3, regionCount: 3, relayCount: 72},
	} {
		t.Run(name, func(t *testing.T) {
			config.runTest(t, func(n *network, user *filteredUser) {
				user.isBlocked = true
				user.stopSender()
				n.replaceRelays(config.relayCount/2, 10*time.Second, func() {})
				user.restartSender()
				user.waitForService(5 * time.Second)
				n.waitUntil(20*time.Second, "a window with relays behind NATs", func() bool {
					return slices.ContainsFunc(user.listWindowRelays(), func(r *relayNode) bool { return r.link.NAT.Filtering })
				})
			})
		})
	}
}

func TestBlockedSenderFindsEntryRelaysThatMovedToAnotherCell(t *testing.T) {
	filteredNetwork{gatewayCount: 5, relayCount: 60}.runTest(t, func(n *network, user *filteredUser) {
		user.isBlocked = true
		user.stopSender()
		for _, cell := range user.sender.GetEntryRelays() {
			n.deployment.Gateways[cell.Gateway-1].Process.Kill()
		}
		n.world.RunFor(30 * time.Second)
		user.restartSender()
		user.waitForService(maxStall)
	})
}

func TestBlockedSenderReachesARegionOfWhichItKnowsNoRelay(t *testing.T) {
	filteredNetwork{gatewayCount: 4, regionCount: 4, relayCount: 64}.runTest(t, func(n *network, user *filteredUser) {
		user.isBlocked = true
		user.stopSender()
		index := slices.IndexFunc(n.deployment.Gateways, func(g *deployment.Gateway) bool {
			return !slices.ContainsFunc(user.sender.GetEntryRelays(), func(cell discovery.EntryCell) bool { return cell.Gateway == g.ID })
		})
		user.region = n.deployment.Manifest.Gateways[index].Region
		user.restartSender()
		n.require(user.waitForService(2*maxStall).gateway == n.deployment.Gateways[index], "the flow left outside %s", user.region)
		n.world.RunFor(time.Second)
		n.require(len(user.getStatus().Destinations) == 1, "the search's session is still open")
	})
}

func TestBlockedSenderFollowsADrainToACellWithoutPublicRelays(t *testing.T) {
	filteredNetwork{gatewayCount: 2, relayCount: 24, hasOnlyPrivateRelays: true}.runTest(t, func(n *network, user *filteredUser) {
		user.isBlocked = true
		counts := user.inspectForwardedRequests()
		drained := user.openFlow(planDownload(1000)).expectSuccess(2 * time.Second).gateway
		drained.Post(drained.Machine.StartDrain)
		var isDrained bool
		n.waitUntil(30*time.Second, "the end of the drain", func() bool {
			drained.Post(func(now machine.Time) { isDrained = drained.Machine.IsDrained(now) })
			return isDrained
		})
		drained.Process.Kill()
		user.openFlow(planDownload(1000)).expectSuccess(2 * time.Second)
		n.require(counts[discovery.RequestLookup] > 0 && counts[discovery.RequestIntroductions] > 0, "forwarded requests by kind: %v", counts)
	})
}

func TestBlockedSenderLearnsOfGatewaysThatReplaceAllOthers(t *testing.T) {
	filteredNetwork{gatewayCount: 3, relayCount: 36}.runTest(t, func(n *network, user *filteredUser) {
		user.isBlocked = true
		counts := user.inspectForwardedRequests()
		old, complete := user.waitForService(maxStall).gateway, *n.deployment.Manifest
		// The sender's manifest is the one from before the other gateways were added.
		outdated := complete
		outdated.Gateways = complete.Gateways[old.ID-1 : old.ID]
		user.setManifest(&outdated)
		complete.Serial++
		n.deployment.Manifest = &complete
		old.Post(func(machine.Time) { old.Machine.SetManifest(&complete) })
		n.world.RunFor(3 * time.Second)
		old.Process.Kill()
		user.waitForService(3 * maxStall)
		n.require(counts[discovery.RequestManifest] == 1, "%d downloads of the manifest, expected 1", counts[discovery.RequestManifest])
	})
}

func TestSenderReturnsToTheDirectoriesAfterABlock(t *testing.T) {
	filteredNetwork{gatewayCount: 2, relayCount: 24}.runTest(t, func(n *network, user *filteredUser) {
		user.isBlocked = true
		user.stopSender()
		user.restartSender()
		user.waitForService(maxStall)
		n.world.RunFor(30 * time.Second)
		user.isBlocked = false
		n.world.RunFor(9 * time.Minute)
		forwardedCount := user.getForwardedCount()
		n.world.RunFor(6 * time.Minute)
		n.require(forwardedCount > 0 && user.getForwardedCount() == forwardedCount, "forwarded requests rose from %d to %d", forwardedCount, user.getForwardedCount())
		n.require(len(user.listWindowRelays()) == 0, "the idle sender is not suspended")
	})
}

func TestUnblockedSenderForwardsNothing(t *testing.T) {
	filteredNetwork{gatewayCount: 3, relayCount: 36}.runTest(t, func(n *network, user *filteredUser) {
		user.stopSender()
		user.link.Delay = drawOne(n, 5*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond)
		user.directCount = 0
		user.restartSender()
		serving := user.waitForService(maxStall).gateway
		n.require(user.directCount == 1 && len(user.getStatus().Destinations) == 1, "the start took %d lookups, expected 1 and one session", user.directCount)
		n.replaceRelays(36, time.Minute, func() { user.openFlow(planDownload(500)) })
		user.allowFailures(time.Minute)
		user.changeAddress(8 * time.Second)
		n.world.RunFor(20 * time.Second)
		serving.Process.Kill()
		user.waitForService(2 * maxStall)
		n.require(user.getForwardedCount() == 0, "%d forwarded requests", user.getForwardedCount())
	})
}

func TestOutageOfTheDirectoriesCausesFewForwardedRequests(t *testing.T) {
	filteredNetwork{gatewayCount: 1, relayCount: 12}.runTest(t, func(n *network, user *filteredUser) {
		n.deployment.Directories[0].Process.Kill()
		for range 3 {
			n.replaceRelays(12, time.Minute, func() { user.waitForService(maxStall) })
		}
		n.require(user.getForwardedCount() <= 3, "%d forwarded requests in 3 minutes, expected at most 3", user.getForwardedCount())
	})
}

// rawRequest is a flow of wire.NetworkDirectory with any content.
type rawRequest struct {
	response []byte
	result   *flows.Result
}

func (*rawRequest) HandleFlowOpened(machine.Time, *flows.Flow) {}

func (r *rawRequest) HandleFlowClosed(_ machine.Time, result flows.Result) { r.result = &result }

// sendRawRequest leaves the request unfinished if stream is nil.
func (u *userNode) sendRawRequest(target wire.Target, stream []byte) *rawRequest {
	request := &rawRequest{}
	u.host.Post(func(now machine.Time) {
		socket := discovery.NewExchangeSocket(u.host, 1<<20, func(_ machine.Time, response []byte) { request.response = response })
		if stream != nil {
			socket.SetOutput(stream)
		}
		u.sender.Open(now, target, request).Attach(now, socket)
	})
	return request
}

func TestGatewayForwardsOnlyValidRequestsWithinTheUsersLimits(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		lookup, directory := discovery.ForwardedRequest{Kind: discovery.RequestLookup, Body: discovery.LookupRequest{}.Append(nil)}, n.deployment.Directories[0]
		sendAndWait := func(target wire.Target, stream []byte) *rawRequest {
			request := user.sendRawRequest(target, stream)
			n.waitUntil(maxStall, "the end of a request", func() bool { return request.result != nil })
			return request
		}
		lookupCount := directory.LookupCount
		for name, request := range map[string]*rawRequest{
			"an unknown kind":   sendAndWait(wire.Target{Network: wire.NetworkDirectory, Host: directory.Address.Addr().String(), Port: 443}, lookup.Encode()),
			"a truncated key":   sendAndWait(lookup.GetTarget(), []byte{1}),
			"an oversized body": sendAndWait(lookup.GetTarget(), make([]byte, discovery.MaxForwardedRequestSize+1)),
		} {
			n.require(request.result.Reason != wire.ReasonNone && len(request.response) == 0, "%s got %q, %v", name, request.response, request.result)
		}
		n.require(directory.LookupCount == lookupCount, "an invalid request reached the directory")

		startTime, servedCount := n.world.Now(), 0
		for range 100 {
			if request := sendAndWait(lookup.GetTarget(), lookup.Encode()); request.result.Reason == wire.ReasonNone {
				servedCount++
			} else {
				n.require(request.result.Reason == wire.ReasonUserLimit, "a lookup failed with %v", request.result.Reason)
			}
		}
		limit := 20 + int(n.world.Now().Sub(startTime).Seconds())
		n.require(servedCount >= 17 && servedCount <= limit && directory.LookupCount-lookupCount == servedCount, "%d of 100 lookups were served, expected 17 to %d", servedCount, limit)

		n.world.RunFor(time.Minute)
		var unfinished []*rawRequest
		for range 12 {
			unfinished = append(unfinished, user.sendRawRequest(lookup.GetTarget(), nil))
		}
		user.openFlow(planDownload(1000)).expectSuccess(time.Second)
		n.world.RunFor(time.Second)
		openCount := len(slices.DeleteFunc(unfinished, func(r *rawRequest) bool { return r.result != nil }))
		n.require(openCount == 8, "%d unfinished requests are open, expected 8", openCount)
	})
}
