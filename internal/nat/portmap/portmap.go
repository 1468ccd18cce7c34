// Package portmap keeps a port mapping on the local router, with PCP, NAT-PMP
// or UPnP. A router's answer proves nothing: only a datagram that arrives verifies the mapping.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/jackpal/gateway"
	"golang.org/x/sync/errgroup"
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

var errNoRouter = errors.New("the default route has no router")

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
	if ip.IsUnspecified() {
		// A point-to-point link has such a route, and the kernel delivers datagrams for 0.0.0.0 to this host.
		return Router{}, errNoRouter
	}
	address, _ := netip.AddrFromSlice(ip)
	return Router{address.Unmap(), netip.AddrPortFrom(netip.AddrFrom4([4]byte{239, 255, 255, 250}), ssdpPort)}, nil
}

// findLocalIP returns this host's current address toward r. Connecting a UDP socket sends nothing.
func (r Router) findLocalIP() (netip.Addr, error) {
	route, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.Address, ssdpPort)))
	if err != nil {
		return netip.Addr{}, err
	}
	defer route.Close()
	return route.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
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
	// Description appears in a UPnP router's list of mappings.
	Description string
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

// Mapping maintains the mappings of one port.
type Mapping struct {
	// entries has one element per protocol. The first is that of the request.
	entries     []*entry
	findRouter  func() (Router, error)
	storeLeases func([]Lease)
	refreshes   chan struct{}
	// hasPortMismatch means that the last search for a common external port has failed.
	hasPortMismatch bool
}

// NewMapping returns a Mapping that calls findRouter before each request, because the host may have moved.
// It also maps otherProtocols, at the same external port.
func NewMapping(request Request, findRouter func() (Router, error), otherProtocols ...Protocol) *Mapping {
	m := &Mapping{findRouter: findRouter, storeLeases: func([]Lease) {}, refreshes: make(chan struct{}, 1)}
	for _, request.Protocol = range append([]Protocol{request.Protocol}, otherProtocols...) {
		m.entries = append(m.entries, &entry{request: request})
	}
	return m
}

// AdoptLeases takes over the leases of an earlier process. Maintain then passes the current ones to storeLeases after its requests.
func (m *Mapping) AdoptLeases(leases []Lease, storeLeases func([]Lease)) {
	m.storeLeases = storeLeases
	for _, lease := range leases {
		for _, e := range m.entries {
			if e.request.Protocol == lease.Protocol {
				e.lease = lease
			}
		}
	}
}

func (m *Mapping) listLeases() (leases []Lease) {
	for _, e := range m.entries {
		if e.lease != (Lease{}) {
			leases = append(leases, e.lease)
		}
	}
	return leases
}

// Refresh makes Maintain repeat its request now. It is safe for concurrent use and does not block.
func (m *Mapping) Refresh() {
	select {
	case m.refreshes <- struct{}{}:
	default:
	}
}

// requestSchedule times renewals and retries.
type requestSchedule struct {
	retryInterval time.Duration
	externalPort  uint16
}

// computeDelay takes the result of requestMappings. The backoff restarts when the first entry's mapping is granted or lost.
func (s *requestSchedule) computeDelay(granted grant, err error) time.Duration {
	if err == nil || granted.externalPort != s.externalPort {
		*s = requestSchedule{externalPort: granted.externalPort}
	}
	delay := maxRetryInterval
	if err != nil {
		s.retryInterval = min(max(2*s.retryInterval, minRetryInterval), maxRetryInterval)
		delay = s.retryInterval
	}
	if granted.externalPort != 0 {
		delay = min(delay, max(min(granted.lease, leaseDuration)/2, time.Second))
	}
	return delay
}

// Maintain maps the port and renews the lease until ctx ends, then deletes the mapping. It calls
// report after the first attempt, after every change, and when the router has lost its state.
func (m *Mapping) Maintain(ctx context.Context, report func(Result)) error {
	var previous grant
	var schedule requestSchedule
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		previousLease := m.entries[0].lease
		granted, err := m.requestMappings(ctx)
		m.storeLeases(m.listLeases())
		result := Result{Err: err}
		if granted.externalPort != 0 {
			result = Result{Protocol: m.entries[0].lease.Method, ExternalPort: granted.externalPort}
		}
		if isFirst || granted.externalPort != previous.externalPort || granted.epoch < previous.epoch || m.entries[0].lease != previousLease {
			report(result)
		}
		previous = granted
		select {
		case <-time.After(schedule.computeDelay(granted, err)):
		case <-m.refreshes:
		case <-ctx.Done():
		}
	}
	return m.deleteMappings(ctx)
}

// DeleteLeases replaces Maintain. It tries to delete the adopted leases until that succeeds, and for the last time when ctx ends.
func (m *Mapping) DeleteLeases(ctx context.Context) error {
	var schedule requestSchedule
	for {
		isLastAttempt := ctx.Err() != nil
		err := m.deleteMappings(ctx)
		if err == nil || isLastAttempt {
			return err
		}
		select {
		case <-time.After(schedule.computeDelay(grant{}, err)):
		case <-ctx.Done():
		}
	}
}

// deleteMappings also works after the end of ctx.
func (m *Mapping) deleteMappings(ctx context.Context) error {
	var deletions errgroup.Group
	router, routerError := m.findRouter()
	for _, e := range m.entries {
		if e.lease != (Lease{}) {
			deletions.Go(func() error {
				if routerError != nil && e.active == nil {
					return routerError
				}
				return e.deleteMapping(ctx, router)
			})
		}
	}
	err := deletions.Wait()
	m.storeLeases(m.listLeases())
	return err
}

// requestMappings returns the grant of the first entry, also beside the error of another one.
func (m *Mapping) requestMappings(ctx context.Context) (grant, error) {
	router, err := m.findRouter()
	if err != nil {
		return grant{}, err
	}
	first, previousLease := m.entries[0], m.entries[0].lease
	for externalPort, conflictCount := uint16(0), 0; ; conflictCount++ {
		granted, err := first.requestMapping(ctx, router, externalPort)
		if err != nil {
			return grant{}, err
		}
		externalPort = granted.externalPort
		for _, e := range m.entries[1:] {
			other, err := e.requestMapping(ctx, router, granted.externalPort)
			if err != nil {
				return granted, err
			}
			externalPort, granted.lease = other.externalPort, min(granted.lease, other.lease)
		}
		// A renewal does not repeat a failed search, which would move a mapping that has users.
		if externalPort == granted.externalPort || m.hasPortMismatch && first.lease == previousLease || conflictCount == maxConflictCount {
			m.hasPortMismatch = externalPort != granted.externalPort
			return granted, nil
		}
	}
}
