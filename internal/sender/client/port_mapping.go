package client

import (
	"context"
	"crypto/rand"
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat/portmap"
	"lirra.example/lirra/internal/netio"
)

// newPortMapper returns a sender.Config.RequestPortMapping. Its first call starts a mapping of endpoint's port, which ends with ctx.
func (c *Client) newPortMapper(ctx context.Context, endpoint *netio.Endpoint) func(netip.Addr) {
	// Whoever administers the router reads the description, so it does not name the product.
	request := portmap.Request{Protocol: portmap.UDP, Port: endpoint.GetLocalAddress().Port(), Description: "UDP"}
	_, _ = rand.Read(request.Nonce[:]) // It never fails.
	mapping, isStarted := portmap.NewMapping(request, portmap.FindDefaultRouter), false
	report := func(result portmap.Result) {
		c.logger.Info("port mapping", "result", result.String())
		endpoint.Post(func(now machine.Time) { c.sender.SetMappedPort(now, result.ExternalPort) })
	}
	return func(observedIP netip.Addr) {
		if observedIP.IsLoopback() {
			return // No router lies between the sender and a network on this host.
		}
		if isStarted {
			mapping.Refresh()
			return
		}
		isStarted = true
		c.running.Go(func() {
			if err := mapping.Maintain(ctx, report); err != nil {
				c.logger.Warn("the port mapping remains on the router", "error", err)
			}
		})
	}
}
