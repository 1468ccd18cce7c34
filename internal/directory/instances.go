package directory

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

var errDuplicateGateway = &discovery.StatusError{Code: http.StatusConflict, Message: "another running gateway has this key; each needs its own state directory"}

// gatewayInstance is one process that pushes tables with a gateway's key.
type gatewayInstance struct {
	// id is random.
	id         string
	socket     *trackedSocket
	relayCount int
	pushTime   time.Time
}

// instanceTable keeps two processes with one key from replacing each other's tables.
type instanceTable struct {
	sockets *socketTable

	mutex          sync.Mutex
	owners         map[wire.GatewayID]gatewayInstance
	duplicateTimes map[wire.GatewayID]time.Time
}

func newInstanceTable(sockets *socketTable) *instanceTable {
	return &instanceTable{sockets: sockets, owners: map[wire.GatewayID]gatewayInstance{}, duplicateTimes: map[wire.GatewayID]time.Time{}}
}

// claimGateway fails while another process is connected and pushes at least as many relays.
// Relays register at the manifest's address, so the process that listens there prevails.
func (t *instanceTable) claimGateway(gateway wire.GatewayID, claimant gatewayInstance) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owner := t.owners[gateway]
	if owner.id != claimant.id && claimant.pushTime.Sub(owner.pushTime) < summaryLifetime && owner.relayCount >= claimant.relayCount && t.sockets.isOpen(owner.socket) {
		t.duplicateTimes[gateway] = claimant.pushTime
		return errDuplicateGateway
	}
	t.owners[gateway] = claimant
	return nil
}

// checkPoll keeps a refused process from taking the other's introductions and queries.
func (t *instanceTable) checkPoll(gateway wire.GatewayID, instanceID string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.owners[gateway].id != instanceID && time.Since(t.duplicateTimes[gateway]) < summaryLifetime {
		return errDuplicateGateway
	}
	return nil
}

// identifyPoller returns the gateway on whose behalf request polls.
func (s *Server) identifyPoller(request *apiRequest) (wire.GatewayID, error) {
	gateway := s.identifyGateway(request)
	if gateway == 0 {
		return 0, errUnauthorized
	}
	return gateway, s.instances.checkPoll(gateway, request.URL.Query().Get(discovery.InstanceParameter))
}

// listDuplicates returns the gateways for which claimGateway has just failed.
func (t *instanceTable) listDuplicates() []wire.GatewayID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.duplicateTimes, func(_ wire.GatewayID, refusalTime time.Time) bool { return time.Since(refusalTime) > summaryLifetime })
	return slices.Sorted(maps.Keys(t.duplicateTimes))
}
