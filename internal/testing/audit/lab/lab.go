//go:build linux

package lab

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"

	"lirra.example/lirra/internal/testing/audit"
)

const (
	relayCount      = 18
	spareRelayCount = 36
	// revokedSenderIndex selects the last of the senders.
	revokedSenderIndex = 2
	revokedUserName    = "revoked"
)

// Config describes a run on one machine.
type Config struct {
	// Lirra and Audit are the paths of the lirra and lirra-audit programs.
	Lirra, Audit    string
	OutputDirectory string
	// Phases selects from PhaseNames.
	Phases []string
	// LossPerMille is the router's random loss during all phases.
	LossPerMille uint
	// HasNAT puts two senders and a third of the relays behind NATs.
	HasNAT bool
	// BlocksUDP makes all senders depend on the TCP fallback during all phases.
	BlocksUDP bool
	// UsesHTTP makes the clients open half of their flows with HTTP CONNECT.
	UsesHTTP bool
	// UsesTUN makes the clients connect through the senders' TUN devices instead of their proxies.
	UsesTUN bool
	// HasSlowLinks gives each user a slow, long link that a plain TCP download shares.
	HasSlowLinks bool
	// FaultLog gets one line per fault, when it ends.
	FaultLog io.Writer
}

type lab struct {
	Config
	// router is the namespace that links all nodes.
	router      string
	hosts       Hosts
	nodes       []*node
	provisioner *Provisioner
	// wrapper precedes the command line of every lirra that starts.
	wrapper []string
	// revocation lasts until the end of the run.
	revocation *audit.Fault
	logMutex   sync.Mutex
}

// Run starts a network in namespaces and records its traffic during the selected phases. It needs root and the programs that docs/audit.md lists.
func Run(ctx context.Context, config Config) error {
	for _, name := range config.Phases {
		if phases[name] == nil {
			return fmt.Errorf("unknown phase %q, expected one of %v", name, PhaseNames)
		}
	}
	l := &lab{Config: config, router: fmt.Sprint("lirra-audit-", os.Getpid()), hosts: Hosts{}}
	if _, err := runCommand("ip", "netns", "add", l.router); err != nil {
		return err
	}
	defer l.removeNetwork()
	if err := l.createNetwork(); err != nil {
		return err
	}
	schedule := l.runPhases
	if l.BlocksUDP {
		schedule = l.planFaultDuring(audit.ActionBlockUDP, schedule, l.listNodes(audit.RoleSender)...)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := l.startNodes(ctx)
	if err == nil && l.HasSlowLinks {
		err = l.startCompetitors(ctx)
	}
	if err == nil {
		err = l.runWithRandomLoss(ctx, schedule)
	}
	return errors.Join(err, l.stopTraffic())
}

// getFlowsPerSecond returns each client's rate. A flow has about 100 kB, and a user's share of a slow link is 4 Mbit/s.
func (l *lab) getFlowsPerSecond() int {
	if l.HasSlowLinks {
		return 2
	}
	return 6
}

func (l *lab) runPhases(ctx context.Context) error {
	for _, name := range l.Phases {
		if err := phases[name](l)(ctx); err != nil {
			return err
		}
	}
	return nil
}

// addNodes creates the namespaces of count more nodes.
func (l *lab) addNodes(role audit.Role, count int) ([]*node, error) {
	for range count {
		created := &node{lab: l, role: role, index: len(l.hosts[role]), ip: netip.AddrFrom4([4]byte{198, 18, byte(len(l.nodes)), 2})}
		l.nodes, l.hosts[role] = append(l.nodes, created), append(l.hosts[role], created.ip)
	}
	added := l.nodes[len(l.nodes)-count:]
	return added, applyToNodes(added, (*node).createNamespace)
}

func (l *lab) createNetwork() error {
	counts := map[audit.Role]int{audit.RoleOrigin: 1, audit.RoleDirectory: 2, audit.RoleGateway: 2, audit.RoleRelay: relayCount, audit.RoleSender: revokedSenderIndex + 1}
	for _, role := range []audit.Role{audit.RoleOrigin, audit.RoleDirectory, audit.RoleGateway, audit.RoleSender, audit.RoleRelay} {
		if _, err := l.addNodes(role, counts[role]); err != nil {
			return err
		}
	}
	return enableForwarding(l.router)
}

func (l *lab) removeNetwork() {
	for _, n := range l.nodes {
		_ = stopProcess(n.process, syscall.SIGKILL)
		_ = syscall.Unmount(n.getMountPoint(), 0) // Most nodes have no disk image.
		_, _ = runCommand("ip", "netns", "delete", n.getNamespace())
		_, _ = runCommand("ip", "netns", "delete", n.getPublicNamespace())
	}
	_, _ = runCommand("ip", "netns", "delete", l.router)
}

func (l *lab) listNodes(role audit.Role) []*node {
	return slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return n.role != role })
}

