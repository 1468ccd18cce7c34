package scenario

import (
	"encoding/json"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const scenarioDirectory = "../../../../scenarios"

func readScenarioText(t testing.TB, name string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(scenarioDirectory, name+".toml"))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func parseText(text string) (*Scenario, error) {
	return Parse(filepath.Join(scenarioDirectory, "test.toml"), []byte(text))
}

func mustParse(t testing.TB, text string) *Scenario {
	t.Helper()
	parsed, err := parseText(text)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

// loadScenarioTree returns every scenario below directory by its path.
func loadScenarioTree(t *testing.T, directory string) map[string]*Scenario {
	t.Helper()
	scenarios := map[string]*Scenario{}
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".toml" {
			scenarios[path], err = Load(path)
		}
		return err
	})
	if err != nil || len(scenarios) == 0 {
		t.Fatalf("%s has %d scenarios (error %v)", directory, len(scenarios), err)
	}
	return scenarios
}

func TestEveryScenarioFileLoadsAndSurvivesJSON(t *testing.T) {
	for path, loaded := range loadScenarioTree(t, scenarioDirectory) {
		encoded, _ := json.Marshal(loaded)
		decoded := &Scenario{}
		if err := json.Unmarshal(encoded, decoded); err != nil || !reflect.DeepEqual(loaded, decoded) {
			t.Errorf("%s changes in JSON (error %v)", path, err)
		}
	}
}

func TestHostileScenariosCoverEveryBehaviorAndOption(t *testing.T) {
	base := mustParse(t, `extends = "hostile/drop.toml"`).HostileGroups[0]
	isCovered := map[string]bool{"name": true, "relay_count": true}
	for _, s := range loadScenarioTree(t, filepath.Join(scenarioDirectory, "hostile")) {
		for _, group := range s.HostileGroups {
			isCovered[group.Behavior], isCovered[group.Direction] = true, true
			for field, value := range reflect.ValueOf(group).Fields() {
				if !value.Equal(reflect.ValueOf(base).FieldByIndex(field.Index)) {
					isCovered[field.Tag.Get("key")] = true
				}
			}
		}
	}
	for field := range reflect.TypeOf(base).Fields() {
		for name := range strings.SplitSeq(field.Tag.Get("key")+","+field.Tag.Get("enum"), ",") {
			if name != "" && !isCovered[name] {
				t.Errorf("no file in scenarios/hostile sets %s", name)
			}
		}
	}
}

func TestEveryKeyScenarioIsComplete(t *testing.T) {
	text := readScenarioText(t, "ci") + readScenarioText(t, "every-key") + readScenarioText(t, "field") + readScenarioText(t, "every-field-key") +
		readScenarioText(t, "every-slow-key")
	var checkType func(reflect.Type)
	checkType = func(structure reflect.Type) {
		if structure.Kind() == reflect.Slice {
			structure = structure.Elem()
		}
		if structure.Kind() != reflect.Struct {
			return
		}
		for field := range structure.Fields() {
			if key := field.Tag.Get("key"); !strings.Contains(text, key+" = ") && !strings.Contains(text, "["+key+"]") {
				t.Errorf("key %s is not used", key)
			}
			for choice := range strings.SplitSeq(field.Tag.Get("enum"), ",") {
				if choice != "" && !strings.Contains(text, `"`+choice+`"`) {
					t.Errorf("value %s is not used", choice)
				}
			}
			checkType(field.Type)
		}
	}
	checkType(reflect.TypeFor[Scenario]())
}

func TestEquivalentSpellings(t *testing.T) {
	text := readScenarioText(t, "peak")
	expected := mustParse(t, text)
	for name, variant := range map[string]string{
		"BOM and CRLF":       "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"),
		"float for integer":  strings.NewReplacer("user_count = 3750", "user_count = 3.75e3", "seed = 1", "seed = 1.0").Replace(text),
		"integer for float":  strings.ReplaceAll(text, "5.0", "5"),
		"number as constant": strings.ReplaceAll(text, `{ kind = "constant", value = 60 }`, "60"),
		"explicit defaults":  strings.ReplaceAll(text, `name = "router"`, "name = \"router\"\nrate_configured = true\nrate_factor = 1"),
		"explicit window":    strings.ReplaceAll(text, `basis = "promise"`, "basis = \"promise\"\nwindow_s = [0, 180]\nscope = \"all\"\noperator = \"<=\""),
		"unsorted choice":    strings.ReplaceAll(text, "[40, 200, 900], weights = [0.2, 0.5, 0.3]", "[900, 40, 200], weights = [0.3, 0.2, 0.5]"),
		"extends":            `extends = "peak.toml"`,
	} {
		if variant == text || !reflect.DeepEqual(mustParse(t, variant), expected) {
			t.Errorf("%s: the text is unchanged or the scenario differs", name)
		}
	}
}

