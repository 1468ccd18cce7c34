//go:build linux

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/app/localnet"
)

// startCluster runs `program up` with the state directory "state".
func (h *host) startCluster(program, flags string) (*process, localnet.Description) {
	up := h.startProcess("%s up --state-dir state --listen 127.0.0.1:0 %s", program, flags)
	h.waitForOutput("cat "+filepath.Base(up.logPath), "Ctrl-C")
	cluster, err := localnet.ReadDescription(filepath.Join(h.homeDirectory, "state"))
	requireSuccess(h.t, err)
	return up, cluster
}

func isRunning(node localnet.NodeDescription) bool {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID)) // That of a zombie is empty.
	return strings.Contains(string(commandLine), node.Name)
}

func checkAllExited(cluster localnet.Description) error {
	if index := slices.IndexFunc(cluster.Nodes, isRunning); index >= 0 {
		return fmt.Errorf("%s is still running", cluster.Nodes[index].Name)
	}
	return nil
}

func TestUpSurvivesNodeFailuresAndStopsAllNodes(t *testing.T) {
	t.Parallel()
	local := newLocalHost(t)
	up, cluster := local.startCluster("lirra", "--relays 4 --relay-rate '8 mbps'")
	if len(cluster.Nodes) != 7 {
		t.Fatalf("cluster.json lists %d nodes, expected 7", len(cluster.Nodes))
	}
	requireText(t, local.runScript("%s", regexp.MustCompile(`curl .*`).FindString(up.readLog())), "Hello")
	requireText(t, local.runScript("curl -fsS %s", regexp.MustCompile(`Fleet page +(\S+)`).FindStringSubmatch(up.readLog())[1]), "Relays: 4.", "gateway-0")
	local.requireFailure("lirra up --state-dir state --listen 127.0.0.1:0", "in use by another lirra process")

	target := local.startOrigin("127.0.0.1:0") + "/bytes/2MB"
	response, err := local.openURL(cluster.Proxy.String(), target)
	requireSuccess(t, err)
	for _, node := range cluster.Nodes {
		if slices.Contains([]string{"directory-0", "relay-0", "relay-1"}, node.Name) {
			requireSuccess(t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
	requireSuccess(t, verifyPayload(response))
	requireSuccess(t, local.downloadURL(cluster.Proxy.String(), target))
	if summary := local.runScript("lirra status --state-dir state"); strings.Count(summary, "no answer") != 3 {
		t.Errorf("expected 3 nodes without an answer:\n%s", summary)
	}
	watcher := local.startProcess("lirra status sender --watch --state-dir state")
	local.waitForOutput("grep -c -m 2 'IN FLIGHT' "+filepath.Base(watcher.logPath), "2")
	watcher.stopGracefully()

	up.stopGracefully()
	requireSuccess(t, checkAllExited(cluster))
	local.runScript("test ! -e state/cluster.json")
}

func TestUpReusesStateDirectoryAfterSIGKILL(t *testing.T) {
	t.Parallel()
	const keyScript = "cat state/root.key state/gateway-0/node.key state/relay-0/relay.key"
	local := newLocalHost(t)
	up, cluster := local.startCluster("lirra", "--relays 1")
	keys := local.runScript(keyScript)
	up.sendSignal(syscall.SIGKILL)
	waitUntil(t, func() error { return checkAllExited(cluster) })

	_, cluster = local.startCluster("lirra", "--relays 8 --gateways 2 --directories 2")
	requireSuccess(t, local.downloadURL(cluster.Proxy.String(), local.startOrigin("127.0.0.1:0")+"/bytes/100kB"))
	if local.runScript(keyScript) != keys {
		t.Error("the keys changed")
	}
}

func TestMetricsMatchDocumentation(t *testing.T) {
	t.Parallel()
	_, cluster := newLocalHost(t).startCluster("lirra", "--relays 1")
	exportedTypes := map[string]string{}
	for _, node := range cluster.Nodes {
		body, err := admin.SendRequest(t.Context(), http.MethodGet, node.Admin, admin.MetricsPath)
		requireSuccess(t, err)
		for _, match := range regexp.MustCompile(`# TYPE (lirra_\w+) (\w+)`).FindAllStringSubmatch(string(body), -1) {
			exportedTypes[match[1]] = match[2]
		}
	}
	for _, path := range []string{"deploy/alerts.yml", "docs/operator-guide.md", "docs/capacity-planning.md"} {
		for _, name := range regexp.MustCompile(`lirra_\w+`).FindAllString(readRepositoryFile(t, path), -1) {
			if exportedTypes[name] == "" {
				t.Errorf("%s uses %s, which no node exports", path, name)
			}
		}
	}
	documentedTypes := map[string]string{}
	for _, match := range regexp.MustCompile("\\| `(lirra_\\w+)` \\| (\\w+)").FindAllStringSubmatch(readRepositoryFile(t, "docs/metrics.md"), -1) {
		for _, role := range []string{"sender", "gateway"} {
			documentedTypes[strings.Replace(match[1], "ROLE", role, 1)] = match[2]
		}
	}
	for _, types := range []map[string]string{exportedTypes, documentedTypes} {
		for name := range types {
			if exportedTypes[name] != documentedTypes[name] {
				t.Errorf("%s is exported as %q, but docs/metrics.md has %q", name, exportedTypes[name], documentedTypes[name])
			}
		}
	}
}

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join("..", path))
	requireSuccess(t, err)
	return string(content)
}
