package wire

import (
	"reflect"
	"testing"
)

func readProgressFrames(reader *Reader) (ProgressRequest, ProgressReport) {
	reader.ReadUint(1)
	request := reader.ReadProgressRequest()
	reader.ReadUint(1)
	return request, reader.ReadProgressReport()
}

func FuzzProgressEntriesRoundTrip(f *testing.F) {
	request := ProgressRequest{Segment{Flow: 300, Offset: 1 << 40, Data: []byte("data")}, true}
	f.Add(ProgressReport{Flow: 7, ReceivedOffset: 70_000, Time: 1 << 31}.Append(request.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := NewReader(data)
		request, report := readProgressFrames(&reader)
		if reader.Err() != nil {
			return
		}
		reader = NewReader(report.Append(request.Append(nil)))
		if secondRequest, secondReport := readProgressFrames(&reader); !reflect.DeepEqual(secondRequest, request) || secondReport != report || reader.Len() != 0 {
			t.Errorf("%+v and %+v changed in a round trip", request, report)
		}
	})
}
