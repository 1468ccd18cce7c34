//go:build linux && !portable

package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/app/lifecycle"
)

var restartCount = flag.Int("restart-count", 6, "number of crashes and upgrades in TestFlowsSurviveCrashesAndUpgrades")

func (n *operatorNode) readProcessInfo() (info lifecycle.ProcessInfo) {
	requireSuccess(n.host.t, json.Unmarshal([]byte(n.readFile(".config/lirra/gateway/process.json")), &info))
	return info
}

// crashGateway sends signal to the serving process, and waits for the next one.
func (n *operatorNode) crashGateway(signal syscall.Signal) {
	info := n.readProcessInfo()
	requireSuccess(n.host.t, syscall.Kill(info.ServingPID, signal))
	n.waitForOutput("curl -s 127.0.0.1:7482/metrics", fmt.Sprintf("\nlirra_gateway_crashes_total %d\n", info.CrashCount+1))
}

// restartWith replaces the whole gateway by one that runs the program ./lirra, after prefix and with flags.
func (n *operatorNode) restartWith(prefix, flags string) {
	n.stopGracefully()
	n.runScript("cp $(command -v lirra) .; touch lirra.toml")
	n.commandLine = fmt.Sprintf("%s ./%s --config lirra.toml %s", prefix, n.commandLine, flags)
	n.startNode()
	n.waitForOutput(statusScript, readyField)
}

// newRestartDeployment returns a network with one gateway and a connected user.
func newRestartDeployment(t *testing.T, prefix string) (*deployment, *operatorNode, *host) {
	d := newDeployment(newTopology(t), "eu")
	d.gateways[0].restartWith(prefix, "")
	d.startPublicRelays(4)
	user := d.addPrivateHost(coneNAT)
	d.startSender(user, "")
	return d, d.gateways[0], user
}

// waitForResumption waits until the serving process has resumed flowCount flows.
func (n *operatorNode) waitForResumption(flowCount int) {
	waitUntil(n.host.t, func() error {
		output, _ := n.tryScript("curl -s 127.0.0.1:7482/metrics | sed -n 's/^lirra_gateway_resumed_flows_total //p'")
		var resumedCount int
		if _, _ = fmt.Sscan(output, &resumedCount); resumedCount < flowCount {
			return fmt.Errorf("%d flows have resumed, expected %d", resumedCount, flowCount)
		}
		return nil
	})
}

// The directory is down throughout, and SIGABRT ends a process like a panic.
func TestFlowsSurviveCrashesAndUpgrades(t *testing.T) {
	const flowsPerUser = 16
	d, gateway, user := newRestartDeployment(t, "")
	other := d.addPublicHost().host
	d.startSender(other, "")
	load := d.startDuplexLoad()
	load.addUser(user, flowsPerUser)
	load.addUser(other, flowsPerUser)
	d.directories[0].stopGracefully()
	time.Sleep(2 * time.Second)
	for index := range *restartCount {
		switch index % 20 {
		case 1:
			gateway.crashGateway(syscall.SIGABRT)
		case 2, 12:
			gateway.runScript("cp lirra new; mv new lirra; lirra gateway upgrade")
			gateway.runScript("test /proc/%d/exe -ef lirra", gateway.readProcessInfo().ServingPID)
		case 3:
			gateway.runScript("keeper=$(pgrep -P %d); kill -KILL $keeper; until pgrep -P %[1]d | grep -vx $keeper; do sleep 0.01; done", gateway.readProcessInfo().ServingPID)
			gateway.crashGateway(syscall.SIGKILL)
		case 5:
			gateway.runScript("keeper=$(pgrep -P %d); kill -STOP $keeper; until grep -q stopped /proc/$keeper/status; do sleep 0.01; done", gateway.readProcessInfo().ServingPID)
			gateway.crashGateway(syscall.SIGKILL)
		case 4:
			// The second crash meets the resumptions.
			gateway.crashGateway(syscall.SIGKILL)
			gateway.crashGateway(syscall.SIGKILL)
		default:
			gateway.crashGateway(syscall.SIGKILL)
		}
		gateway.waitForResumption(2 * flowsPerUser)
		time.Sleep(500*time.Millisecond + rand.N(time.Second))
	}
	load.requireIntactFlows()
}

