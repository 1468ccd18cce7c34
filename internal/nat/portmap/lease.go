package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
)

// Lease records a mapping that a router has granted and may still have.
type Lease struct {
	Protocol Protocol `json:"protocol"`
	// Method is the name of the mapping protocol.
	Method       string         `json:"method"`
	Router       netip.Addr     `json:"router"`
	Target       netip.AddrPort `json:"target"`
	ExternalPort uint16         `json:"external_port"`
}

// entry is the mapping of one transport protocol.
type entry struct {
	request Request
	// lease outlives a failed renewal.
	lease Lease
	// active is nil unless the last request has succeeded.
	active client
}

// createClients returns a client of each mapping protocol, in order of preference.
func (e *entry) createClients(router Router, lease Lease) []client {
	request := Request{Protocol: lease.Protocol, Port: lease.Target.Port(), Description: e.request.Description, Nonce: e.request.Nonce}
	return []client{
		&pcpClient{router.Address, request, lease.ExternalPort},
		newNATPMPClient(router, request, lease.ExternalPort),
		&upnpClient{router: router, request: request, externalPort: lease.ExternalPort, localIP: lease.Target.Addr().String()},
	}
}

// requestMapping renews the mapping, or else tries every protocol. A zero externalPort accepts any port.
func (e *entry) requestMapping(ctx context.Context, router Router, externalPort uint16) (grant, error) {
	localIP, err := router.findLocalIP()
	if err != nil {
		return grant{}, err
	}
	requested := Lease{e.request.Protocol, e.lease.Method, router.Address, netip.AddrPortFrom(localIP, e.request.Port), cmp.Or(externalPort, e.request.Port)}
	if externalPort == 0 && e.lease.Router == requested.Router && e.lease.Target == requested.Target {
		requested.ExternalPort = e.lease.ExternalPort
	}
	if e.lease != requested {
		e.active = nil
		_ = e.deleteMapping(ctx, router) // A router may refuse that to a new address. The lease then expires.
		e.lease = Lease{}
	}
	candidates := e.createClients(router, requested)
	if e.active != nil {
		candidates = append([]client{e.active}, candidates...)
	}
	var failures []string
	for _, candidate := range candidates {
		isRenewal := candidate == e.active
		if ctx.Err() != nil && !isRenewal {
			return grant{}, ctx.Err()
		}
		granted, err := candidate.addMapping(ctx)
		if err == nil {
			requested.Method, requested.ExternalPort = candidate.getName(), granted.externalPort
			e.active, e.lease = candidate, requested
			return granted, nil
		}
		if e.active = nil; !isRenewal {
			failures = append(failures, candidate.getName()+": "+err.Error())
		}
	}
	return grant{}, errors.New("no port mapping: " + strings.Join(failures, "; "))
}

// deleteMapping needs an active client, or a lease of router: the address of an earlier router may now be any host's.
func (e *entry) deleteMapping(ctx context.Context, router Router) error {
	owner, err := e.active, fmt.Errorf("%s is no longer the default router", e.lease.Router)
	if owner == nil && e.lease.Router == router.Address {
		for _, candidate := range e.createClients(router, e.lease) {
			if candidate.getName() == e.lease.Method {
				owner = candidate
			}
		}
	}
	if owner != nil {
		err = owner.deleteMapping(context.WithoutCancel(ctx))
	}
	if err != nil {
		return fmt.Errorf("delete the %s mapping of %s port %d: %w", e.lease.Method, e.lease.Protocol, e.lease.Target.Port(), err)
	}
	e.active, e.lease = nil, Lease{}
	return nil
}
