// Package audit checks Lirra's promises from outside. Its client and origin
// record what they send and receive through a sender's proxy, and its checker
// compares the records. It imports no other Lirra package.
package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// RecordSuffix ends the name of every record file.
const RecordSuffix = ".audit.jsonl"

// Seconds is a Unix time or a duration. Zero means that an event has not occurred.
type Seconds float64

// GetTime returns the wall clock.
func GetTime() Seconds { return Seconds(time.Now().UnixMicro()) / 1e6 }

// FlowID is random, and seeds the flow's content.
type FlowID uint64

// Outcome is how a flow's incoming direction ended. It is empty while the flow is open.
type Outcome string

// The outcomes.
const (
	OutcomeEOF     Outcome = "eof"
	OutcomeReset   Outcome = "reset"
	OutcomeRefused Outcome = "refused"
	OutcomeCorrupt Outcome = "corrupt"
	// OutcomeClosed means that the end closed without reading, as planned.
	OutcomeClosed Outcome = "closed"
	// OutcomeTimeout means that the recorder stopped waiting.
	OutcomeTimeout Outcome = "timeout"
)

// Gap is a read at Offset that blocked from Start to End.
type Gap struct {
	Start, End Seconds
	Offset     int64
}

// Record is one end's view of one flow. A later record of the same connection replaces an earlier one.
type Record struct {
	Plan Plan
	// Client is the client's name, and empty in an origin's record.
	Client string `json:",omitempty"`
	// Gateway is the IP address from which the origin was reached.
	Gateway string `json:",omitempty"`

	StartTime, ConnectTime, FirstWriteTime, FINTime, ReadEndTime, EndTime Seconds

	ReadBytes, WrittenBytes int64
	Gaps                    []Gap `json:",omitempty"`
	Outcome                 Outcome
	// Reply is the SOCKS5 code of a refusal, the result of requestHTTPConnect, or zero if the proxy sent none.
	Reply byte   `json:",omitempty"`
	Error string `json:",omitempty"`
}

// getLastProgressTime returns when the reader got its last byte or EOF, or up to minRecordedGap later. It is zero while the flow is open.
func (r *Record) getLastProgressTime() Seconds {
	if last := len(r.Gaps) - 1; r.Outcome != OutcomeEOF && last >= 0 && r.Gaps[last].Offset == r.ReadBytes {
		return r.Gaps[last].Start
	}
	return r.ReadEndTime
}

// Recorder appends records to a file. It is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// NewRecorder creates a new file in outputDirectory, so that a restart overwrites nothing.
func NewRecorder(outputDirectory, prefix string) (*Recorder, error) {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(outputDirectory, prefix+"-*"+RecordSuffix)
	return &Recorder{file: file}, err
}

func (r *Recorder) appendRecord(record *Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.file).Encode(record)
	}
}

// Close closes the file and returns the first write error.
func (r *Recorder) Close() error { return errors.Join(r.err, r.file.Close()) }

// ReadRecords reads every record file below directory.
func ReadRecords(directory string) (records []Record, err error) {
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, RecordSuffix) {
			return err
		}
		content, err := os.ReadFile(path)
		// A power loss can leave a last line without its newline.
		for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
			var record Record
			if err := json.Unmarshal(line, &record); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			records = append(records, record)
		}
		return err
	})
	return records, err
}
