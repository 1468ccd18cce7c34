package audit

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

// flowTimeout exceeds maxPlanDelay plus a stall, and the longest random plan plus idleOutageLimit.
const flowTimeout = 90 * time.Second

// Client generates open-loop load through a proxy.
type Client struct {
	// Name is the host by which a fault refers to the client's sender.
	Name string
	// Without a Proxy, the client connects to Origin through a TUN device.
	Proxy, Origin  netip.AddrPort
	FlowsPerSecond float64
	Recorder       *Recorder
	// UsesHTTP opens the flows with an odd ID by HTTP CONNECT instead of SOCKS5.
	UsesHTTP bool
}

func drawPlan() Plan {
	plan := Plan{ID: FlowID(rand.Uint64()), UploadBytes: rand.Int64N(600), DownloadBytes: rand.Int64N(80_000)}
	switch rand.IntN(20) {
	case 0:
		plan.DownloadBytes = rand.Int64N(2_000_000)
	case 1, 2:
		plan.UploadBytes, plan.RespondsAfterEOF = rand.Int64N(400_000), true
	case 3, 4:
		plan.UploadBytes, plan.DownloadBytes, plan.IsPaced = 40_000, 40_000, true
	case 5, 6:
		plan.ResponseDelay = rand.N(8 * time.Second)
	case 7, 8, 9:
		// Only Lirra can keep this early FIN from overtaking the upload.
		plan.UploadBytes, plan.DownloadBytes, plan.ResponseDelay = maxBufferedUploadBytes, 0, 50*time.Millisecond
	case 10:
		plan.EndsWithReset = true
	}
	return plan
}

// Run starts flows until ctx ends, and then waits for the open ones.
func (c Client) Run(ctx context.Context) {
	var flows sync.WaitGroup
	defer flows.Wait()
	for next := time.Now(); ; {
		next = next.Add(time.Duration(rand.ExpFloat64() / c.FlowsPerSecond * float64(time.Second)))
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(next)):
			flows.Go(func() { c.runFlow(drawPlan()) })
		}
	}
}

// RunPlans runs one flow per plan, all at once and with random IDs.
func (c Client) RunPlans(plans []Plan) {
	var flows sync.WaitGroup
	for _, plan := range plans {
		plan.ID = FlowID(rand.Uint64())
		flows.Go(func() { c.runFlow(plan) })
	}
	flows.Wait()
}

func (c Client) runFlow(plan Plan) {
	record := &Record{Plan: plan, Client: c.Name, StartTime: GetTime()}
	c.Recorder.appendRecord(record)
	defer c.Recorder.appendRecord(record)
	conn, err := (&net.Dialer{Timeout: flowTimeout}).DialTCP(context.Background(), "tcp", netip.AddrPort{}, cmp.Or(c.Proxy, c.Origin))
	if err == nil {
		defer conn.Close()
		// Without a zero linger time, the kernel of a killed client sends a FIN, which the origin records as a truncation.
		_ = conn.SetLinger(0)
		defer func() { _ = conn.SetLinger(-1) }()
		_ = conn.SetDeadline(time.Now().Add(flowTimeout))
		switch {
		case !c.Proxy.IsValid():
		case c.UsesHTTP && plan.ID%2 == 1:
			record.Reply, err = requestHTTPConnect(conn, c.Origin)
		default:
			record.Reply, err = requestSOCKSConnect(conn, c.Origin)
		}
	} else if !c.Proxy.IsValid() {
		record.Reply = replyOverloaded // A failed connect does not tell its cause.
	}
	if err != nil {
		record.Outcome, record.Error, record.EndTime = OutcomeRefused, err.Error(), GetTime()
		return
	}
	record.ConnectTime = GetTime()
	if err := binary.Write(conn, binary.BigEndian, plan); err != nil {
		record.Outcome, record.Error, record.EndTime = OutcomeReset, err.Error(), GetTime()
		return
	}
	record.exchangeContent(conn)
}

// requestHTTPConnect returns replyOverloaded for each status that the user guide pairs with that SOCKS5 code.
func requestHTTPConnect(conn net.Conn, origin netip.AddrPort) (byte, error) {
	if _, err := fmt.Fprintf(conn, "CONNECT %v HTTP/1.1\r\nHost: %[1]v\r\n\r\n", origin); err != nil {
		return 0, err
	}
	// The origin sends nothing before it has the plan, so the reader buffers no byte of the flow.
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // The body is the flow.
	if err != nil || response.StatusCode == http.StatusOK {
		return 0, err
	}
	err = fmt.Errorf("HTTP status %d", response.StatusCode)
	if response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests {
		return replyOverloaded, err
	}
	return 0, err
}

// requestSOCKSConnect performs a SOCKS5 CONNECT without authentication and returns the reply code.
func requestSOCKSConnect(conn net.Conn, origin netip.AddrPort) (byte, error) {
	const version, connect, typeIPv4, typeIPv6 = 5, 1, 1, 4
	request := []byte{version, connect, 0, typeIPv4}
	if origin.Addr().Is6() {
		request[3] = typeIPv6
	}
	request = binary.BigEndian.AppendUint16(append(request, origin.Addr().AsSlice()...), origin.Port())
	var reply [12]byte
	if err := exchangeMessage(conn, []byte{version, 1, 0}, reply[:2]); err != nil {
		return 0, err
	}
	if err := exchangeMessage(conn, request, reply[:10]); err != nil || reply[3] != typeIPv6 {
		return reply[1], err
	}
	_, err := io.ReadFull(conn, reply[:net.IPv6len-net.IPv4len])
	return 0, err
}

func exchangeMessage(conn net.Conn, request, reply []byte) error {
	if _, err := conn.Write(request); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, reply); err != nil || reply[1] == 0 {
		return err
	}
	return fmt.Errorf("SOCKS5 reply %d", reply[1])
}
