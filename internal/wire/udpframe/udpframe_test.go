package udpframe

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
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

// FuzzReadFrame checks that a frame survives any preceding bytes, and that no prefix of it is taken for a frame.
func FuzzReadFrame(f *testing.F) {
	for _, size := range []int{0, 1, 247, 248, 249, 253, 254, 255, 600} {
		f.Add([]byte{0, 9, 1}, bytes.Repeat([]byte{1}, size), uint(size))
		f.Add([]byte{255}, make([]byte, size), uint(size))
	}
	f.Fuzz(func(t *testing.T, garbage, payload []byte, prefixSize uint) {
		encoded, err := Frame{"a", 53, payload}.Append(nil)
		if err != nil || len(garbage) >= MaxEncodedSize {
			return
		}
		truncated := slices.Concat(encoded[:prefixSize%uint(len(encoded)-2)], []byte{Delimiter})
		if frame, err := NewReader(bytes.NewReader(truncated)).ReadFrame(); !errors.Is(err, io.EOF) {
			t.Fatalf("a truncated frame gave %+v and %v, expected EOF", frame, err)
		}
		var lastEncoded []byte
		reader := NewReader(bytes.NewReader(slices.Concat(garbage, encoded)))
		for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
			lastEncoded, _ = frame.Append(nil)
		}
		if !bytes.Equal(lastEncoded, encoded) {
			t.Fatalf("the last frame is %q, expected %q", lastEncoded, encoded)
		}
	})
}
