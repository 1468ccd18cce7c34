// Package portmap keeps one UDP port mapping on the local router, with NAT-PMP
// or UPnP. A router's answer proves nothing: the gateway's probe verifies the mapping.
package portmap

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/jackpal/gateway"
)

const (
	// leaseDuration bounds how long a mapping outlives a killed process.
	leaseDuration = 20 * time.Minute
	// retryInterval exceeds the lifetime of NAT state, so that the gateway can
	// verify a mapping that succeeds late.
	retryInterval  = 10 * time.Minute
	requestTimeout = 2 * time.Second
	ssdpPort       = 1900
)

// Router holds the addresses to which requests go.
type Router struct {
	// Address receives NAT-PMP requests and is the only host that UPnP may contact.
	Address netip.Addr
	// SearchAddress receives the UPnP search.
	SearchAddress netip.AddrPort
}

// FindDefaultRouter reads the IPv4 default route. It sends nothing.
func FindDefaultRouter() (Router, error) {
	ip, err := gateway.DiscoverGateway()
	if err != nil {
		return Router{}, fmt.Errorf("find the default router: %w", err)
	}
	address, _ := netip.AddrFromSlice(ip)
	return Router{address.Unmap(), netip.AddrPortFrom(netip.AddrFrom4([4]byte{239, 255, 255, 250}), ssdpPort)}, nil
}

// Result is the state of the mapping: either Err or the other fields are set.
type Result struct {
	Protocol     string
	ExternalPort uint16
	Err          error
}

func (r Result) String() string {
	if r.Err != nil {
		return r.Err.Error()
	}
	return fmt.Sprintf("%s, external port %d", r.Protocol, r.ExternalPort)
}

// client maps one internal port. addMapping also renews, and returns the granted lease.
type client interface {
	addMapping(ctx context.Context) (Result, time.Duration)
	deleteMapping(ctx context.Context) error
}

// MaintainMapping maps port and renews the lease until ctx ends, then deletes the
// mapping. It calls report after the first attempt and after every change.
func MaintainMapping(ctx context.Context, router Router, port uint16, report func(Result)) error {
	var active client
	var previous Result
	for {
		var result Result
		var lease time.Duration
		if active != nil {
			// An interrupted renewal would lose track of the mapping.
			result, lease = active.addMapping(context.WithoutCancel(ctx))
		}
		if active == nil || result.Err != nil {
			active, result, lease = createMapping(ctx, router, port)
		}
		if previous == (Result{}) || result.ExternalPort != previous.ExternalPort {
			report(result)
		}
		previous = result
		delay := retryInterval
		if active != nil {
			delay = max(lease/2, time.Second)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			if active == nil {
				return nil
			}
			return active.deleteMapping(context.WithoutCancel(ctx))
		}
	}
}

func createMapping(ctx context.Context, router Router, port uint16) (client, Result, time.Duration) {
	var failures [2]error
	for index, candidate := range [...]client{newNATPMPClient(router, port), &upnpClient{router: router, port: port}} {
		result, lease := candidate.addMapping(ctx)
		if result.Err == nil {
			return candidate, result, lease
		}
		failures[index] = result.Err
	}
	return nil, Result{Err: fmt.Errorf("no port mapping: NAT-PMP: %w; UPnP: %w", failures[0], failures[1])}, 0
}
