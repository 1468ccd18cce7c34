package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/wire"
)

// delayingDirectory gives each arriving user startDelay, as the directory of a crowded cell does.
type delayingDirectory struct {
	*deployment.DirectoryClient
	startDelay   time.Duration
	arrivalCount int
}

func (d *delayingDirectory) Lookup(request discovery.LookupRequest, done func(machine.Time, discovery.LookupResponse, error)) {
	d.DirectoryClient.Lookup(request, func(now machine.Time, response discovery.LookupResponse, err error) {
		if request.IsArriving {
			d.arrivalCount++
			response.StartDelay = d.startDelay
		}
		done(now, response, err)
	})
}

func (u *userNode) restartWithDelay(startDelay time.Duration) *delayingDirectory {
	n := u.network
	u.process.Kill()
	u.startProcess()
	u.directory = &deployment.DirectoryClient{Deployment: n.deployment, Process: u.process, Host: u.host, User: u.credential.Certificate.User, Latency: 3 * u.link.Delay}
	directory, masks := &delayingDirectory{DirectoryClient: u.directory, startDelay: startDelay}, u.startMaskLayer()
	u.sender = sender.New(masks, sender.Config{Masks: masks, Credential: u.credential, Manifest: n.deployment.Manifest, Seed: deployment.DrawSeed(n.entropy), Directory: directory})
	masks.SetMachine(u.sender)
	return directory
}

func TestSenderObeysTheStartDelay(t *testing.T) {
	t.Parallel()
	for name, gatewayCount := range map[string]int{"one gateway": 1, "two gateways": 2} {
		t.Run(name, func(t *testing.T) {
			cluster{gatewayCount: gatewayCount}.runTest(t, func(n *network, user *userNode) {
				directory := user.restartWithDelay(20 * time.Second)
				n.world.RunFor(2 * time.Second)
				lookupCount := n.deployment.Directories[0].LookupCount
				for range 17 {
					user.openFlow(planDownload(100)).expectEnd(100*time.Millisecond, wire.ReasonOverloaded)
					n.world.RunFor(time.Second)
				}
				attachCount := user.sender.GetStatus(user.process.Now()).Counters.Window.Attaches
				n.require(attachCount == 0, "the sender made %d attaches within its start delay", attachCount)
				n.require(n.deployment.Directories[0].LookupCount == lookupCount, "the sender made a lookup within its start delay")
				n.world.RunFor(2 * time.Second)
				user.openFlow(planDownload(100)).expectSuccess(maxStall)
				n.require(directory.arrivalCount == 1, "the sender arrived %d times, expected once", directory.arrivalCount)

				user.restartWithDelay(900 * time.Millisecond)
				user.openFlow(planDownload(100)).expectSuccess(maxStall)
			})
		})
	}
}
