package flowlog

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// segmentNameLayout holds the earliest time that a record in the segment can have.
	segmentNameLayout  = "20060102T150405.999999999Z.jsonl"
	maxSegmentDuration = 10 * time.Minute
	// minSegmentCount bounds the part of the retention, and of the size limit, that is lost because segments are deleted whole.
	minSegmentCount = 20
	// maxWriteSize bounds the work that each attempt repeats while the disk is full.
	maxWriteSize = 1 << 20
)

type segment struct {
	path      string
	startTime time.Time
}

// listSegments returns the oldest first.
func listSegments(directory string) (segments []segment, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if startTime, err := time.Parse(segmentNameLayout, entry.Name()); err == nil {
			segments = append(segments, segment{filepath.Join(directory, entry.Name()), startTime})
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.SortFunc(segments, func(a, b segment) int { return a.startTime.Compare(b.startTime) })
	return segments, err
}

// listWrittenSegments omits the empty segments that failed writes have left.
func listWrittenSegments(directory string) ([]segment, error) {
	segments, err := listSegments(directory)
	return slices.DeleteFunc(segments, func(s segment) bool { return s.getSize() == 0 }), err
}

func (s segment) getSize() int64 {
	info, err := os.Stat(s.path)
	if err != nil {
		return 0
	}
	return info.Size()
}

func newSegment(directory string, startTime time.Time) segment {
	return segment{filepath.Join(directory, startTime.Format(segmentNameLayout)), startTime}
}

// appendRecords starts a segment at each multiple of the segment duration, and whenever one has its share of maxBytes.
// After an error it returns the records that it has not written.
func appendRecords(directory string, records []Record, retention time.Duration, maxBytes int64) (unwritten []Record, _ error) {
	segments, err := listSegments(directory)
	err = errors.Join(err, os.MkdirAll(directory, 0o700))
	duration := min(retention/minSegmentCount, maxSegmentDuration)
	for len(records) > 0 && err == nil {
		intervalStart := records[0].Time.Truncate(duration)
		current := newSegment(directory, intervalStart)
		for _, existing := range segments {
			if existing.startTime.Truncate(duration).Equal(intervalStart) {
				current = existing
			}
		}
		if freeBytes := max(maxBytes/minSegmentCount, 1) - current.getSize(); freeBytes > 0 {
			records, err = current.writeRecords(records, freeBytes, intervalStart.Add(duration))
		} else {
			segments = append(segments, newSegment(directory, current.startTime.Add(max(records[0].Time.Sub(current.startTime), time.Nanosecond))))
			records, err = segments[len(segments)-1].writeRecords(records, 1, intervalStart.Add(duration))
		}
	}
	return records, err
}

// writeRecords appends records up to endTime until it has written more than freeBytes, and returns the remaining ones.
func (s segment) writeRecords(records []Record, freeBytes int64, endTime time.Time) ([]Record, error) {
	// The first line break ends a record that a crash has cut short.
	content, sources, remaining := bytes.NewBufferString("\n"), sourceCache{}, records
	for ; len(remaining) > 0 && int64(content.Len()) <= min(freeBytes, maxWriteSize) && !remaining[0].Time.After(endTime); remaining = remaining[1:] {
		sources.fillSource(&remaining[0])
		if err := json.NewEncoder(content).Encode(remaining[0]); err != nil {
			return remaining[1:], err
		}
	}
	previousSize := s.getSize()
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return records, err
	}
	_, err = content.WriteTo(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return records, errors.Join(err, os.Truncate(s.path, previousSize))
	}
	return remaining, nil
}

// removeOldSegments keeps the newest segments that are within retention and together within maxBytes.
// It returns the start of the newest one that it removed only because of maxBytes, or the zero time.
func removeOldSegments(directory string, now time.Time, retention time.Duration, maxBytes int64) (evictedStart time.Time, err error) {
	segments, err := listSegments(directory)
	var totalBytes int64
	for _, segment := range slices.Backward(segments) {
		totalBytes += segment.getSize()
		isExpired := retention == 0 || now.Sub(segment.startTime) >= retention
		if !isExpired && totalBytes <= maxBytes {
			continue
		}
		if !isExpired && evictedStart.IsZero() {
			evictedStart = segment.startTime
		}
		err = errors.Join(err, os.Remove(segment.path))
	}
	return evictedStart, err
}

// Search returns the records in directory from start to end whose destination isMatch accepts, and the marks of those that were lost.
// It also returns the time of the first record in the log, or zero.
func Search(directory string, start, end time.Time, isMatch func(netip.AddrPort) bool) (records []Record, logStart time.Time, err error) {
	// A record that is written during the search is either within this period or in a segment that is read later.
	marks, _, markError := new(newUnwrittenFile(directory)).readContent()
	segments, err := listWrittenSegments(directory)
	addRecord := func(record Record) bool {
		if record.overlaps(start, end) {
			records = append(records, record)
		}
		return true
	}
	for index, segment := range segments {
		if logStart.IsZero() {
			err = errors.Join(err, segment.readRecords(func(netip.AddrPort) bool { return true }, func(record Record) bool {
				logStart = record.Time
				return false
			}))
		}
		// A segment's records precede the first one of the next segment.
		if segment.startTime.Truncate(maxSegmentDuration).After(end) || index+1 < len(segments) && segments[index+1].startTime.Add(maxSegmentDuration).Before(start) {
			continue
		}
		err = errors.Join(err, segment.readRecords(isMatch, addRecord))
	}
	for _, mark := range marks {
		logStart = cmp.Or(logStart, mark.Time)
		addRecord(mark)
	}
	return records, logStart, errors.Join(err, markError)
}

// findDestination reads one field of an encoded Record, in a small part of the time that decoding it takes.
func findDestination(line []byte) (destination netip.AddrPort) {
	_, text, _ := bytes.Cut(line, []byte(`"destination":"`))
	text, _, _ = bytes.Cut(text, []byte(`"`))
	_ = destination.UnmarshalText(text) // Decoding an incomplete record fails too.
	return destination
}

// readRecords skips incomplete records, and stops when handleRecord returns false.
func (s segment) readRecords(isMatch func(netip.AddrPort) bool, handleRecord func(Record) bool) error {
	file, err := os.Open(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // It has just expired.
	} else if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, math.MaxInt) // A power loss can leave a long run of zero bytes.
	for lines.Scan() {
		var record Record
		if destination := findDestination(lines.Bytes()); (!destination.IsValid() || isMatch(destination)) && json.Unmarshal(lines.Bytes(), &record) == nil && !handleRecord(record) {
			break
		}
	}
	return lines.Err()
}
