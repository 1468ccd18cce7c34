package contact

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

var (
	testNetwork = identitytest.NewNetwork(1)
	// longestZone has maxZoneLength characters.
	longestZone = strings.Repeat("z", maxZoneLength-len(".example")) + ".example"
)

func buildTestRequest() Request {
	credential := testNetwork.IssueCredential(7)
	return Request{credential.Certificate, credential.Key.Public, 5, discovery.LookupRequest{}.Append(nil)}
}

func newTestOpener(index int) Opener {
	return identitytest.RequireValue(NewOpener(testNetwork.Directories[index].Signing))
}

func TestCarrierCanNeitherReadNorAlterAnExchange(t *testing.T) {
	request, response := buildTestRequest(), Response{[]byte("candidates"), []byte("manifest")}
	sealed, responses, err := sealRequest(testNetwork.Manifest.Directories[0].SigningKey, request)
	if err != nil || bytes.Contains(sealed, request.UserKey[:]) || bytes.Contains(sealed, request.Certificate.Signature[:]) {
		t.Fatalf("sealed = %x, %v", sealed, err)
	}
	opened, err := newTestOpener(0).OpenRequest(sealed)
	if err != nil || !reflect.DeepEqual(opened.Request, request) {
		t.Fatalf("opened = %+v, %v, expected %+v", opened.Request, err, request)
	}
	if _, err := newTestOpener(1).OpenRequest(sealed); err == nil {
		t.Error("another directory opened the request")
	}
	answer := opened.SealResponse(5, response, nil)
	if decoded, err := responses.openResponse(answer); err != nil || !reflect.DeepEqual(decoded, response) || bytes.Contains(answer, response.Lookup) {
		t.Fatalf("response = %+v, %v", decoded, err)
	}
	if bytes.Equal(answer[:24], opened.SealResponse(5, response, nil)[:24]) {
		t.Error("the answer to a replay reuses the nonce")
	}
	for index := range sealed {
		altered := bytes.Clone(sealed)
		altered[index] ^= 0x80
		if _, err := newTestOpener(0).OpenRequest(altered); err == nil {
			t.Errorf("a request with an altered byte %d was opened", index)
		}
	}
	_, otherResponses, _ := sealRequest(testNetwork.Manifest.Directories[0].SigningKey, request)
	if _, err := otherResponses.openResponse(answer); err == nil {
		t.Error("the answer to an earlier request was accepted")
	}
	for size := range answer {
		if _, err := responses.openResponse(answer[:size]); err == nil {
			t.Errorf("an answer cut to %d bytes was accepted", size)
		}
	}
	refusal := &discovery.StatusError{Code: http.StatusForbidden, Message: "revoked"}
	if _, err := responses.openResponse(opened.SealResponse(5, response, refusal)); !reflect.DeepEqual(err, refusal) {
		t.Errorf("error = %v, expected %v", err, refusal)
	}
}

func FuzzParsePlaintext(f *testing.F) {
	f.Add(buildTestRequest().encode())
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0, 0, 200, 0, 0, 1, 2, 3})
	opener := newTestOpener(0)
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := parseRequest(data); err == nil && !bytes.Equal(request.encode(), data) {
			t.Fatalf("%+v does not encode to its input", request)
		}
		if response, err := parseResponse(data); err == nil && len(response.Lookup)+len(response.Manifest) != len(data)-13 {
			t.Fatalf("%+v does not have the bytes of its input", response)
		}
		if _, err := opener.OpenRequest(data); err == nil {
			t.Fatal("an unsealed request was opened")
		}
	})
}

func TestCheckCarrier(t *testing.T) {
	for text, isValid := range map[string]bool{
		"https://front.example/a/b?c=d": true, "dns:t.example.org": true, "dns:" + longestZone: true,
		"https://front.example:99999/": false, "https://front.example/a b": false, "https://front.example:8443/": true,
		"http://front.example/": false, "https:///path": false, "front.example": false, "https://front.example/" + strings.Repeat("a", 255): false,
		"dns:": false, "dns:example": false, "dns:T.example.org": false, "dns:t.example.org.": false, "dns:t..org": false, "dns:z" + longestZone: false,
	} {
		if err := CheckCarrier(text); (err == nil) != isValid {
			t.Errorf("CheckCarrier(%q) = %v", text, err)
		}
	}
}

func TestRoutesAlternateAndIncludeThoseOfTheInvitation(t *testing.T) {
	manifest := identity.Manifest{Directories: []identity.DirectoryEntry{{Carriers: []string{"https://a.example", "https://b.example", "future:x"}}}}
	client := Client{Store: identity.NewStaticManifestStore(&manifest)}
	client.Invitation.Network.Directories = []identity.DirectoryEntry{{Carriers: []string{"https://a.example", "dns:c.example"}}}
	if routes := client.listRoutes(nil); len(routes) != 3 || routes[1].carrier != dnsCarrier("c.example") || routes[0].carrier == routes[2].carrier {
		t.Fatalf("routes = %v, expected a front, the zone and the other front", routes)
	}
}

func newTestServer(answerRequest func([]byte) []byte) *DNSServer {
	return &DNSServer{listZones: func() []string { return []string{longestZone} }, exchanges: exchangeTable{answerRequest: answerRequest, byID: map[exchangeID]*dnsExchange{}}}
}

