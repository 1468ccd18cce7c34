package dnsrecord

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/miekg/dns"
	"pgregory.net/rapid"
)

func encodeRecord(recordType uint16, data []byte) []byte {
	record := &dns.RFC3597{Hdr: dns.RR_Header{Name: "a.test.", Rrtype: recordType, Class: dns.ClassINET}, Rdata: hex.EncodeToString(data)}
	encoded, _ := (&dns.Msg{Question: []dns.Question{{Name: "a.test.", Qtype: recordType}}, Answer: []dns.RR{record}, Ns: []dns.RR{record}}).Pack()
	return encoded
}

func TestRecordDataSurvivesUnpackAndPack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom([]byte(`\".,019`)), rapid.Byte()), 1, 60).Draw(t, "value")
		text := append([]byte{byte(len(value))}, value...)
		name, number := append(slices.Clone(text), 0), []byte{0, 1}
		records := map[uint16][]byte{
			dns.TypeCAA: slices.Concat([]byte("\x00\x05issue"), value), dns.TypeURI: slices.Concat(number, number, value),
			dns.TypeCNAME: name, dns.TypeMX: slices.Concat(number, name), dns.TypeSOA: slices.Concat(name, name, make([]byte, 20)),
			dns.TypeNAPTR: slices.Concat(number, number, text, text, text, name),
			dns.TypeHTTPS: slices.Concat(number, name, []byte{0, 1, 0, byte(len(text))}, text, []byte{0, 7, 0}, text, []byte{0, 99, 0}, text),
		}
		for recordType := range uint16(300) {
			if records[recordType] == nil && recordType != dns.TypeOPT && !slices.Contains(decodedTypes, recordType) {
				records[recordType] = text
			}
		}
		for recordType, data := range records {
			var message dns.Msg
			expected := encodeRecord(recordType, data)
			err := UnpackMessage(&message, expected)
			if actual, _ := message.Pack(); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("type %d: %q became %q, with error %v", recordType, expected, actual, err)
			}
		}
	})
}

func FuzzUnpackMessageMatchesUnpack(f *testing.F) {
	message := new(dns.Msg).SetQuestion("a.test.", dns.TypeMX).SetEdns0(1232, false)
	record, _ := dns.NewRR("a.test. MX 1 mail.a.test.")
	message.Answer, message.Compress, message.Rcode = []dns.RR{record}, true, dns.RcodeBadVers
	encoded, _ := message.Pack()
	for size := range len(encoded) + 1 {
		f.Add(encoded[:size])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var actual, expected dns.Msg
		if UnpackMessage(&actual, encoded) != nil {
			return
		}
		hasEqualHeader := func(first, second dns.RR) bool { return *first.Header() == *second.Header() }
		if expected.Unpack(encoded) == nil && (actual.MsgHdr != expected.MsgHdr || !slices.Equal(actual.Question, expected.Question) ||
			!slices.EqualFunc(slices.Concat(actual.Answer, actual.Ns), slices.Concat(expected.Answer, expected.Ns), hasEqualHeader)) {
			t.Errorf("decoded %v, expected %v", &actual, &expected)
		}
		_, _ = actual.Pack() // It must not panic.
	})
}
