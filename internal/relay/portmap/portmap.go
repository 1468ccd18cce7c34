// Package portmap keeps a port mapping on the local router, with PCP, NAT-PMP
// or UPnP. A router's answer proves nothing: the gateway's probe verifies the mapping.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/jackpal/gateway"
)

const (
	// leaseDuration bounds how long a mapping outlives a killed process.
	leaseDuration = 20 * time.Minute
	// The delay after consecutive failures doubles between these bounds.
	minRetryInterval = 20 * time.Second
	maxRetryInterval = 10 * time.Minute
	requestTimeout   = 2 * time.Second
	ssdpPort         = 1900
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

// Protocol is the transport protocol of a mapping.
type Protocol string

// The protocols.
const (
	UDP Protocol = "UDP"
	TCP Protocol = "TCP"
)

// Request describes a mapping.
type Request struct {
	Protocol Protocol
	// Port is the local port, and the preferred external one.
	Port uint16
	// Nonce must be secret and the same after a restart: a PCP router renews a mapping only for its nonce.
	Nonce [12]byte
}

// grant is a router's answer.
type grant struct {
	externalPort uint16
	lease        time.Duration
	// epoch is the time since the router last lost its mappings. UPnP has none.
	epoch time.Duration
}

// client speaks one mapping protocol. addMapping also renews.
type client interface {
	getName() string
	addMapping(ctx context.Context) (grant, error)
	deleteMapping(ctx context.Context) error
}

// Mapping maintains one port mapping.
type Mapping struct {
	request    Request
	findRouter func() (Router, error)
	refreshes  chan struct{}
	// active is nil unless router has granted the mapping.
	active client
	router Router
}

// NewMapping returns a Mapping that calls findRouter before each request, because the host may have moved.
func NewMapping(request Request, findRouter func() (Router, error)) *Mapping {
	return &Mapping{request: request, findRouter: findRouter, refreshes: make(chan struct{}, 1)}
}

// Refresh makes Maintain repeat its request now. It is safe for concurrent use and does not block.
func (m *Mapping) Refresh() {
	select {
	case m.refreshes <- struct{}{}:
	default:
	}
}

// Maintain maps the port and renews the lease until ctx ends, then deletes the mapping. It calls
// report after the first attempt, after every change, and when the router has lost its state.
func (m *Mapping) Maintain(ctx context.Context, report func(Result)) error {
	var previous grant
	for retryInterval, isFirst := minRetryInterval, true; ctx.Err() == nil; isFirst = false {
		granted, err := m.requestMapping(ctx)
		result, delay := Result{Err: err}, retryInterval
		if retryInterval = min(2*retryInterval, maxRetryInterval); err == nil {
			result = Result{Protocol: m.active.getName(), ExternalPort: granted.externalPort}
			delay, retryInterval = max(min(granted.lease, leaseDuration)/2, time.Second), minRetryInterval
		}
		if isFirst || granted.externalPort != previous.externalPort || granted.epoch < previous.epoch {
			report(result)
		}
		previous = granted
		select {
		case <-time.After(delay):
		case <-m.refreshes:
		case <-ctx.Done():
		}
	}
	if m.active == nil {
		return nil
	}
	if err := m.active.deleteMapping(context.WithoutCancel(ctx)); err != nil {
		return fmt.Errorf("delete the %s mapping of %s port %d: %w", m.active.getName(), m.request.Protocol, m.request.Port, err)
	}
	return nil
}

// requestMapping renews the mapping, or else tries every protocol.
func (m *Mapping) requestMapping(ctx context.Context) (grant, error) {
	router, err := m.findRouter()
	if err != nil {
		return grant{}, err
	}
	if m.active != nil && router == m.router {
		// An interrupted renewal would lose track of the mapping.
		if granted, err := m.active.addMapping(context.WithoutCancel(ctx)); err == nil {
			return granted, nil
		}
	}
	m.active, m.router = nil, router
	var failures []string
	for _, candidate := range [...]client{
		&pcpClient{router.Address, m.request, m.request.Port}, newNATPMPClient(router, m.request), &upnpClient{router: router, request: m.request, externalPort: m.request.Port},
	} {
		if ctx.Err() != nil {
			return grant{}, ctx.Err()
		}
		granted, err := candidate.addMapping(ctx)
		if err == nil {
			m.active = candidate
			return granted, nil
		}
		failures = append(failures, candidate.getName()+": "+err.Error())
	}
	return grant{}, errors.New("no port mapping: " + strings.Join(failures, "; "))
}
