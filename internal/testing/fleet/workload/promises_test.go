package workload

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

const (
	oneRequestPerUser = `arrival = "synchronized", burst_times_s = [1], request_bytes = 500, response_bytes = 5000`
	promiseCriteria   = `criterion = [
  { metric = "overcounted_bytes", statistic = "max", basis = "promise" },
  { metric = "integrity_error_count", basis = "promise" },
  { metric = "silent_truncation_count", basis = "promise" },
  { metric = "stall_s", statistic = "max", limit = 10, basis = "promise" },
  { metric = "broken_flow_fraction", basis = "promise" },
]`
)

func flipBit(data []byte, index int) []byte {
	data[index] ^= 1
	return data
}

func (s *testSystem) scheduleBreak(connection *testConnection, delay time.Duration) {
	s.process.Schedule(delay, func(now machine.Time) {
		if !connection.hasEnded {
			connection.reportError(now, errProxyReset)
		}
	})
}

// The eviction promise is observed at the links, so package checker tests it.
func TestFaultySystemViolatesItsPromise(t *testing.T) {
	discardUpload := func(int64, []byte) []byte { return nil }
	cases := map[string]struct {
		configure func(*testSystem, *testConnection)
		// expected holds the value of every criterion that must fail.
		expected map[string]float64
	}{
		"correct system": {func(*testSystem, *testConnection) {}, nil},
		"clean flow with a wrong delivered count": {
			func(_ *testSystem, c *testConnection) { c.deliveredError = -7 },
			map[string]float64{"overcounted_bytes": 7},
		},
		"lost bytes reported as delivered": {
			func(s *testSystem, c *testConnection) {
				c.alterUpload, c.deliveredError = discardUpload, 500
				s.scheduleBreak(c, time.Second)
			},
			map[string]float64{"overcounted_bytes": 500, "broken_flow_fraction": 1},
		},
		"count that is right only at the end": {
			func(_ *testSystem, c *testConnection) { c.fixedDeliveredBytes = 500 },
			map[string]float64{"overcounted_bytes": 500},
		},
		"EOF in place of the request": {
			func(_ *testSystem, c *testConnection) {
				c.alterUpload = func(int64, []byte) []byte {
					_ = c.socket.CloseWrite()
					return nil
				}
			},
			map[string]float64{"silent_truncation_count": 10, "broken_flow_fraction": 1},
		},
		"corrupt upload": {
			func(_ *testSystem, c *testConnection) {
				c.alterUpload = func(offset int64, data []byte) []byte {
					if offset == 0 {
						return data
					}
					return flipBit(slices.Clone(data), len(data)-1)
				}
			},
			map[string]float64{"integrity_error_count": 10},
		},
		"corrupt tag": {
			func(_ *testSystem, c *testConnection) {
				c.alterUpload = func(_ int64, data []byte) []byte { return flipBit(slices.Clone(data), 3) }
			},
			map[string]float64{"integrity_error_count": 10, "broken_flow_fraction": 1},
		},
		"reordered download": {
			func(_ *testSystem, c *testConnection) {
				c.alterDownload = func(data []byte) (int, error) { return copy(data, slices.Concat(data[1000:], data[:1000])), nil }
			},
			map[string]float64{"integrity_error_count": 10},
		},
		"second connect with the same bytes": {
			func(s *testSystem, c *testConnection) {
				duplicate := s.connectOrigin(c.source)
				c.alterUpload = func(_ int64, data []byte) []byte {
					s.process.Schedule(5*time.Second, func(machine.Time) { _, _ = duplicate.Write([][]byte{data}) })
					return data
				}
			},
			map[string]float64{"integrity_error_count": 10},
		},
		"second connect without bytes": {
			func(s *testSystem, c *testConnection) { s.connectOrigin(c.source) },
			map[string]float64{"integrity_error_count": 10},
		},
		"EOF in place of the response": {
			func(_ *testSystem, c *testConnection) {
				c.alterDownload = func([]byte) (int, error) { return 0, io.EOF }
			},
			map[string]float64{"silent_truncation_count": 10},
		},
		"EOF within the request": {
			func(_ *testSystem, c *testConnection) {
				c.alterUpload = func(offset int64, data []byte) []byte {
					if offset == 0 {
						return data
					}
					_ = c.socket.CloseWrite()
					return nil
				}
			},
			map[string]float64{"silent_truncation_count": 10, "broken_flow_fraction": 1},
		},
		"upload stalls for 12 s before the error": {
			func(s *testSystem, c *testConnection) {
				c.alterUpload = discardUpload
				s.scheduleBreak(c, 12*time.Second)
			},
			map[string]float64{"stall_s": 11.99, "broken_flow_fraction": 1},
		},
		"download stalls until the end of the run": {
			func(_ *testSystem, c *testConnection) {
				c.alterDownload = func([]byte) (int, error) { return 0, machine.ErrWouldBlock }
			},
			map[string]float64{"stall_s": 58.8},
		},
		"accepted flows dropped under overload": {
			func(s *testSystem, c *testConnection) { s.scheduleBreak(c, 80*time.Millisecond) },
			map[string]float64{"broken_flow_fraction": 1},
		},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			system := newTestSystem(parseTestScenario(t, oneRequestPerUser, promiseCriteria), 0, 1)
			system.configure = func(connection *testConnection) { testCase.configure(system, connection) }
			evaluated := system.computeResult(t)
			for _, criterion := range evaluated.Criteria {
				expected, mustFail := testCase.expected[criterion.Metric]
				if criterion.Passed == mustFail && (mustFail || !criterion.NoSamples) {
					t.Errorf("%s = %v, passed = %v", criterion.Metric, criterion.Value, criterion.Passed)
				} else if mustFail {
					expectNear(t, criterion.Metric, criterion.Value, expected, 1e-6)
				}
			}
			if hasFailed := evaluated.GetExitStatus() == result.ExitFailed; hasFailed != (len(testCase.expected) > 0) {
				t.Errorf("exit status = %d", evaluated.GetExitStatus())
			}
		})
	}
}

