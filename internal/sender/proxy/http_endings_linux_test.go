//go:build !portable

package proxy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/wire/udpframe"
)

func TestAbortedHTTPClientEndsItsFlow(t *testing.T) {
	server, user := startProxy(t, Config{})
	upload, _ := startExchange(t, server, "PUT URL/ HTTP/1.1\r\nHost: h\r\nContent-Length: 1000000000\r\n\r\n")
	fillConn(upload)
	upgrade, _ := startExchange(t, server, "GET URL/ HTTP/1.1\r\nHost: h\r\n"+upgradeHeaders)
	writeText(upgrade, "early")
	halfClosed, _ := startExchange(t, server, getRequest)
	_ = halfClosed.CloseWrite()
	url, originConns := startManualOrigin(t)
	pipeline := sendRequest(t, server, strings.Repeat("GET "+url+requestEnding, 2*maxPipelineDepth))
	checkBytes(t, <-originConns, strings.Repeat("GET /"+requestEnding, maxPipelineDepth))
	for _, conn := range []*net.TCPConn{upload, upgrade, halfClosed, pipeline} {
		_, _ = conn.SetLinger(0), conn.Close()
	}
	clienttest.WaitUntil(t, func() bool { return user.GetStatus().Destinations[0].FlowCount == 0 })
}

// startUnreadUpload half-closes after a body that the proxy has taken, and that exceeds the origin's receive buffer.
func startUnreadUpload(t *testing.T, server *Server) (application, origin *net.TCPConn, body string) {
	body = string(clienttest.GenerateBytes(160_000))
	// With a buffer that is limited after the handshake, Linux may drop a segment within its window, and then ignore the peer's window updates.
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 60_000) })
	}}
	listener := clienttest.RequireValue(config.Listen(t.Context(), "tcp4", clienttest.LoopbackAddress.String())).(*net.TCPListener)
	defer listener.Close()
	_ = listener.SetDeadline(time.Now().Add(clienttest.Timeout))
	ending := fmt.Sprintf("/ HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", len(body))
	application = sendRequest(t, server, "PUT http://"+listener.Addr().String()+ending)
	origin = clienttest.RequireValue(listener.AcceptTCP())
	t.Cleanup(func() { _ = origin.Close() })
	_ = origin.SetDeadline(time.Now().Add(clienttest.Timeout))
	checkBytes(t, origin, "PUT "+ending)
	writeText(application, body)
	_ = application.CloseWrite()
	clienttest.WaitUntil(t, func() bool { return !netio.HasUnacknowledgedBytes(application) })
	return application, origin, body
}

func TestHalfClosedHTTPClientGetsNoEOFBeforeDelivery(t *testing.T) {
	server, _ := startProxy(t, Config{})
	application, origin, _ := startUnreadUpload(t, server)
	writeText(origin, okResponse)
	_ = origin.CloseWrite()
	checkBytes(t, application, okResponse)
	_ = application.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if _, err := application.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read returned %v while the body was undelivered", err)
	}
	_ = application.SetReadDeadline(time.Now().Add(clienttest.Timeout))
	_ = origin.Close()
	checkReset(t, application)
}

func TestUploadOutlivesAnHTTPClientThatClosed(t *testing.T) {
	server, _ := startProxy(t, Config{})
	application, origin, body := startUnreadUpload(t, server)
	_ = application.Close()
	_, _ = io.WriteString(origin, "HTTP/1.1 200 OK\r\n\r\n"+strings.Repeat("x", 8<<20))
	if received, err := io.ReadAll(origin); err != nil || string(received) != body {
		t.Errorf("the origin received %d of %d bytes, error %v", len(received), len(body), err)
	}
}

// The kernel resets a closed socket whose bytes stay unacknowledged for some minutes.
func TestHTTPConnectionStaysOpenUntilItsResponseIsAcknowledged(t *testing.T) {
	server, user := startProxy(t, Config{DescriptorLimit: 2})
	application, origin := startExchange(t, server, getRequest)
	_, _ = application.SetReadBuffer(60_000), application.CloseWrite()
	response := "HTTP/1.1 200 OK\r\n\r\n" + strings.Repeat("x", 200_000)
	writeText(origin, response)
	_ = origin.Close()
	clienttest.WaitUntil(t, func() bool { return user.GetStatus().Counters.Transport.FinishedFlows == 1 })
	if time.Sleep(200 * time.Millisecond); server.ReserveDescriptor() {
		t.Fatal("the proxy has closed a socket with unacknowledged bytes")
	}
	checkBytes(t, application, response)
	clienttest.WaitUntil(t, server.ReserveDescriptor)
}

