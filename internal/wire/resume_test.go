package wire

import "testing"

func FuzzResumeRoundTrip(f *testing.F) {
	f.Add(Resume{Flow: 7, Flags: ResumeHasOpen, Offset: 1 << 40}.Append(nil)[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := NewReader(data)
		frame := reader.ReadResume()
		again := NewReader(frame.Append(nil)[1:])
		if decoded := again.ReadResume(); reader.Err() == nil && (decoded != frame || again.Len() != 0) {
			t.Fatalf("decoded %+v, expected %+v", decoded, frame)
		}
	})
}
