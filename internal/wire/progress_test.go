package wire

import (
	"reflect"
	"testing"
)

func FuzzProgressEntriesRoundTrip(f *testing.F) {
	request := ProgressRequest{Segment{Flow: 300, Offset: 1 << 40, Data: []byte("data")}, true}
	f.Add(ProgressReport{Flow: 7, ReceivedOffset: 70_000, Time: 1 << 31}.Append(request.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := NewReader(data)
		request, report := reader.ReadProgressRequest(), reader.ReadProgressReport()
		if reader.Err() != nil {
			return
		}
		reader = NewReader(report.Append(request.Append(nil)))
		if !reflect.DeepEqual(reader.ReadProgressRequest(), request) || reader.ReadProgressReport() != report || reader.Len() != 0 {
			t.Errorf("%+v and %+v changed in a round trip", request, report)
		}
	})
}
