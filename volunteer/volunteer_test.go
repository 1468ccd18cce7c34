package volunteer

import (
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestRelayLifecycle(t *testing.T) {
	network := startNetwork(t)
	r := startRelay(t, network.config)
	waitForState(t, r, StateNoDemand)
	attachSender(t, r)(testTimeout)
	first := waitForState(t, r, StateRelaying)
	if first.ForwardedBytes != 2000 || first.ServedUserCount != 1 || first.Gateway != "echo" || first.Reachability != "public" {
		t.Fatalf("status after one echo = %+v", first)
	}
	if r.Pause(); r.GetStatus().State != StatePaused || r.GetStatus().Registered {
		t.Fatalf("status after Pause = %+v", r.GetStatus())
	}
	r.Resume()
	waitForState(t, r, StateNoDemand)
	closeRelay(t, r)
	<-r.Done()
	r.Resume()
	waitForState(t, r, StateStopped)

	network.stopDirectory()
	network.config.Network = ""
	r = startRelay(t, network.config)
	if status := waitForState(t, r, StateNoDemand); status.RelayID != first.RelayID {
		t.Fatalf("relay ID changed from %s to %s", first.RelayID, status.RelayID)
	}
	closeRelay(t, r)

	network.stopGateway()
	if status := waitForState(t, startRelay(t, network.config), StateNoNetwork); !strings.Contains(status.LastError, `"echo" did not answer`) {
		t.Fatalf("LastError = %q", status.LastError)
	}
}

func TestDataCapSurvivesCrash(t *testing.T) {
	const bytesPerEcho = 4 * (1000 + wire.IPOverhead)
	config := startNetwork(t).config
	config.DataCapBytes = 1_000_000
	r := startRelay(t, config)
	waitForState(t, r, StateNoDemand)
	sendEcho, usedBytes := attachSender(t, r), int64(0)
	useDataUntil := func(isDone func() bool) {
		for deadline := time.Now().Add(testTimeout); !isDone() && time.Now().Before(deadline); {
			if sendEcho(time.Second) {
				usedBytes += bytesPerEcho
			}
		}
	}
	// A copy of a running relay's files is what a crash leaves.
	recoverCopy := func() Status {
		copied := config
		copied.StartPaused, copied.StateDirectory = true, t.TempDir()
		for os.CopyFS(copied.StateDirectory, os.DirFS(config.StateDirectory)) != nil {
			copied.StateDirectory = t.TempDir()
		}
		return startRelay(t, copied).GetStatus()
	}

	useDataUntil(func() bool { return usedBytes > config.DataCapBytes/2 })
	if recovered := recoverCopy(); recovered.DataUsedBytes < usedBytes || recovered.DataUsedBytes >= config.DataCapBytes {
		t.Fatalf("%d bytes are counted after a crash, %d were used", recovered.DataUsedBytes, usedBytes)
	}
	useDataUntil(func() bool { return r.GetStatus().State == StateDataCapReached })
	if usedBytes > config.DataCapBytes || usedBytes < config.DataCapBytes*8/10 {
		t.Fatalf("%d bytes were used under a cap of %d", usedBytes, config.DataCapBytes)
	}
	closeRelay(t, r)
	if status := startRelay(t, config).GetStatus(); status.State != StateDataCapReached || status.Registered {
		t.Fatalf("status after a restart = %+v", status)
	}
}

func TestRestartWithoutTheDataCapLogsAWarning(t *testing.T) {
	config := startNetwork(t).config
	for index, dataCapBytes := range []int64{0, 1e9, 0, NoDataCap} {
		var log strings.Builder
		config.DataCapBytes, config.Logger = dataCapBytes, slog.New(slog.NewTextHandler(&log, nil))
		r := startRelay(t, config)
		waitForState(t, r, StateNoDemand)
		closeRelay(t, r)
		if isExpected := index == 3; strings.Contains(log.String(), "had a data cap") != isExpected {
			t.Errorf("start %d logged %q, expected a warning: %t", index, log.String(), isExpected)
		}
	}
}

func TestStartNamesTheCauseOfAnError(t *testing.T) {
	valid := startNetwork(t).config
	first := startRelay(t, valid)
	waitForState(t, first, StateNoDemand)
	closeRelay(t, first) // Close waits for the background write of the manifest.
	copiedDirectory := t.TempDir()
	requireValue(0, os.CopyFS(copiedDirectory, os.DirFS(valid.StateDirectory)))
	status := waitForState(t, startRelay(t, valid), StateNoDemand)
	for expected, modify := range map[string]func(*Config){
		"state directory is not set":  func(c *Config) { c.StateDirectory = "" },
		"in use by another relay":     func(c *Config) { c.StateDirectory = valid.StateDirectory },
		"network string is required":  func(c *Config) { c.Network = "" },
		"network string is truncated": func(c *Config) { c.Network = c.Network[:60] },
		"rate of 2 bytes/s":           func(c *Config) { c.RateBytesPerSecond = 2 },
		"data cap of -1":              func(c *Config) { c.DataCapBytes = -1 },
		"period 7":                    func(c *Config) { c.DataCapPeriod = 7 },
		"sender count 5000":           func(c *Config) { c.MaxSenderCount = 5000 },
		status.ListenAddress:          func(c *Config) { c.ListenAddress = netip.MustParseAddrPort(status.ListenAddress) },
		"another network":             func(c *Config) { c.Network, c.StateDirectory = startNetwork(t).config.Network, copiedDirectory },
	} {
		config := valid
		config.StateDirectory = t.TempDir()
		modify(&config)
		if _, err := Start(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestIdleStatesAreDistinguished(t *testing.T) {
	for _, c := range []struct {
		core      relay.Status
		sinceJoin time.Duration
		expected  State
	}{
		{relay.Status{}, time.Second, StateConnecting},
		{relay.Status{}, time.Minute, StateNoNetwork},
		{relay.Status{AttachmentCount: 1, Reachability: wire.ReachabilityPublic}, time.Minute, StateNoNetwork},
		{relay.Status{Registered: true, Reachability: wire.ReachabilitySymmetric}, time.Second, StateNotReachable},
		{relay.Status{Registered: true, Reachability: wire.ReachabilityCone, UnansweredIntroductionCount: 17}, time.Minute, StateNotReachable},
		{relay.Status{Registered: true, Reachability: wire.ReachabilityCone}, time.Second, StateNoDemand},
	} {
		if state := computeState(c.core, false, c.sinceJoin); state != c.expected {
			t.Errorf("%+v: state = %q", c, state)
		}
	}
}

func TestSettingsPersistUntilTheyAreGivenAgain(t *testing.T) {
	base := startNetwork(t).config
	for index, step := range []struct {
		inherited                     Settings
		rate, dataCap                 int64
		expectedRate, expectedDataCap int64
	}{
		{SettingRate, 50_000, 1e9, 50_000, 1e9},
		{SettingRate | SettingDataCap, 0, 0, 50_000, 1e9},
		{SettingDataCap, 0, 0, 0, 1e9},
		{SettingRate, 70_000, 0, 0, 1e9},
		{SettingRate, 70_000, NoDataCap, 0, 0},
		{0, 0, 0, 0, 0},
	} {
		config := base
		config.InheritedSettings, config.RateBytesPerSecond, config.DataCapBytes = step.inherited, step.rate, step.dataCap
		r := startRelay(t, config)
		if status := r.GetStatus(); status.RateBytesPerSecond != step.expectedRate || status.DataCapBytes != step.expectedDataCap {
			t.Errorf("start %d has a rate of %d and a data cap of %d, expected %+v", index, status.RateBytesPerSecond, status.DataCapBytes, step)
		}
		closeRelay(t, r)
	}
	for _, content := range []string{"{", `{"version":2}`, `{"version":1,"rate_bytes_per_second":-5}`} {
		base.InheritedSettings = SettingRate
		path := filepath.Join(base.StateDirectory, settingsFileName)
		if _, err := Start(requireValue(base, os.WriteFile(path, []byte(content), 0o600))); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("the settings %s give the error %v, expected one that names the file", content, err)
		}
	}
}

func TestOmittedDataCapKeepsTheStoredCapAndPeriod(t *testing.T) {
	config := startNetwork(t).config
	cappedConfig := config
	cappedConfig.DataCapBytes, cappedConfig.DataCapPeriod = 1e6, PeriodDaily
	r := startRelay(t, cappedConfig)
	r.addTraffic(1e6)
	closeRelay(t, r)
	r = startRelay(t, config)
	if status := r.GetStatus(); status.DataCapBytes != 1e6 || status.State != StateDataCapReached || r.config.DataCapPeriod != PeriodDaily {
		t.Errorf("status = %+v with period %v, expected the exhausted daily cap of 1 MB", status, r.config.DataCapPeriod)
	}
}

func TestManifestDownloadCountsTowardTheDataCap(t *testing.T) {
	config := startNetwork(t).config
	config.DataCapBytes, config.StartPaused = 1e6, true
	r := startRelay(t, config)
	if err := r.buildManifestFetcher().Fetch(t.Context()); err != nil || r.GetStatus().DataUsedBytes < int64(len(r.state.manifests.GetSigned())) {
		t.Errorf("%d bytes are counted after a download with error %v", r.GetStatus().DataUsedBytes, err)
	}
	r.addTraffic(1e6)
	if err := r.buildManifestFetcher().Fetch(t.Context()); !errors.Is(err, errDataCapReached) {
		t.Errorf("a download above the data cap returned %v", err)
	}
}

func TestRelayPausesVisiblyWhileTheDiskIsBehind(t *testing.T) {
	config := startNetwork(t).config
	config.DataCapBytes = 1e8
	r := startRelay(t, config)
	waitForState(t, r, StateNoDemand)
	// No result of a write can reach the event loop during this call.
	r.loop.Call(func(now machine.Time) {
		r.core.AddTraffic(r.dataCap.allowance.CounterLimit + 1)
		meteredMachine{r.core, r}.Advance(now)
		r.dataCap.requestTime = r.dataCap.requestTime.Add(-slowWriteDuration)
		meteredMachine{r.core, r}.Advance(now)
		if status := r.buildStatus(now); status.State != StatePaused || !strings.Contains(status.LastError, "disk") {
			t.Errorf("status = %+v, expected a pause that names the disk", status)
		}
	})
	waitForState(t, r, StateNoDemand)
}
