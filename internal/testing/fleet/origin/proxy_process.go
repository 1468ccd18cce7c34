package origin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

// shutdownDelay lets the workers end their flows before a proxy resets them.
const shutdownDelay = 2 * time.Second

// ProxyAssignment is the input of a proxy's process.
type ProxyAssignment struct {
	// ServerAddresses maps each address at which the proxy listens to the Server that gets its connections.
	ServerAddresses map[netip.AddrPort]netip.AddrPort
	// EndTime is the end of the run's last flow.
	EndTime time.Time
}

// ProxyResult is written by a proxy's process, once when it listens and once at its end.
type ProxyResult struct {
	DialFailureCount int
	// Error, unless empty, makes the run invalid.
	Error string
}

// RunProxy serves the ProxyAssignment in input. After its EndTime it waits up to ReportTimeout for the reports in transit.
func RunProxy(ctx context.Context, input io.Reader, output io.Writer) error {
	var assignment ProxyAssignment
	if err := json.NewDecoder(input).Decode(&assignment); err != nil {
		return fmt.Errorf("read the origin proxy's assignment: %w", err)
	}
	loop, err := netio.NewLoop(netio.LoopConfig{HasNoPeerTimeout: true})
	if err != nil {
		return err
	}
	proxy, encoder := NewProxy(loop), json.NewEncoder(output)
	for listenAddress, serverAddress := range assignment.ServerAddresses {
		if _, err = proxy.ForwardPort(listenAddress, serverAddress); err != nil {
			break
		}
	}
	if encodeError := encoder.Encode(proxy.buildResult(err)); err != nil || encodeError != nil {
		loop.Close()
		return errors.Join(err, encodeError)
	}
	ctx, cancel := context.WithDeadline(ctx, assignment.EndTime.Add(shutdownDelay+ReportTimeout))
	defer cancel()
	loop.Schedule(time.Until(assignment.EndTime)+shutdownDelay, func(now machine.Time) { proxy.Shutdown(now, cancel) })
	err = loop.Run(ctx)
	return encoder.Encode(proxy.buildResult(errors.Join(err, proxy.CheckDials())))
}

func (p *Proxy) buildResult(err error) ProxyResult {
	result := ProxyResult{DialFailureCount: p.DialFailureCount}
	if err != nil {
		result.Error = err.Error()
	}
	return result
}
