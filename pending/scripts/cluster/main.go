// Command cluster runs real lirra processes behind emulated links, executes the flows and faults of
// OUTPUT_DIRECTORY/plan.json, and writes what clients and origins observed to OUTPUT_DIRECTORY/history.json.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// fault applies Action at Time to the hosts that Target selects: a regular expression, "active:USER" or "window:USER".
type fault struct {
	Time, Duration             float64
	Action, Target, Peer, Mode string
	Values                     []float64
}

// faultRecord has End zero while the fault lasts. ExitTime is when a killed or drained process exited.
type faultRecord struct {
	Host, Action, Peer, Mode string
	Values                   []float64
	Start, ExitTime, End     float64
}

// sample is one /status page. OriginBytes is what the origins' TCP had received from that sender process just afterward.
type sample struct {
	Host               string
	Time, ProcessStart float64
	OriginBytes        int64
	Status             json.RawMessage
}

type process struct {
	command        *exec.Cmd
	startTime      time.Time
	exited         chan struct{}
	isExitExpected bool
}

var (
	plan struct {
		Hosts                                          []*host
		Flows                                          []*flow
		Faults                                         []fault
		Duration, DrainTimeout, WarmUp, SampleInterval float64
		SampledHosts                                   string
		UDPFlows                                       []*udpFlow
		IsColdStart, DefaultSendBuffers                bool
	}
	history struct {
		LoadStart  time.Time
		End        float64
		Hosts      []*host
		Flows      []*flow
		Faults     []*faultRecord
		UDPFlows   []*udpFlow
		Samples    []sample
		Drops      []*dropRecord
		RelayNames map[string]string
		// Lateness holds [time, seconds] of the harness's own timers that were over 50 ms late.
		Lateness [][2]float64
	}
	outputDirectory string
	lirraBinary     = os.Getenv("LIRRA")
	processMutex    sync.Mutex
)

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }
func getElapsed() float64                      { return math.Ceil(time.Since(history.LoadStart).Seconds()*1e4) / 1e4 }
func getStateDirectory(name string) string     { return filepath.Join(outputDirectory, "state", name) }

func requireValue[T any](value T, err error) T {
	if err != nil {
		exitWithError(err)
	}
	return value
}

func exitWithError(err error) {
	fmt.Println("harness error:", err)
	stopProcessesAndExit(2)
}

func stopProcessesAndExit(exitCode int) {
	processMutex.Lock()
	for _, h := range plan.Hosts {
		if p := h.process.Load(); p != nil {
			p.command.Process.Kill()
			<-p.exited
		}
	}
	os.RemoveAll(filepath.Join(outputDirectory, "state"))
	os.Exit(exitCode)
}

// runLirra returns the first word of the command's output that starts with prefix.
func runLirra(stateName, prefix string, arguments ...string) string {
	output, err := exec.Command(lirraBinary, append(arguments, "--state-dir", getStateDirectory(stateName))...).CombinedOutput()
	if err != nil {
		exitWithError(fmt.Errorf("lirra %v: %w: %s", arguments, err, output))
	}
	return regexp.MustCompile(prefix + `\S+`).FindString(string(output))
}

func findHosts(pattern string) (result []*host) {
	if kind, user, hasUser := strings.Cut(pattern, ":"); hasUser {
		var status struct {
			Sender struct {
				Gateway      string
				Destinations []struct{ Relays json.RawMessage }
			}
		}
		json.Unmarshal(findHosts(user)[0].fetchAdminPage("/status"), &status)
		if kind == "active" {
			return findHosts(status.Sender.Gateway)
		}
		for _, h := range findHosts("relay.*") {
			for _, destination := range status.Sender.Destinations {
				if id := h.relayID.Load(); id != nil && strings.Contains(string(destination.Relays), *id) && !slices.Contains(result, h) {
					result = append(result, h)
				}
			}
		}
		return result
	}
	expression := regexp.MustCompile("^(" + pattern + ")$")
	return slices.DeleteFunc(slices.Clone(plan.Hosts), func(h *host) bool { return !expression.MatchString(h.Name) })
}

