package directory

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// summaryLifetime is the time without a push after which a cell is not reported as live.
	summaryLifetime = 3 * time.Second
	// tableLifetime is longer, because a gateway that is only cut off from the
	// directories keeps serving, and most of its relays stay for minutes.
	tableLifetime = 3 * time.Minute
	// summaryPublishInterval bounds the cost of answering hundreds of gateways.
	summaryPublishInterval = 200 * time.Millisecond
)

type pushedTable struct {
	*discovery.EncodedTable
	pushedAt time.Time
}

type cellEntry struct {
	table         atomic.Pointer[pushedTable]
	introductions introductionQueue
}

// cellCache holds the last table of each authenticated gateway.
type cellCache struct {
	entries sync.Map // wire.GatewayID to *cellEntry

	feedMutex   sync.Mutex
	feed        *discovery.SummaryFeed
	publishedAt time.Time
}

func (c *cellCache) find(id wire.GatewayID) *cellEntry {
	value, _ := c.entries.Load(id)
	entry, _ := value.(*cellEntry)
	return entry
}

func (c *cellCache) findOrCreate(id wire.GatewayID) *cellEntry {
	if entry := c.find(id); entry != nil {
		return entry
	}
	created := &cellEntry{introductions: introductionQueue{ready: make(chan struct{}, 1)}}
	created.table.Store(&pushedTable{})
	c.entries.LoadOrStore(id, created)
	return c.find(id)
}

// removeUnlistedCells forgets the gateways that manifest does not list.
func (c *cellCache) removeUnlistedCells(manifest *identity.Manifest) {
	for id := range c.entries.Range {
		if manifest.FindGateway(id.(wire.GatewayID)) == nil {
			c.entries.Delete(id)
		}
	}
}

// findTable returns nil unless the cell has a fresh table.
func (c *cellCache) findTable(id wire.GatewayID) *discovery.EncodedTable {
	if entry := c.find(id); entry != nil {
		if table := entry.table.Load(); time.Since(table.pushedAt) < tableLifetime {
			return table.EncodedTable
		}
	}
	return nil
}

func (c *cellCache) listSummaries() []discovery.CellSummary {
	var summaries []discovery.CellSummary
	for _, value := range c.entries.Range {
		if table := value.(*cellEntry).table.Load(); time.Since(table.pushedAt) < summaryLifetime {
			summaries = append(summaries, table.Summary)
		}
	}
	slices.SortFunc(summaries, func(a, b discovery.CellSummary) int { return cmp.Compare(a.Gateway, b.Gateway) })
	return summaries
}

func (c *cellCache) storeTable(table *discovery.EncodedTable) {
	previous := c.findOrCreate(table.Summary.Gateway).table.Swap(&pushedTable{table, time.Now()})
	if time.Since(previous.pushedAt) >= summaryLifetime {
		c.feedMutex.Lock()
		defer c.feedMutex.Unlock()
		c.publishedAt = time.Time{}
	}
}

// appendSummaries encodes the response to a push of own, from a gateway that has read the feed up to cursor.
func (c *cellCache) appendSummaries(buffer []byte, cursor uint64, own discovery.CellSummary) []byte {
	c.feedMutex.Lock()
	defer c.feedMutex.Unlock()
	if time.Since(c.publishedAt) >= summaryPublishInterval {
		c.publishedAt = time.Now()
		c.feed.Publish(machine.Time(time.Since(processStart)), c.listSummaries())
	}
	return c.feed.AppendUpdate(buffer, cursor, own)
}
