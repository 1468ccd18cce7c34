package wire

import (
	"reflect"
	"testing"
)

func FuzzReportsRoundTrip(f *testing.F) {
	decode := func(data []byte) (frames []any, encoded []byte) {
		var report PathReport
		reader := NewReader(data)
		reader.ReadUint(1)
		header := reader.ReadAckHeader()
		reader.ReadPathReport(&report)
		reader.ReadUint(1)
		announcement := reader.ReadAnnouncement()
		if reader.Err() != nil {
			return nil, nil
		}
		return []any{header, report, announcement}, announcement.Append(report.Append(header.Append(nil)))
	}
	header, report, announcement := AckHeader{5, 32, true, RateLimit{6, 50 * limitTimeUnit, limitTimeUnit, 1}, 9}, PathReport{3, []PathAge{{7, MaxAge}}}, Announcement{4, 1 << 40, 6}
	sample := announcement.Append(report.Append(header.Append(nil)))
	if frames, _ := decode(sample); !reflect.DeepEqual(frames, []any{header, report, announcement}) || report.GetSize() != len(report.Append(nil)) {
		f.Fatalf("decoded %+v", frames)
	}
	f.Add(sample)
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, encoded := decode(data)
		if actual, _ := decode(encoded); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v, expected %+v", actual, expected)
		}
	})
}