func TestAcceptedConnectionsNoticeADeadPeerAfterOneMinute(t *testing.T) {
	listener := clienttest.RequireValue(ListenTCP(clienttest.LoopbackAddress))
	defer listener.Close()
	defer clienttest.RequireValue(net.Dial("tcp", listener.Addr().String())).Close()
	conn := clienttest.RequireValue(listener.AcceptTCP())
	defer conn.Close()
	clienttest.RequireValue(0, clienttest.RequireValue(conn.SyscallConn()).Control(func(fd uintptr) {
		getOption := func(name int) int {
			return clienttest.RequireValue(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, name))
		}
		if seconds := getOption(unix.TCP_KEEPIDLE) + getOption(unix.TCP_KEEPCNT)*getOption(unix.TCP_KEEPINTVL); seconds != 60 {
			t.Errorf("keepalives end the connection after %d s, expected 60", seconds)
		}
	}))
}

func TestApplicationThatAskedTheProxyToCloseGetsEOF(t *testing.T) {
	server, _ := startProxy(t, Config{})
	url, originConns := startManualOrigin(t)
	application, origin := sendRequest(t, server, "GET "+url+" HTTP/1.1\r\nProxy-Connection: close\r\nHost: h\r\n\r\n"), <-originConns
	checkBytes(t, origin, "GET /"+requestEnding)
	writeText(origin, okResponse)
	clienttest.RequireValue(io.ReadAll(origin))
	_ = origin.Close()
	if response, err := io.ReadAll(application); err != nil || string(response) != okResponse {
		t.Errorf("received %q and error %v, expected the response and EOF", response, err)
	}
}

// A killed sender closes its sockets without having set any option on those that it has just accepted.
func TestAcceptedConnectionEndsWithResetByDefault(t *testing.T) {
	listener := clienttest.RequireValue(ListenTCP(clienttest.LoopbackAddress))
	defer listener.Close()
	application := clienttest.RequireValue(net.Dial("tcp", listener.Addr().String()))
	defer application.Close()
	_ = clienttest.RequireValue(listener.Accept()).Close()
	checkReset(t, application)
}

func TestDatagramThatWaitedInTheSocketIsDropped(t *testing.T) {
	server, user := startProxy(t, Config{})
	socket := clienttest.RequireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(clienttest.LoopbackAddress)))
	defer socket.Close()
	netio.EnableArrivalTimes(socket)
	address := convertAddress(socket.LocalAddr())
	// The kernel starts its timestamps asynchronously.
	clienttest.WaitUntil(t, func() bool {
		control := make([]byte, maxControlSize)
		clienttest.RequireValue(socket.WriteToUDPAddrPort([]byte{0}, address))
		readTime := time.Now()
		_, controlSize, _, _, _ := socket.ReadMsgUDPAddrPort([]byte{0}, control)
		arrivalTime, isKnown := netio.ParseArrivalTime(control[:controlSize])
		return isKnown && arrivalTime.Before(readTime.Add(-time.Microsecond))
	})
	clienttest.RequireValue(socket.WriteToUDPAddrPort(appendSOCKSAddress([]byte(datagramPrefix), server.GetAddress()), address))
	time.Sleep(client.MaxDatagramWait + 50*time.Millisecond)
	flows := clienttest.RequireValue(user.Associate(t.Context(), "", func(udpframe.Frame) {}))
	var reader sync.WaitGroup
	reader.Go(func() { (&association{server: server, socket: socket, clientIP: address.Addr()}).sendFrames(flows) })
	clienttest.WaitUntil(t, func() bool { return server.GetCounters().DroppedDatagrams == 1 })
	_ = socket.Close()
	reader.Wait()
	clienttest.WaitUntil(t, func() bool { return user.GetStatus().Destinations[0].FlowCount == 0 })
}