func TestRollingUpgradeBreaksNoFlow(t *testing.T) {
	d := newDeployment(newTopology(t), "eu", "eu")
	d.startPublicRelays(10)
	load := d.startDuplexLoad()
	for range 3 {
		user := d.addPublicHost().host
		d.startSender(user, "")
		load.addUser(user, len(duplexKinds))
	}
	for _, gateway := range d.gateways {
		time.Sleep(2 * time.Second)
		requireText(t, gateway.runScript("lirra gateway upgrade"), "now runs the installed program")
		gateway.waitForOutput(statusScript, readyField)
	}
	load.requireIntactFlows()
}

func TestFailedUpgradeKeepsTheGatewayAndItsFlows(t *testing.T) {
	d, gateway, user := newRestartDeployment(t, "")
	load := d.startDuplexLoad()
	load.addUser(user, len(duplexKinds))
	servingPID := gateway.readProcessInfo().ServingPID
	gateway.requireFailure("printf '[gateway]\nunknown = 1' >lirra.toml; lirra gateway upgrade", "continues unchanged", "unknown")
	gateway.requireFailure(": >lirra.toml; head -c 100000 lirra >new; chmod +x new; mv new lirra; lirra gateway upgrade", "continues unchanged")
	if pid := gateway.readProcessInfo().ServingPID; pid != servingPID {
		t.Fatalf("the serving process is %d, expected %d", pid, servingPID)
	}
	// This program passes the check and then exits. A crash afterward must not run it either.
	gateway.requireFailure("cp /bin/true new; mv new lirra; lirra gateway upgrade", "the previous program continues")
	gateway.waitForResumption(len(duplexKinds))
	gateway.crashGateway(syscall.SIGKILL)
	gateway.waitForResumption(len(duplexKinds))
	load.requireIntactFlows()
	user.requireFailure("lirra gateway upgrade", "no running node")
}

// A container's runtime, like systemd, starts the gateway and later sends SIGTERM, systemd to all its processes.
func TestGatewayAsTheFirstProcessOfANamespace(t *testing.T) {
	d, gateway, user := newRestartDeployment(t, "unshare --pid --fork --kill-child --mount-proc")
	load := d.startDuplexLoad()
	load.addUser(user, len(duplexKinds))
	time.Sleep(2 * time.Second)
	enter := fmt.Sprintf("nsenter --pid --mount --wd --target $(pgrep -P %d)", gateway.command.Process.Pid)
	gateway.runScript("%s kill -KILL %d", enter, gateway.readProcessInfo().ServingPID)
	gateway.waitForOutput(statusScript, `"crash_count":1`)
	gateway.waitForResumption(len(duplexKinds))
	gateway.runScript("%s lirra gateway upgrade", enter)
	gateway.waitForResumption(len(duplexKinds))
	load.stop()
	time.Sleep(time.Second)
	gateway.runScript("main=$(pgrep -P %d); serving=$(pgrep -n -P $main); kill -TERM $main $serving $(pgrep -P $serving)", gateway.command.Process.Pid)
	load.requireIntactFlows()
	requireSuccess(t, gateway.waitForExit())
	requireText(t, gateway.readLog(), "drain started")
}

// openObservedFlow returns the application's and the origin's connection of an idle flow to port.
func (d *deployment) openObservedFlow(user *host, port uint16) (application, origin net.Conn) {
	listener := d.origin.listenTCP(d.origin.getAddress(port).String())
	application, err := user.dialThroughProxy(listener.Addr().String())
	requireSuccess(d.t, err)
	origin, err = listener.Accept()
	requireSuccess(d.t, err)
	d.t.Cleanup(func() { _, _ = application.Close(), origin.Close() })
	return application, origin
}

