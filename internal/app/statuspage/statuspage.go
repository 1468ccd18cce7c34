// Package statuspage serves the status page of a sender or relay. The page is static, and
// renders the admin port's JSON in the browser, so a relay links no template engine.
package statuspage

import (
	"embed"
	"encoding/json"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"
)

const (
	sampleInterval = 5 * time.Second
	maxSampleCount = int(time.Hour / sampleInterval)
)

//go:embed assets
var assets embed.FS

// sample holds cumulative counts, one per line of the chart.
type sample struct {
	UnixMilliseconds int64    `json:"time_unix_ms"`
	ByteCounts       []uint64 `json:"byte_counts"`
}

// Page holds the traffic history of the last hour. The zero value is ready, and safe for concurrent use.
type Page struct {
	mutex      sync.Mutex
	samples    []sample
	recordedAt time.Time
}

// RecordTraffic keeps the cumulative byteCounts, unless the last sample is recent.
func (p *Page) RecordTraffic(byteCounts ...uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.recordedAt).Round(time.Second) >= sampleInterval {
		p.recordedAt = time.Now()
		p.samples = append(p.samples[max(0, len(p.samples)+1-maxSampleCount):], sample{p.recordedAt.UnixMilli(), byteCounts})
	}
}

// BuildHandlers returns the endpoints by their http.ServeMux patterns.
func (p *Page) BuildHandlers() map[string]http.Handler {
	handlers := map[string]http.Handler{"GET /traffic": http.HandlerFunc(p.serveTraffic)}
	for pattern, name := range map[string]string{"/{$}": "page.html", "/page.js": "page.js", "/page.css": "page.css"} {
		handlers["GET "+pattern] = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
			writer.Header().Set("Content-Type", contentTypes[path.Ext(name)]+"; charset=utf-8")
			content, _ := assets.ReadFile("assets/" + name) // The file is embedded.
			_, _ = writer.Write(content)
		})
	}
	return handlers
}

var contentTypes = map[string]string{".html": "text/html", ".js": "text/javascript", ".css": "text/css"}

func (p *Page) serveTraffic(writer http.ResponseWriter, _ *http.Request) {
	p.mutex.Lock()
	samples := slices.Clone(p.samples)
	p.mutex.Unlock()
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(samples) // It fails only if the client has disconnected.
}
