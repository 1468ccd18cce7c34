package flowlog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// unwrittenFileSize exceeds the length of an encoded mark of lost records and a checkpoint.
	unwrittenFileSize = 256
	// maxCheckpointAge is the age above which a checkpoint is not that of a working log.
	maxCheckpointAge = 5 * writeInterval
)

// unwrittenFile holds the period of the records that wait in memory after a failed write, so that a search and the next
// process know of them. It is allocated in advance and overwritten in place, which needs no free space.
// That write can fail too, so it also holds a checkpoint: the time up to which each record is in the log or in that period.
type unwrittenFile struct {
	path string
	// isRead is set after takeInheritedMarks.
	isRead bool
}

func newUnwrittenFile(directory string) unwrittenFile {
	return unwrittenFile{path: filepath.Join(directory, "unwritten")}
}

// readContent returns the stored period as a Record with LostUntil, or nothing, and the checkpoint.
// Without one, as in a log of release eb34efd, that is the start of the last segment with content, or zero.
func (f *unwrittenFile) readContent() (marks []Record, checkpoint time.Time, err error) {
	err = segment{path: f.path}.readRecords(func(netip.AddrPort) bool { return false }, func(record Record) bool {
		if record.LostUntil.IsZero() {
			checkpoint = record.Time
		} else {
			marks = append(marks, record)
		}
		return true
	})
	if err != nil || !checkpoint.IsZero() {
		return marks, checkpoint, err
	}
	segments, err := listWrittenSegments(filepath.Dir(f.path))
	if len(segments) > 0 {
		checkpoint = segments[len(segments)-1].startTime
	}
	return marks, checkpoint, err
}

// markGap returns a mark for the time from checkpoint to end, or nothing unless that exceeds minDuration.
func markGap(checkpoint, end time.Time, minDuration time.Duration) []Record {
	if checkpoint.IsZero() || end.Sub(checkpoint) <= minDuration {
		return nil
	}
	return []Record{{Time: checkpoint, LostUntil: end.UTC(), IsUncertain: true}}
}

// SearchCurrentGap returns the mark that the next process would add to the log in directory, if it overlaps start to end.
// A working log has none.
func SearchCurrentGap(directory string, start, end time.Time) ([]Record, error) {
	_, checkpoint, err := new(newUnwrittenFile(directory)).readContent()
	return slices.DeleteFunc(markGap(checkpoint, time.Now(), maxCheckpointAge), func(mark Record) bool { return !mark.overlaps(start, end) }), err
}

// takeInheritedMarks returns in its first call the stored period, and the gap between the checkpoint and startTime. It returns nothing afterwards.
func (f *unwrittenFile) takeInheritedMarks(startTime time.Time) ([]Record, error) {
	if f.isRead {
		return nil, nil
	}
	f.isRead = true
	marks, checkpoint, err := f.readContent()
	return append(marks, markGap(checkpoint, startTime, 0)...), err
}

// storeContent replaces the stored period with that of records, and the checkpoint.
func (f *unwrittenFile) storeContent(records []Record, checkpoint time.Time) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	err := encoder.Encode(Record{Time: checkpoint.UTC()})
	if len(records) > 0 {
		last, hasLoss := records[len(records)-1], slices.ContainsFunc(records, func(record Record) bool { return !record.IsUncertain })
		err = errors.Join(err, encoder.Encode(Record{Time: records[0].Time, LostUntil: cmp.Or(last.LostUntil, last.Time), IsUncertain: !hasLoss}))
	}
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(f.path), 0o700)); err != nil {
		return err
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-*s", unwrittenFileSize, content.Bytes())
	return errors.Join(err, file.Close())
}

func (f *unwrittenFile) removeFile() error {
	if _, err := os.Lstat(f.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(f.path)
}
