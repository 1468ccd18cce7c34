//go:build linux

package cost

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/proxy"
	"golang.org/x/sync/errgroup"

	"lirra.example/lirra"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/testing/payload"
)

const (
	flowRelayCount  = 8
	senderFlowCount = 1000
	// parallelFlowCount is the number of the sender's flows that download at one time.
	parallelFlowCount = 32
)

type dialFunc = func(network, address string) (net.Conn, error)

// openFlow returns both ends of a connection through dial. They close with the network.
func (n *network) openFlow(dial dialFunc) (application, origin net.Conn, err error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(loopbackAddress))
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if application, err = dial("tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	context.AfterFunc(n.lifetime, func() { application.Close() })
	_ = listener.SetDeadline(time.Now().Add(waitTimeout))
	if origin, err = listener.Accept(); err == nil {
		context.AfterFunc(n.lifetime, func() { origin.Close() })
	}
	return application, origin, err
}

func (n *network) dialSOCKS(network, address string) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", n.ProxyAddress.String(), nil, proxy.Direct)
	if err != nil {
		return nil, err
	}
	return dialer.Dial(network, address)
}

// dialHTTP discards bytes that follow the proxy's reply, so the origin must not send before it returns.
func (n *network) dialHTTP(_, address string) (net.Conn, error) {
	conn, err := net.Dial("tcp", n.ProxyAddress.String())
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.0\r\n\r\n", address)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the proxy answered CONNECT with %s", response.Status)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// transferPattern sends size bytes from writer to reader, or as many as arrive
// within duration, and returns the count that it has verified.
func transferPattern(writer, reader net.Conn, size uint64, duration time.Duration) (int64, error) {
	go func() {
		for unsent := (payload.Stream{Size: size}); unsent.Size > 0; {
			count, err := writer.Write(unsent.GetNextChunk())
			if unsent.SkipBytes(count); err != nil {
				return
			}
		}
	}()
	expected, endTime := payload.Stream{Size: size}, time.Now().Add(duration)
	_ = reader.SetReadDeadline(endTime.Add(waitTimeout))
	for buffer := make([]byte, min(size, payload.MaxChunkSize)); expected.Size > 0 && time.Now().Before(endTime); {
		count, err := reader.Read(buffer)
		if err := errors.Join(err, expected.VerifyBytes(buffer[:count])); err != nil {
			return 0, err
		}
	}
	return int64(expected.Offset), nil
}

// measureSingleFlows measures one flow per front end and direction, from its start. A new
// session first probes the rate of its link. The warm flows reuse the session of the first two.
func measureSingleFlows(ctx context.Context, config Config) (results []Result, err error) {
	err = runNetwork(ctx, config, config.LoopCount, flowRelayCount, func(network *network) error {
		dialer, err := lirra.NewDialer(ctx, lirra.Config{Invitation: network.Invitation})
		if err != nil {
			return err
		}
		defer dialer.Close()
		for _, frontEnd := range []struct {
			name string
			dial dialFunc
		}{{"SOCKS5", network.dialSOCKS}, {"HTTP CONNECT, warm,", network.dialHTTP}, {"SOCKS5, warm,", network.dialSOCKS}, {"Go dialer", dialer.Dial}} {
			for _, direction := range []string{"download", "upload"} {
				reader, writer, err := network.openFlow(frontEnd.dial)
				if err != nil {
					return err
				}
				if direction == "upload" {
					reader, writer = writer, reader
				}
				startTime := time.Now()
				byteCount, err := transferPattern(writer, reader, math.MaxInt64, config.Duration)
				rate := convertToGigabits(byteCount) / time.Since(startTime).Seconds()
				if err := errors.Join(err, reader.Close(), writer.Close()); err != nil {
					return fmt.Errorf("%s %s: %w", frontEnd.name, direction, err)
				}
				results = append(results, Result{frontEnd.name + " " + direction, rate, "Gbit/s", "at least 2"})
			}
		}
		return nil
	})
	return results, err
}

// measureSenderMemory keeps 1,000 SOCKS5 flows open, each after one response.
func measureSenderMemory(ctx context.Context, config Config) ([]Result, error) {
	var rssBytes float64
	err := runNetwork(ctx, config, config.LoopCount, flowRelayCount, func(network *network) (err error) {
		flows, ctx := errgroup.WithContext(ctx)
		flows.SetLimit(parallelFlowCount)
		for index := 0; index < senderFlowCount && ctx.Err() == nil; index++ {
			flows.Go(func() error {
				application, origin, err := network.openFlow(network.dialSOCKS)
				if err == nil {
					_, err = transferPattern(origin, application, responseSize, waitTimeout)
				}
				return err
			})
		}
		if err = errors.Join(flows.Wait(), network.sleep(0)); err == nil {
			rssBytes, err = network.findProcess(localnet.RoleSender).readRSSBytes()
		}
		return err
	})
	return []Result{{"RSS with 1,000 open flows", rssBytes / mebibyte, "MiB", "at most 40"}}, err
}
