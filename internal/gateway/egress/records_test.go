package egress

import (
	"context"
	"net/netip"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	dnswire "github.com/miekg/dns"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/wire"
)

// buildAnswer puts SOA records into the authority section.
func buildAnswer(t *testing.T, question dns.Question, records []string) (answer dns.Answer) {
	var message dnswire.Msg
	for _, text := range records {
		record, err := dnswire.NewRR(text)
		switch address := dns.GetAddress(record); {
		case err != nil:
			t.Error(err)
		case record.Header().Rrtype == dnswire.TypeSOA:
			message.Ns = append(message.Ns, record)
		case !address.IsValid():
			message.Answer = append(message.Answer, record)
		case wire.GetFamily(address) == question.Family:
			message.Answer, answer.Addresses = append(message.Answer, record), append(answer.Addresses, address)
		}
	}
	answer.Records, answer.Err = message.Pack()
	return answer
}

func TestAnswersAreTheNameServersWithoutDeniedRecords(t *testing.T) {
	const soa, privateAlias = `test. SOA ns.test. dns\.admin.test. 1 2 3 4 5`, "a.test. CNAME db.internal.; "
	f := newFixture(t, Config{GetManifest: buildDenyList, Sources: SourcePool{netip.MustParseAddr("192.0.2.9")}})
	for _, test := range []struct{ question, records, expected string }{
		{"a.test A", "a.test. CNAME b.test.; b.test. A 10.0.0.1; b.test. A 192.0.2.1", "NOERROR; a.test. CNAME b.test.; b.test. A 192.0.2.1"},
		{"a.test A", soa, "NOERROR; " + soa},
		{". NS", ". NS root.test.", "NOERROR; . NS root.test."},
		{"a.test AAAA", "a.test. AAAA 2001:db8::1", "NOERROR"},
		{"a.test TXT", privateAlias + "db.internal. TXT secret", "NXDOMAIN"},
		{"a.test TXT", "a.test. CNAME rotating.; rotating. TXT denied", "NXDOMAIN"},
		{"a.test A", privateAlias + "db.internal. A 10.0.0.1", "NXDOMAIN"},
		{"a.test A", privateAlias + "db.internal. A 192.0.2.1", "NOERROR; a.test. A 192.0.2.1"},
		{"db.internal A", "db.internal. A 10.0.0.1", "NXDOMAIN"},
		{"db.internal AAAA", "db.internal. A 192.0.2.1", "NOERROR"},
		{`db.intern\097l TXT`, "db.internal. TXT secret", "NXDOMAIN"},
		{"a.test HTTPS", "a.test. HTTPS 1 . ipv4hint=10.0.0.1,192.0.2.1 ipv6hint=fd00::1", `NOERROR; a.test. HTTPS 1 . ipv4hint="192.0.2.1"`},
		{"a.test SVCB", "a.test. SVCB 1 . mandatory=ipv4hint port=1 ipv4hint=10.0.0.1", `NOERROR; a.test. SVCB 1 . port="1"`},
	} {
		f.config.Names = dns.NewCache(func(_ context.Context, question dns.Question) dns.Answer {
			return buildAnswer(t, question, strings.Split(test.records, "; "))
		})
		name, recordType, _ := strings.Cut(test.question, " ")
		response := f.answerQuery(f.user, wire.Target{Host: name, Port: dnswire.StringToType[recordType]})
		parts := []string{dnswire.RcodeToString[response.Rcode]}
		for _, record := range append(response.Answer, response.Ns...) {
			fields := strings.Fields(record.String())
			parts = append(parts, fields[0]+" "+strings.Join(fields[3:], " "))
		}
		if actual := strings.Join(parts, "; "); actual != test.expected {
			t.Errorf("%s with %q gave %q, expected %q", test.question, test.records, actual, test.expected)
		}
	}
}

func TestPolicyAppliesBeforeTheAddressLimit(t *testing.T) {
	f := newFixture(t, Config{})
	f.checkDial("name"+strings.Repeat("/10.0.0.1", 20)+"/192.0.2.1", 80, wire.ReasonNone, "192.0.2.1")
}

func TestUnansweredQueriesAreLimitedPerUser(t *testing.T) {
	f := newFixture(t, Config{})
	synctest.Test(t, func(t *testing.T) {
		f.config.Names = dns.NewCache((&fixture{t: t}).lookUpMock)
		for index := range 5000 {
			f.config.Names.Resolve(0, dns.NewQuestion("slow/"+strconv.Itoa(index), dnswire.TypeTXT), func(dns.Answer) {})
		}
		for user, expected := range []int{dnswire.RcodeServerFailure, dnswire.RcodeSuccess} {
			if code := f.answerQuery(wire.UserID(user), wire.Target{Host: "name", Port: dnswire.TypeTXT}).Rcode; code != expected {
				t.Errorf("user %d got code %d, expected %d", user, code, expected)
			}
		}
	})
}
