package lifecycle

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/wire"
)

// Details is the part of a Status that depends on the role.
type Details interface {
	CollectMetrics(samples admin.Samples)
}

// Status is the document at admin.StatusPath.
type Status struct {
	Role           Role      `json:"role"`
	Version        string    `json:"version"`
	Time           time.Time `json:"time"`
	StartTime      time.Time `json:"start_time"`
	ListenAddress  string    `json:"listen_address"`
	Ready          bool      `json:"ready"`
	NotReadyReason string    `json:"not_ready_reason,omitempty"`
	// Warnings holds what the node's owner should know, although the node works.
	Warnings          []string `json:"warnings,omitempty"`
	DroppedLogRecords uint64   `json:"dropped_log_records,omitempty"`

	// Details is encoded as a field that is named after the role.
	Details Details `json:"-"`
}

// AddWarning ignores a nil error.
func (s *Status) AddWarning(err error) {
	if err != nil {
		s.Warnings = append(s.Warnings, err.Error())
	}
}

// collectMetrics adds the metrics of a node. docs/metrics.md lists them.
func (s Status) collectMetrics(samples admin.Samples) {
	labels := map[string]string{"role": string(s.Role), "version": s.Version, "protocol": strconv.Itoa(wire.ProtocolVersion)}
	samples.AddInfo("lirra_build_info", labels, "Always 1, with the labels role, version and protocol.")
	samples.AddCounter("lirra_dropped_log_records", s.DroppedLogRecords, "Log records lost because standard error was blocked or closed.")
	samples = samples.WithPrefix("lirra_" + string(s.Role) + "_")
	samples.AddBoolean("ready", s.Ready, "1 if /readyz succeeds.")
	s.Details.CollectMetrics(samples)
}

// Document is an encoded Status, which a program can pass on without knowing the role.
type Document map[string]json.RawMessage

// encodeDocument omits a part that cannot be encoded.
func (s Status) encodeDocument() Document {
	document := Document{}
	common, _ := json.Marshal(s)
	_ = json.Unmarshal(common, &document)
	document[string(s.Role)], _ = json.Marshal(s.Details)
	return document
}

// FetchStatus returns the status, without Details, of the node whose admin port is at address.
func FetchStatus(ctx context.Context, address netip.AddrPort) (status Status, document Document, err error) {
	body, err := admin.SendRequest(ctx, http.MethodGet, address, admin.StatusPath)
	if err == nil && (errors.Join(json.Unmarshal(body, &status), json.Unmarshal(body, &document)) != nil || status.Role == "") {
		err = fmt.Errorf("the response from %s is not the status of a Lirra node", address)
	}
	return status, document, err
}
