package discovery_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"lirra.example/lirra/internal/identity/identitytest"
)

// restoreRun restores the root machine and all directories together, so that the gateway has the last copy of published revocations.
// Its steps end with every directory on the root machine's manifest.
type restoreRun struct {
	*randomRun
	snapshots []*operatorMachine
}

func (r *restoreRun) publishChange() {
	r.signChange(r.root)
	requireSuccess(r.t, r.root.publishManifest(false))
	r.recordPublication(r.root.GetManifest())
	r.snapshots = append(r.snapshots, r.root.copyMachine())
}

func (r *restoreRun) publishRotation() {
	requireSuccess(r.t, r.root.RotatePolicyKey())
	r.publishChange()
}

// restoreDirectories publishes a fork before the gateway can return its manifest to the directories.
func (r *restoreRun) restoreDirectories() {
	*r.root = *pickElement(r.random, r.snapshots).copyMachine()
	r.logCommand("restore with all directories", r.root, nil)
	r.reinstallDirectories()
	r.publishChange()
}

// loseRace lets a revocation, or a merge with one, reach one directory and the gateway before another change is published.
func (r *restoreRun) loseRace() {
	epoch := r.root.GetManifest().GetVersion().Epoch
	if len(r.directories) < 3 || r.gateway.store.Get().GetVersion().Epoch > epoch {
		return // The winner needs a majority, which never overrules newer keys.
	}
	loser := r.root.copyMachine()
	if r.random.IntN(3) > 0 {
		requireSuccess(r.t, loser.pullNamedFiles(r.gateway))
		requireSuccess(r.t, loser.pullManifest())
	}
	if loser.GetManifest().GetVersion().Epoch > epoch {
		return
	}
	r.signChange(loser)
	index := r.random.IntN(len(r.directories))
	r.uploadToDirectory(index, loser)
	r.pollEntry(r.gateway, loser.GetManifest().Directories[index])
	r.restartNodes()
	r.publishChange()
	r.restartNodes()
}

// restartNodes restarts a random subset of the nodes, and expects each to return to its state.
func (r *restoreRun) restartNodes() {
	describeState := func(node *testNode) string {
		report := node.store.GetVersionReport()
		return fmt.Sprint(describeManifest(node.store.Get()), report.GetPublished(), report.ForcedEpoch)
	}
	for _, node := range r.listNodes() {
		if expected := describeState(node); r.random.IntN(2) == 0 {
			if r.startNode(node, nil); describeState(node) != expected {
				r.t.Fatalf("%s restarted with %s, expected %s", node.Name, describeState(node), expected)
			}
		}
	}
}

// endFork follows the gateway's warning, which names no file with newer keys until the directories have such keys.
func (r *restoreRun) endFork() {
	for r.root.GetManifest().GetVersion().Epoch < r.gateway.store.Get().GetVersion().Epoch {
		r.publishRotation()
		r.replicateManifests()
	}
	requireSuccess(r.t, r.root.pullNamedFiles(r.gateway))
	r.root.pullAndPublish()
	r.recordPublication(r.root.GetManifest())
	r.expectConvergence(r.publishedUsers...)
	for _, node := range r.listNodes() {
		if entries := identitytest.RequireValue(os.ReadDir(node.stateDirectory)); len(entries) != 2 {
			r.t.Fatalf("%s stores %v, expected only manifest.json and published.json", node.Name, entries)
		}
	}
}

func runRandomRestores(t *testing.T, seed uint64) {
	r := &restoreRun{randomRun: startRandomRun(t, seed)}
	r.publishChange()
	r.replicateManifests()
	steps := append(slices.Repeat([]func(){r.publishChange, r.restoreDirectories, r.loseRace}, 3), r.endFork)
	if seed%2 == 1 {
		steps = append(steps, r.publishRotation)
	}
	for range 10 {
		pickElement(r.random, steps)()
		r.replicateManifests()
		r.restartNodes()
		expectRevoked(t, r.gateway.store.Get(), r.publishedUsers...)
		for _, revocation := range r.gateway.store.Get().Policy.Revocations {
			if !slices.Contains(r.publishedUsers, revocation.User) {
				t.Fatalf("the gateway enforces the unpublished revocation of user %d: %s", revocation.User, r.describeNodes())
			}
		}
	}
	r.endFork()
}

func TestRandomRestoresLeaveExactlyThePublishedRevocations(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomRestores(t, seed) })
	}
}
