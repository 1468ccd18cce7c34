package wire

import (
	"net/netip"
	"testing"
)

func TestOptionsRoundTripAndOmitZeroValues(t *testing.T) {
	encoded := AppendBytesOption(AppendUintOption(nil, 1, 0), 2, "")
	if len(encoded) != 0 {
		t.Fatalf("zero values encode as %x", encoded)
	}
	encoded = AppendBytesOption(AppendUintOption(nil, 1, 300), 2, "text")
	reader := NewReader(append(encoded, 0, 0xff))
	if tag, value := reader.ReadOption(); tag != 1 || value.ReadVarint() != 300 {
		t.Errorf("first option has tag %d or a wrong value", tag)
	}
	if tag, value := reader.ReadOption(); tag != 2 || string(value.ReadBytes(value.Len())) != "text" {
		t.Errorf("second option has tag %d or a wrong value", tag)
	}
	if tag, _ := reader.ReadOption(); tag != 0 || reader.Err() != nil {
		t.Errorf("padding reads as tag %d, error %v", tag, reader.Err())
	}
}

func TestTruncatedOptionIsMalformed(t *testing.T) {
	reader := NewReader([]byte{7, 3, 1})
	if reader.ReadOption(); reader.Err() == nil {
		t.Error("an option with 1 of 3 value bytes parses")
	}
}

func TestSignalsIgnoreUnknownOptions(t *testing.T) {
	address := netip.MustParseAddrPort("192.0.2.1:9")
	for _, expected := range []Signal{
		{Type: TypeChallenge, Token: 1, Cookie: 2},
		{Type: TypeAttached, Token: 1, Attachment: 2, ObservedAddress: address},
		{Type: TypeReceipt, Token: 1, ReceivedBytes: 2},
	} {
		if actual, err := ParseSignal(AppendBytesOption(expected.Append(nil), 200, "future")); err != nil || actual != expected {
			t.Errorf("%+v with an unknown option parses as %+v, %v", expected, actual, err)
		}
	}
}
