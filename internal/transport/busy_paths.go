package transport

import (
	"iter"
	"math/bits"
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Most paths of a large window have nothing in flight and nothing to report, and reading one costs a gateway a cache miss.
// The scans that run for every packet therefore visit only the others. Invariant: a path outside pathTable.busyPaths is idle.

// pathSet has one bit for each index of pathTable.paths.
type pathSet uint64

func (s pathSet) contains(index int) bool { return s>>index&1 != 0 }

// deleteIndex moves the higher indexes down, as slices.Delete does.
func (s *pathSet) deleteIndex(index int) {
	lowerMask := pathSet(1)<<index - 1
	*s = *s&lowerMask | *s>>1&^lowerMask
}

// isIdle reports whether the path is active, and neither end has an unvalidated or unreported packet on it.
// That never holds at a sender, whose other sessions can change the path's inherited packets at any time.
func (p *Path) isIdle() bool {
	return p.state == pathActive && !p.isListedByPeer && p.getBudget() == nil &&
		p.trackedSince == 0 && p.untrackedSince == 0 && p.lease.loss.since == 0 && p.received.reportCount == 0
}

// findPathSet returns the set of the live path with the given ID, which is empty if there is none.
func (t *pathTable) findPathSet(id wire.ShortPathID) pathSet {
	if index := slices.Index(t.shortPathIDs[:len(t.paths)], id); index >= 0 {
		return 1 << index
	}
	return 0
}

// markBusy must accompany every change that can end a path's idleness.
func (t *pathTable) markBusy(id wire.ShortPathID) { t.busyPaths |= t.findPathSet(id) }

// unmarkIfIdle is optional, and follows the changes that can make a live path idle.
func (t *pathTable) unmarkIfIdle(path *Path) {
	if path.isIdle() {
		t.busyPaths &^= t.findPathSet(path.getShortID())
	}
}

// iteratePaths yields the paths of set in their order. The caller must not add or remove any.
func (t *pathTable) iteratePaths(set pathSet) iter.Seq[*Path] {
	return func(yield func(*Path) bool) {
		for ; set != 0 && yield(t.paths[bits.TrailingZeros64(uint64(set))]); set &= set - 1 {
		}
	}
}

// getExpirablePaths returns the paths whose lease may have expired. That of an idle path starts at peerState.unlistedSince or later.
func (s *Session) getExpirablePaths(now machine.Time) pathSet {
	if now.Sub(s.peer.unlistedSince) < leaseDuration {
		return s.busyPaths
	}
	return 1<<len(s.paths) - 1
}
