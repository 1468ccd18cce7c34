package portmap

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const testPort = 40123

// serveUDP answers each datagram at a loopback address with respond's result.
// A retransmission, which a slow host causes, gets the same response without a call.
func serveUDP(t *testing.T, address netip.AddrPort, respond func(request []byte) []byte) netip.AddrPort {
	t.Helper()
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	go func() {
		responses := map[string][]byte{}
		for buffer := make([]byte, 1500); ; {
			size, source, err := conn.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			key := source.String() + " " + string(buffer[:size])
			if responses[key] == nil {
				responses[key] = respond(buffer[:size])
			}
			_, _ = conn.WriteToUDPAddrPort(responses[key], source)
		}
	}()
	return netip.MustParseAddrPort(conn.LocalAddr().String())
}

// mockRouter serves NAT-PMP, SSDP and UPnP on loopback and records the requests.
type mockRouter struct {
	Router
	requests chan string
	// pcpEpoch is the router's uptime in seconds. With zero it does not support PCP.
	pcpEpoch atomic.Uint32
}

func (m *mockRouter) answerPCP(request []byte) []byte {
	if m.pcpEpoch.Load() == 0 {
		return []byte{0, 0x81, 0, 1, 0, 0, 0, 0}
	}
	m.requests <- fmt.Sprint("PCP ", request[36], binary.BigEndian.Uint16(request[40:]), binary.BigEndian.Uint16(request[42:]), binary.BigEndian.Uint32(request[4:]))
	header := binary.BigEndian.AppendUint32(slices.Concat([]byte{2, 0x81, 0, 0}, request[4:8]), m.pcpEpoch.Load())
	return slices.Concat(header, make([]byte, 12), request[24:42], []byte{0x9c, 0x40}, request[44:])
}

// startMockRouter advertises its own description, or location if that is not empty.
func startMockRouter(t *testing.T, supportsNATPMP bool, location string) *mockRouter {
	m := &mockRouter{requests: make(chan string, 100)}
	if m.Address = netip.AddrFrom4([4]byte{127, 0, 0, 1}); runtime.GOOS == "linux" {
		// The NAT-PMP port is fixed, so concurrent test processes use different addresses.
		m.Address = netip.AddrFrom4([4]byte{127, 253, byte(os.Getpid() >> 8), byte(os.Getpid())})
	}
	serveUDP(t, netip.AddrPortFrom(m.Address, 5351), func(request []byte) []byte {
		if request[0] == pcpVersion {
			return m.answerPCP(request)
		}
		response := slices.Concat([]byte{0, 0x81, 0, 2, 0, 0, 0, 0}, request[4:6], []byte{0x9c, 0x40, 0, 0, 0, 2})
		if supportsNATPMP {
			response[3] = 0
			m.requests <- fmt.Sprint("NAT-PMP ", binary.BigEndian.Uint16(request[4:]), binary.BigEndian.Uint16(request[6:]), binary.BigEndian.Uint32(request[8:]))
		}
		return response
	})
	listener, err := net.Listen("tcp4", netip.AddrPortFrom(m.Address, 0).String())
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: m}}
	server.Start()
	t.Cleanup(server.Close)
	if location == "" {
		location = server.URL
	}
	m.SearchAddress = serveUDP(t, netip.AddrPortFrom(m.Address, 0), func([]byte) []byte {
		return []byte("HTTP/1.1 200 OK\r\nLOCATION: " + location + "\r\n\r\n")
	})
	return m
}

