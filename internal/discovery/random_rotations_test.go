package discovery_test

import (
	"fmt"
	"slices"
	"testing"
)

// publishAtMajority publishes a change of a new machine at a random majority of the directories, and returns that majority.
func (r *randomRun) publishAtMajority(signChange func(*operatorMachine)) []*testNode {
	var majority []*testNode
	for rank, index := range r.random.Perm(len(r.directories)) {
		isReachable := rank <= len(r.directories)/2 || r.random.IntN(4) == 0
		if r.setReachable(r.directories[index], isReachable); isReachable {
			majority = append(majority, r.directories[index])
		}
	}
	machine := r.createDailyMachine()
	signChange(machine)
	requireSuccess(r.t, machine.publishManifest(false))
	if r.recordPublication(machine.GetManifest()); len(majority) == 1 || r.random.IntN(3) == 0 {
		r.pollDirectories(r.gateway)
	} else if r.random.IntN(3) > 0 {
		r.pollEntry(r.gateway, pickElement(r.random, machine.GetManifest().Directories))
	}
	return majority
}

// rotateAtLostDisk publishes a rotation that lacks a published change, through a directory that has lost that change.
func (r *randomRun) rotateAtLostDisk() {
	node := pickElement(r.random, r.publishAtMajority(r.signChange))
	r.hasLostDisk, r.hasLostMajority = true, true
	if r.rotateKey(r.root); r.random.IntN(2) == 0 {
		r.replaceDirectoryKey(node)
	} else {
		node.stateDirectory = r.t.TempDir()
		r.startNode(node, r.root.readSigned())
	}
	r.backUpMachine(r.root)
	r.changePartition(r.root)
	r.publishChanges(r.root)
}

// rotateAfterLeak lets a leaked key publish a revocation, which the daily machines may pull, and forces a rotation.
func (r *randomRun) rotateAfterLeak() {
	publishedUsers := slices.Clone(r.publishedUsers)
	r.publishAtMajority(func(leaked *operatorMachine) { requireSuccess(r.t, leaked.revokeUser(leakedKeyUser)) })
	for range 10 {
		r.runStep(pickElement(r.random, actions{r.pollOnce, r.pollOnce, r.pullChanges, r.backUpMachine}), pickElement(r.random, r.machines[1:]))
	}
	r.publishedUsers = publishedUsers
	r.rotateKey(r.root)
	r.backUpMachine(r.root)
	for isForced := false; !isForced; isForced = r.logCommand("publish --force", r.root, r.root.publishManifest(true)) {
		r.changePartition(r.root)
	}
}

// stopLoserOfARace expects the gateway to forget a fork that only a stopped directory holds.
func (r *randomRun) stopLoserOfARace() {
	index, loser := r.random.IntN(len(r.directories)), r.createDailyMachine()
	r.signChange(loser)
	r.uploadToDirectory(index, loser)
	r.signChange(r.root)
	r.publishChanges(r.root)
	for range 4 {
		r.pollEntry(r.gateway, pickElement(r.random, loser.GetManifest().Directories))
	}
	r.setReachable(r.directories[index], false)
	for range 2 {
		r.pollDirectories(r.gateway)
	}
	requireSuccess(r.t, r.gateway.store.GetForkError())
	r.runStep(r.recoverNetwork, r.root)
}

// pollAcrossPartition lets the gateway see each directory's answer or failure.
func (r *randomRun) pollAcrossPartition(*operatorMachine) {
	r.changePartition(r.root)
	r.pollDirectories(r.gateway)
}

func runRandomRotations(t *testing.T, seed uint64) {
	r := startRandomRun(t, seed)
	choices := append(r.listCommonActions(), r.rotateKey, r.root.copyPolicyKey, r.root.copyPolicyKey, r.restartNode, r.restartNode, r.pollAcrossPartition, r.pollAcrossPartition)
	r.runRandomSteps(choices, 20)
	r.uploads = nil
	r.runStep(r.recoverNetwork, r.root)
	if len(r.root.ListOutdatedKeyFiles()) > 0 || r.random.IntN(3) == 0 {
		requireSuccess(t, r.root.RotatePolicyKey())
		requireSuccess(t, r.root.publishManifest(r.random.IntN(2) == 0))
		r.replicateManifests()
	}
	if len(r.directories) > 2 {
		r.stopLoserOfARace()
	}
	if seed%3 == 0 {
		r.rotateAfterLeak()
	} else {
		r.rotateAtLostDisk()
		r.firstManifest = r.gateway.readStored() // With one directory, the gateway has the last copy of the change.
	}
	r.runStep(r.pollAcrossPartition, r.root)
	r.runRandomSteps(choices, 50)
	r.runStep(r.recoverNetwork, r.root)
	r.expectNoLeakedRevocation(r.listNodes()...)
}

func TestRandomRotationsDiscardRevocationsOnlyIfForced(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomRotations(t, seed) })
	}
}
