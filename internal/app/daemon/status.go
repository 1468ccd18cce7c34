package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/volunteer"
)

// Status is the document at admin.StatusPath. Of the four role fields, only that of Role is set.
type Status struct {
	Role           Role      `json:"role"`
	Version        string    `json:"version"`
	StartTime      time.Time `json:"start_time"`
	ListenAddress  string    `json:"listen_address"`
	Ready          bool      `json:"ready"`
	NotReadyReason string    `json:"not_ready_reason,omitempty"`
	// Warnings holds what the node's owner should know, although the node works.
	Warnings          []string `json:"warnings,omitempty"`
	DroppedLogRecords uint64   `json:"dropped_log_records,omitempty"`

	Sender    *SenderStatus     `json:"sender,omitempty"`
	Relay     *volunteer.Status `json:"relay,omitempty"`
	Gateway   *GatewayStatus    `json:"gateway,omitempty"`
	Directory *directory.Status `json:"directory,omitempty"`
}

func (s *Status) addWarning(err error) {
	if err != nil {
		s.Warnings = append(s.Warnings, err.Error())
	}
}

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
}

// FetchStatus returns the status of the node whose admin port is at address.
func FetchStatus(ctx context.Context, address netip.AddrPort) (Status, error) {
	body, err := admin.SendRequest(ctx, http.MethodGet, address, admin.StatusPath)
	if err != nil {
		return Status{}, err
	}
	var status Status
	if err := json.Unmarshal(body, &status); err != nil || status.Role == "" {
		return Status{}, fmt.Errorf("the response from %s is not the status of a Lirra node", address)
	}
	return status, nil
}