// ServeHTTP implements a UPnP router that supports only permanent leases.
func (m *mockRouter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		fmt.Fprintf(writer, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service>
<serviceType>%s</serviceType><controlURL>/control</controlURL></service></serviceList></device></root>`, serviceTypes[1])
		return
	}
	body, _ := io.ReadAll(request.Body)
	_, summary, _ := strings.Cut(strings.Trim(request.Header.Get("SOAPAction"), `"`), "#")
	for _, match := range regexp.MustCompile(`<New(?:ExternalPort|Protocol|LeaseDuration)>(\w+)`).FindAllSubmatch(body, -1) {
		summary += " " + string(match[1])
	}
	m.requests <- summary
	var fault string
	if strings.HasSuffix(summary, " 1200") {
		writer.WriteHeader(http.StatusInternalServerError)
		fault = `<s:Fault><detail><UPnPError><errorCode>725</errorCode></UPnPError></detail></s:Fault>`
	}
	fmt.Fprintf(writer, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, fault)
}

func (m *mockRouter) expectRequests(t *testing.T, expected ...string) {
	t.Helper()
	for _, summary := range expected {
		select {
		case actual := <-m.requests:
			if actual != summary {
				t.Fatalf("request = %q, expected %q", actual, summary)
			}
		case <-time.After(20 * time.Second):
			t.Fatalf("timeout while waiting for request %q", summary)
		}
	}
}

// startMapping returns the first result and a function that stops Maintain.
func startMapping(t *testing.T, router Router) (Result, func()) {
	ctx, cancel := context.WithCancel(t.Context())
	results, done := make(chan Result, 10), make(chan error, 1)
	mapping := NewMapping(Request{Protocol: UDP, Port: testPort}, func() (Router, error) { return router, nil })
	go func() { done <- mapping.Maintain(ctx, func(result Result) { results <- result }) }()
	return <-results, func() {
		cancel()
		if err := <-done; err != nil || len(results) != 0 {
			t.Errorf("Maintain = %v with %d further reports", err, len(results))
		}
	}
}

func TestNATPMPMappingIsRenewedAndDeleted(t *testing.T) {
	router := startMockRouter(t, true, "")
	result, stop := startMapping(t, router.Router)
	if result != (Result{Protocol: "NAT-PMP", ExternalPort: 40000}) {
		t.Errorf("result = %v", result)
	}
	router.expectRequests(t, "NAT-PMP 40123 40123 1200", "NAT-PMP 40123 40000 1200")
	stop()
	for len(router.requests) > 1 {
		<-router.requests
	}
	router.expectRequests(t, "NAT-PMP 40123 0 0")
}

func TestUPnPFallbackWithPermanentLease(t *testing.T) {
	router := startMockRouter(t, false, "")
	result, stop := startMapping(t, router.Router)
	if result != (Result{Protocol: "UPnP", ExternalPort: testPort}) {
		t.Errorf("result = %v", result)
	}
	stop()
	router.expectRequests(t, "AddPortMapping 40123 UDP 1200", "AddPortMapping 40123 UDP 0", "GetSpecificPortMappingEntry 40123 UDP", "DeletePortMapping 40123 UDP")
}

func TestUPnPIgnoresOtherHosts(t *testing.T) {
	otherHost := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a host other than the router was contacted") }))
	defer otherHost.Close()
	result, stop := startMapping(t, startMockRouter(t, false, strings.Replace(otherHost.URL, "127.0.0.1", "localhost", 1)).Router)
	stop()
	if text := result.String(); !strings.Contains(text, "NAT-PMP: ") || !strings.Contains(text, "UPnP: the router did not answer") {
		t.Errorf("result = %q, expected both causes", text)
	}
}

func TestPCPMappingIsRestoredAfterARouterRestart(t *testing.T) {
	router, results, done := startMockRouter(t, true, ""), make(chan Result), make(chan error)
	router.pcpEpoch.Store(1000)
	var hasRoute atomic.Bool
	mapping := NewMapping(Request{Protocol: TCP, Port: testPort, Nonce: [12]byte{7}}, func() (Router, error) {
		if !hasRoute.Load() {
			return Router{}, os.ErrNotExist
		}
		return router.Router, nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	go func() { done <- mapping.Maintain(ctx, func(result Result) { results <- result }) }()
	if result := <-results; result.Err == nil {
		t.Fatalf("result without a router = %v", result)
	}
	hasRoute.Store(true)
	for _, expectedRequest := range []string{"PCP 6 40123 40123 1200", "PCP 6 40123 40000 1200"} {
		mapping.Refresh()
		router.expectRequests(t, expectedRequest)
		if result := <-results; result != (Result{Protocol: "PCP", ExternalPort: 40000}) {
			t.Fatalf("result = %v", result)
		}
		router.pcpEpoch.Store(3)
	}
	cancel()
	if router.expectRequests(t, "PCP 6 40123 0 0"); <-done != nil {
		t.Error("the deletion failed")
	}
}

func FuzzPCPResponse(f *testing.F) {
	request := (&pcpClient{request: Request{Protocol: UDP, Nonce: [12]byte{7}}}).buildRequest(netip.IPv4Unspecified(), leaseDuration)
	router := &mockRouter{requests: make(chan string, 1)}
	router.pcpEpoch.Store(1)
	valid := router.answerPCP(request)
	for _, seed := range [][]byte{valid, valid[:pcpMessageSize-1], request, {}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, response []byte) {
		if _, err := parsePCPResponse(response, request); err == nil && !slices.Equal(response[24:36], request[24:36]) || err != nil && slices.Equal(response, valid) {
			t.Errorf("parsePCPResponse(%x) = %v", response, err)
		}
	})
}