// withholdUpload makes connection count 500 bytes as delivered, and returns the callback that writes its upload to a socket.
func withholdUpload(connection *testConnection) func(machine.Socket) {
	var upload []byte
	connection.fixedDeliveredBytes = 500
	connection.alterUpload = func(_ int64, data []byte) []byte {
		upload = append(upload, data...)
		return nil
	}
	return func(socket machine.Socket) { _, _ = socket.Write([][]byte{upload}) }
}

func TestOnlyBytesInTheOriginsKernelCountAsDelivered(t *testing.T) {
	for _, isBroken := range []bool{true, false} {
		for lateness, expected := range map[time.Duration]float64{-time.Millisecond: 0, time.Millisecond: 500} {
			system := newTestSystem(parseTestScenario(t, oneRequestPerUser, promiseCriteria), 0, 1)
			system.scenario.TrafficClasses[0].RequestTimeoutS = 0
			runEnd := system.world.Now().Add(scenario.ConvertSeconds(system.scenario.Run.DrainEndS))
			var acceptQueue []machine.Socket
			system.origin.AcceptPending = func() {
				for _, socket := range acceptQueue {
					system.origin.Accept(system.world.Now(), socket, netip.MustParseAddrPort("127.0.0.1:1"))
				}
				acceptQueue = nil
			}
			system.configure = func(connection *testConnection) {
				writeUpload, lifetime := withholdUpload(connection), runEnd.Sub(system.world.Now())
				if isBroken {
					lifetime = time.Second
					system.scheduleBreak(connection, lifetime)
				}
				connection.fixedTime = system.world.Now().Add(lifetime)
				system.process.Schedule(lifetime+lateness-testLatency, func(machine.Time) {
					local, remote := system.newSocketPair()
					writeUpload(local)
					acceptQueue = append(acceptQueue, remote)
				})
			}
			system.world.RunFor(runEnd.Sub(system.world.Now()))
			system.generator.EndFlows(runEnd)
			expectNear(t, fmt.Sprintf("overcounted bytes (broken: %t, lateness: %v)", isBroken, lateness), system.computeResult(t).Summary.OvercountedBytesMax, expected, 0)
		}
	}
}

func TestUploadAtTheEndOfTheRunAwaitsTheProxysReports(t *testing.T) {
	for name, test := range map[string]struct {
		endOffset int64
		lateness  time.Duration
		expected  float64
	}{
		"read before the end": {500, -time.Second, 0},
		"read after the end":  {500, time.Millisecond, 400},
		"never read":          {100, 0, 400},
	} {
		system := newTestSystem(parseTestScenario(t, oneRequestPerUser, promiseCriteria), 0, 1)
		system.scenario.TrafficClasses[0].RequestTimeoutS, system.recorder.UsesOriginProxy = 0, true
		var monitors []*checker.FlowMonitor
		system.configure = func(connection *testConnection) {
			withholdUpload(connection)
			monitors = append(monitors, connection.application.monitor)
		}
		system.world.RunFor(scenario.ConvertSeconds(system.scenario.Run.DrainEndS))
		now := system.world.Now()
		reportReads := func(endOffset int64, readTime machine.Time) {
			for _, monitor := range monitors {
				for upload := &monitor.Upload; upload.GetReceivedBytes() < endOffset; {
					monitor.RecordProxyRead(now, readTime, readTime, upload.Payload.GetBytes(upload.GetReceivedBytes(), 1))
				}
			}
		}
		reportReads(100, now.Add(-time.Second))
		system.generator.EndFlows(now)
		reportReads(test.endOffset, now.Add(test.lateness))
		for _, monitor := range monitors {
			monitor.RecordProxyClose() // Without the last report, the proxy may have read more.
		}
		expectNear(t, "overcounted bytes, "+name, system.computeResult(t).Summary.OvercountedBytesMax, test.expected, 0)
	}
}