func TestErrorNamesFileKeyAndValue(t *testing.T) {
	text := readScenarioText(t, "peak")
	for _, testCase := range [][3]string{
		{"jitter_ms = 18", "jiter_ms = 18", "unknown key relay_class[phone].jiter_ms = 18"},
		{"jitter_ms = 18", "jitter_ms = -1", "relay_class[phone].jitter_ms = -1"},
		{"jitter_ms = 18", "jitter_ms = nan", "jitter_ms = NaN"},
		{"jitter_ms = 18", `jitter_ms = "18"`, `jitter_ms = "18"`},
		{"jitter_ms = 18", "jitter_ms = ", "line 41"},
		{"loss_fraction = 0.012", "loss_fraction = 1.2", "loss_fraction = 1.2"},
		{"user_count = 3750", "user_count = 37.5", "population.user_count = 37.5"},
		{"relay_count = 1000", "relay_count = 999", "population.relay_count = 999: expected 1000"},
		{"schema_version = 1", "schema_version = 2", "schema_version = 2"},
		{"drain_end_s = 180", "drain_end_s = 100", "run.drain_end_s = 100"},
		{"drain_end_s = 180", "drain_end_s = 180\narrival_end_s = 149", "run.arrival_end_s = 149"},
		{"drain_end_s = 180", "drain_end_s = 180\narrival_end_s = 181", "run.arrival_end_s = 181"},
		{`"poisson"`, `"periodic"`, `traffic_class[probe].arrival = "periodic"`},
		{`"weibull"`, `"gamma"`, `lifetime_s.kind = "gamma"`},
		{"mean = 180", "median = 180", "unknown key relay_class[phone].lifetime_s.median = 180"},
		{"min = 12, max = 28", "min = 28, max = 12", "long_poll_delay_s.max = 12"},
		{"[0.2, 0.5, 0.3]", "[0.2, 0.8]", "queue_ms.weights = [0.2 0.8]"},
		{"cone = 0.6,", "full_cone = 0.6,", "nat_shares.full_cone = 0.6"},
		{`relay_class = "fiber"`, `relay_class = "cable"`, `hostile_group[blackhole].relay_class = "cable"`},
		{`name = "page"`, `name = "probe"`, `traffic_class[1].name = "probe"`},
		{`scope = "bulk_download"`, `scope = "bulk"`, `criterion[7].scope = "bulk"`},
		{`scope = "bulk_download"`, `cells = "other"`, `criterion[7].cells = "other"`},
		{`"stall_s"`, `"stall"`, `criterion[3].metric = "stall"`},
		{"window_s = [30, 150]", "window_s = [150, 30]", "window_s = [150 30]"},
		{"seed = 1", `event = [{ action = "kill_relays", target = "mobile" }]`, `event[0].target = "mobile"`},
		{"seed = 1", `extends = "absent.toml"`, `extends = "absent.toml"`},
	} {
		_, err := parseText(strings.Replace(text, testCase[0], testCase[1], 1))
		if err == nil || !strings.Contains(err.Error(), "test.toml: ") || !strings.Contains(err.Error(), testCase[2]) {
			t.Errorf("error = %v, expected the file name and %q", err, testCase[2])
		}
	}
}

func TestExtendsMergesByName(t *testing.T) {
	s := mustParse(t, `extends = "peak.toml"
replace = ["load_phase"]
run = { drain_end_s = 200 }
criterion = [{ metric = "refusal_s", basis = "advisory" }]
traffic_class = [{ name = "page", response_bytes = { kind = "exponential", mean = 7 } }, { name = "new", arrival = "poisson" }]`)
	page := s.TrafficClasses[1]
	if s.Run.DrainEndS != 200 || s.Run.MeasureEndS != 150 || len(s.LoadPhases) != 0 || len(s.Criteria) != 14 ||
		len(s.TrafficClasses) != 10 || page.ResponseBytes.GetMean() != 7 || page.CancelShare != 0.03 {
		t.Errorf("merged scenario = %+v", s)
	}
	path := filepath.Join(t.TempDir(), "cycle.toml")
	if err := os.WriteFile(path, []byte(`extends = "cycle.toml"`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "without a cycle") {
		t.Errorf("error for a cycle = %v", err)
	}
}

func TestApplyScale(t *testing.T) {
	s := mustParse(t, readScenarioText(t, "peak"))
	for _, factor := range []float64{0, -1, math.NaN(), math.Inf(1)} {
		if s.ApplyScale(factor) == nil {
			t.Errorf("scale %v was accepted", factor)
		}
	}
	if err := s.ApplyScale(40); err != nil {
		t.Fatal(err)
	}
	population, group := s.Population, s.HostileGroups[0]
	actual := []int{population.RelayCount, population.UserCount, int(population.ExpectedOpenFlowCount), population.DestinationCount,
		int(s.LoadPhases[0].OfferedMbitS), group.AddressPrefixCount, group.ColludingUserCount, s.RelayClasses[3].CollapseUserCount}
	if expected := []int{40000, 150000, 600000, 1500, 30000, 120, 800, 120}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("scaled values = %v, expected %v", actual, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(readScenarioText(f, "peak"))
	f.Add(readScenarioText(f, "ci"))
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "extends") || strings.Contains(text, `\`) {
			t.Skip("the input could name a file")
		}
		if s, err := parseText(text); err == nil {
			s.GetUser(s.Population.UserCount - 1)
			s.GetRelay(s.Population.RelayCount - 1)
			s.GetDestination(0)
		}
	})
}