func (l *lab) runOperatorCommand(arguments ...string) (string, error) {
	prefix := []string{"ip", "netns", "exec", l.router, l.Lirra, "network"}
	return runCommand(slices.Concat(prefix, arguments, []string{"--state-dir", l.provisioner.operatorDirectory})...)
}

func (l *lab) startNodes(ctx context.Context) (err error) {
	if l.provisioner, err = NewProvisioner(l.hosts, rand.Text(), filepath.Join(l.OutputDirectory, "state", "operator")); err != nil {
		return err
	}
	invitation, err := l.runOperatorCommand("invite", revokedUserName)
	if err != nil {
		return err
	}
	origin, senders := l.listNodes(audit.RoleOrigin)[0], l.listNodes(audit.RoleSender)
	senders[revokedSenderIndex].extraArguments = []string{"--invitation", regexp.MustCompile(`lirra-invitation-\S+`).FindString(invitation)}
	origin.process, err = origin.spawnProcess(l.Audit, "origin", "--output-dir", l.OutputDirectory, "--listen", l.hosts.GetAddress(audit.RoleOrigin, 0).String())
	for _, nodes := range [][]*node{slices.Concat(l.listNodes(audit.RoleDirectory), l.listNodes(audit.RoleGateway)), l.listNodes(audit.RoleRelay), senders} {
		if err == nil {
			err = startLirraNodes(ctx, nodes)
		}
		if err == nil {
			err = applyToNodes(nodes, (*node).saveState)
		}
	}
	if err != nil {
		return err
	}
	return applyToNodes(senders, (*node).startLoad)
}

// startLirraNodes starts all nodes, and then waits until they are ready.
func startLirraNodes(ctx context.Context, nodes []*node) error {
	if err := applyToNodes(nodes, (*node).startLirra); err != nil {
		return err
	}
	return applyToNodes(nodes, func(n *node) error { return n.waitUntilReady(ctx) })
}

func applyToNodes(nodes []*node, action func(*node) error) error {
	for _, n := range nodes {
		if err := action(n); err != nil {
			return err
		}
	}
	return nil
}

// stopTraffic lets the open flows finish before it stops the origin.
func (l *lab) stopTraffic() error {
	var steps []step
	for _, sender := range l.listNodes(audit.RoleSender) {
		steps = append(steps, sender.stopLoad)
	}
	err := combineParallel(steps...)(context.Background())
	if l.revocation != nil {
		err = errors.Join(err, l.logFault(*l.revocation))
	}
	return errors.Join(err, stopProcess(l.listNodes(audit.RoleOrigin)[0].process, syscall.SIGTERM))
}

// logFault records a fault that ends now.
func (l *lab) logFault(fault audit.Fault) error {
	l.logMutex.Lock()
	defer l.logMutex.Unlock()
	fault.End = audit.GetTime()
	_, err := fmt.Fprintln(l.FaultLog, fault)
	return err
}
