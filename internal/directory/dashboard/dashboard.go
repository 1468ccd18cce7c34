// Package dashboard serves the live fleet page of a directory's admin port.
package dashboard

import (
	_ "embed" // For pageSource.
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/chart"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

//go:embed page.html
var pageSource string

// Source provides a directory's view of the fleet. *directory.Server implements it.
type Source interface {
	GetStatus() directory.Status
	// GetHistory returns earlier snapshots, oldest first.
	GetHistory() []directory.Status
}

// NewHandler returns the handler of the page. store provides the list of gateways.
func NewHandler(source Source, store *identity.ManifestStore) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		status, manifest := source.GetStatus(), store.Get()
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writer.Header().Set("Cache-Control", "no-store")
		content := fmt.Sprintf(`<p class="settings">%s, manifest %d</p><p>Cells: %d of %d. Relays: %d. Users: %d. Open flows: %d.</p>`,
			status.Time.Format("2006-01-02 15:04:05 MST"), manifest.Serial, status.CellCount, len(manifest.Gateways),
			status.Total.RelayCount, status.Total.UserCount, status.Total.FlowCount)
		content += renderCellTable(manifest, status.Cells) + chart.RenderCharts(buildCharts(source.GetHistory()))
		fmt.Fprint(writer, strings.NewReplacer("{{head}}", chart.Head, "{{main}}", content).Replace(pageSource))
	})
}

func renderCellTable(manifest *identity.Manifest, cells []discovery.CellSummary) string {
	var rows [][]string
	for _, gateway := range manifest.Gateways {
		index := slices.IndexFunc(cells, func(cell discovery.CellSummary) bool { return cell.Gateway == gateway.ID })
		if index < 0 {
			rows = append(rows, []string{gateway.Name, gateway.Region, "not reporting"})
			continue
		}
		cell, state := cells[index], "ready"
		if cell.Draining {
			state = "draining"
		} else if cell.Saturated {
			state = "saturated"
		} else if cell.Impaired {
			state = "impaired"
		}
		rows = append(rows, []string{
			gateway.Name, gateway.Region, state, strconv.Itoa(cell.RelayCount), strconv.Itoa(cell.ExcludedRelayCount),
			strconv.Itoa(cell.UserCount), strconv.Itoa(cell.FlowCount), config.FormatRate(cell.Load), config.FormatRate(cell.Capacity),
		})
	}
	return chart.RenderTable("Cells", []string{"gateway", "region", "state", "relays", "excluded", "users", "flows", "load", "capacity"}, rows)
}
