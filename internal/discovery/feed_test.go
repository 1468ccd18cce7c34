package discovery

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

// feedFixture connects a feed to the view of gateway 1. FlowCount holds the number of the push.
type feedFixture struct {
	t         *testing.T
	now       machine.Time
	random    *rand.Rand
	summaries []CellSummary
	feed      *SummaryFeed
	view      SummaryView
}

func newFeedFixture(t *testing.T, cellCount int) *feedFixture {
	f := &feedFixture{t: t, random: rand.New(rand.NewPCG(1, 2)), feed: NewSummaryFeed()}
	for index := range cellCount {
		f.summaries = append(f.summaries, CellSummary{Gateway: wire.GatewayID(index + 1), RelayCount: 1000, FlowCount: 15_000, SupplyCapacity: 1250 * wire.Mbit})
	}
	return f
}

func (f *feedFixture) publishPushes() {
	for index := range f.summaries {
		summary := &f.summaries[index]
		summary.FlowCount++
		summary.UserCount, summary.Load = 3700+f.random.IntN(100), (700+wire.Rate(f.random.IntN(100)))*wire.Mbit
	}
	f.now = f.now.Add(PushInterval)
	f.feed.Publish(f.now, f.summaries)
}

// exchangeSummaries returns the size of the update.
func (f *feedFixture) exchangeSummaries() int {
	f.publishPushes()
	update := f.feed.AppendUpdate(nil, f.view.Cursor, f.summaries[0])
	if err := f.view.ApplyUpdate(update); err != nil {
		f.t.Fatal(err)
	}
	return len(update)
}

func TestViewOfLaunchSizeFleetIsExactAfterEveryPush(t *testing.T) {
	f := newFeedFixture(t, 120)
	for index, changeState := range slices.Repeat([]func(){
		func() {},
		func() { f.summaries = slices.Delete(f.summaries, 5, 7); f.publishPushes() },        // A lost response.
		func() { f.summaries, f.feed = slices.Delete(f.summaries, 5, 7), NewSummaryFeed() }, // A restarted replica.
		func() {},
	}, 5) {
		changeState()
		for range 50 {
			if f.exchangeSummaries(); !slices.Equal(f.view.Cells, f.summaries) {
				t.Fatalf("step %d: the view differs from the summaries", index)
			}
		}
	}
}

func TestLargeFleetHasBoundedUpdateSizeAndAge(t *testing.T) {
	for _, cellCount := range []int{120, 400, 1200} {
		f, maxSize, maxAge := newFeedFixture(t, cellCount), 0, time.Duration(0)
		for pushIndex := range 200 {
			if size := f.exchangeSummaries(); pushIndex >= 2 {
				maxSize = max(maxSize, size)
			}
			for _, cell := range f.view.Cells {
				maxAge = max(maxAge, time.Duration(f.summaries[0].FlowCount-cell.FlowCount)*PushInterval)
			}
		}
		t.Logf("%d cells: updates of up to %d bytes, summaries up to %v old", cellCount, maxSize, maxAge)
		if maxSize > 4000 || maxAge > 15*time.Second {
			t.Error("expected at most 4000 bytes and 15 s")
		}
	}
}

func TestLargeFleetReceivesImportantChangesFirst(t *testing.T) {
	f := newFeedFixture(t, 1200)
	for index := 1; index < 40; index++ {
		removed := f.summaries[len(f.summaries)-1]
		f.summaries = f.summaries[:len(f.summaries)-1]
		f.summaries[index].Draining, f.summaries[index+100].RelayCount = true, 0
		f.exchangeSummaries()
		if cells := f.view.Cells; len(cells) != len(f.summaries) || cells[0] != f.summaries[0] || !cells[index].Draining || cells[index+100].RelayCount != 0 {
			t.Fatalf("push %d lacks a removal, the own summary, a drain or a loss of relays", index)
		}
		f.summaries = append(f.summaries, removed)
		if f.exchangeSummaries(); len(f.view.Cells) != len(f.summaries) {
			t.Fatalf("push %d lacks a restarted cell", index)
		}
	}
}

func TestSummaryRecordCarriesEveryField(t *testing.T) {
	maxValues := map[string]any{"Pressure": math.MaxUint16 * pressureUnit, "Delay": math.MaxUint16 * delayUnit, "ArrivalDelay": placement.MaxArrivalDelay}
	for field := range reflect.TypeFor[CellSummary]().Fields() {
		if field.Name == "Health" {
			continue // See TestFeedIgnoresHealth.
		}
		var summary CellSummary
		if value := reflect.ValueOf(&summary).Elem().FieldByIndex(field.Index); value.Kind() == reflect.Bool {
			value.SetBool(true)
		} else if maxValue, isBounded := maxValues[field.Name]; isBounded {
			value.Set(reflect.ValueOf(maxValue))
		} else {
			value.Set(reflect.ValueOf(1 << 30).Convert(field.Type))
		}
		reader := wire.NewReader(appendSummaryRecord(nil, &summary, true))
		if decoded, _ := readSummaryRecord(&reader); decoded != summary && field.Name != "Capacity" {
			t.Errorf("appendSummaryRecord or readSummaryRecord omits %s", field.Name)
		}
	}
}

func FuzzApplyUpdate(f *testing.F) {
	update := NewSummaryFeed().AppendUpdate(nil, 0, CellSummary{Gateway: 1})
	for _, seed := range [][]byte{nil, update, update[:len(update)-1], []byte(`[{"Gateway":1}]`)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		view := SummaryView{Cursor: 1, Cells: []CellSummary{{Gateway: 2}}}
		if err := view.ApplyUpdate(data); err != nil && (view.Cursor != 0 || len(view.Cells) > 0) {
			t.Errorf("the view is %+v after the error %v, expected an empty one", view, err)
		}
	})
}
