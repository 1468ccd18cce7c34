package flowlog

import (
	"bufio"
	"bytes"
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
	segmentNameLayout  = "20060102T150405Z.jsonl"
	maxSegmentDuration = 10 * time.Minute
	// minSegmentCount bounds the part of the retention that is lost because segments are deleted whole.
	minSegmentCount = 20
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
	return segments, err
}

func appendRecords(directory string, records []Record, retention time.Duration) error {
	// The first line break ends a record that a crash or a full disk has cut short.
	content := bytes.NewBufferString("\n")
	for _, record := range records {
		if err := json.NewEncoder(content).Encode(record); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	name := records[0].Time.Truncate(min(retention/minSegmentCount, maxSegmentDuration)).Format(segmentNameLayout)
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = content.WriteTo(file)
	return errors.Join(err, file.Close())
}

// removeOldSegments keeps the newest segments that are within retention and together within maxBytes.
// It returns the start of the newest one that it removed only because of maxBytes, or the zero time.
func removeOldSegments(directory string, now time.Time, retention time.Duration, maxBytes int64) (evictedStart time.Time, err error) {
	segments, err := listSegments(directory)
	var totalBytes int64
	for _, segment := range slices.Backward(segments) {
		if info, err := os.Stat(segment.path); err == nil {
			totalBytes += info.Size()
		}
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

// Search returns the records in directory from start to end whose destination isMatch accepts.
// It also returns the time at which the log begins, which is zero if it is empty.
func Search(directory string, start, end time.Time, isMatch func(netip.AddrPort) bool) (records []Record, logStart time.Time, err error) {
	segments, err := listSegments(directory)
	if len(segments) == 0 {
		return nil, time.Time{}, err
	}
	for index, segment := range segments {
		// A segment's records precede the first one of the next segment.
		if segment.startTime.After(end) || index+1 < len(segments) && segments[index+1].startTime.Add(maxSegmentDuration).Before(start) {
			continue
		}
		err = errors.Join(err, segment.readRecords(isMatch, func(record Record) {
			if !record.Time.Before(start) && !record.Time.After(end) {
				records = append(records, record)
			}
		}))
	}
	return records, segments[0].startTime, err
}

// findDestination reads one field of an encoded Record, in a small part of the time that decoding it takes.
func findDestination(line []byte) (destination netip.AddrPort) {
	_, text, _ := bytes.Cut(line, []byte(`"destination":"`))
	text, _, _ = bytes.Cut(text, []byte(`"`))
	_ = destination.UnmarshalText(text) // Decoding an incomplete record fails too.
	return destination
}

// readRecords skips incomplete records.
func (s segment) readRecords(isMatch func(netip.AddrPort) bool, handleRecord func(Record)) error {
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
		if isMatch(findDestination(lines.Bytes())) && json.Unmarshal(lines.Bytes(), &record) == nil {
			handleRecord(record)
		}
	}
	return lines.Err()
}
