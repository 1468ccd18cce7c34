package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
)

type blockedWriter struct {
	bytes.Buffer
	unblocked chan struct{}
}

func (w *blockedWriter) Write(data []byte) (int, error) {
	<-w.unblocked
	return w.Buffer.Write(data)
}

func TestBlockedOutputDropsAndCountsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 7
		output := &blockedWriter{unblocked: make(chan struct{})}
		logger := WrapLogger(slog.New(slog.NewTextHandler(output, nil))).With("role", "test")
		for index := range 1 + maxRecordCount + excessCount {
			logger.Info("record", "index", index)
			synctest.Wait()
		}
		FlushLogger(logger)
		if count := GetDroppedCount(logger); count != excessCount {
			t.Errorf("dropped %d records, expected %d", count, excessCount)
		}
		close(output.unblocked)
		FlushLogger(logger)
		lines := strings.Split(strings.TrimSpace(output.String()), "\n")
		for index, line := range lines[:1+maxRecordCount] {
			if !strings.HasSuffix(line, "role=test index="+strconv.Itoa(index)) {
				t.Fatalf("line %d is %q", index, line)
			}
		}
		if last := lines[len(lines)-1]; !strings.HasSuffix(last, "count=7") {
			t.Errorf("last line is %q, expected the count of dropped records", last)
		}
	})
}

func TestFailedWritesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		_ = reader.Close()
		logger := WrapLogger(slog.New(slog.NewTextHandler(writer, nil)))
		logger.Info("record")
		FlushLogger(logger)
		if count := GetDroppedCount(logger); count != 1 {
			t.Errorf("dropped %d records, expected 1", count)
		}
	})
}
