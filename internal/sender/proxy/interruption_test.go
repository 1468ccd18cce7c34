package proxy

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/client/clienttest"
)

func TestInterruptedSharedFlowEndsAndReportsItsLoss(t *testing.T) {
	server, user := startProxy(t, Config{})
	path := filepath.Join(t.TempDir(), "s")
	server.ShareSession(clienttest.RequireValue(net.Listen("unix", path)), "")
	for expectedBrokenCount, inputSize := range []int{0, 64 << 20} {
		ctx, cancel := context.WithCancel(t.Context())
		target := startTarget(t, func(origin *net.TCPConn) {
			_, _ = origin.Read(make([]byte, 1))
			time.AfterFunc(300*time.Millisecond, cancel)
			<-t.Context().Done()
		})
		_ = RelaySharedStreams(ctx, path, "", target, bytes.NewReader(make([]byte, inputSize)), &outputBuffer{})
		clienttest.WaitUntil(t, func() bool { return user.GetStatus().Destinations[0].FlowCount == 0 })
		if count := len(user.GetStatus().BrokenFlows); count != expectedBrokenCount {
			t.Errorf("%d flows are listed as broken after an input of %d bytes, expected %d", count, inputSize, expectedBrokenCount)
		}
	}
}

func TestInterruptedStreamsReportUndeliveredInput(t *testing.T) {
	t.Parallel()
	user := clienttest.StartClient(t)
	ctx, cancel := context.WithCancel(t.Context())
	target := startTarget(t, func(origin *net.TCPConn) {
		_, _ = origin.Read(make([]byte, 1))
		time.AfterFunc(300*time.Millisecond, cancel)
		<-t.Context().Done()
	})
	_ = RelayStreams(ctx, user.Opener, target, bytes.NewReader(make([]byte, 64<<20)), &outputBuffer{})
	clienttest.WaitUntil(t, func() bool { return len(user.GetStatus().BrokenFlows) == 1 })
}

// The gateway stops before it answers, so the sender cannot know whether the origin has the bytes that went with the open.
func TestUnansweredOpenWithEarlyDataGetsNoRefusal(t *testing.T) {
	t.Parallel()
	origin := clienttest.StartOrigin(t, clienttest.EchoBytes)
	var user *client.Client
	var server *Server
	t.Run("with the network", func(networkTest *testing.T) {
		user = clienttest.RequireValue(client.Start(t.Context(), client.Config{Invitation: clienttest.StartNetwork(networkTest), ListenAddress: clienttest.LoopbackAddress}))
		server = clienttest.RequireValue(Listen(clienttest.LoopbackAddress, user.Opener, Config{}))
		checkExchange(t, server, "CONNECT "+origin.String()+requestEnding, connectReply)
	})
	defer user.Close()
	defer server.Close()
	conns := []net.Conn{sendRequest(t, server, "GET http://"+origin.String()+requestEnding)}
	for request := range buildTunnelHandshakes(origin) {
		conns = append(conns, sendRequest(t, server, request+"data"))
	}
	var refusalCount uint64
	for _, conn := range conns {
		if _, err := io.ReadAll(conn); err == nil {
			refusalCount++
		}
	}
	// On a starved host the sender may notice the outage first. It then sends nothing, and refuses.
	if expected := user.GetStatus().Counters.Transport.RefusedFlows; refusalCount != expected {
		t.Errorf("%d clients got a refusal and EOF, expected %d", refusalCount, expected)
	}
}

// writeUntilFailure sends the error of its last write to failures.
func writeUntilFailure(output io.Writer, failures chan<- error) {
	for data := make([]byte, 1000); ; time.Sleep(time.Millisecond) {
		if _, err := output.Write(data); err != nil {
			failures <- err
			return
		}
	}
}

func TestFailureReachesAWriterThatDoesNotRead(t *testing.T) {
	server, user := startProxy(t, Config{})
	target := startTarget(t, func(origin *net.TCPConn) {
		_ = origin.SetWriteDeadline(time.Now().Add(2 * time.Second))
		_, _ = origin.Write(append([]byte("HTTP/1.1 200 OK\r\n\r\n"), make([]byte, 32<<20)...))
		_ = origin.SetLinger(0)
	})
	path, failures := filepath.Join(t.TempDir(), "s"), make(chan error, 3)
	server.ShareSession(clienttest.RequireValue(net.Listen("unix", path)), "")
	reader, output := io.Pipe()
	defer reader.Close()
	go func() { failures <- RelayStreams(t.Context(), user.Opener, target, rand.Reader, output) }()
	go func() { failures <- RelaySharedStreams(t.Context(), path, "", target, rand.Reader, output) }()
	application := sendRequest(t, server, "PUT http://"+target.String()+" HTTP/1.1\r\nContent-Length: 1000000000\r\n\r\n")
	_ = application.SetDeadline(time.Time{})
	go writeUntilFailure(application, failures)
	clienttest.WaitUntil(t, func() bool { return len(failures) == cap(failures) })
	for range cap(failures) {
		if <-failures == nil {
			t.Error("a broken flow ended without an error")
		}
	}
}

func TestCloseDoesNotWaitForABlockedUpload(t *testing.T) {
	server, _ := startProxy(t, Config{})
	application, origin := startExchange(t, server, "PUT URL/ HTTP/1.1\r\nHost: h\r\nConnection: close\r\nContent-Length: 1000000000\r\n\r\n")
	writeText(origin, okResponse)
	checkBytes(t, application, okResponse)
	fillConn(application)
	closed := make(chan struct{})
	go func() {
		server.Close()
		close(closed)
	}()
	clienttest.WaitUntil(t, func() bool { return isClosed(closed) })
}

