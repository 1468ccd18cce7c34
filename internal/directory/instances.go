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

// listDuplicates returns the gateways for which claimGateway has just failed.
func (t *instanceTable) listDuplicates() []wire.GatewayID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.duplicateTimes, func(_ wire.GatewayID, refusalTime time.Time) bool { return time.Since(refusalTime) > summaryLifetime })
	return slices.Sorted(maps.Keys(t.duplicateTimes))
}
