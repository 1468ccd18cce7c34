package portmap

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
)

// tableRouter is a UPnP router with a table of mappings, from "PROTOCOL EXTERNAL_PORT" to the target's IP address.
type tableRouter struct {
	Router
	localIP string
	mutex   sync.Mutex
	table   map[string]string
	isDown  bool
	// unusedStatus is the status of a second WAN connection. With none that connection refuses every action.
	unusedStatus string
}

func startTableRouter(t *testing.T, table map[string]string, unusedStatus string) *tableRouter {
	r := &tableRouter{Router: startMockRouter(t, false, "").Router, table: table, unusedStatus: unusedStatus}
	listener, err := net.Listen("tcp4", netip.AddrPortFrom(r.Address, 0).String())
	localIP, routeError := r.findLocalIP()
	if err != nil || routeError != nil {
		t.Fatal(err, routeError)
	}
	r.localIP = localIP.String()
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: r}}
	server.Start()
	t.Cleanup(server.Close)
	r.SearchAddress = serveUDP(t, netip.AddrPortFrom(r.Address, 0), func([]byte) []byte {
		return []byte("HTTP/1.1 200 OK\r\nLOCATION: " + server.URL + "\r\n\r\n")
	})
	return r
}

func (r *tableRouter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		fmt.Fprintf(writer, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList>
<service><serviceType>%s</serviceType><controlURL>/unused</controlURL></service>
<service><serviceType>%s</serviceType><controlURL>/ppp</controlURL></service></serviceList></device></root>`, serviceTypes[1], serviceTypes[2])
		return
	}
	body, _ := io.ReadAll(request.Body)
	fields := map[string]string{}
	for _, match := range regexp.MustCompile(`<New(\w+)>([^<]*)`).FindAllStringSubmatch(string(body), -1) {
		fields[match[1]] = match[2]
	}
	_, action, _ := strings.Cut(strings.Trim(request.Header.Get("SOAPAction"), `"`), "#")
	results, faultCode := r.applyAction(request.URL.Path == "/unused", action, fields)
	if results = "<Response>" + results + "</Response>"; faultCode != 0 {
		writer.WriteHeader(http.StatusInternalServerError)
		results = fmt.Sprintf(`<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>`, faultCode)
	}
	fmt.Fprintf(writer, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, results)
}

func (r *tableRouter) applyAction(isUnused bool, action string, fields map[string]string) (results string, faultCode int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch key := fields["Protocol"] + " " + fields["ExternalPort"]; {
	case r.isDown || isUnused && r.unusedStatus == "":
		return "", 501
	case isUnused:
		return "<NewConnectionStatus>" + r.unusedStatus + "</NewConnectionStatus>", 0
	case action == "GetStatusInfo":
		return "<NewConnectionStatus>Connected</NewConnectionStatus>", 0
	case action == "AddPortMapping" && r.table[key] != "" && r.table[key] != fields["InternalClient"]:
		return "", 718
	case action == "AddPortMapping":
		r.table[key] = fields["InternalClient"]
	case r.table[key] == "":
		return "", 714
	case action == "DeletePortMapping":
		delete(r.table, key)
	default:
		return "<NewInternalClient>" + r.table[key] + "</NewInternalClient>", 0
	}
	return "", 0
}

func (r *tableRouter) setDown(isDown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDown = isDown
}

func (r *tableRouter) expectTable(t *testing.T, expected map[string]string) {
	t.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !maps.Equal(r.table, expected) {
		t.Errorf("mappings = %v, expected %v", r.table, expected)
	}
}

// maintainMappings calls check after the first report, and then ends Maintain.
func (r *tableRouter) maintainMappings(t *testing.T, leases []Lease, check func(mapping *Mapping, results <-chan Result)) {
	ctx, cancel := context.WithCancel(t.Context())
	results, done := make(chan Result, 10), make(chan error, 1)
	mapping := NewMapping(Request{Protocol: UDP, Port: testPort}, func() (Router, error) { return r.Router, nil }, TCP)
	mapping.AdoptLeases(leases, func(current []Lease) { leases = current })
	go func() { done <- mapping.Maintain(ctx, func(result Result) { results <- result }) }()
	if result := <-results; result.Err != nil {
		t.Error(result.Err)
	}
	check(mapping, results)
	cancel()
	if err := <-done; err != nil || len(leases) > 0 {
		t.Errorf("Maintain = %v with the leases %v", err, leases)
	}
}

func TestProtocolsShareAnExternalPortOfTheConnectedService(t *testing.T) {
	for _, unusedStatus := range []string{"", "Disconnected"} {
		t.Run("status="+unusedStatus, func(t *testing.T) {
			foreign := map[string]string{"UDP 40123": "192.0.2.9", "TCP 40124": "192.0.2.9"}
			router := startTableRouter(t, maps.Clone(foreign), unusedStatus)
			router.maintainMappings(t, nil, func(*Mapping, <-chan Result) {
				router.expectTable(t, map[string]string{"UDP 40123": "192.0.2.9", "TCP 40124": "192.0.2.9", "UDP 40125": router.localIP, "TCP 40125": router.localIP})
			})
			router.expectTable(t, foreign)
		})
	}
}

func TestMappingsAreDeletedAfterAFailedRenewal(t *testing.T) {
	router := startTableRouter(t, map[string]string{}, "Disconnected")
	router.maintainMappings(t, nil, func(mapping *Mapping, results <-chan Result) {
		router.setDown(true)
		if mapping.Refresh(); (<-results).Err == nil {
			t.Error("the renewal succeeded")
		}
		router.setDown(false)
	})
	router.expectTable(t, nil)
}

func TestLeaseOfAnOldAddressIsDeletedUnlessAnotherHostHasItsPort(t *testing.T) {
	router := startTableRouter(t, map[string]string{"UDP 40123": "192.0.2.2", "TCP 50000": "192.0.2.9"}, "Disconnected")
	target := netip.MustParseAddrPort("192.0.2.2:40123")
	router.maintainMappings(t, []Lease{{UDP, "UPnP", router.Address, target, 40123}, {TCP, "UPnP", router.Address, target, 50000}}, func(*Mapping, <-chan Result) {
		router.expectTable(t, map[string]string{"UDP 40123": router.localIP, "TCP 40123": router.localIP, "TCP 50000": "192.0.2.9"})
	})
}

func TestPortsThatAnotherHostTakesAfterARouterRestartStayItsOwn(t *testing.T) {
	router := startTableRouter(t, map[string]string{}, "Disconnected")
	restartRouter := func(foreignKey string) {
		router.mutex.Lock()
		defer router.mutex.Unlock()
		router.table = map[string]string{foreignKey: "192.0.2.9"}
	}
	router.maintainMappings(t, nil, func(mapping *Mapping, results <-chan Result) {
		restartRouter("TCP 40123")
		mapping.Refresh()
		select {
		case <-results:
		case <-time.After(time.Minute):
		}
		router.expectTable(t, map[string]string{"TCP 40123": "192.0.2.9", "UDP 40124": router.localIP, "TCP 40124": router.localIP})
		restartRouter("UDP 40124")
	})
	router.expectTable(t, map[string]string{"UDP 40124": "192.0.2.9"})
}

func TestFailuresOfAnotherProtocolDoNotDelayTheRetryOfALostMapping(t *testing.T) {
	schedule, granted := requestSchedule{}, grant{externalPort: testPort, lease: leaseDuration}
	for range 8 {
		schedule.computeDelay(granted, io.EOF)
	}
	for _, expected := range []time.Duration{minRetryInterval, 2 * minRetryInterval} {
		if delay := schedule.computeDelay(grant{}, io.EOF); delay != expected {
			t.Errorf("delay = %v, expected %v", delay, expected)
		}
	}
}

func TestFailedDeletionOfAnAdoptedLeaseIsRepeated(t *testing.T) {
	router := startTableRouter(t, map[string]string{"UDP 40123": "192.0.2.2"}, "Disconnected")
	router.setDown(true)
	ctx, cancel := context.WithCancel(t.Context())
	mapping := NewMapping(Request{Protocol: UDP, Port: testPort}, func() (Router, error) { return router.Router, nil })
	mapping.AdoptLeases([]Lease{{UDP, "UPnP", router.Address, netip.MustParseAddrPort("192.0.2.2:40123"), 40123}}, func([]Lease) {
		router.setDown(false)
		cancel()
	})
	if err := mapping.DeleteLeases(ctx); err != nil {
		t.Error(err)
	}
	router.expectTable(t, nil)
}
