package gateway

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// From sheddingPressure on, a cell asks busy users to open new flows in a cell
	// with less than half its pressure. sheddingShare of them are asked every adviceInterval.
	sheddingPressure = 0.3
	sheddingShare    = 0.06
	// maxSparePressure stops those moves while all cells are short of capacity.
	maxSparePressure = 0.2
	// The share grows with the pressure, because a move costs less than the refusals that would follow.
	maxSheddingShare    = 0.5
	maxSheddingPressure = 1.6
	// A cell above busyPressure gets no users back. An impaired one then asks all busy users to move.
	busyPressure = 0.1
	// impairedIdleShare moves 5% of the users per second, which is less than return to a restarted gateway.
	impairedIdleShare = 0.25
	// cellListLifetime stops moves while no directory answers, because a move needs a lookup.
	cellListLifetime = 2 * time.Second
)

// loadShedder chooses the cells to which users of this one move. It is safe for concurrent use.
type loadShedder struct {
	mutex sync.Mutex
	// spareCells can take users from this cell, and busyCells cannot. openCells can still take refused users.
	spareCells, busyCells, openCells []wire.GatewayID
	// These fractions of the busy, the other and the refused users are asked to move.
	busyShare, idleShare, refusedShare float64
	expiresAt                          machine.Time
}

// setCells compares the other cells with own.
func (s *loadShedder) setCells(now machine.Time, own discovery.CellSummary, cells []discovery.CellSummary) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spareCells, s.busyCells, s.openCells, s.expiresAt = s.spareCells[:0], s.busyCells[:0], s.openCells[:0], now.Add(cellListLifetime)
	// An impairment that all cells share is no reason to move.
	hasHealthyCell := slices.ContainsFunc(cells, func(cell discovery.CellSummary) bool { return !cell.Impaired && !cell.Draining })
	saturatedCount := 0
	for _, cell := range cells {
		if cell.Gateway == own.Gateway || cell.Draining || cell.Capacity <= cell.Load {
			continue
		}
		isOpen := !cell.Saturated && cell.Pressure < targetPressure && (!cell.Impaired || !hasHealthyCell)
		if isOpen {
			s.openCells = append(s.openCells, cell.Gateway)
		} else if cell.Saturated {
			saturatedCount++
		}
		switch {
		case isOpen && cell.Pressure < min(own.Pressure/2, maxSparePressure):
			s.spareCells = append(s.spareCells, cell.Gateway)
		case !isOpen || cell.Pressure > busyPressure:
			s.busyCells = append(s.busyCells, cell.Gateway)
		}
	}
	// Many busy cells must not flood a few spare ones.
	spareRatio := min(float64(len(s.spareCells))/float64(1+len(s.busyCells)), 1)
	busyShare, idleShare := computeSheddingShares(own.Pressure, own.Impaired && hasHealthyCell)
	s.busyShare, s.idleShare = busyShare*spareRatio, idleShare*spareRatio
	s.refusedShare = min(float64(len(s.openCells))/float64(1+saturatedCount), 1)
}

// computeSheddingShares includes idle users for an impaired cell. Arriving relays cannot
// relieve it, and much of its new traffic comes from users who are rarely busy.
func computeSheddingShares(pressure float64, isImpaired bool) (busyShare, idleShare float64) {
	switch severity := pressure / sheddingPressure; {
	case isImpaired && severity >= 1:
		return 1, impairedIdleShare
	case isImpaired && pressure > busyPressure:
		return 1, 0
	case severity >= 1:
		return min(sheddingShare*severity*severity, maxSheddingShare), 0
	default:
		return 0, 0
	}
}

// canShed reports whether spare cells outnumber busy ones.
func (s *loadShedder) canShed(now machine.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now < s.expiresAt && len(s.spareCells) > len(s.busyCells)
}

// isBusy reports whether sending a user home to cell would only be undone by that cell.
func (s *loadShedder) isBusy(cell wire.GatewayID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.busyCells, cell)
}

// pickSpareCell returns the cell to which a user should move, or zero.
func (s *loadShedder) pickSpareCell(now machine.Time, isBusy bool, random *rand.Rand) wire.GatewayID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBusy {
		return s.drawCell(now, s.spareCells, s.busyShare, random)
	}
	return s.drawCell(now, s.spareCells, s.idleShare, random)
}

// pickOpenCell returns the cell to which a refused user should move, or zero.
func (s *loadShedder) pickOpenCell(now machine.Time, random *rand.Rand) wire.GatewayID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.drawCell(now, s.openCells, s.refusedShare, random)
}

func (s *loadShedder) drawCell(now machine.Time, cells []wire.GatewayID, share float64, random *rand.Rand) wire.GatewayID {
	if now >= s.expiresAt || share == 0 || random.Float64() >= share {
		return 0
	}
	return cells[random.IntN(len(cells))]
}
