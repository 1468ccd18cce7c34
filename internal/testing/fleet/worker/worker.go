// Package worker is the process that runs one population and its origin on real sockets.
package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"runtime/pprof"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/netqueue"
	"lirra.example/lirra/internal/testing/fleet/origin"
	"lirra.example/lirra/internal/testing/fleet/policy"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/link"
)

// progressPhaseS makes each progress report arrive shortly before the parent prints a line.
const progressPhaseS = 0.9

const checkPollInterval = 50 * time.Millisecond

type worker struct {
	Assignment
	loop       *netio.Loop
	startTime  machine.Time
	recorder   *checker.Recorder
	population *population.Population
	encoder    *json.Encoder
	stop       context.CancelCauseFunc
	// router is nil unless the scenario has rate limits.
	router *netqueue.Router
}

// Run reads an Assignment from input, runs it and writes Reports to output. The
// parent kills the process after the last report. Run returns only on failure,
// which includes the end of input, so a worker never outlives its parent.
func Run(ctx context.Context, input io.Reader, output io.Writer) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	w := &worker{encoder: json.NewEncoder(output), stop: stop}
	decoder := json.NewDecoder(input)
	err := decoder.Decode(&w.Assignment)
	if err != nil {
		return fmt.Errorf("read the assignment: %w", err)
	}
	if w.loop, err = netio.NewLoop(netio.LoopConfig{CoalesceInterval: link.CoalesceInterval, HasNoPeerTimeout: w.OriginProxyAddress.IsValid()}); err != nil {
		return err
	}
	defer w.loop.Close()
	netio.ReserveProcessors(1)
	if err := w.startPopulation(); err != nil {
		return err
	}
	w.scheduleReports()
	go w.readSelections(decoder)
	if err := w.loop.Run(ctx); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func (w *worker) startPopulation() error {
	selectedPolicy, err := policy.Parse(w.Policy)
	if err != nil {
		return err
	}
	w.startTime = netio.Now().Add(time.Until(w.StartTime))
	w.recorder = checker.NewRecorder(w.Scenario, w.startTime)
	originEndpoint := w.loop.NewEndpoint()
	server := origin.NewServer(originEndpoint, w.recorder)
	w.recorder.UsesOriginProxy = w.OriginProxyAddress.IsValid()
	originEndpoint.Start(server)
	listener, err := w.loop.ListenTCP(netip.AddrPortFrom(w.MachineAddress, w.OriginProxyAddress.Port()), server.Accept)
	if err != nil {
		return fmt.Errorf("start the origin at %s: %w", w.MachineAddress, err)
	}
	server.AcceptPending = listener.AcceptPending
	var addresses population.Addresses = population.LoopbackAddresses{Scenario: w.Scenario}
	if w.SharesAddress {
		addresses = population.SharedAddress(w.MachineAddress)
	}
	network, err := w.addQueues(link.NewNetwork(w.loop, netio.Now, func(address netip.AddrPort) (*netio.Endpoint, error) {
		return w.loop.ListenUDP(address, netio.ListenConfig{})
	}))
	if err != nil {
		return err
	}
	w.population = population.Start(population.Config{
		Scenario: w.Scenario, Policy: selectedPolicy, Partition: w.Partition, StartTime: w.startTime, WarmUp: w.WarmUp,
		Network: network, Addresses: addresses, Manifest: w.Manifest, RootKey: w.RootKey, SocketLimit: w.SocketLimit,
		Recorder: w.recorder, Origin: server, OriginAddress: cmp.Or(w.OriginProxyAddress, listener.GetLocalAddress()),
		NewDirectory: w.newDirectory, StartProxy: w.startProxy, OperatorRegions: w.OperatorRegions, Senders: w.Senders,
	})
	return nil
}

func (w *worker) scheduleAt(seconds float64, callback func(now machine.Time)) {
	w.loop.Schedule(w.startTime.Add(scenario.ConvertSeconds(seconds)).Sub(netio.Now()), callback)
}

func (w *worker) scheduleReports() {
	w.scheduleProgress(progressPhaseS)
	for eventIndex := range w.Scenario.Events {
		if event := &w.Scenario.Events[eventIndex]; population.NeedsRanking(event) {
			w.scheduleAt(event.AtS, func(machine.Time) {
				w.sendReport(Report{Ranking: &Ranking{eventIndex, w.population.ListTraffic(eventIndex)}})
			})
		}
	}
	if w.ProfilePath != "" {
		w.scheduleAt(w.Scenario.Run.MeasureStartS, func(machine.Time) { go w.writeProfile() })
	}
	w.scheduleAt(w.Scenario.Run.DrainEndS, func(now machine.Time) {
		w.population.Stop(now)
		population.VisitCounters("worker", w.loop.GetCounters(), w.recorder.AddDiagnostic)
		if w.router != nil {
			w.router.VisitCounters(w.recorder.AddDiagnostic)
		}
		pprof.StopCPUProfile()
		w.sendOutputWhenChecked(now)
	})
}

// sendOutputWhenChecked waits for the origin proxy's last reports.
func (w *worker) sendOutputWhenChecked(now machine.Time) {
	if w.population.HasPendingChecks() {
		w.loop.Schedule(checkPollInterval, w.sendOutputWhenChecked)
		return
	}
	w.population.Finish(now)
	w.sendReport(Report{Output: w.recorder.Finish()})
}

func (w *worker) scheduleProgress(seconds float64) {
	if seconds >= w.Scenario.Run.DrainEndS {
		return
	}
	w.scheduleAt(seconds, func(machine.Time) {
		w.sendReport(Report{Progress: new(w.recorder.GetProgress())})
		w.scheduleProgress(seconds + 1)
	})
}

func (w *worker) sendReport(report Report) {
	if err := w.encoder.Encode(report); err != nil {
		w.stop(fmt.Errorf("write a report: %w", err))
	}
}

func (w *worker) readSelections(decoder *json.Decoder) {
	for {
		var selection Selection
		if err := decoder.Decode(&selection); err != nil {
			w.stop(fmt.Errorf("read from the parent process: %w", err))
			return
		}
		w.loop.Post(func(now machine.Time) { w.population.ApplyEvent(now, selection.EventIndex, selection.Indexes) })
	}
}

// writeProfile runs outside the event loop, because stopping a profile blocks.
func (w *worker) writeProfile() {
	file, err := os.Create(w.ProfilePath)
	if err == nil {
		err = pprof.StartCPUProfile(file)
		time.Sleep(scenario.ConvertSeconds(w.Scenario.Run.GetMeasurementWindow().GetSeconds()))
		pprof.StopCPUProfile()
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		w.stop(fmt.Errorf("write the CPU profile: %w", err))
	}
}
