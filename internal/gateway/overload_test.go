package gateway

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// cellModel finishes 400 young flows per second, and counts each unfinished one as a session with a waiting response.
// Its users are heavy, and open no isolated flows.
type cellModel struct {
	controller    overloadController
	sentBytes     int64
	now           machine.Time
	backlog       int
	expectsRelays bool
}

// offerFlows offers openRate flows per second for duration and returns how many were refused.
func (m *cellModel) offerFlows(openRate int, duration time.Duration) (refusedCount int) {
	for range duration / relaystate.UpdateInterval {
		m.now = m.now.Add(relaystate.UpdateInterval)
		for range openRate / 4 {
			account := openAccount{admittedAt: m.now}
			account.isolatedOpens.Take(m.now, isolatedOpenLimit, isolatedOpenLimit.Burst)
			if m.controller.admitFlow(m.now, openAttempt{account: &account, userBytes: 1 << 20}) {
				m.backlog++
			} else {
				refusedCount++
			}
		}
		m.sentBytes += int64(min(m.backlog, 100)) * 250_000
		m.backlog = max(m.backlog-100, 0)
		demand := cellDemand{backloggedCount: m.backlog, responseCount: m.backlog, responseRate: 800 * wire.Mbit, dataBytes: m.sentBytes, youngBytes: m.sentBytes}
		m.controller.update(relaystate.Totals{Capacity: 1000 * wire.Mbit, Load: 900 * wire.Mbit, RelayCount: 1000}, Status{demand: demand, activeSessionCount: 3000}, m.expectsRelays)
	}
	return refusedCount
}

func TestOverloadControllerRefusesOnlySustainedExcess(t *testing.T) {
	model := &cellModel{now: machine.Time(time.Hour)}
	if refusedCount := model.offerFlows(240, time.Minute) + model.offerFlows(1600, time.Second) + model.offerFlows(240, time.Minute); refusedCount > 0 {
		t.Errorf("a burst of one second caused %d refusals", refusedCount)
	}
	if model.offerFlows(800, time.Minute); model.backlog < 300 || model.backlog > 1500 {
		t.Errorf("the backlog after a minute of overload is %d, expected 300 to 1,500", model.backlog)
	}
	model.offerFlows(240, 5*time.Second)
	if refusedCount := model.offerFlows(240, time.Minute); refusedCount > 0 || model.controller.isSaturated() {
		t.Errorf("%d refusals later than 5 s after the overload", refusedCount)
	}
}

func TestSpareCellsPostponeRefusals(t *testing.T) {
	for _, expectsRelays := range []bool{false, true} {
		model := &cellModel{now: machine.Time(time.Hour), backlog: 1000, expectsRelays: expectsRelays}
		if refusedCount := model.offerFlows(400, 20*time.Second); (refusedCount == 0) != expectsRelays {
			t.Errorf("%d early refusals with expectsRelays = %v", refusedCount, expectsRelays)
		}
		if expectsRelays && model.offerFlows(400, 20*time.Second) == 0 {
			t.Error("a backlog that no move reduced caused no refusal")
		}
	}
}

func TestAdmissionRecoversAsALargeBacklogDrains(t *testing.T) {
	model := &cellModel{now: machine.Time(time.Hour)}
	model.offerFlows(240, time.Minute)
	// Accepted flows hold the backlog at five times the saturation threshold for 20 s. It then drains in 5 s, and 5 s pass.
	for step := range 120 {
		model.backlog = 250 + min(3800, 190*max(99-step, 0))
		model.offerFlows(240, relaystate.UpdateInterval)
	}
	if refusedCount := model.offerFlows(240, relaystate.UpdateInterval); refusedCount > 48 {
		t.Errorf("%d of 60 opens were refused after the backlog had drained, expected at most 48", refusedCount)
	}
}
