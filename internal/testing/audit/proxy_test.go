package audit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"
)

// forwarder moves the bytes of one flow in a mock proxy.
type forwarder func(client, origin *net.TCPConn)

func copyStream(destination *net.TCPConn, source io.Reader) {
	_, _ = io.Copy(destination, source)
	_ = destination.CloseWrite()
}

// alterDownload forwards the upload unchanged, and edits the complete download.
func alterDownload(edit func([]byte) []byte) forwarder {
	return func(client, origin *net.TCPConn) {
		copyStream(origin, client)
		download, _ := io.ReadAll(origin)
		_, _ = client.Write(edit(download))
	}
}

func confirmUndeliveredUpload(client, origin *net.TCPConn) {
	upload, _ := io.ReadAll(client)
	_, _ = origin.Write(upload[:100])
	copyStream(client, origin)
	resetConnection(origin)
}

func listenLoopback(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func serveMockProxy(proxy, origin *net.TCPListener, forward forwarder) error {
	client, acceptError := proxy.AcceptTCP()
	upstream, dialError := net.DialTCP("tcp", nil, origin.Addr().(*net.TCPAddr))
	if err := errors.Join(acceptError, dialError); err != nil {
		return err
	}
	defer client.Close()
	defer upstream.Close()
	_, writeError := client.Write([]byte{5, 0, 5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	_, readError := io.ReadFull(client, make([]byte, 13))
	forward(client, upstream)
	return errors.Join(writeError, readError)
}

func TestHTTPStatusIsClassified(t *testing.T) {
	for status, expectedReply := range map[int]byte{200: 0, 403: 0, 429: replyOverloaded, 502: 0, 503: replyOverloaded} {
		client, proxy := net.Pipe()
		go func() {
			defer proxy.Close()
			if request, err := http.ReadRequest(bufio.NewReader(proxy)); err == nil && request.Host == "192.0.2.1:80" {
				fmt.Fprintf(proxy, "HTTP/1.1 %d\r\n\r\n", status)
			}
		}()
		if reply, err := requestHTTPConnect(client, netip.MustParseAddrPort("192.0.2.1:80")); reply != expectedReply || (err == nil) != (status == 200) {
			t.Errorf("status %d: reply = %d and err = %v, expected reply %d", status, reply, err, expectedReply)
		}
	}
}

func TestFaultyProxyIsDetected(t *testing.T) {
	for name, test := range map[string]struct {
		expected Rule
		forward  forwarder
	}{
		"correct":     {"", alterDownload(func(data []byte) []byte { return data })},
		"corruption":  {RuleIntegrity, alterDownload(func(data []byte) []byte { data[777] ^= 1; return data })},
		"duplication": {RuleIntegrity, alterDownload(func(data []byte) []byte { return append(data[:500:500], data[400:]...) })},
		"truncation":  {RuleTruncation, alterDownload(func(data []byte) []byte { return data[:len(data)-1] })},
		"early EOF":   {RuleConfirmation, confirmUndeliveredUpload},
		"reset": {RuleSurvival, func(client, origin *net.TCPConn) {
			alterDownload(func(data []byte) []byte { return data[:1] })(client, origin)
			resetConnection(client)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			proxy, origin, outputDirectory := listenLoopback(t), listenLoopback(t), t.TempDir()
			recorder, err := NewRecorder(outputDirectory, "test")
			if err != nil {
				t.Fatal(err)
			}
			ctx, stopOrigin := context.WithCancel(t.Context())
			var servers sync.WaitGroup
			var originError, proxyError error
			servers.Go(func() { originError = RunOrigin(ctx, origin, recorder) })
			servers.Go(func() { proxyError = serveMockProxy(proxy, origin, test.forward) })
			client := Client{Name: "user", Proxy: proxy.Addr().(*net.TCPAddr).AddrPort(), Origin: origin.Addr().(*net.TCPAddr).AddrPort(), Recorder: recorder}
			client.RunPlans([]Plan{{UploadBytes: 5000, DownloadBytes: 5000, ResponseDelay: time.Second}})
			stopOrigin()
			servers.Wait()
			records, err := ReadRecords(outputDirectory)
			if err = errors.Join(err, originError, proxyError, recorder.Close()); err != nil {
				t.Fatal(err)
			}
			if violations := Check(records, nil).Violations; violations[test.expected] == nil && (test.expected != "" || len(violations) > 0) {
				t.Errorf("violations = %v, expected rule %q", violations, test.expected)
			}
		})
	}
}
