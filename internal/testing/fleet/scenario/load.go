package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

// maxExtendsDepth bounds a chain of extends keys, and so detects cycles.
const maxExtendsDepth = 8

// Load reads and validates the scenario file at path. Errors name the file, key and value.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	return Parse(path, data)
}

// Parse is Load for a file's content. An extends key is relative to path.
func Parse(path string, data []byte) (*Scenario, error) {
	source, err := parseTable(path, data, 0)
	parsed := &Scenario{}
	if err == nil {
		err = decodeTable("", source, reflect.ValueOf(parsed).Elem())
	}
	if err == nil {
		parsed.applyDerivedDefaults()
		err = parsed.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func parseTable(path string, data []byte, depth int) (table, error) {
	source := table{}
	if err := toml.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &source); err != nil {
		if syntaxError, found := errors.AsType[*toml.DecodeError](err); found {
			line, column := syntaxError.Position()
			return nil, fmt.Errorf("line %d, column %d: expected TOML in UTF-8: %w", line, column, err)
		}
		return nil, err
	}
	value, found := source["extends"]
	if !found {
		return source, nil
	}
	delete(source, "extends")
	basePath, isText := value.(string)
	if !isText || depth == maxExtendsDepth {
		return nil, newValueError("extends", value, fmt.Sprintf("a file name, in a chain of at most %d without a cycle", maxExtendsDepth))
	}
	if !filepath.IsAbs(basePath) {
		basePath = filepath.Join(filepath.Dir(path), basePath)
	}
	baseData, err := os.ReadFile(basePath)
	if err != nil {
		return nil, fmt.Errorf("extends = %q: %w", value, err)
	}
	base, err := parseTable(basePath, baseData, depth+1)
	if err != nil {
		return nil, fmt.Errorf("extends = %q: %w", value, err)
	}
	return base, mergeTables(base, source)
}

// mergeTables applies a file's top-level table to the one that it extends.
func mergeTables(base, override table) error {
	if value, found := override["replace"]; found {
		var keys []string
		if err := decodeArray("replace", value, reflect.ValueOf(&keys).Elem()); err != nil {
			return err
		}
		for _, key := range keys {
			if base[key] == nil {
				return newValueError("replace", key, "a top-level key of the extended file")
			}
			delete(base, key)
		}
		delete(override, "replace")
	}
	for key, value := range override {
		base[key] = mergeValues(base[key], value)
	}
	return nil
}

// mergeValues merges tables by key, without descending into their values, and
// arrays of tables by name. Entries with a new name or no name are appended.
func mergeValues(base, override any) any {
	switch override := override.(type) {
	case table:
		if merged, isTable := base.(table); isTable {
			for key, value := range override {
				merged[key] = value
			}
			return merged
		}
	case []any:
		merged, _ := base.([]any)
		baseCount := len(merged)
		for _, item := range override {
			name := getItemName(item)
			index := slices.IndexFunc(merged[:baseCount], func(other any) bool { return name != "" && getItemName(other) == name })
			if index < 0 {
				merged = append(merged, item)
			} else {
				merged[index] = mergeValues(merged[index], item)
			}
		}
		return merged
	}
	return override
}

func (s *Scenario) applyDerivedDefaults() {
	if s.Run.DrainEndS == 0 {
		s.Run.DrainEndS = s.Run.MeasureEndS
	}
	if s.Population.RelayCount == 0 {
		s.Population.RelayCount = s.countRelays()
	}
	s.Population.DestinationCount = max(s.Population.DestinationCount, 1)
	for index := range s.Criteria {
		if s.Criteria[index].WindowS == (Window{}) {
			s.Criteria[index].WindowS = s.Run.GetFullWindow()
		}
	}
	for index := range s.LoadPhases {
		if s.LoadPhases[index].WindowS == (Window{}) {
			s.LoadPhases[index].WindowS = s.Run.GetFullWindow()
		}
	}
}

func (s *Scenario) countRelays() int {
	count := 0
	for index := range s.RelayClasses {
		count += s.RelayClasses[index].HonestCount
	}
	for index := range s.HostileGroups {
		count += s.HostileGroups[index].RelayCount
	}
	return count
}

// ApplyScale multiplies the counts and declared rates by factor. Each count is
// rounded and stays at least 1 if it was positive; relay_count becomes the new sum.
func (s *Scenario) ApplyScale(factor float64) error {
	hostCount := float64(max(s.Population.UserCount, s.Population.RelayCount))
	if math.IsNaN(factor) || factor <= 0 || factor*hostCount > maxHostCount {
		return newValueError("scale", factor, fmt.Sprintf("a positive number that gives at most %d users and relays", maxHostCount))
	}
	counts := []*int{&s.Population.UserCount}
	for index := range s.RelayClasses {
		counts = append(counts, &s.RelayClasses[index].HonestCount)
	}
	for index := range s.HostileGroups {
		group := &s.HostileGroups[index]
		counts = append(counts, &group.RelayCount, &group.AddressPrefixCount, &group.ColludingUserCount)
	}
	for _, count := range counts {
		if *count > 0 {
			*count = max(int(math.Round(float64(*count)*factor)), 1)
		}
	}
	s.Population.RelayCount = s.countRelays()
	s.Population.ExpectedOpenFlowCount *= factor
	for index := range s.LoadPhases {
		s.LoadPhases[index].OfferedMbitS *= factor
		s.LoadPhases[index].HonestCapacityMbitS *= factor
	}
	return nil
}
