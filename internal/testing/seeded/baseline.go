package seeded

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// BaselinePath is the location of a package's baseline in its directory.
const BaselinePath = "testdata/failure-rates.tsv"

const (
	baselineHeader = "case\tseeds\tknown_failures\tother_failures\tcpu_ms_per_seed\n"
	recordFormat   = "%s\t%d\t%d\t%d\t%d\n"
)

// Counts summarizes the outcomes of one case.
type Counts struct{ SeedCount, KnownCount, OtherCount int }

// CountOutcomes counts an Unsafe outcome as an OtherFailure.
func CountOutcomes(outcomes []Outcome) Counts {
	counts := Counts{SeedCount: len(outcomes)}
	for _, outcome := range outcomes {
		switch outcome.Class {
		case Passed:
		case KnownFailure:
			counts.KnownCount++
		default:
			counts.OtherCount++
		}
	}
	return counts
}

// Add returns the counts of both sets of seeds together.
func (c Counts) Add(other Counts) Counts {
	return Counts{c.SeedCount + other.SeedCount, c.KnownCount + other.KnownCount, c.OtherCount + other.OtherCount}
}

func (c Counts) String() string {
	if c.KnownCount == 0 {
		return fmt.Sprintf("%d of %d", c.OtherCount, c.SeedCount)
	}
	return fmt.Sprintf("%d known and %d other of %d", c.KnownCount, c.OtherCount, c.SeedCount)
}

// Record is the recorded result of one case.
type Record struct {
	Counts
	// SeedCost is the CPU time of one seed. It sizes batches and blocks, and is no limit.
	SeedCost time.Duration
}

// GetReference is a Trial's function of that name.
func (r Record) GetReference([]uint64) (Counts, error) { return r.Counts, nil }

// Baseline maps the name of each case to its record.
type Baseline map[string]Record

// LoadBaseline returns an empty baseline if path does not exist.
func LoadBaseline(path string) (Baseline, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	baseline, err := parseBaseline(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return baseline, nil
}

func parseBaseline(text string) (Baseline, error) {
	baseline := Baseline{}
	for line := range strings.Lines(strings.TrimPrefix(strings.ReplaceAll(text, "\r\n", "\n"), baselineHeader)) {
		var name string
		var record Record
		var costMS uint32
		if _, err := fmt.Sscanf(line, recordFormat, &name, &record.SeedCount, &record.KnownCount, &record.OtherCount, &costMS); err != nil {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		if min(record.KnownCount, record.OtherCount) < 0 || record.SeedCount <= 0 || record.KnownCount > record.SeedCount-record.OtherCount {
			return nil, fmt.Errorf("line %q: expected a positive number of seeds, and at most as many failures", line)
		}
		if _, found := baseline[name]; found {
			return nil, fmt.Errorf("the case %s has two lines", name)
		}
		record.SeedCost = time.Duration(costMS) * time.Millisecond
		baseline[name] = record
	}
	return baseline, nil
}

// String returns the text of the baseline's file.
func (b Baseline) String() string {
	var text strings.Builder
	text.WriteString(baselineHeader)
	for _, name := range slices.Sorted(maps.Keys(b)) {
		record := b[name]
		fmt.Fprintf(&text, recordFormat, name, record.SeedCount, record.KnownCount, record.OtherCount, record.SeedCost.Milliseconds())
	}
	return text.String()
}

// Save writes the baseline to path, and creates its directory.
func (b Baseline) Save(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(b.String()), 0o644)
}
