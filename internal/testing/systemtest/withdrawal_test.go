package systemtest

import (
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/simulation"
)

// recordConnect allows one connect per gateway process, and two in all. An unanswered open that has moved belongs to the gateway of its current attempt.
func (f *flow) recordConnect(source *deployment.Gateway) {
	n := f.network
	n.requireSafety(!slices.Contains(f.dialingGateways, source.Process) && len(f.dialingGateways) < 2, "second connect: %v", f)
	isAnswered := f.client.socket != nil && !f.hasMovedBeforeFastOpen
	n.requireSafety(source != f.gateway || !isAnswered, "a restarted gateway connected an open flow again: %v", f)
	f.dialingGateways = append(f.dialingGateways, source.Process)
	if f.gateway != nil && source != f.gateway && (isAnswered || f.handle.GetGateway() != source.ID) {
		return
	}
	if f.gateway = source; f.origin.socket != nil {
		withdrawnOrigin{f, f.origin.socket}.watchSocket()
		f.origin = application{script: f.plan.origin, flow: f, peer: &f.client, contentOffset: f.origin.contentOffset}
	}
}

func (f *flow) acceptAtOrigin(source *deployment.Gateway, socket *simulation.Socket) {
	if source == f.gateway {
		f.origin.startScript(socket)
	} else {
		withdrawnOrigin{f, socket}.watchSocket()
	}
}

// withdrawnOrigin checks that no byte arrives on the connection of a withdrawn open.
type withdrawnOrigin struct {
	flow   *flow
	socket *simulation.Socket
}

func (o withdrawnOrigin) watchSocket() {
	o.socket.SetHandler(o)
	o.HandleSocketEvents(0, 0)
}

func (o withdrawnOrigin) HandleSocketEvents(machine.Time, machine.SocketEvents) {
	o.flow.network.requireSafety(o.socket.GetReceivedBytes() == 0, "bytes reached the origin on two connections: %v", o.flow)
}
