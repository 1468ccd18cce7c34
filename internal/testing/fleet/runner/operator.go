package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/testing/fleet/policy"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/link"
)

// operatorNode is a gateway or directory on this machine.
type operatorNode struct {
	*localnet.Node
	// index counts the nodes of one role on all machines.
	index int
	gate  directoryGate
	// These count the events in effect.
	killCount, pauseCount int
	isCrashReported       bool
}

// operatorNodes runs this machine's gateways and directories.
type operatorNodes struct {
	run            *machineRun
	stateDirectory string
	network        *localnet.Network
	nodes          []*operatorNode
	profiling      sync.WaitGroup
}

// findExecutable falls back to the running program, which contains the node commands.
func (o *operatorNodes) findExecutable(ctx context.Context) (string, error) {
	if o.run.LirraPath != "" {
		return o.run.LirraPath, nil
	}
	if policy.Policy(o.run.Policy) == policy.RelayAck {
		return os.Executable() // A production gateway lacks its part of that policy.
	}
	if path, err := localnet.FindExecutable(ctx, o.stateDirectory); err == nil {
		return path, nil
	}
	return os.Executable()
}

func listAddresses(placements []nodePlacement) []netip.AddrPort {
	addresses := make([]netip.AddrPort, len(placements))
	for index, placement := range placements {
		addresses[index] = placement.address
	}
	return addresses
}

func (o *operatorNodes) startNodes(ctx context.Context) (err error) {
	r := o.run
	if o.stateDirectory, err = os.MkdirTemp("", "lirra-fleet-"); err != nil {
		return err
	}
	executable, err := o.findExecutable(ctx)
	if err != nil {
		return err
	}
	o.network, err = localnet.Provision(localnet.Plan{
		Executable: executable, StateDirectory: o.stateDirectory,
		Random:           rand.NewChaCha8(population.DeriveSeed(r.scenario, "operator keys")),
		GatewayAddresses: listAddresses(r.layout.gateways), DirectoryAddresses: listAddresses(r.layout.directories),
	})
	if err != nil {
		return err
	}
	o.addFieldConditions()
	for index, placement := range r.layout.directories {
		if placement.hostIndex == r.HostIndex && err == nil {
			err = o.startNode(ctx, localnet.RoleDirectory, index, placement, nil)
		}
	}
	for index, placement := range r.layout.gateways {
		if placement.hostIndex == r.HostIndex && err == nil {
			err = o.startNode(ctx, localnet.RoleGateway, index, placement, o.listGatewayFlags(index))
		}
	}
	return err
}

// addFieldConditions adds the gateways' regions and all IPv6 addresses to the manifest.
func (o *operatorNodes) addFieldConditions() {
	s, manifest := o.run.scenario, o.network.Manifest
	addIPv6 := func(addresses *[]netip.AddrPort) {
		if first := (*addresses)[0]; s.HasIPv6() {
			*addresses = append(*addresses, netip.AddrPortFrom(link.GetIPv6Address(first.Addr()), first.Port()))
		}
	}
	for index := range manifest.Gateways {
		manifest.Gateways[index].Region = s.GetRegionName(o.run.layout.regions.Gateways[index])
		addIPv6(&manifest.Gateways[index].Addresses)
	}
	for index := range manifest.Directories {
		addIPv6(&manifest.Directories[index].Addresses)
	}
}

func (o *operatorNodes) listGatewayFlags(index int) []string {
	r := o.run
	var originPrefixes []string
	for _, hostIndex := range r.layout.listWorkerHosts() {
		originPrefixes = append(originPrefixes, r.layout.hosts[hostIndex].Address.String()+"/32")
	}
	if r.UsesOriginProxy {
		originPrefixes = []string{originProxyPrefix}
	}
	egressSource := r.layout.hosts[r.HostIndex].Address
	if egressSource.IsLoopback() {
		egressSource = netip.AddrFrom4([4]byte{127, 251, byte(index >> 8), byte(index)})
	}
	return localnet.OverrideArguments([]string{
		fmt.Sprint("--loops=", r.GatewayLoopCount),
		fmt.Sprint("--egress-source=", egressSource),
		"--egress-allow=" + strings.Join(originPrefixes, ","),
		fmt.Sprint("--separate-addresses=", r.HostsPath != ""),
	}, r.GatewayArguments...)
}

func (o *operatorNodes) startNode(ctx context.Context, role localnet.Role, index int, placement nodePlacement, flags []string) error {
	if o.run.scenario.HasIPv6() {
		flags = append(flags, fmt.Sprint("--listen=[::]:", placement.address.Port()))
	}
	created, err := o.network.NewNode(role, index, flags...)
	if err != nil {
		return err
	}
	node := &operatorNode{Node: created, index: index}
	node.LogPath = o.run.getLogPath(node.Name + ".log")
	o.nodes = append(o.nodes, node)
	if err := o.writeManifest(ctx, node); err != nil {
		return fmt.Errorf("write the manifest of %s: %w", node.Name, err)
	}
	return node.Start(ctx)
}

// insertGate returns the directories' entries with the addresses of a gateway's gate.
func (o *operatorNodes) insertGate(ctx context.Context, node *operatorNode) ([]identity.DirectoryEntry, error) {
	entries, regions := slices.Clone(o.network.Manifest.Directories), &o.run.layout.regions
	for index := range entries {
		delay := o.run.scenario.GetRegionRTT(regions.Gateways[node.index], regions.Directories[index]) / 2
		address, err := node.gate.forwardPort(ctx, o.run.privateAddress, entries[index].Addresses[0], delay)
		if err != nil {
			return nil, err
		}
		entries[index].Addresses = []netip.AddrPort{address}
	}
	return entries, nil
}

func (o *operatorNodes) writeManifest(ctx context.Context, node *operatorNode) (err error) {
	s, manifest := o.run.scenario, *o.network.Manifest
	if node.Role == localnet.RoleGateway && (len(s.Regions) > 1 || slices.ContainsFunc(s.Events, isPartition)) {
		if manifest.Directories, err = o.insertGate(ctx, node); err != nil {
			return err
		}
	}
	signed, err := identity.SignManifest(manifest, o.network.RootKey)
	return errors.Join(err, identity.WriteFileAtomically(filepath.Join(node.StateDirectory, identity.ManifestFileName), signed))
}

func (o *operatorNodes) stopNodes() {
	for _, node := range slices.Backward(o.nodes) {
		node.Kill()
	}
	o.profiling.Wait()
	_ = os.RemoveAll(o.stateDirectory) // It holds only keys derived from the seed.
}

func (o *operatorNodes) listPIDs() []int {
	var pids []int
	for _, node := range o.nodes {
		if pid := node.GetServingPID(); pid != 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// reportCrashes leaves the run valid, because a crash is a fault of the system under test.
func (o *operatorNodes) reportCrashes(seconds float64) {
	for _, node := range o.nodes {
		if node.killCount == 0 && !node.isCrashReported && (node.GetPID() == 0 || node.HasCrashed()) {
			node.isCrashReported = true
			o.run.recorder.RecordCrash(seconds, fmt.Sprintf("%s has:\n%s", node.LogPath, readFailureLog(node.LogPath)))
			o.run.printMessage("warning: %s exited before second %.0f without an event: %v", node.Name, seconds, node.GetExitError())
		}
	}
}
