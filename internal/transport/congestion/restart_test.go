package congestion

import (
	"testing"
	"time"
)

// restartModel replaces the model's Bottleneck by that of the next process.
func (m *linkModel) restartModel() {
	record := m.BuildRecord(m.now)
	m.Bottleneck = Bottleneck{}
	clear(m.votes)
	m.Restore(m.now, record)
}

func TestRateSurvivesARestart(t *testing.T) {
	m := newLinkModel(1, 200)
	m.linkRate = m.demand / 3
	m.runFor(20 * time.Second)
	m.restartModel()
	if deliveredRate, loss := m.runFor(3 * time.Second); loss > 0 || m.queueDelay > 0.3 || deliveredRate < 0.8*m.linkRate {
		t.Errorf("loss %.2f, queue %.2f s, %.0f of %.0f packets per second", loss, m.queueDelay, deliveredRate, m.linkRate)
	}
}

func TestLatePacketsOfAResumptionStartNoRate(t *testing.T) {
	m := newLinkModel(1, 200)
	m.restartModel()
	m.history[1].loss, m.history[0].loss = 0.7, 0.7
	if m.runFor(3 * modelTick); m.IsLimiting() {
		t.Errorf("the capacity is %.0f packets per second, for a demand of %.0f", m.capacity, m.demand)
	}
}
