package directory

import (
	"sync"

	"lirra.example/lirra/internal/discovery"
)

const introductionCapacity = 4096

// introductionQueue holds one gateway's introductions. It is not a buffered
// channel, because the collector scans the whole buffer of an empty channel.
type introductionQueue struct {
	// ready receives a value after each addition.
	ready chan struct{}

	mutex   sync.Mutex
	pending []discovery.Introduction
}

// addIntroduction returns false if the queue is full.
func (q *introductionQueue) addIntroduction(introduction discovery.Introduction) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) >= introductionCapacity {
		return false
	}
	q.pending = append(q.pending, introduction)
	q.signalReady()
	return true
}

func (q *introductionQueue) signalReady() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (q *introductionQueue) takePending() (introductions []discovery.Introduction) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-q.ready:
	default:
	}
	introductions, q.pending = q.pending, nil
	return introductions
}
