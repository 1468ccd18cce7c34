// Package logqueue decouples the callers of a logger from its output, so that a
// blocked pipe, terminal or disk never stops an event loop.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxRecordCount bounds the records that wait for the output.
	maxRecordCount = 1024
	// FlushTimeout is the longest time for which a stopping node waits for its log output.
	FlushTimeout = time.Second
)

type entry struct {
	output slog.Handler
	record slog.Record
}

// queue has a writer goroutine only while it holds records, so it needs no Close.
type queue struct {
	// output receives the reports of dropped records.
	output slog.Handler

	mutex                       sync.Mutex
	entries                     []entry
	droppedCount, reportedCount uint64
	// drained is nil without a writer. The writer closes it when it exits.
	drained chan struct{}
}

type handler struct {
	slog.Handler
	queue *queue
}

// WrapLogger returns a logger that never blocks. It passes records to logger in order, from
// another goroutine, so attribute values must not be modified after the call. While the queue
// is full, records are dropped and counted. A nil logger discards all records.
func WrapLogger(logger *slog.Logger) *slog.Logger {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	if _, isWrapped := logger.Handler().(handler); isWrapped {
		return logger
	}
	return slog.New(handler{logger.Handler(), &queue{output: logger.Handler()}})
}

func getQueue(logger *slog.Logger) *queue { return WrapLogger(logger).Handler().(handler).queue }

// FlushLogger waits until logger has written its queued records, for at most FlushTimeout.
func FlushLogger(logger *slog.Logger) {
	q := getQueue(logger)
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(FlushTimeout):
		}
	}
}

// GetDroppedCount returns how many records logger has dropped or failed to write.
func GetDroppedCount(logger *slog.Logger) uint64 {
	q := getQueue(logger)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.droppedCount
}

func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attributes), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}

func (h handler) Handle(_ context.Context, record slog.Record) error {
	q := h.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) == maxRecordCount {
		q.droppedCount++
		return nil
	}
	q.entries = append(q.entries, entry{h.Handler, record.Clone()})
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeEntries()
	}
	return nil
}

func (q *queue) writeEntries() {
	for next, found := q.takeEntry(); found; next, found = q.takeEntry() {
		if next.output.Handle(context.Background(), next.record) != nil {
			// A report of this loss would fail too.
			q.mutex.Lock()
			q.droppedCount++
			q.reportedCount++
			q.mutex.Unlock()
		}
	}
}

// takeEntry returns the oldest record, or else a report of the dropped ones. Without either, it ends the writer.
func (q *queue) takeEntry() (next entry, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(q.entries) > 0:
		next, q.entries = q.entries[0], q.entries[1:]
		return next, true
	case q.droppedCount > q.reportedCount:
		record := slog.NewRecord(time.Now(), slog.LevelWarn, "log records were dropped because the output was blocked", 0)
		record.Add("count", q.droppedCount-q.reportedCount)
		q.reportedCount = q.droppedCount
		return entry{q.output, record}, true
	default:
		close(q.drained)
		q.entries, q.drained = nil, nil
		return entry{}, false
	}
}
