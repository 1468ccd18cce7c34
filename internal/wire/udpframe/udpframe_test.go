package udpframe

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"lirra.example/lirra/internal/wire"
)

func TestRoundTrip(t *testing.T) {
	frames := []Frame{
		{"192.0.2.1", 53, []byte("query")},
		{"192.0.2.1", 54, []byte{}},
		{strings.Repeat("a", wire.MaxHostLength), 65535, bytes.Repeat([]byte{7}, MaxPayloadSize)},
	}
	var stream []byte
	for _, frame := range frames {
		var err error
		if stream, err = frame.Append(stream); err != nil {
			t.Fatal(err)
		}
	}
	reader := NewReader(iotest.OneByteReader(bytes.NewReader(stream)))
	for index, expected := range frames {
		if actual, err := reader.ReadFrame(); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("frame %d differs, error %v", index, err)
		}
	}
	if _, err := reader.ReadFrame(); !errors.Is(err, io.EOF) {
		t.Fatalf("error after the last frame is %v, expected EOF", err)
	}
}

func TestAppendRejectsInvalidFrames(t *testing.T) {
	for index, frame := range []Frame{{}, {Host: strings.Repeat("a", wire.MaxHostLength+1)}, {Host: "a", Payload: make([]byte, MaxPayloadSize+1)}} {
		if encoded, err := frame.Append(nil); !errors.Is(err, wire.ErrMalformed) || len(encoded) > 0 {
			t.Errorf("frame %d: %d bytes and error %v, expected only ErrMalformed", index, len(encoded), err)
		}
	}
}

// FuzzReadFrame checks that accepted frames encode to their input, and that only a complete stream ends with EOF.
func FuzzReadFrame(f *testing.F) {
	for _, seed := range []string{"", "\x00", "\x00\x00", "\x00\x05", "\x00\x03\x00\x00\x35", "\x00\x02\x09a", "\x00\x05\x01a\x00\x35x"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		var encoded []byte
		for reader := NewReader(bytes.NewReader(stream)); ; {
			frame, err := reader.ReadFrame()
			if err != nil {
				if errors.Is(err, io.EOF) != (len(encoded) == len(stream)) {
					t.Fatalf("error %v after %d of %d bytes", err, len(encoded), len(stream))
				}
				return
			}
			if encoded, err = frame.Append(encoded); err != nil || !bytes.HasPrefix(stream, encoded) {
				t.Fatalf("frame %+v does not encode to its input, error %v", frame, err)
			}
		}
	})
}
