package flowlog

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
)

// unwrittenFileSize exceeds the length of an encoded mark of lost records.
const unwrittenFileSize = 256

// unwrittenFile holds the period of the records that wait in memory after a failed write, so that a search and the next
// process know of them. It is allocated in advance and overwritten in place, which needs no free space.
type unwrittenFile struct {
	path string
	// isRead is set after takeInheritedMarks, and isBlank while the file is known to exist and to hold no period.
	isRead, isBlank bool
}

func newUnwrittenFile(directory string) unwrittenFile {
	return unwrittenFile{path: filepath.Join(directory, "unwritten")}
}

// readMarks returns the stored period as a Record with LostUntil, or nothing.
func (f *unwrittenFile) readMarks() (marks []Record, err error) {
	err = segment{path: f.path}.readRecords(func(netip.AddrPort) bool { return false }, func(mark Record) bool {
		marks = append(marks, mark)
		return false
	})
	return marks, err
}

// takeInheritedMarks is readMarks in its first call, and returns nothing afterwards.
func (f *unwrittenFile) takeInheritedMarks() ([]Record, error) {
	if f.isRead {
		return nil, nil
	}
	f.isRead = true
	return f.readMarks()
}

// storePeriod replaces the stored period with that of records.
func (f *unwrittenFile) storePeriod(records []Record) (err error) {
	var mark []byte
	if len(records) > 0 {
		last := records[len(records)-1]
		mark, err = json.Marshal(Record{Time: records[0].Time, LostUntil: cmp.Or(last.LostUntil, last.Time)})
	} else if f.isBlank {
		return nil
	}
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(f.path), 0o700)); err != nil {
		return err
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-*s", unwrittenFileSize, mark)
	err = errors.Join(err, file.Close())
	f.isBlank = err == nil && len(records) == 0
	return err
}

func (f *unwrittenFile) removeFile() error {
	f.isBlank = false
	if _, err := os.Lstat(f.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(f.path)
}
