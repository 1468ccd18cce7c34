// Package daemon connects the state machines of a sender, gateway or directory to sockets and a state directory.
package daemon

import (
	"context"
	"encoding/json"
	"net/http"
	"net/netip"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/volunteer"
)

// SenderStatus adds the local ports to a sender's status.
type SenderStatus struct {
	sender.Status
	// Proxy sums the proxy port and the forwarded ports.
	Proxy proxy.Counters `json:"proxy"`
	// ForwardAddresses are the bound addresses of SenderConfig.Forwards.
	ForwardAddresses []netip.AddrPort `json:"forward_addresses,omitempty"`
}

// GatewayStatus adds the cell and the event loops to a gateway's status.
type GatewayStatus struct {
	gateway.Status
	Name           string                `json:"name"`
	ManifestSerial uint64                `json:"manifest_serial"`
	MaxFlowCount   int                   `json:"max_flow_count"`
	Cell           discovery.CellSummary `json:"cell"`
	Loops          []netio.Counters      `json:"loops"`
	// CrashCount is that of lifecycle.Supervision.
	CrashCount int `json:"crash_count"`
}

// DirectoryStatus is the status of a directory.
type DirectoryStatus struct{ directory.Status }

// Status is the decoded status of a node of any role. Of the four role fields, only that of Role is set.
type Status struct {
	lifecycle.Status
	Sender    *SenderStatus     `json:"sender"`
	Relay     *volunteer.Status `json:"relay"`
	Gateway   *GatewayStatus    `json:"gateway"`
	Directory *DirectoryStatus  `json:"directory"`
}

// FetchStatus returns the status of the node whose admin port is at address.
func FetchStatus(ctx context.Context, address netip.AddrPort) (status Status, err error) {
	body, err := admin.SendRequest(ctx, http.MethodGet, address, admin.StatusPath)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}
