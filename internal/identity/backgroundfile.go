package identity

import (
	"fmt"
	"sync"
	"time"
)

// slowWriteDuration is the time after which an unfinished write is reported.
const slowWriteDuration = 3 * time.Second

// backgroundFile writes the latest content of one file without blocking its callers. An empty path discards it.
type backgroundFile struct {
	path string

	fileMutex sync.Mutex
	// pending writes the content that is not yet durable, or is nil. It has been set since pendingTime.
	pending     *func() error
	pendingTime time.Time
	// writerDone is closed when the writer exits, and is nil without a writer.
	writerDone chan struct{}
	writeError error
}

// scheduleWriteFunc replaces the pending write. No two writes run concurrently.
func (f *backgroundFile) scheduleWriteFunc(write func() error) {
	if f.path == "" {
		return
	}
	f.fileMutex.Lock()
	if f.pending == nil {
		f.pendingTime = time.Now()
	}
	f.pending = &write
	f.fileMutex.Unlock()
	f.startWriter()
}

// startWriter returns nil if nothing is pending, and otherwise the channel of the running writer.
func (f *backgroundFile) startWriter() <-chan struct{} {
	f.fileMutex.Lock()
	defer f.fileMutex.Unlock()
	if f.pending != nil && f.writerDone == nil {
		f.writerDone = make(chan struct{})
		go f.writePending()
	}
	return f.writerDone
}

func (f *backgroundFile) writePending() {
	f.fileMutex.Lock()
	defer f.fileMutex.Unlock()
	for attempted := (*func() error)(nil); attempted != f.pending; {
		attempted = f.pending
		f.fileMutex.Unlock()
		err := (*attempted)()
		f.fileMutex.Lock()
		f.writeError = err
	}
	if f.writeError == nil {
		f.pending = nil
	}
	close(f.writerDone)
	f.writerDone = nil
}

// RetryWrite repeats a failed write in the background.
func (f *backgroundFile) RetryWrite() { f.startWriter() }

// Flush waits until the latest content is durable, or its write has failed.
func (f *backgroundFile) Flush() error {
	if done := f.startWriter(); done != nil {
		<-done
	}
	f.fileMutex.Lock()
	defer f.fileMutex.Unlock()
	return f.writeError
}

// GetStorageError describes a failed or slow write, or returns nil.
func (f *backgroundFile) GetStorageError() error {
	f.fileMutex.Lock()
	defer f.fileMutex.Unlock()
	if f.writeError == nil && f.pending != nil && time.Since(f.pendingTime) > slowWriteDuration {
		return fmt.Errorf("write %s: the disk needs more than %v", f.path, slowWriteDuration)
	}
	return f.writeError
}
