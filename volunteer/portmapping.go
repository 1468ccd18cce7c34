package volunteer

import (
	"context"
	"crypto/sha256"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/relay/portmap"
)

// requestPortMappings runs on the event loop whenever the gateway finds the relay filtered. If there already
// are mappings, the router has lost them or the host has another router.
func (r *Relay) requestPortMappings(ctx context.Context) {
	if r.core.GetStatus(netio.Now()).ObservedAddress.Addr().IsLoopback() {
		return
	}
	for _, mapping := range r.mappings {
		mapping.Refresh()
	}
	if r.mappings != nil {
		return
	}
	r.startPortMapping(ctx, portmap.UDP, r.reportPortMapping)
	// Users whose network blocks UDP connect to the same port.
	r.startPortMapping(ctx, portmap.TCP, func(portmap.Result) {})
}

func (r *Relay) startPortMapping(ctx context.Context, protocol portmap.Protocol, report func(portmap.Result)) {
	request := portmap.Request{Protocol: protocol, Port: r.config.ListenAddress.Port()}
	digest := sha256.Sum256(append([]byte("lirra port mapping nonce"), r.state.key.Private[:]...))
	copy(request.Nonce[:], digest[:])
	mapping := portmap.NewMapping(request, portmap.FindDefaultRouter)
	r.mappings = append(r.mappings, mapping)
	r.tasks.Go(func() {
		if err := mapping.Maintain(ctx, report); err != nil {
			r.config.Logger.Warn("the port mapping remains on the router", "error", err)
		}
	})
}

func (r *Relay) reportPortMapping(result portmap.Result) {
	r.config.Logger.Info("port mapping", "result", result.String())
	if result.Err == nil {
		r.state.settings.storeMappedPort(r.config.ListenAddress.Port())
	}
	r.loop.Post(func(now machine.Time) {
		r.portMapping = result.String()
		r.core.SetMappedPort(now, result.ExternalPort)
	})
}
