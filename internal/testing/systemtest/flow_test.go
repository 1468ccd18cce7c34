package systemtest

import (
	"fmt"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

const originDomain = "origin.example"

// flowPlan describes both ends of one flow.
type flowPlan struct {
	client, origin script
	// subdomain, such as "video.", precedes originDomain.
	subdomain    string
	connectDelay time.Duration
	refusal      wire.Reason
	originSocket simulation.SocketConfig
}

func planDownload(byteCount int) flowPlan {
	return flowPlan{client: script{writeBytes: 100}, origin: script{waitBytes: 100, writeBytes: byteCount}}
}

func planUpload(byteCount int) flowPlan {
	return flowPlan{client: script{writeBytes: byteCount}, origin: script{waitsForEOF: true, writeBytes: 100}}
}

var idlePlan = flowPlan{client: script{staysOpen: true}, origin: script{staysOpen: true}}

// flow observes one flow. Its target's port is its index in network.flows plus one.
type flow struct {
	network        *network
	user           *userNode
	index          int
	plan           flowPlan
	client, origin application
	senderProcess  *simulation.Process
	handle         *sender.Flow
	// isEarly is set if a refusal reaches the client as a reset.
	isEarly bool
	// hasMovedBeforeFastOpen is set if the second attempt gave the client its socket, which may precede that attempt's connect.
	hasMovedBeforeFastOpen bool
	firstAttempt           *flows.Flow
	// gateway serves the flow. dialingGateways adds those from which its open was withdrawn.
	gateway         *deployment.Gateway
	dialingGateways []*simulation.Process

	startTime, acceptTime, endTime machine.Time
	openDuration                   time.Duration
	result                         *flows.Result
}

func (u *userNode) addFlow(plan flowPlan) *flow {
	n := u.network
	f := &flow{network: n, user: u, index: len(n.flows), plan: plan, senderProcess: u.process, startTime: n.world.Now()}
	f.client = application{script: plan.client, flow: f, peer: &f.origin, contentOffset: n.random.IntN(contentPeriod)}
	f.origin = application{script: plan.origin, flow: f, peer: &f.client, contentOffset: n.random.IntN(contentPeriod)}
	n.flows = append(n.flows, f)
	return f
}

func (f *flow) getTarget() wire.Target {
	return wire.Target{Host: f.plan.subdomain + originDomain, Port: uint16(f.index + 1)}
}

func (u *userNode) openFlow(plan flowPlan) *flow {
	f := u.addFlow(plan)
	u.host.Post(func(now machine.Time) { f.handle = u.sender.Open(now, f.getTarget(), f) })
	return f
}

func (n *network) dialOrigin(source *deployment.Gateway, target wire.Target, done func(machine.Time, machine.Socket, wire.Reason)) {
	if target.Network == wire.NetworkUDP {
		source.Post(func(now machine.Time) { done(now, n.datagramOrigin.connect(source.Process), wire.ReasonNone) })
		return
	}
	f := n.flows[target.Port-1]
	f.recordConnect(source)
	source.Process.Schedule(f.plan.connectDelay, func(now machine.Time) {
		if f.plan.refusal != wire.ReasonNone {
			done(now, nil, f.plan.refusal)
			return
		}
		local, remote := simulation.NewSocketPair(source.Process, n.applications, f.plan.originSocket)
		f.acceptAtOrigin(source, remote)
		done(now, local, wire.ReasonNone)
	})
}

func (f *flow) HandleFlowOpened(now machine.Time, handle *flows.Flow) {
	f.network.requireSafety((f.origin.socket != nil || f.user.usesFastOpen) && f.client.socket == nil && f.result == nil, "false report of a connection: %v", f)
	local, remote := simulation.NewSocketPair(f.senderProcess, f.network.applications, simulation.SocketConfig{})
	f.acceptTime = f.network.world.Now()
	f.client.startScript(remote)
	handle.Attach(now, senderSocket{local, f})
}

func (f *flow) HandleFlowClosed(_ machine.Time, result flows.Result) {
	f.network.requireSafety(f.result == nil, "second result: %v", f)
	f.result, f.endTime = &result, f.network.world.Now()
	f.checkResult()
}

func (f *flow) String() string {
	text := fmt.Sprintf("flow %d of %v, started at %v, result %+v", f.index, f.user, f.startTime.Sub(simulation.StartTime), f.result)
	for index, a := range []*application{&f.client, &f.origin} {
		text += fmt.Sprintf("; %s wrote %d (FIN %t), read %d (EOF %t), error %v",
			[]string{"client", "origin"}[index], a.writtenBytes, a.finTime != 0, a.readBytes, a.hasEOF, a.err)
	}
	return text
}

// isResolved reports whether the user knows the outcome.
func (f *flow) isResolved() bool { return f.result != nil || f.senderProcess.IsKilled() }

// isEnded reports whether the application and the origin have also released their sockets.
func (f *flow) isEnded() bool {
	return f.isResolved() && (f.client.socket == nil || f.client.isEnded) && (f.origin.socket == nil || f.origin.isEnded)
}

func (n *network) areFlowsEnded() bool {
	return !slices.ContainsFunc(n.flows, func(f *flow) bool { return !f.isEnded() })
}

func (f *flow) waitUntil(timeout time.Duration, description string, condition func() bool) {
	f.network.t.Helper()
	f.network.require(f.network.world.RunUntil(timeout, condition), "timeout of %v waiting for %s: %v", timeout, description, f)
}

// expectEnd waits for the flow's end at both sockets, with one of reasons.
func (f *flow) expectEnd(timeout time.Duration, reasons ...wire.Reason) {
	f.network.t.Helper()
	f.waitUntil(timeout, "the end", f.isEnded)
	f.network.require(slices.Contains(reasons, f.result.Reason), "expected one of the reasons %q: %v", reasons, f)
}

func (f *flow) expectSuccess(timeout time.Duration) *flow {
	f.network.t.Helper()
	f.expectEnd(timeout, wire.ReasonNone)
	f.network.require(f.client.hasEOF && f.origin.hasEOF, "expected EOF at both ends: %v", f)
	return f
}

// openIdleFlow returns a connected flow whose ends wait for appendBytes.
func (u *userNode) openIdleFlow() *flow {
	u.network.t.Helper()
	f := u.openFlow(idlePlan)
	f.waitUntil(maxStall, "the connection", func() bool { return f.client.socket != nil })
	return f
}

// expectDelivery writes byteCount further bytes and waits until the peer has read them.
func (a *application) expectDelivery(byteCount int, timeout time.Duration) {
	a.flow.network.t.Helper()
	a.appendBytes(byteCount)
	a.flow.waitUntil(timeout, "delivery", func() bool { return a.peer.readBytes == a.writeBytes })
}