func (h *host) startProcess() {
	binary := lirraBinary
	if h.Binary != "" {
		binary = h.Binary
	}
	command := exec.Command(binary, slices.Concat(h.arguments, h.Flags, []string{"--state-dir", getStateDirectory(h.Name), "--admin", "8000"})...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	logFile := requireValue(os.OpenFile(filepath.Join(outputDirectory, h.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer logFile.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var err error
	processMutex.Lock()
	h.runInNamespace(func() { err = command.Start() })
	processMutex.Unlock()
	p := &process{command: requireValue(command, err), startTime: time.Now(), exited: make(chan struct{})}
	h.process.Store(p)
	if h.role == "relay" {
		go waitUntil(120, h.recordRelayID)
	}
	go func() {
		err := command.Wait()
		close(p.exited)
		updateRecord(func() {
			if !p.isExitExpected {
				history.Faults = append(history.Faults, &faultRecord{Host: h.Name, Action: "unexpected_exit", Mode: fmt.Sprint(err), Start: getElapsed()})
			}
		})
	}()
}

func (h *host) recordRelayID() bool {
	match := regexp.MustCompile(`"([0-9a-f]{16})"`).FindSubmatch(h.fetchAdminPage("/status"))
	if match != nil {
		h.relayID.Store(new(string(match[1])))
		updateRecord(func() { history.RelayNames[string(match[1])] = h.Name })
	}
	return match != nil
}

func (h *host) fetchAdminPage(path string) []byte {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true,
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) { return h.dialTCP(address, "cubic") }}}
	response, err := client.Get("http://127.0.0.1:8000" + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func sumMetric(pattern, name string) (sum int) {
	for _, h := range findHosts(pattern) {
		if match := regexp.MustCompile(`(?m)^` + name + `\s+(\S+)`).FindSubmatch(h.fetchAdminPage("/metrics")); match != nil {
			sum += int(requireValue(strconv.ParseFloat(string(match[1]), 64)))
		}
	}
	return sum
}

func waitUntil(timeoutSeconds float64, predicate func() bool) bool {
	for deadline := time.Now().Add(toDuration(timeoutSeconds)); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if predicate() {
			return true
		}
	}
	return false
}

func requireMetric(pattern, name string, expected int) {
	if !waitUntil(60, func() bool { return sumMetric(pattern, name) >= expected }) {
		exitWithError(fmt.Errorf("%s of %s is %d after 60 s, expected %d", name, pattern, sumMetric(pattern, name), expected))
	}
}

func startNetwork() {
	runLirra("network", "", "network", "init")
	manifestPath := filepath.Join(getStateDirectory("network"), "manifest.json")
	for _, h := range findHosts("directory.*|gateway.*") {
		arguments := []string{"network", "add-" + h.role, h.Name, "--address", h.address + ":7400", "--key", runLirra(h.Name, "lirra-node-", h.role, "key")}
		if h.Region != "" && h.role == "gateway" {
			arguments = append(arguments, "--region", h.Region)
		}
		runLirra("network", "", arguments...)
		if h.arguments = []string{h.role, "--manifest", manifestPath}; h.role == "gateway" {
			h.arguments = append(h.arguments, "--egress-allow", "10.1.0.0/16")
		}
	}
	for _, h := range findHosts("directory.*|gateway.*") {
		h.startProcess()
	}
	requireMetric("gateway.*", "lirra_gateway_ready", len(findHosts("gateway.*")))
	networkString := runLirra("network", "lirra-network-", "network", "show", "--string")
	for _, h := range findHosts("relay.*") {
		h.arguments = []string{"relay", "--network", networkString, "--port-mapping=false"}
		h.startProcess()
	}
	for _, h := range findHosts("user.*") {
		h.arguments = []string{"sender", "--invitation", runLirra("network", "lirra-invitation-", "network", "invite", h.Name)}
	}
	requireMetric("directory0", "lirra_directory_relays", len(findHosts("relay.*")))
	if !plan.IsColdStart {
		for _, h := range findHosts("user.*") {
			h.startProcess()
		}
		requireMetric("user.*", "lirra_sender_ready", len(findHosts("user.*")))
	}
	time.Sleep(toDuration(plan.WarmUp))
	for _, h := range plan.Hosts[1:] {
		exec.Command("cp", "-a", getStateDirectory(h.Name), getStateDirectory(h.Name+".old")).Run()
	}
}

// restoreDisk prepares the state directory for a restart. mode is "keep", "old" or "empty"; servers always keep their key.
func (h *host) restoreDisk(mode string) {
	directory := getStateDirectory(h.Name)
	switch mode {
	case "upgrade":
		h.Binary = ""
	case "old":
		os.RemoveAll(directory)
		exec.Command("cp", "-a", directory+".old", directory).Run()
	case "empty":
		for _, path := range requireValue(filepath.Glob(directory + "/*")) {
			if h.role == "relay" || h.role == "user" || !strings.HasSuffix(path, "key") {
				os.RemoveAll(path)
			}
		}
	}
}

// changeCut adds change to the cut counters for the directions in f.Mode: "in", "out" or "both".
func (h *host) changeCut(f fault, change int32) {
	for _, peer := range findHosts(f.Peer) {
		if f.Mode != "in" {
			h.cutCounts[peer.index].Add(change)
		}
		if f.Mode != "out" {
			peer.cutCounts[h.index].Add(change)
		}
	}
	if f.Peer == "" {
		for _, l := range h.selectLinks(f.Mode) {
			l.cutCount.Add(int64(change))
		}
	}
}

func (h *host) selectLinks(mode string) []*link {
	return map[string][]*link{"in": {h.downlink}, "out": {h.uplink}, "both": {h.downlink, h.uplink}, "": {h.downlink, h.uplink}}[mode]
}

func (h *host) applyFault(f fault) {
	record := &faultRecord{Host: h.Name, Action: f.Action, Peer: f.Peer, Mode: f.Mode, Values: f.Values, Start: getElapsed()}
	p, isSkipped := h.process.Load(), false
	updateRecord(func() {
		if f.Action == "kill" || f.Action == "terminate" {
			isSkipped, p.isExitExpected = p.isExitExpected, true
		}
		if !isSkipped {
			history.Faults = append(history.Faults, record)
		}
	})
	pauseProcess := func(seconds float64) {
		p.command.Process.Signal(syscall.SIGSTOP)
		time.Sleep(toDuration(seconds))
		p.command.Process.Signal(syscall.SIGCONT)
	}
	changeLinks := func(change func(l *link, sign int64)) {
		for _, l := range h.selectLinks(f.Mode) {
			change(l, 1)
			defer change(l, -1)
		}
		time.Sleep(toDuration(f.Duration))
	}
	switch f.Action {
	case "kill", "terminate":
		if isSkipped {
			return
		}
		p.command.Process.Signal(map[string]syscall.Signal{"kill": syscall.SIGKILL, "terminate": syscall.SIGTERM}[f.Action])
		<-p.exited
		updateRecord(func() { record.ExitTime = getElapsed() })
		time.Sleep(toDuration(f.Duration))
		h.restoreDisk(f.Mode)
		h.startProcess()
	case "start":
		h.startProcess()
	case "pause":
		pauseProcess(f.Duration)
	case "throttle":
		for ; getElapsed() < record.Start+f.Duration; time.Sleep(toDuration(f.Values[1])) {
			pauseProcess(f.Values[0])
		}
	case "cut":
		h.changeCut(f, 1)
		time.Sleep(toDuration(f.Duration))
		h.changeCut(f, -1)
	case "suspend":
		h.changeCut(f, 1)
		pauseProcess(f.Duration)
		h.changeCut(f, -1)
	case "block_udp":
		h.udpBlockCount.Add(1)
		time.Sleep(toDuration(f.Duration))
		h.udpBlockCount.Add(-1)
	case "hold":
		changeLinks(func(l *link, sign int64) {
			l.holdUntil.Store(time.Now().Add(toDuration(f.Duration * float64(sign))).UnixNano())
		})
	case "delay":
		changeLinks(func(l *link, sign int64) { l.extraDelay.Add(sign * int64(toDuration(f.Values[0]))) })
	case "loss":
		changeLinks(func(l *link, sign int64) { l.lossPerMillion.Add(sign * int64(f.Values[0]*1e4)) })
	case "rate":
		down, up := h.downlink.bytesPerSecond.Swap(int64(f.Values[0]*125000)), h.uplink.bytesPerSecond.Swap(int64(f.Values[1]*125000))
		time.Sleep(toDuration(f.Duration))
		h.downlink.bytesPerSecond.Store(down)
		h.uplink.bytesPerSecond.Store(up)
	case "drop":
		h.dropRule.CompareAndSwap(nil, &dropRule{MinSize: int(f.Values[0]), Direction: f.Mode, Probability: f.Values[1]})
	case "shell":
		h.runInNamespace(func() {
			command := exec.Command("sh", "-c", f.Mode)
			command.Env = append(os.Environ(), fmt.Sprint("HOST_INDEX=", h.index), "STATE_DIRECTORY="+getStateDirectory(""))
			if output, err := command.CombinedOutput(); err != nil || len(output) > 0 {
				fmt.Println(getElapsed(), h.Name, err, string(output))
			}
		})
	case "mangle":
		h.mangleRule.Store(&f)
		time.Sleep(toDuration(f.Duration))
		h.mangleRule.Store(nil)
	case "mtu":
		h.pathMTU.Store(int32(f.Values[0]))
		time.Sleep(toDuration(f.Duration))
		h.pathMTU.Store(0)
	case "replace_nat":
		h.natMutex.Lock()
		h.Link.Symmetric = f.Mode == "symmetric"
		h.natMutex.Unlock()
		h.clearNAT()
	case "restart_nat":
		h.clearNAT()
	default:
		exitWithError(fmt.Errorf("unknown fault action %q", f.Action))
	}
	updateRecord(func() { record.End = getElapsed() })
}

func (h *host) recordSample() {
	p := h.process.Load()
	if page := h.fetchAdminPage("/status"); p != nil && json.Valid(page) && p == h.process.Load() {
		updateRecord(func() {
			current := sample{Host: h.Name, Time: getElapsed(), ProcessStart: p.startTime.Sub(history.LoadStart).Seconds(), Status: page}
			for _, f := range plan.Flows {
				for _, e := range f.Origins {
					if f.User == h.Name && f.Via == "socks" && f.Start >= current.ProcessStart {
						e.updateKernelBytes()
						if f.Client != nil {
							current.OriginBytes += min(e.KernelBytes, f.Client.AttemptedBytes)
						}
					}
				}
			}
			history.Samples = append(history.Samples, current)
		})
	}
}

func recordLateness() {
	for {
		start := getElapsed()
		time.Sleep(20 * time.Millisecond)
		if lateness := getElapsed() - start - 0.02; lateness > 0.05 {
			updateRecord(func() { history.Lateness = append(history.Lateness, [2]float64{start, lateness}) })
		}
	}
}

func main() {
	if len(os.Args) != 2 || lirraBinary == "" {
		fmt.Println("usage: LIRRA=PATH cluster OUTPUT_DIRECTORY")
		os.Exit(2)
	}
	outputDirectory, history.LoadStart, history.RelayNames = os.Args[1], time.Now(), map[string]string{}
	requireValue(0, json.Unmarshal(requireValue(os.ReadFile(filepath.Join(outputDirectory, "plan.json"))), &plan))
	runtime.GOMAXPROCS(2)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	go func() { exitWithError(fmt.Errorf("received %v", <-signals)) }()
	for index, h := range plan.Hosts {
		h.createNamespace(index + 1)
	}
	startOrigin()
	startNetwork()
	history.LoadStart, history.Hosts, history.Flows, activeFlowCount = time.Now(), plan.Hosts, plan.Flows, len(plan.Flows)
	startUDPFlows()
	go watchSocketErrors()
	go recordLateness()
	for index, f := range plan.Flows {
		f.Index = index
		time.AfterFunc(toDuration(f.Start), f.runClient)
	}
	for _, f := range plan.Faults {
		time.AfterFunc(toDuration(f.Time), func() {
			for _, h := range findHosts(f.Target) {
				go h.applyFault(f)
			}
		})
	}
	for _, h := range findHosts("user.*|gateway.*|" + plan.SampledHosts) {
		go func() {
			for ; ; time.Sleep(toDuration(plan.SampleInterval)) {
				h.recordSample()
			}
		}()
	}
	time.Sleep(toDuration(plan.Duration))
	waitUntil(plan.DrainTimeout, func() (isDone bool) { updateRecord(func() { isDone = activeFlowCount == 0 }); return })
	time.Sleep(toDuration(plan.SampleInterval + 0.2))
	recordMutex.Lock()
	dropMutex.Lock()
	for _, record := range dropRecords {
		history.Drops = append(history.Drops, record)
	}
	history.End = getElapsed()
	requireValue(0, os.WriteFile(filepath.Join(outputDirectory, "history.json"), requireValue(json.Marshal(&history)), 0o644))
	stopProcessesAndExit(0)
}
