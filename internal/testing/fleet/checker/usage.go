package checker

// The keys of Output.Usage that hold core-seconds.
const (
	// UsageGatewayUser is a gateway's computing, and UsageGatewaySystem its system calls, which are mostly those of its sockets.
	UsageGatewayUser   = "gateway_user"
	UsageGatewaySystem = "gateway_system"
	UsageDirectory     = "directory"
	UsageWorkerUser    = "worker_user"
	UsageWorkerSystem  = "worker_system"
	// UsageRunner includes the origin proxy.
	UsageRunner = "runner"
	// UsageBusy is the time in which the cores ran anything, the purposes above included.
	UsageBusy   = "busy"
	UsageDisk   = "disk"
	UsageStolen = "stolen"
	UsageIdle   = "idle"
	// UsageRunnable is the time for which threads of gateways, directories and workers waited for a core.
	UsageRunnable = "runnable"
)

// The other keys of Output.Usage. Those of gateways are sums over the machine's gateways.
const (
	UsageUDPDrops            = "udp_drops"
	UsageGatewaySentPackets  = "gateway_sent_packets"
	UsageGatewayLostPackets  = "gateway_lost_packets"
	UsageGatewayRefusedFlows = "gateway_refused_flows"
	// UsageGatewaySeconds includes UsageGatewayDownSeconds, in which a gateway did not answer a request for its status.
	UsageGatewaySeconds          = "gateway_seconds"
	UsageGatewayDownSeconds      = "gateway_down_seconds"
	UsageGatewaySaturatedSeconds = "gateway_saturated_seconds"
	UsageGatewayImpairedSeconds  = "gateway_impaired_seconds"
)

// RecordUsage adds totals to Output.Usage.
func (r *Recorder) RecordUsage(totals PhaseTotals) { mergePhaseTotals(&r.output.Usage, totals) }

// ComputeCoreSeconds returns the time of all cores in the phase at phaseIndex.
func ComputeCoreSeconds(usage PhaseTotals, phaseIndex int) (sum float64) {
	for _, name := range []string{UsageBusy, UsageStolen, UsageDisk, UsageIdle} {
		sum += usage.GetTotal(name, phaseIndex)
	}
	return sum
}

// ComputeCPUFraction returns the share of that time that was busy or stolen, or 0 without samples.
func ComputeCPUFraction(usage PhaseTotals, phaseIndex int) float64 {
	if usedSeconds := usage.GetTotal(UsageBusy, phaseIndex) + usage.GetTotal(UsageStolen, phaseIndex); usedSeconds > 0 {
		return usedSeconds / ComputeCoreSeconds(usage, phaseIndex)
	}
	return 0
}

// RecordHostCPU records a host's mean CPU use as a fraction of its cores. Only a host with workers can invalidate the run.
func (r *Recorder) RecordHostCPU(host string, meanFraction float64, hasWorkers bool) {
	if r.output.HostCPU[host] = meanFraction; hasWorkers {
		r.output.WorkerHostCPU[host] = meanFraction
	}
}
