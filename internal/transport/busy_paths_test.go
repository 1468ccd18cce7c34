package transport

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestPathSetFollowsDeletions(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for deletedIndex := range MaxPathCount {
		set := pathSet(random.Uint64())
		var expected []bool
		for index := range MaxPathCount {
			expected = append(expected, set.contains(index))
		}
		set.deleteIndex(deletedIndex)
		for index, isMember := range append(slices.Delete(expected, deletedIndex, deletedIndex+1), false) {
			if set.contains(index) != isMember {
				t.Fatalf("after deleteIndex(%d), contains(%d) = %t, expected %t", deletedIndex, index, !isMember, isMember)
			}
		}
	}
}

// deliverUnlessLost passes source's packets one at a time, and calls check after each.
func (p *testPair) deliverUnlessLost(source, destination *testEnd, isLost func(path wire.ShortPathID) bool, check func()) {
	remaining := source.sent
	for _, size := range source.sentSizes {
		if !isLost(readShortPathID(remaining)) {
			destination.session.HandlePacket(p.now, relayAddress, wire.Route{}, remaining[:size])
			check()
		}
		remaining = remaining[size:]
	}
	source.dropSentPackets()
}

// A path that the scans skip by mistake would be missing from the path reports, on which the eviction bound depends.
func TestOnlyIdlePathsAreOutsideTheBusySet(t *testing.T) {
	const pathCount, stepDuration, minSkippedShare = 12, 20 * time.Millisecond, 0.55
	var totalCount, visitedCount int
	for seed := range uint64(300) {
		random, pair := rand.New(rand.NewPCG(seed, 7)), newTestPair(t)
		pair.gateway.socket.isSource = false
		sender, gateway := pair.sender.session, pair.gateway.session
		check := func() {
			for _, s := range []*Session{sender, gateway} {
				for index, path := range s.paths {
					if !s.busyPaths.contains(index) && !path.isIdle() {
						t.Fatalf("seed %d: path %d is outside the busy set and not idle: %+v", seed, path.ID, *path)
					}
					if !s.getExpirablePaths(pair.now).contains(index) && pair.now.Sub(s.getLeaseStart(pair.now, path)) >= leaseDuration {
						t.Fatalf("seed %d: the lease of path %d has expired outside the expirable set", seed, path.ID)
					}
				}
			}
		}
		var deadPath wire.ShortPathID
		var outageEnd machine.Time
		isLost := func(path wire.ShortPathID) bool {
			return path == deadPath || pair.now < outageEnd || random.IntN(30) == 0
		}
		for range time.Minute / stepDuration {
			pair.now = pair.now.Add(stepDuration)
			switch draw := random.IntN(2000); {
			case len(sender.paths) < pathCount:
				sender.AddPath(pair.now, 1, relayAddress, 0, &RelayBudget{})
			case draw < 6:
				deadPath = sender.paths[random.IntN(pathCount)].getShortID()
			case draw < 12 && len(gateway.paths) > 0:
				closed := gateway.paths[random.IntN(len(gateway.paths))]
				gateway.RemovePath(pair.now, closed)
				sender.RemovePath(pair.now, sender.FindPath(closed.ID))
			case draw < 100 && len(gateway.paths) > 0:
				path := gateway.paths[random.IntN(len(gateway.paths))]
				gateway.sendControl(pair.now, controlPacket{path: path, request: wire.FramePing, size: wire.MaxDatagramSize})
			case draw == 100:
				outageEnd = pair.now.Add(time.Duration(random.IntN(15)) * time.Second)
			}
			sender.Advance(pair.now)
			pair.deliverUnlessLost(&pair.sender, &pair.gateway, isLost, check)
			gateway.Advance(pair.now)
			check()
			pair.deliverUnlessLost(&pair.gateway, &pair.sender, isLost, check)
			for range gateway.iteratePaths(gateway.busyPaths) {
				visitedCount++
			}
			totalCount += len(gateway.paths)
		}
	}
	if skippedCount := totalCount - visitedCount; float64(skippedCount) < minSkippedShare*float64(totalCount) {
		t.Errorf("the gateway's scans skipped %d of %d paths, expected a share of at least %v", skippedCount, totalCount, minSkippedShare)
	}
}
