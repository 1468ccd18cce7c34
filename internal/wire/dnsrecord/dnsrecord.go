// Package dnsrecord decodes DNS messages whose records are passed on unchanged.
package dnsrecord

import (
	"encoding/hex"
	"slices"

	"github.com/miekg/dns"

	"lirra.example/lirra/internal/wire"
)

// decodedTypes hold addresses, or names that a server may have compressed (RFC 3597, section 4).
var decodedTypes = []uint16{
	dns.TypeA, dns.TypeAAAA, dns.TypeSVCB, dns.TypeHTTPS,
	dns.TypeNS, dns.TypeMD, dns.TypeMF, dns.TypeCNAME, dns.TypeSOA, dns.TypeMB, dns.TypeMG, dns.TypeMR, dns.TypePTR, dns.TypeMINFO, dns.TypeMX,
	dns.TypeRP, dns.TypeAFSDB, dns.TypeRT, dns.TypeSIG, dns.TypePX, dns.TypeNAPTR, dns.TypeSRV, dns.TypeKX, dns.TypeDNAME,
}

// UnpackMessage is message.Unpack, except that a record outside decodedTypes, or with invalid data, becomes a *dns.RFC3597.
// Its bytes then survive Pack, which would take a backslash in a CAA or URI record for an escape.
func UnpackMessage(message *dns.Msg, encoded []byte) error {
	const countOffset, headerSize = 4, 12
	// For a bare header, Unpack empties all sections.
	if err := message.Unpack(encoded[:min(len(encoded), headerSize)]); err != nil {
		return err
	}
	counts, d := wire.NewReader(encoded[countOffset:]), decoder{encoded, wire.NewReader(encoded[headerSize:])}
	for range counts.ReadUint(2) {
		question := d.readQuestion()
		if d.Err() != nil {
			return d.Err()
		}
		message.Question = append(message.Question, question)
	}
	for _, section := range []*[]dns.RR{&message.Answer, &message.Ns, &message.Extra} {
		// Like Unpack, this accepts a count that exceeds the records.
		for count := counts.ReadUint(2); count > 0 && d.Len() > 0; count-- {
			record := d.readRecord()
			if d.Err() != nil {
				return d.Err()
			}
			*section = append(*section, record)
		}
	}
	if options := message.IsEdns0(); options != nil {
		message.Rcode |= options.ExtendedRcode()
	}
	return nil
}

type decoder struct {
	message []byte
	wire.Reader
}

func (d *decoder) getOffset() int { return len(d.message) - d.Len() }

// readQuestion also reads the first fields of a record.
func (d *decoder) readQuestion() dns.Question {
	name, end, err := dns.UnpackDomainName(d.message, d.getOffset())
	if err != nil {
		d.Fail()
		return dns.Question{}
	}
	d.ReadBytes(end - d.getOffset())
	return dns.Question{Name: name, Qtype: uint16(d.ReadUint(2)), Qclass: uint16(d.ReadUint(2))}
}

func (d *decoder) readRecord() dns.RR {
	fields := d.readQuestion()
	header := dns.RR_Header{Name: fields.Name, Rrtype: fields.Qtype, Class: fields.Qclass, Ttl: uint32(d.ReadUint(4)), Rdlength: uint16(d.ReadUint(2))}
	start, data := d.getOffset(), d.ReadBytes(int(header.Rdlength))
	if header.Rrtype == dns.TypeOPT {
		return &dns.OPT{Hdr: header} // Pack requires this type. Options apply to one hop, so they are omitted.
	}
	if d.Err() == nil && len(data) > 0 && slices.Contains(decodedTypes, header.Rrtype) {
		if record, _, err := dns.UnpackRRWithHeader(header, d.message[:d.getOffset()], start); err == nil {
			return record
		}
	}
	return &dns.RFC3597{Hdr: header, Rdata: hex.EncodeToString(data)}
}
