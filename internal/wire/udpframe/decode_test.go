package udpframe

import (
	"bytes"
	"reflect"
	"testing"
)

func FuzzDecodeFramesMatchesReader(f *testing.F) {
	encoded, _ := Frame{Host: "example.test", Port: 53, Payload: []byte("a\x00b")}.Append(nil)
	f.Add(bytes.Repeat(encoded, 2))
	f.Add(append([]byte("noise"), encoded...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		encoded = append(bytes.Clone(encoded), Delimiter)
		reader := NewReader(bytes.NewReader(bytes.Clone(encoded)))
		_ = DecodeFrames(encoded, func(actual Frame) {
			if expected, err := reader.ReadFrame(); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("decoded %+v, expected %+v and error %v", actual, expected, err)
			}
		})
		if frame, err := reader.ReadFrame(); err == nil {
			t.Errorf("%+v was not decoded", frame)
		}
	})
}
