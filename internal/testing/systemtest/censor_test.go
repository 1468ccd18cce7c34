package systemtest

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// filteredUser is a user whose network can block the operator's addresses. It is its sender's discovery.Directory.
type filteredUser struct {
	*userNode
	isBlocked bool
	// A blocked lookup fails with blockError after blockDelay.
	blockError error
	blockDelay time.Duration
	// directCount counts the lookups that the sender has addressed to a directory.
	directCount int
	// manifest and entryRelays are the sender's stored files.
	manifest    *identity.Manifest
	entryRelays []byte
}

// addFilteredUser returns a connected user who is not yet blocked. The filter drops connections, resets them, or forges a TLS alert.
func (n *network) addFilteredUser(config link.Config, routes ...sender.Route) *filteredUser {
	u := &filteredUser{userNode: n.addUser(config, routes...), manifest: n.deployment.Manifest, blockDelay: 2 * config.Delay}
	if u.blockError = drawOne[error](n, os.ErrDeadlineExceeded, syscall.ECONNRESET, discovery.ErrHandshakeRefused); os.IsTimeout(u.blockError) {
		u.blockDelay = discovery.StallTimeout
	}
	u.configureSender = func(config *sender.Config) {
		config.Directory, config.Manifest, config.HandleManifest = u, u.manifest, u.storeManifest
		config.EntryRelays, _ = discovery.ParseEntryRelays(u.process.Now(), u.entryRelays)
	}
	u.restartSender()
	passes := n.world.Filter
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		isOperator := getRole(destination) == roleGateway || getRole(destination) == roleDirectory
		return (!u.isBlocked || !isOperator || source.Addr() != u.link.Address) && passes(source, destination, datagram)
	}
	n.waitUntil(maxStall+24*config.Delay, "the first session", u.isConnected)
	return u
}

// Lookup implements discovery.Directory.
func (u *filteredUser) Lookup(request discovery.LookupRequest, done func(machine.Time, discovery.LookupResponse, error)) {
	if u.directCount++; !u.isBlocked {
		u.directory.Lookup(request, done)
		return
	}
	host := u.host
	u.process.Schedule(u.blockDelay, func(machine.Time) {
		host.Post(func(now machine.Time) { done(now, discovery.LookupResponse{}, u.blockError) })
	})
}

// Introduce implements discovery.Directory.
func (u *filteredUser) Introduce(gateway wire.GatewayID, introductions []discovery.Introduction) {
	if !u.isBlocked {
		u.directory.Introduce(gateway, introductions)
	}
}

func (u *filteredUser) storeManifest(content []byte) {
	u.manifest = new(identity.Manifest)
	u.network.requireNoError(json.Unmarshal(content, u.manifest))
	u.setManifest(u.manifest)
}

// stopSender kills the sender, and keeps its entry relays for the next one.
func (u *filteredUser) stopSender() {
	u.entryRelays = u.sender.GetEntryRelays().Encode()
	u.process.Kill()
}

func (u *filteredUser) getForwardedCount() uint64 { return u.getStatus().Counters.ForwardedRequests }

// waitForService repeats a small download until one succeeds, and returns that flow.
func (u *filteredUser) waitForService(timeout time.Duration) *flow {
	n := u.network
	n.t.Helper()
	u.allowFailures(timeout)
	var last *flow
	n.waitUntil(timeout, "a successful download", func() bool {
		if last == nil || last.result != nil && last.result.Reason != wire.ReasonNone {
			last = u.openFlow(planDownload(1000))
		}
		return last.result != nil && last.result.Reason == wire.ReasonNone
	})
	return last
}

// replaceRelays kills count running relays, and starts as many with the same kinds of links, evenly over duration.
func (n *network) replaceRelays(count int, duration time.Duration, afterEach func()) {
	running := slices.DeleteFunc(slices.Clone(n.relays), func(r *relayNode) bool { return r.process.IsKilled() })
	for _, index := range n.random.Perm(len(running))[:count] {
		running[index].process.Kill()
		n.addRelay(running[index].link, running[index].rate, hostile.Config{})
		n.world.RunFor(duration / time.Duration(count))
		afterEach()
	}
}

// inspectForwardedRequests fails the test if a gateway reads the user's address, and returns the counts of the requests by kind.
func (u *filteredUser) inspectForwardedRequests() map[discovery.RequestKind]int {
	n, counts := u.network, map[discovery.RequestKind]int{}
	for _, g := range n.deployment.Gateways {
		g.OnForward = func(request discovery.ForwardedRequest) {
			counts[request.Kind]++
			visible, batch := request.Encode(), discovery.IntroductionBatch{}
			if request.Kind == discovery.RequestIntroductions {
				n.requireNoError(json.Unmarshal(request.Body, &batch))
			}
			for _, introduction := range batch.Introductions {
				visible = append(visible, introduction.Sealed...)
			}
			n.requireSafety(!bytes.Contains(visible, u.link.Address.AsSlice()) && !bytes.Contains(visible, []byte(u.link.Address.String())),
				"a request of kind %d shows the gateway the user's address: %x", request.Kind, visible)
		}
	}
	return counts
}
