//go:build linux

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/sender/window"
	"lirra.example/lirra/internal/wire"
)

// clusterSize holds the arguments of `lirra up`.
type clusterSize struct {
	relayCount int
	relayRate  wire.Rate
}

type node struct {
	localnet.NodeDescription
	// process holds a pidfd, so a signal cannot reach a process that reuses the PID.
	process *os.Process
}

// cluster is a running `lirra up`, controlled through cluster.json, signals and admin ports.
type cluster struct {
	*trial
	supervisor                     *process
	proxyAddress                   netip.AddrPort
	sender, gateway, directoryNode node
	relaysByID                     map[string]node
}

func startCluster(ctx context.Context, trial *trial, size clusterSize) (*cluster, error) {
	command := exec.Command(trial.executable, "up", "--state-dir", trial.directory, "--listen", loopbackAddress.String(),
		"--relays", strconv.Itoa(size.relayCount), "--relay-rate", fmt.Sprintf("%dB/s", size.relayRate))
	supervisor, err := startProcess(command, filepath.Join(trial.directory, "up.log"))
	if err != nil {
		return nil, err
	}
	c := &cluster{trial: trial, supervisor: supervisor, relaysByID: map[string]node{}}
	if err := supervisor.waitUntilReady(ctx, func() error { return c.loadNodes(ctx) }); err != nil {
		supervisor.stopAndWait()
		return nil, err
	}
	return c, nil
}

func (c *cluster) loadNodes(ctx context.Context) error {
	description, err := localnet.ReadDescription(c.directory)
	if err != nil {
		return err
	}
	c.proxyAddress = description.Proxy
	for _, entry := range description.Nodes {
		loaded := node{NodeDescription: entry}
		if loaded.process, err = os.FindProcess(entry.PID); err != nil {
			return err
		}
		switch entry.Role {
		case localnet.RoleSender:
			c.sender = loaded
		case localnet.RoleGateway:
			c.gateway = loaded
		case localnet.RoleDirectory:
			c.directoryNode = loaded
		case localnet.RoleRelay:
			status, err := daemon.FetchStatus(ctx, entry.Admin)
			if err != nil {
				return err
			}
			c.relaysByID[status.Relay.RelayID] = loaded
		}
	}
	return nil
}

// stopNodes saves the final status of the sender and the gateway, if they still run, and stops the cluster.
func (c *cluster) stopNodes() {
	ctx, cancel := context.WithTimeout(context.Background(), processStopTimeout)
	defer cancel()
	for _, current := range []node{c.sender, c.gateway} {
		if status, err := admin.SendRequest(ctx, http.MethodGet, current.Admin, admin.StatusPath); err == nil {
			_ = os.WriteFile(filepath.Join(c.directory, current.Name+".status.json"), status, 0o600) // The file is only a diagnostic.
		}
	}
	c.supervisor.stopAndWait()
}

func signalNodes(signal syscall.Signal, nodes ...node) error {
	for _, current := range nodes {
		if err := current.process.Signal(signal); err != nil {
			return fmt.Errorf("send signal %d to %s: %w", signal, current.Name, err)
		}
	}
	return nil
}

// fetchWindow returns the sender's relays in descending order of traffic, and its recent evictions.
func (c *cluster) fetchWindow(ctx context.Context) (members []window.RelayStatus, evictions []window.Eviction, err error) {
	status, err := daemon.FetchStatus(ctx, c.sender.Admin)
	if err != nil {
		return nil, nil, err
	}
	for _, destination := range status.Sender.Destinations {
		members, evictions = append(members, destination.Relays...), append(evictions, destination.Evictions...)
	}
	slices.SortFunc(members, func(a, b window.RelayStatus) int {
		return cmp.Compare(b.SentBytes+b.ReceivedBytes, a.SentBytes+a.ReceivedBytes)
	})
	return members, evictions, nil
}

// signalBusiestRelays sends signal to at most limit relays of the sender's window, and records their number.
func (c *cluster) signalBusiestRelays(ctx context.Context, signal syscall.Signal, limit int) error {
	members, _, err := c.fetchWindow(ctx)
	if len(members) == 0 {
		return cmp.Or(err, errors.New("the sender's window is empty"))
	}
	var selected []node
	for _, member := range members[:min(limit, len(members))] {
		relay, found := c.relaysByID[member.Relay]
		if !found {
			return fmt.Errorf("relay %s of the sender's window is not in the cluster", member.Relay)
		}
		selected = append(selected, relay)
	}
	c.recordValue("relays signaled", float64(len(selected)), "", Target{})
	return signalNodes(signal, selected...)
}

// fetchMetric returns the value of a metric without labels.
func (n node) fetchMetric(ctx context.Context, name string) (float64, error) {
	content, err := admin.SendRequest(ctx, http.MethodGet, n.Admin, admin.MetricsPath)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(content)) {
		if value, found := strings.CutPrefix(line, name+" "); found {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", n.Name, name)
}