// The origin drops the SYN until the gateway has restarted twice, so each process inherits a connect in progress.
func TestConnectInProgressSurvivesRestarts(t *testing.T) {
	d, gateway, user := newRestartDeployment(t, "")
	load := d.startDuplexLoad()
	d.origin.runScript("nft 'add table inet ports; add chain inet ports input { type filter hook input priority 0; }; add rule inet ports input tcp dport %d drop'", duplexPort)
	load.running.Go(func() { load.runFlow(user, duplexKinds[0]) })
	listConnects := fmt.Sprintf("ss -Htn state syn-sent dport = %d | awk '{print $3}'", duplexPort)
	gateway.waitForOutput(listConnects, ":")
	source := gateway.runScript("%s", listConnects)
	gateway.crashGateway(syscall.SIGKILL)
	time.Sleep(time.Second)
	gateway.runScript("lirra gateway upgrade")
	d.origin.runScript("nft delete table inet ports")
	d.origin.waitForOutput("ss -Htn state established", source)
	load.requireIntactFlows()
}

func requireResets(t *testing.T, conns ...net.Conn) {
	t.Helper()
	for _, conn := range conns {
		requireSuccess(t, conn.SetDeadline(time.Now().Add(stepTimeout/2)))
		requireReset(t, conn)
	}
}

func TestFlowsAreResetWithoutAUsableSuccessor(t *testing.T) {
	for name, test := range map[string]struct{ script, expectedLog string }{
		"no start":       {"echo invalid >.config/lirra/gateway/" + lifecycle.KeyFileName + "; kill -KILL $serving", "before it had started"},
		"no main":        {"kill -KILL $main", ""},
		"no keeper":      {"kill -STOP $serving; kill -KILL $(pgrep -P $serving) $serving", "sockets=0"},
		"another layout": {"printf X | dd of=/proc/$serving/fd/5 conv=notrunc; kill -KILL $serving", "has layout"},
		"damage":         {"head -c 64 /dev/zero | dd of=/proc/$serving/fd/5 bs=64 seek=65537 conv=notrunc; kill -KILL $serving", "is damaged"},
	} {
		t.Run(name, func(t *testing.T) {
			d, gateway, user := newRestartDeployment(t, "")
			application, origin := d.openObservedFlow(user, duplexPort)
			info := gateway.readProcessInfo()
			gateway.runScript("main=%d serving=%d; %s", info.PID, info.ServingPID, test.script)
			requireResets(t, application, origin)
			if name == "no start" || name == "no main" {
				if gateway.waitForExit() == nil {
					t.Error("the gateway has exited with status 0")
				}
			} else {
				waitUntil(t, func() error { return d.downloadPayload(user, "10kB") })
			}
			requireText(t, gateway.readLog(), test.expectedLog)
		})
	}
}

// The changes reach the gateway's disk while no process serves, so they meet the flows at their resumption.
func TestRevocationAndDenyListApplyToResumedFlows(t *testing.T) {
	d, gateway, user := newRestartDeployment(t, "")
	revoked := d.addPublicHost().host
	d.startSender(revoked, "")
	kept, keptOrigin := d.openObservedFlow(user, duplexPort)
	denied, deniedOrigin := d.openObservedFlow(user, duplexPort+1)
	revokedFlow, _ := d.openObservedFlow(revoked, duplexPort+2)
	d.operator.runScript("lirra network deny %d; lirra network revoke %s", duplexPort+1, revoked.namespace)
	gateway.writeFile("new-manifest.json", d.operator.readFile(manifestPath))
	gateway.runScript(`printf '[gateway]\nmanifest = "new-manifest.json"' >lirra.toml; lirra gateway upgrade`)
	requireResets(t, denied, deniedOrigin, revokedFlow)
	requireText(t, user.runScript(statusScript), "denied by the egress policy")
	requireSuccess(t, keptOrigin.SetDeadline(time.Now().Add(stepTimeout)))
	_, err := io.WriteString(kept, "x")
	requireSuccess(t, err)
	_, err = keptOrigin.Read(make([]byte, 1))
	requireSuccess(t, err)
}
