package runner

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// ticksPerS is USER_HZ, the unit of a process's CPU times.
const ticksPerS = 100

// counterKey identifies a cumulative counter. id is that of a process or thread, or 0 for the machine.
type counterKey struct {
	name, field string
	id          int
}

type counterSample struct{ seconds, value float64 }

// counterSampler turns samples of cumulative counters into totals per phase. It is safe for concurrent use.
type counterSampler struct {
	mutex    sync.Mutex
	phases   []checker.RunPhase
	previous map[counterKey]counterSample
	totals   checker.PhaseTotals
}

func newCounterSampler(s *scenario.Scenario) *counterSampler {
	return &counterSampler{phases: checker.ListRunPhases(s), previous: map[counterKey]counterSample{}, totals: checker.PhaseTotals{}}
}

// addSample adds the counter's increase since its previous sample to the total called key.name.
func (c *counterSampler) addSample(key counterKey, seconds, value float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous, found := c.previous[key]; found && seconds > previous.seconds {
		c.totals.AddInterval(c.phases, key.name, scenario.Window{previous.seconds, seconds}, max(value-previous.value, 0))
	}
	c.previous[key] = counterSample{seconds, value}
}

// sampleMachine covers the cores that this process may use.
func (c *counterSampler) sampleMachine(seconds float64) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("read the CPU affinity: %w", err)
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return err
	}
	sums := map[string]float64{}
	for index, core := range stat.CPU {
		if allowed.IsSet(int(index)) {
			sums[checker.UsageBusy] += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
			sums[checker.UsageStolen] += core.Steal
			sums[checker.UsageDisk] += core.Iowait
			sums[checker.UsageIdle] += core.Idle
		}
	}
	if self, err := filesystem.Self(); err == nil {
		if snmp, _ := self.Snmp(); snmp.Udp.RcvbufErrors != nil && snmp.Udp.SndbufErrors != nil {
			sums[checker.UsageUDPDrops] = *snmp.Udp.RcvbufErrors + *snmp.Udp.SndbufErrors
		}
	}
	for name, sum := range sums {
		c.addSample(counterKey{name: name}, seconds, sum)
	}
	return nil
}

// sampleProcess skips a process that has exited.
func (c *counterSampler) sampleProcess(seconds float64, pid int, userName, systemName string) {
	stat, err := readProcessStat(pid)
	if err != nil {
		return
	}
	c.addSample(counterKey{userName, "user", pid}, seconds, float64(stat.UTime)/ticksPerS)
	c.addSample(counterKey{systemName, "system", pid}, seconds, float64(stat.STime)/ticksPerS)
	if userName == checker.UsageRunner {
		return
	}
	threads, _ := procfs.AllThreads(pid) // The process may have exited since.
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			c.addSample(counterKey{name: checker.UsageRunnable, id: thread.PID}, seconds, float64(times.WaitingNanoseconds)/1e9)
		}
	}
}

// newGatewaySampler returns a function that samples the status of node.
func (c *counterSampler) newGatewaySampler(node *operatorNode) func(ctx context.Context, seconds float64) {
	var previousS, downS, impairedS, saturatedS float64
	return func(ctx context.Context, seconds float64) {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		pid := node.GetServingPID()
		if status, err := node.GetStatus(ctx); err != nil || status.Gateway == nil {
			downS += seconds - previousS
		} else {
			counters := &status.Gateway.Transport
			c.addSample(counterKey{name: checker.UsageGatewaySentPackets, id: pid}, seconds, float64(counters.SentPackets))
			c.addSample(counterKey{name: checker.UsageGatewayLostPackets, id: pid}, seconds, float64(counters.LostPackets))
			c.addSample(counterKey{name: checker.UsageGatewayRefusedFlows, id: pid}, seconds, float64(counters.RefusedFlows))
			if status.Gateway.Impaired {
				impairedS += seconds - previousS
			}
			if status.Gateway.Saturated {
				saturatedS += seconds - previousS
			}
		}
		previousS = seconds
		for name, value := range map[string]float64{
			checker.UsageGatewaySeconds: seconds, checker.UsageGatewayDownSeconds: downS,
			checker.UsageGatewayImpairedSeconds: impairedS, checker.UsageGatewaySaturatedSeconds: saturatedS,
		} {
			c.addSample(counterKey{name: name, field: node.Name}, seconds, value)
		}
	}
}

// startUsageSampling samples this machine every second until stop is called, which records the totals.
// Each gateway has its own goroutine, so that a paused one delays neither the events nor the other samples.
func (r *machineRun) startUsageSampling(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	sampler, running := newCounterSampler(r.scenario), &sync.WaitGroup{}
	repeat := func(sample func(ctx context.Context, seconds float64)) {
		running.Go(func() {
			for delay := time.Until(r.StartTime); ; delay = time.Second - time.Since(r.StartTime)%time.Second {
				select {
				case <-ctx.Done():
					return
				case <-time.After(delay):
					sample(ctx, time.Since(r.StartTime).Seconds())
				}
			}
		})
	}
	var sampleError error
	sampleAll := func(_ context.Context, seconds float64) {
		if err := sampler.sampleMachine(seconds); err != nil {
			sampleError = err
		}
		r.sampleProcesses(sampler, seconds)
	}
	repeat(sampleAll)
	for _, node := range r.operator.nodes {
		if node.Role == localnet.RoleGateway {
			repeat(sampler.newGatewaySampler(node))
		}
	}
	return func() {
		cancel()
		running.Wait()
		if sampleAll(ctx, time.Since(r.StartTime).Seconds()); sampleError != nil {
			r.recorder.RecordInvalid("sample the CPU time: " + sampleError.Error())
		}
		r.recorder.RecordUsage(sampler.totals)
		r.recorder.RecordHostCPU(r.layout.formatHost(r.HostIndex), checker.ComputeCPUFraction(sampler.totals, 0), len(r.workers) > 0)
	}
}

func (r *machineRun) sampleProcesses(sampler *counterSampler, seconds float64) {
	sampler.sampleProcess(seconds, os.Getpid(), checker.UsageRunner, checker.UsageRunner)
	for _, proxy := range r.originProxies {
		sampler.sampleProcess(seconds, proxy.command.Process.Pid, checker.UsageRunner, checker.UsageRunner)
	}
	for _, w := range r.workers {
		sampler.sampleProcess(seconds, w.command.Process.Pid, checker.UsageWorkerUser, checker.UsageWorkerSystem)
	}
	for _, node := range r.operator.nodes {
		if node.Role == localnet.RoleGateway {
			sampler.sampleProcess(seconds, node.GetServingPID(), checker.UsageGatewayUser, checker.UsageGatewaySystem)
		} else {
			sampler.sampleProcess(seconds, node.GetPID(), checker.UsageDirectory, checker.UsageDirectory)
		}
	}
}
