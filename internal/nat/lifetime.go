package nat

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// TestedIdleDuration is the longest time for which a session leaves a path unused.
	TestedIdleDuration = 19500 * time.Millisecond
	// KeepaliveInterval applies behind a NAT that has not passed the test. It keeps mappings
	// that expire after 7 s, and those that expire after 14 s despite one lost keepalive.
	KeepaliveInterval = TestedIdleDuration / 3

	testTimeout = TestedIdleDuration + 5*time.Second
	// maxRetryFactor bounds the time between failing tests, in multiples of testTimeout.
	maxRetryFactor = 4
	retestInterval = 10 * time.Minute
	// resultValidity leaves time for two lost tests.
	resultValidity = retestInterval + 4*testTimeout
)

// LifetimeTest finds out whether the mappings of one address family outlast TestedIdleDuration:
// a directory's answer that is delayed for that long arrives only if they do.
type LifetimeTest struct {
	// token is zero unless a test is in progress.
	token                   wire.AttachToken
	requestTime, validUntil machine.Time
	failureCount            int
}

// NeedsKeepalives reports whether mappings may expire early. That is assumed until a test passes.
func (t *LifetimeTest) NeedsKeepalives(now machine.Time) bool { return now >= t.validUntil }

// Postpone cancels a test in progress. Call it after any other datagram to a directory, which refreshes the tested mapping.
func (t *LifetimeTest) Postpone(now machine.Time) {
	if t.token != 0 || t.requestTime < now.Add(KeepaliveInterval) {
		t.token, t.requestTime = 0, now.Add(KeepaliveInterval)
	}
}

// IsDue reports whether Advance would start a test.
func (t *LifetimeTest) IsDue(now machine.Time) bool { return now >= t.requestTime }

// Advance starts a test if one is due, and returns the time of the next.
func (t *LifetimeTest) Advance(now machine.Time, host machine.Host, random *rand.Rand, manifest *identity.Manifest, family wire.IPVersion) machine.Time {
	if !t.IsDue(now) {
		return t.requestTime
	}
	t.failureCount = min(t.failureCount+1, maxRetryFactor)
	t.token, t.requestTime = wire.AttachToken(random.Uint64()), now.Add(time.Duration(t.failureCount)*testTimeout)
	if directory := DrawDirectory(manifest, family, random); directory.IsValid() {
		host.Send(directory, wire.Signal{Type: wire.TypeDelayedAddressRequest, Token: t.token}.Append(host.GetSendBuffer()))
	}
	return t.requestTime
}

// HandleResponse reports whether the token of a wire.TypeAddressResponse is that of the test in progress.
func (t *LifetimeTest) HandleResponse(now machine.Time, token wire.AttachToken) bool {
	if t.token == 0 || token != t.token {
		return false
	}
	*t = LifetimeTest{requestTime: now.Add(retestInterval), validUntil: now.Add(resultValidity)}
	return true
}

// DrawDirectory returns the address in family of a random directory, or the zero value if none has one.
func DrawDirectory(manifest *identity.Manifest, family wire.IPVersion, random *rand.Rand) netip.AddrPort {
	for _, index := range random.Perm(len(manifest.Directories)) {
		if address := family.FindAddress(manifest.Directories[index].Addresses); address.IsValid() {
			return address
		}
	}
	return netip.AddrPort{}
}

// SendKeepalive refreshes the mapping toward peer, which ignores the datagram.
func SendKeepalive(host machine.Host, peer netip.AddrPort) {
	host.Send(peer, append(host.GetSendBuffer(), byte(wire.TypeKeepalive)))
}

// IsKeepalive reports whether datagram comes from SendKeepalive.
func IsKeepalive(datagram []byte) bool {
	return len(datagram) == 1 && wire.Type(datagram[0]) == wire.TypeKeepalive
}