func TestPipelinedRequestsOutliveAnHTTPClientThatClosed(t *testing.T) {
	server, _ := startProxy(t, Config{})
	application, first := startExchange(t, server, getRequest)
	secondURL, secondConns := startManualOrigin(t)
	writeText(application, strings.Repeat("POST http://"+first.LocalAddr().String()+requestEnding, 2*maxPipelineDepth)+"POST "+secondURL+requestEnding)
	_ = application.Close()
	writeText(first, okResponse)
	checkBytes(t, first, strings.Repeat("POST /"+requestEnding, 2*maxPipelineDepth))
	clienttest.WaitUntil(t, func() bool { return len(secondConns) > 0 })
	checkBytes(t, <-secondConns, "POST /"+requestEnding)
}

func TestUnreadBodyDoesNotDelayTheNextOrigin(t *testing.T) {
	server, _ := startProxy(t, Config{})
	application, first := startExchange(t, server, "PUT URL/ HTTP/1.1\r\nHost: h\r\nContent-Length: 150000\r\n\r\n")
	_ = first.SetReadBuffer(60_000)
	writeText(application, strings.Repeat("x", 150_000))
	writeText(first, okResponse)
	checkBytes(t, application, okResponse)
	second := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		_, _ = io.ReadAll(conn)
		_, _ = io.WriteString(conn, okResponse)
	})
	writeText(application, "GET http://"+second.String()+requestEnding)
	_ = application.CloseWrite()
	checkBytes(t, application, okResponse)
	_ = first.Close()
	checkReset(t, application)
}

func TestLossAfterACloseWithUnreadOutputIsReported(t *testing.T) {
	server, user := startProxy(t, Config{})
	application, origin := startExchange(t, server, "PUT URL/ HTTP/1.1\r\nHost: h\r\nContent-Length: 1000000000\r\n\r\n")
	writeText(origin, "HTTP/1.1 100 Continue\r\n\r\n")
	checkBytes(t, application, "H")
	fillConn(application)
	_ = application.Close()
	clienttest.WaitUntil(t, func() bool { return len(user.GetStatus().BrokenFlows) == 1 })
}

func TestUploadToAClosedOriginEndsWithResetBehindItsUnreadResponse(t *testing.T) {
	server, user := startProxy(t, Config{})
	application, origin := startExchange(t, server, "PUT URL/ HTTP/1.1\r\nHost: h\r\nContent-Length: 1000000\r\n\r\n")
	_ = application.SetReadBuffer(60_000)
	writeText(origin, "HTTP/1.1 200 OK\r\n\r\n"+strings.Repeat("x", 200_000))
	_ = origin.Close()
	time.Sleep(500 * time.Millisecond) // The origin's EOF usually reaches the proxy.
	var writeError error
	clienttest.WaitUntil(t, func() bool {
		isBroken := len(user.GetStatus().BrokenFlows) == 1
		_, writeError = application.Write([]byte{0})
		return isBroken || writeError != nil
	})
	_ = application.CloseWrite()
	if _, err := io.ReadAll(application); err == nil && writeError == nil {
		t.Error("the application got EOF after a lost upload, expected a reset")
	}
}

func TestIdleCloseDoesNotWaitForAnUnreadBody(t *testing.T) {
	server, _ := startProxy(t, Config{})
	listener := clienttest.RequireValue(ListenTCP(clienttest.LoopbackAddress))
	server.address = convertAddress(listener.Addr())
	// This session's idle timeout follows its first response at once.
	server.startAccepting(listener, func(conn *applicationConn) {
		session := &httpSession{server: server, conn: conn}
		request := clienttest.RequireValue(session.readRequest())
		opened, unsentHead, err := server.connectUpstream(conn, &request)
		session.upstream = clienttest.RequireValue(opened, err)
		clienttest.RequireValue(0, session.forwardRequest(request, unsentHead))
		opened.waitForEvent(opened.latest.completed)
		session.finish(errIdle)
	})
	body := strings.Repeat("x", 150_000)
	application, origin := startExchange(t, server, "PUT URL/ HTTP/1.1\r\nHost: h\r\nContent-Length: 150000\r\n\r\n")
	_ = origin.SetReadBuffer(60_000)
	writeText(application, body)
	writeText(origin, okResponse)
	if response, err := io.ReadAll(application); err != nil || string(response) != okResponse {
		t.Fatalf("received %q and error %v, expected the response and EOF", response, err)
	}
	checkBytes(t, origin, body)
}
