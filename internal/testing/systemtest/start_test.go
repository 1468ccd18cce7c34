package systemtest

import (
	"net/http"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/wire"
)

// limitingDirectory refuses all lookups before limitEnd, as the user's rate limit does.
type limitingDirectory struct {
	*deployment.DirectoryClient
	limitEnd machine.Time
}

func (d limitingDirectory) Lookup(request discovery.LookupRequest, done func(machine.Time, discovery.LookupResponse, error)) {
	if d.Process.Now() >= d.limitEnd {
		d.DirectoryClient.Lookup(request, done)
		return
	}
	refusal := &discovery.StatusError{Code: http.StatusTooManyRequests, RetryAfter: 2 * time.Second}
	d.Host.Post(func(now machine.Time) { done(now, discovery.LookupResponse{RetryAfter: refusal.RetryAfter}, refusal) })
}

// runStart replaces the user's sender, and returns the outcome of its start.
func (u *userNode) runStart(limitDuration, timeout time.Duration) (refusal wire.Reason) {
	n := u.network
	u.process.Kill()
	u.startProcess()
	u.directory = &deployment.DirectoryClient{Deployment: n.deployment, Process: u.process, Host: u.host, User: u.credential.Certificate.User, Latency: 3 * u.link.Delay}
	startTime := u.process.Now()
	masks := u.startMaskLayer()
	u.sender = sender.New(masks, sender.Config{
		Masks: masks, Credential: u.credential, Manifest: n.deployment.Manifest, Seed: deployment.DrawSeed(n.entropy), Directory: limitingDirectory{u.directory, startTime.Add(limitDuration)},
	})
	masks.SetMachine(u.sender)
	n.waitUntil(timeout, "the end of the start", func() bool {
		var isPending bool
		isPending, refusal = u.sender.CheckStart(u.process.Now(), startTime)
		return !isPending
	})
	return refusal
}

func TestStartWaitsForASlowLinkOrTheRateLimit(t *testing.T) {
	t.Parallel()
	for name, gatewayCount := range map[string]int{"one gateway": 1, "two gateways": 2} {
		t.Run(name, func(t *testing.T) {
			cluster{gatewayCount: gatewayCount}.runTest(t, func(n *network, user *userNode) {
				for _, test := range []struct{ delay, limitDuration time.Duration }{{1450 * time.Millisecond, 0}, {time.Millisecond, 40 * time.Second}} {
					user.link.Delay = test.delay
					refusal := user.runStart(test.limitDuration, 3*time.Minute)
					n.require(refusal == wire.ReasonNone, "%+v: the start ended with %v", test, refusal)
					user.openFlow(planDownload(100)).expectSuccess(3 * maxStall)
				}
				n.deployment.Directories[0].Process.Kill()
				n.require(user.runStart(0, maxStall) == wire.ReasonGatewayUnreachable, "the start succeeded without a directory")
			})
		})
	}
}
