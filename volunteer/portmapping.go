package volunteer

import (
	"context"
	"crypto/sha256"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat/portmap"
	"lirra.example/lirra/internal/netio"
)

// requestPortMappings runs on the event loop whenever the gateway finds the relay filtered. If there already
// are mappings, the router has lost them or the host has another address or router.
func (r *Relay) requestPortMappings(ctx context.Context) {
	switch {
	case r.core.GetStatus(netio.Now()).ObservedAddress.Addr().IsLoopback():
	case r.mapping != nil:
		r.mapping.Refresh()
	default:
		r.startPortMapping(ctx)
	}
}

func (c *Config) allowsPortMapping() bool {
	return c.EnablePortMapping && !c.ListenAddress.Addr().IsLoopback()
}

// startPortMapping only deletes the mappings of an earlier process unless the configuration allows mappings.
func (r *Relay) startPortMapping(ctx context.Context) {
	request := portmap.Request{Protocol: portmap.UDP, Port: r.config.ListenAddress.Port(), Description: "Lirra relay"}
	digest := sha256.Sum256(append([]byte("lirra port mapping nonce"), r.state.key.Private[:]...))
	copy(request.Nonce[:], digest[:])
	// Users whose network blocks UDP connect to the same port.
	r.mapping = portmap.NewMapping(request, portmap.FindDefaultRouter, portmap.TCP)
	r.mapping.AdoptLeases(r.state.settings.stored.Leases, r.state.settings.storeLeases)
	r.tasks.Go(func() {
		var err error
		if r.config.allowsPortMapping() {
			err = r.mapping.Maintain(ctx, r.reportPortMapping)
		} else {
			err = r.mapping.DeleteLeases(ctx)
		}
		if err != nil {
			r.config.Logger.Warn("the port mapping remains on the router", "error", err)
		}
	})
}

func (r *Relay) reportPortMapping(result portmap.Result) {
	r.config.Logger.Info("port mapping", "result", result.String())
	r.loop.Post(func(now machine.Time) {
		r.portMapping = result.String()
		r.core.SetMappedPort(now, result.ExternalPort)
	})
}
