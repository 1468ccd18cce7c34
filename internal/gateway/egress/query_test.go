package egress

import (
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func (f *fixture) sendQuery(name string, recordType dnsmessage.Type) (response dnsmessage.Message) {
	flow := &udpFlow{fixture: f, received: make(chan []byte, 1), ended: make(chan error, 1)}
	flow.socket = f.dialTarget(wire.Target{Network: wire.NetworkDNS, Host: name, Port: uint16(recordType)}).socket
	f.loop.Post(func(machine.Time) { flow.socket.SetHandler(flow) })
	if err := response.Unpack(receiveValue(f.t, flow.received)); err != nil {
		f.t.Fatal(err)
	}
	return response
}

func TestAnswersOmitDeniedAddressesWhateverPortIsDenied(t *testing.T) {
	manifest := &identity.Manifest{Policy: identity.Policy{Restrictions: identity.Restrictions{DeniedPorts: []uint16{443}}}}
	f := newFixture(t, Config{GetManifest: func() *identity.Manifest { return manifest }})
	if answers := f.sendQuery("name/2001:db8::1/fd00::1", dnsmessage.TypeAAAA).Answers; len(answers) != 1 {
		t.Errorf("the answers are %v, expected the public address", answers)
	}
	for _, name := range []string{"1.0.0.10.in-addr.arpa", "db.internal"} {
		if code := f.sendQuery(name, dnsmessage.TypePTR).RCode; code != dnsmessage.RCodeNameError {
			t.Errorf("%s gave %v", name, code)
		}
	}
}

func TestIPv4AnswersOmitDeniedAddresses(t *testing.T) {
	answers := newFixture(t, Config{}).sendQuery("name/10.0.0.1/192.0.2.7/203.0.113.1.", dnsmessage.TypeA).Answers
	if len(answers) != 1 || answers[0].Body.(*dnsmessage.AResource).A != [4]byte{192, 0, 2, 7} {
		t.Errorf("the answers are %v, expected only 192.0.2.7", answers)
	}
}

func TestOnlyPrivateNamesGetNameErrors(t *testing.T) {
	f := newFixture(t, Config{})
	for name, expectedCode := range map[string]dnsmessage.RCode{
		"1.0.0.10.in-addr.arpa":                               dnsmessage.RCodeNameError,
		"7.2.0.192.in-addr.arpa":                              dnsmessage.RCodeSuccess,
		"_db._tcp.cluster.local":                              dnsmessage.RCodeNameError,
		"local.test":                                          dnsmessage.RCodeSuccess,
		strings.Repeat("0.", 30) + "d.f.ip6.arpa":             dnsmessage.RCodeNameError,
		strings.Repeat("0.", 24) + "8.b.d.0.1.0.0.2.ip6.arpa": dnsmessage.RCodeSuccess,
	} {
		if code := f.sendQuery(name, dnsmessage.TypePTR).RCode; code != expectedCode {
			t.Errorf("%s gave %v, expected %v", name, code, expectedCode)
		}
	}
}

func FuzzParseReverseName(f *testing.F) {
	f.Add("1.2.0.192.in-addr.arpa")
	f.Add(strings.Repeat("1.", 32) + "ip6.arpa")
	f.Fuzz(func(t *testing.T, name string) {
		if address, isReverse := parseReverseName(name); isReverse && !strings.HasSuffix(name, ".arpa") || name == "1.2.0.192.in-addr.arpa" && address.String() != "192.0.2.1" {
			t.Errorf("%q gave %v", name, address)
		}
	})
}
