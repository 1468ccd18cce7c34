package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	_ "net/http/pprof"
	"net/netip"
	"strings"
	"testing"

	"lirra.example/lirra/internal/testing/pause"
)

func startServer(t *testing.T) netip.AddrPort {
	server, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	server.Start(Content{
		GetStatus:      func() any { return map[string]int{"flow_count": 3} },
		CheckReadiness: func() error { return errors.New("draining") },
		Handlers:       map[string]http.Handler{"POST /pause": http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})},
		HostNames:      []string{"Node.example"},
		CollectMetrics: func(samples Samples) {
			samples = samples.WithPrefix("test_")
			samples.AddInfo("info", map[string]string{"version": "a\"b\n", "role": "c"}, "Build.")
			samples.AddCounter("bytes", 7, "Bytes.")
			samples.AddBoolean("draining", true, "Drain.")
		},
	})
	return server.GetAddress()
}

func TestEndpoints(t *testing.T) {
	address := startServer(t)
	for _, test := range []struct{ path, expected string }{
		{StatusPath, `{"flow_count":3}`}, {HealthPath, "ok"}, {"/debug/pprof/goroutine?debug=1", "goroutine profile"},
		{MetricsPath, "counter\ntest_bytes_total 7"}, {MetricsPath, "gauge\ntest_draining 1"}, {MetricsPath, "go_memstats_mallocs_total"},
		{MetricsPath, `test_info{role="c",version="a\"b\n"} 1`},
	} {
		if body, err := SendRequest(t.Context(), http.MethodGet, address, test.path); err != nil || !strings.Contains(string(body), test.expected) {
			t.Errorf("%s gave %.100q, %v; expected %q", test.path, body, err, test.expected)
		}
	}
	if _, err := SendRequest(t.Context(), http.MethodGet, address, ReadinessPath); err == nil || !strings.Contains(err.Error(), "503 Service Unavailable: draining") {
		t.Errorf("%s gave %v, expected status 503 with the cause", ReadinessPath, err)
	}
}

func TestMetricsAreNotCompressed(t *testing.T) {
	request, response := httptest.NewRequest(http.MethodGet, MetricsPath, nil), httptest.NewRecorder()
	request.Header.Set("Accept-Encoding", "gzip")
	buildHandler(Content{CollectMetrics: func(Samples) {}}).ServeHTTP(response, request)
	if encoding := response.Header().Get("Content-Encoding"); encoding != "" {
		t.Errorf("Content-Encoding is %q, expected none", encoding)
	}
}

func TestRequestsFromOtherSitesAreRefused(t *testing.T) {
	address := startServer(t)
	for _, test := range []struct {
		method, path, host string
		header             http.Header
		expectedStatus     int
	}{
		{"POST", "/pause", "localhost:7481", http.Header{}, http.StatusOK},
		{"GET", "/pause", "", http.Header{}, http.StatusMethodNotAllowed},
		{"POST", "/pause", "", http.Header{"Origin": {"https://site.example"}}, http.StatusForbidden},
		{"POST", "/pause", "", http.Header{"Sec-Fetch-Site": {"cross-site"}}, http.StatusForbidden},
		{"GET", StatusPath, "site.example:7481", http.Header{}, http.StatusForbidden},
		{"GET", StatusPath, "node.example.:7481", http.Header{}, http.StatusOK},
		{"GET", MetricsPath, "gateway-1:7481", http.Header{}, http.StatusOK},
		{"GET", StatusPath, "localhost.site.example", http.Header{}, http.StatusForbidden},
		{"GET", StatusPath, "", http.Header{"Sec-Fetch-Site": {"same-origin"}}, http.StatusOK},
		{"GET", StatusPath, "", http.Header{"Sec-Fetch-Site": {"same-site"}}, http.StatusForbidden},
		{"GET", StatusPath, "", http.Header{"Referer": {"http://site.example/"}}, http.StatusForbidden},
		{"GET", "/debug/pprof/trace", "", http.Header{"Sec-Fetch-Site": {"cross-site"}}, http.StatusForbidden},
		{"GET", "/debug/pprof/trace", "", http.Header{"User-Agent": {"Mozilla/5.0"}}, http.StatusForbidden},
		{"GET", "/debug/pprof/cmdline", "", http.Header{}, http.StatusNotFound},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, "http://"+address.String()+test.path, nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Header, request.Host = test.header, cmp.Or(test.host, request.Host)
		response, err := directTransport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != test.expectedStatus {
			t.Errorf("%+v gave status %d", test, response.StatusCode)
		}
	}
}

func TestStalledClientsDoNotBlockHealthChecks(t *testing.T) {
	address := startServer(t)
	const head = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n"
	for _, request := range []string{"", head, head + "\r\n", head + "Content-Length: 1\r\n\r\n"} {
		for range maxConnectionCount {
			conn, err := net.Dial("tcp", address.String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			_, _ = io.WriteString(conn, request)
		}
		if _, err := SendRequest(t.Context(), http.MethodGet, address, HealthPath); err != nil {
			t.Errorf("after clients that sent %q: %v", request, err)
		}
	}
}

func TestRequestDuringASlowStartNamesTheCause(t *testing.T) {
	t.Parallel()
	server, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	pause.RequireSuccess(t, requestTimeout-startTimeout, func() error {
		if _, err := SendRequest(t.Context(), http.MethodGet, server.GetAddress(), StatusPath); !errors.Is(err, ErrStarting) {
			return fmt.Errorf("the error is %w, expected %w", err, ErrStarting)
		}
		return nil
	})
}