func TestCloseGivesAWaitingRequestNoFalseStatus(t *testing.T) {
	server, _ := startProxy(t, Config{})
	url, originConns := startManualOrigin(t)
	var conns []net.Conn
	for range 50 {
		conns = append(conns, sendRequest(t, server, "GET "+strings.Replace(url, "http", "https", 1)+requestEnding))
		<-originConns
	}
	server.Close()
	for _, conn := range conns {
		checkResetWithoutBytes(t, conn)
	}
}

func TestIdleOriginsCloseDoesNotDropTheNextRequest(t *testing.T) {
	server, _ := startProxy(t, Config{})
	serveOnce := func(conn *net.TCPConn) {
		_, _ = http.ReadRequest(bufio.NewReader(conn))
		_, _ = io.WriteString(conn, okResponse)
	}
	first, second := clienttest.StartOrigin(t, serveOnce), clienttest.StartOrigin(t, serveOnce)
	// On a starved host, an attempt may outlast idleCloseDelay.
	clienttest.WaitUntil(t, func() bool {
		application := sendRequest(t, server, "")
		for _, origin := range []netip.AddrPort{first, second, first} {
			_, _ = io.WriteString(application, "POST http://"+origin.String()+requestEnding)
			if _, err := io.ReadFull(application, []byte(okResponse)); err != nil {
				return false
			}
			time.Sleep(100 * time.Millisecond)
		}
		return true
	})
}

// fillConn writes until conn has taken nothing for 300 ms.
func fillConn(conn net.Conn) {
	for data, err := make([]byte, 32<<10), error(nil); err == nil; {
		_ = conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		_, err = conn.Write(data)
	}
}

func TestResetAfterTheOriginsEOFFailsStreamsOnlyWithFurtherInput(t *testing.T) {
	t.Parallel()
	user := clienttest.StartClient(t)
	for _, laterInput := range []string{"", "data"} {
		input, inputWriter := io.Pipe()
		outputReader, output := io.Pipe()
		target := startTarget(t, func(origin *net.TCPConn) {
			_ = origin.CloseWrite()
			_, _ = io.ReadAll(outputReader)
			_ = origin.SetLinger(0)
		})
		resetCount, results := user.GetStatus().Counters.Transport.ResetFlows, make(chan error, 1)
		go func() { results <- RelayStreams(t.Context(), user.Opener, target, input, output) }()
		clienttest.WaitUntil(t, func() bool { return user.GetStatus().Counters.Transport.ResetFlows > resetCount })
		go func() {
			_, _ = io.Copy(inputWriter, strings.NewReader(laterInput))
			_ = inputWriter.Close()
		}()
		if err := <-results; (err == nil) != (laterInput == "") {
			t.Errorf("the input %q after the reset gave the error %v", laterInput, err)
		}
	}
}

func TestCompleteOutputSurvivesFailedInput(t *testing.T) {
	server, user := startProxy(t, Config{})
	path, data := filepath.Join(t.TempDir(), "s"), clienttest.GenerateBytes(200_000)
	server.ShareSession(clienttest.RequireValue(net.Listen("unix", path)), "")
	target := startTarget(t, func(origin *net.TCPConn) { _, _ = origin.Write(data) })
	for index, isShared := range []bool{false, true} {
		input, inputWriter := io.Pipe()
		outputReader, output := io.Pipe()
		results := make(chan error, 1)
		go func() {
			defer output.CloseWithError(io.ErrUnexpectedEOF)
			if isShared {
				results <- RelaySharedStreams(t.Context(), path, "", target, input, output)
			} else {
				results <- RelayStreams(t.Context(), user.Opener, target, input, output)
			}
			_ = input.Close()
		}()
		clienttest.WaitUntil(t, func() bool { return user.GetStatus().Counters.Transport.ReceivedBytes >= uint64((index+1)*len(data)) })
		time.Sleep(2 * failureFlushTimeout)
		clienttest.WaitUntil(t, func() bool {
			_, _ = inputWriter.Write([]byte{0})
			return len(user.GetStatus().BrokenFlows) > index
		})
		_, _ = inputWriter.Write([]byte{0})
		time.Sleep(3 * failureFlushTimeout)
		if received, err := io.ReadAll(outputReader); err != nil || !bytes.Equal(received, data) || <-results == nil {
			t.Errorf("shared %t: received %d of %d bytes with error %v, or the lost input is not reported", isShared, len(received), len(data), err)
		}
	}
}

func TestDiscardedResponsesAreBounded(t *testing.T) {
	abandoned, markAbandoned := newEvent()
	markAbandoned()
	count, err := io.CopyN(responseWriter{upstream: &upstream{abandoned: abandoned}}, bytes.NewReader(make([]byte, 64<<20)), 64<<20)
	if err == nil || count > 32<<20 {
		t.Errorf("discarded %d bytes with error %v, expected an error after 32 MiB", count, err)
	}
}

func TestSlowInputIsDiscardedForLessThanTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, inputWriter := io.Pipe()
		defer input.Close()
		go func() {
			defer inputWriter.Close()
			for range 9 {
				time.Sleep(time.Second)
				_, _ = inputWriter.Write([]byte{0})
			}
		}()
		if discardInput(input, maxDiscardedInputSize) {
			t.Error("the writer got no error in 9 s")
		}
		_, _ = io.Copy(io.Discard, input)
	})
}

func TestOriginThatAnnouncesItsCloseGetsEOF(t *testing.T) {
	server, _ := startProxy(t, Config{})
	application, origin := startExchange(t, server, closeRequest)
	const response = "HTTP/1.1 204 OK\r\nConnection: close\r\n\r\n"
	writeText(origin, response)
	checkBytes(t, application, response)
	if _, err := io.ReadAll(origin); err != nil {
		t.Errorf("the origin's read returned %v, expected EOF", err)
	}
}