func TestDNSCarrierTransportsMessagesOfAnySize(t *testing.T) {
	var expectedRequest, response atomic.Pointer[[]byte]
	var requestCount atomic.Int32
	var server *DNSServer
	// The port that the kernel selects for TCP may be taken in UDP.
	for range 20 {
		server, _ = ListenDNS(netip.MustParseAddrPort("127.0.0.1:0"), func() []string { return []string{longestZone} }, func(request []byte) []byte {
			if requestCount.Add(1); !bytes.Equal(request, *expectedRequest.Load()) {
				t.Errorf("the request of %d bytes arrived as %x", len(*expectedRequest.Load()), request)
			}
			return *response.Load()
		})
		if server != nil {
			break
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { server.Run(ctx) })
	dialer := &net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.listener.Addr().String())
	}}}
	entropy := rand.NewChaCha8([32]byte{})
	drawBytes := func(size int) *[]byte {
		content := make([]byte, size)
		_, _ = entropy.Read(content)
		return &content
	}
	cases := [][2]int{{1, 0}, {fragmentSize, 1}, {fragmentSize + 1, chunkSize}, {200, chunkSize + 1}, {MaxRequestSize, 40_000}}
	for _, sizes := range cases {
		expectedRequest.Store(drawBytes(sizes[0]))
		response.Store(drawBytes(sizes[1]))
		if received, err := dnsCarrier(longestZone).exchangeMessages(ctx, &Client{Dialer: *dialer}, *expectedRequest.Load()); err != nil || !bytes.Equal(received, *response.Load()) {
			t.Errorf("sizes %v: received %d bytes, %v", sizes, len(received), err)
		}
	}
	if int(requestCount.Load()) != len(cases) {
		t.Errorf("%d requests were answered, expected %d", requestCount.Load(), len(cases))
	}
	if _, err := dnsCarrier("other.example").exchangeMessages(ctx, &Client{Dialer: *dialer}, []byte{1}); err == nil || errors.Is(err, context.Canceled) {
		t.Errorf("another zone got %v, expected a refusal", err)
	}
}

func buildLargestQuery() *dns.Msg {
	name := dnsQuery{fragmentCount: 1, fragment: make([]byte, fragmentSize)}.buildName(longestZone)
	return new(dns.Msg).SetQuestion(strings.ToUpper(name), dns.TypeTXT).SetEdns0(1232, false)
}

func TestLargestAnswerFitsAResolversDatagram(t *testing.T) {
	reply := newTestServer(func([]byte) []byte { return make([]byte, 2*chunkSize) }).buildReply(buildLargestQuery(), true)
	if packed, err := reply.Pack(); err != nil || len(reply.Answer) != 1 || len(packed) < chunkSize || len(packed) > 1232 {
		t.Fatalf("the reply has %d records and %d bytes, %v", len(reply.Answer), len(packed), err)
	}
}

func TestExchangeTableAnswersOnceAndBoundsItsMemory(t *testing.T) {
	callCount, response, now := 0, make([]byte, maxResponseSize), time.Unix(1, 0)
	table := &newTestServer(func([]byte) []byte { callCount++; return response }).exchanges
	for index := range 1000 {
		for _, fragmentIndex := range []int{1, 1, 0, 0, 1} {
			table.answerQuery(now, dnsQuery{exchangeID{byte(index), byte(index >> 8)}, 2, fragmentIndex, []byte{1}})
		}
		if callCount != index+1 || table.byteCount > maxExchangeBytes+maxResponseSize+exchangeOverhead {
			t.Fatalf("exchange %d: %d calls, %d bytes", index, callCount, table.byteCount)
		}
	}
	if answer := table.answerQuery(now.Add(2*exchangeLifetime), dnsQuery{exchange: exchangeID{0xe7, 3}}); len(answer) != 3 || len(table.byID) != 0 || table.byteCount != 0 {
		t.Fatalf("after the lifetime: answer of %d bytes, %d exchanges, %d bytes", len(answer), len(table.byID), table.byteCount)
	}
}

func FuzzDNSServer(f *testing.F) {
	f.Add(identitytest.RequireValue(buildLargestQuery().Pack()))
	f.Add(identitytest.RequireValue(new(dns.Msg).SetQuestion(dnsQuery{index: 3}.buildName(longestZone), dns.TypeTXT).Pack()))
	f.Add(identitytest.RequireValue(new(dns.Msg).SetQuestion(longestZone+".", dns.TypeANY).Pack()))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		server := newTestServer(func([]byte) []byte { return make([]byte, 3*chunkSize) })
		if reply := server.answerDatagram(datagram); len(reply) > len(datagram) || len(server.exchanges.byID) > 0 {
			t.Fatalf("a datagram of %d bytes drew %d, and created %d exchanges", len(datagram), len(reply), len(server.exchanges.byID))
		}
		if query := new(dns.Msg); query.Unpack(datagram) == nil && len(server.buildReply(query, true).Answer) > 1 {
			t.Fatal("the reply has several records")
		}
		if size, chunk, err := parseAnswer(datagram, 1); err == nil && (size > maxResponseSize || len(chunk) > chunkSize) {
			t.Fatalf("a response of %d bytes has a chunk of %d", size, len(chunk))
		}
	})
}
