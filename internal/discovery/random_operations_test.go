package discovery_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the TestRandom tests")
	seedCount = flag.Uint64("seed-count", 6, "number of seeds of each TestRandom test")
)

// randomRun applies random commands and faults to a deployment, and records what they have confirmed.
type randomRun struct {
	*deployment
	random   *rand.Rand
	machines []*operatorMachine
	// backups holds a copy of each machine, and ownUsers the users that each machine or copy has revoked.
	backups  []*operatorMachine
	ownUsers map[string][]wire.UserID
	// uploads holds the pending steps of concurrent publications.
	uploads    []func()
	lastNumber uint16
	// firstManifest is the content of a node's restored disk.
	firstManifest []byte
	// With losesDisk, at most one directory loses its disk.
	losesDisk, hasLostDisk bool
	// hasLostMajority is set once a minority of the directories may hold the last copy of a published change.
	hasLostMajority bool
	// mayNeedForce is set after a change of the directories, or if the root machine has no key that they accept.
	mayNeedForce bool
	// previousManifests holds the manifest of each node's store at the last recordManifests.
	previousManifests map[*identity.ManifestStore]*identity.Manifest

	publishedUsers, usersAtGatewayStart []wire.UserID
	publishedPorts                      []uint16
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (r *randomRun) logCommand(name string, machine *operatorMachine, err error) bool {
	r.t.Logf("machine %d: %s: %s %v", slices.Index(r.machines, machine), name, describeManifest(machine.GetManifest()), err)
	return err == nil
}

func (r *randomRun) recordPublication(manifest *identity.Manifest) {
	r.t.Logf("published %s%s", describeManifest(manifest), r.describeNodes())
	for _, revocation := range manifest.Policy.Revocations {
		r.publishedUsers = append(r.publishedUsers, revocation.User)
	}
	r.publishedPorts = append(r.publishedPorts, manifest.Policy.DeniedPorts...)
}

func (r *randomRun) signChange(machine *operatorMachine) {
	r.lastNumber++
	if user := wire.UserID(r.lastNumber); r.random.IntN(4) == 0 {
		r.logCommand(fmt.Sprint("deny ", user), machine, machine.denyPort(r.lastNumber))
	} else if r.logCommand("revoke", machine, machine.revokeUser(user)) {
		r.ownUsers[machine.stateDirectory] = append(r.ownUsers[machine.stateDirectory], user)
	}
}

func (r *randomRun) publishChanges(machine *operatorMachine) {
	if r.logCommand("publish", machine, machine.publishManifest(false)) {
		r.recordPublication(machine.GetManifest())
	}
}

// startPublication is publishChanges with uploads that other steps interleave.
func (r *randomRun) startPublication(machine *operatorMachine) {
	manifest, signed, storedCount := machine.GetManifest(), machine.readSigned(), 0
	var uploads []func()
	for _, entry := range manifest.Directories {
		if slices.ContainsFunc(r.directories, func(node *testNode) bool {
			return node.hasKeyOf(entry) && manifest.DescendsFrom(node.store.Get().GetVersion())
		}) {
			uploads = append(uploads, func() {
				if r.uploadManifest(entry, signed) != nil {
					return
				}
				if storedCount++; storedCount == len(manifest.Directories)/2+1 {
					r.recordPublication(manifest)
				}
			})
		}
	}
	if 2*len(uploads) > len(manifest.Directories) {
		r.uploads = append(r.uploads, uploads...)
	}
}

// racePublications lets all machines publish a change of their own at once.
func (r *randomRun) racePublications(*operatorMachine) {
	for _, step := range []func(*operatorMachine){r.pullChanges, r.signChange, r.startPublication} {
		for _, machine := range r.machines {
			step(machine)
		}
	}
}

func (r *randomRun) deliverUpload(*operatorMachine) {
	if len(r.uploads) > 0 {
		index := r.random.IntN(len(r.uploads))
		r.uploads[index]()
		r.uploads = slices.Delete(r.uploads, index, index+1)
	}
}

func (r *randomRun) pullChanges(machine *operatorMachine) {
	before := machine.readSigned()
	if !r.logCommand("pull", machine, machine.pullManifest()) && !slices.Equal(machine.readSigned(), before) {
		r.t.Fatal("a failed pull changed the manifest")
	}
	expectRevoked(r.t, machine.GetManifest(), r.ownUsers[machine.stateDirectory]...)
}

func (r *randomRun) pollOnce(*operatorMachine) {
	node := pickElement(r.random, append(r.listNodes(), r.gateway))
	r.pollEntry(node, pickElement(r.random, node.store.Get().Directories))
}

func (r *randomRun) rotateKey(*operatorMachine) {
	if r.random.IntN(3) > 0 {
		r.logCommand("rotate-policy-key", r.root, r.root.RotatePolicyKey())
	} else if r.logCommand("rotate-root", r.root, r.root.rotateRoot()) {
		r.backUpMachine(r.root) // Nothing replaces a lost next-root.key.
	}
}

func (r *randomRun) backUpMachine(machine *operatorMachine) {
	backup := machine.copyMachine()
	r.backups[slices.Index(r.machines, machine)], r.ownUsers[backup.stateDirectory] = backup, slices.Clone(r.ownUsers[machine.stateDirectory])
}

func (r *randomRun) restoreMachine(machine *operatorMachine) {
	*machine = *r.backups[slices.Index(r.machines, machine)]
	r.logCommand("restore", machine, nil)
	r.backUpMachine(machine)
}

func (r *randomRun) restartNode(*operatorMachine) {
	node := pickElement(r.random, append(r.listNodes(), r.gateway))
	isRestored := r.random.IntN(3) == 0 && r.mayLoseDisk(node)
	if isRestored {
		requireSuccess(r.t, node.store.Flush())
		requireSuccess(r.t, os.WriteFile(filepath.Join(node.stateDirectory, identity.ManifestFileName), r.firstManifest, 0o600))
	}
	r.t.Logf("%s restarts; restored: %t", node.Name, isRestored)
	expected := node.store.GetVersionReport()
	if r.startNode(node, nil); node == r.gateway {
		r.usersAtGatewayStart = r.publishedUsers
	}
	if report := node.store.GetVersionReport(); !isRestored && expected.Version != (identity.Version{}) && !reflect.DeepEqual(report, expected) {
		r.t.Fatalf("%s restarted with the report %+v %v, expected %+v %v", node.Name, report, report.Published, expected, expected.Published)
	}
}

// mayLoseDisk reports whether another directory then still has each published change, and if so records the loss.
func (r *randomRun) mayLoseDisk(node *testNode) bool {
	if node == r.gateway {
		return true
	} else if r.hasLostDisk || len(r.directories) < 2 || !r.losesDisk || slices.ContainsFunc(r.directories, func(other *testNode) bool { return other.stopServer == nil }) {
		return false
	}
	r.replicateManifests() // A node needs one poll to learn that its version is published.
	// The replication is a step of its own: it may discard an unpublished revocation that the caller publishes afterwards.
	r.expectNoDroppedRevocation()
	r.recordManifests()
	r.hasLostDisk = true
	return true
}

func (r *randomRun) changePartition(*operatorMachine) {
	for _, node := range r.directories {
		r.setReachable(node, r.random.IntN(4) > 0)
	}
}

// changeDirectories adds or removes a directory, or replaces its key, unless the previous such change is still unpublished.
func (r *randomRun) changeDirectories(*operatorMachine) {
	if len(r.root.ListOutdatedKeyFiles()) > 0 || len(r.uploads) > 0 || slices.ContainsFunc(r.directories, func(node *testNode) bool {
		return !reflect.DeepEqual(node.store.Get().Directories, r.root.GetManifest().Directories)
	}) || len(r.root.GetManifest().Directories) != len(r.directories) {
		return
	}
	switch node, choice := pickElement(r.random, r.directories), r.random.IntN(3); {
	case choice == 0 && len(r.directories) < 4:
		added := r.addDirectory()
		r.startNode(added, r.root.readSigned())
	case choice == 1 && len(r.directories) > 2:
		requireSuccess(r.t, r.root.RemoveDirectory(node.Name))
		r.setReachable(node, false)
		r.directories = slices.DeleteFunc(r.directories, func(other *testNode) bool { return other == node })
	case r.mayLoseDisk(node):
		r.replaceDirectoryKey(node)
	}
	r.mayNeedForce = true
	r.logCommand("change of directories", r.root, nil)
	r.publishChanges(r.root)
}

func (r *randomRun) recordManifests() {
	r.previousManifests = map[*identity.ManifestStore]*identity.Manifest{}
	for _, node := range r.listNodes() {
		r.previousManifests[node.store] = node.store.Get()
	}
}

func (r *randomRun) expectNoDroppedRevocation() {
	for store, manifest := range r.previousManifests {
		expectRevoked(r.t, store.Get(), slices.DeleteFunc(slices.Clone(r.publishedUsers), func(user wire.UserID) bool { return !identitytest.IsRevoked(manifest, user) })...)
	}
}

// runStep runs action, and checks that no running node has dropped a published revocation.
func (r *randomRun) runStep(action func(*operatorMachine), machine *operatorMachine) {
	r.recordManifests()
	action(machine)
	r.expectNoDroppedRevocation()
	if r.gateway.isConfirmed() && !r.hasLostDisk {
		expectRevoked(r.t, r.gateway.store.Get(), r.usersAtGatewayStart...)
	}
}

// repeatDirectoryChanges makes the root machine list the running directories, as the operator does after a pull has discarded that change.
func (r *randomRun) repeatDirectoryChanges() {
	listed := r.root.GetManifest().Directories
	for _, node := range r.directories {
		if index := slices.IndexFunc(listed, func(entry identity.DirectoryEntry) bool { return entry.Name == node.Name }); index < 0 {
			r.logCommand("add-directory", r.root, r.root.AddDirectory(node.Node))
		} else if !node.hasKeyOf(listed[index]) {
			r.logCommand("update-directory", r.root, r.root.UpdateDirectory(node.Node))
		}
	}
	for _, entry := range listed {
		if !slices.ContainsFunc(r.directories, func(node *testNode) bool { return entry.Name == node.Name }) {
			r.logCommand("remove-directory", r.root, r.root.RemoveDirectory(entry.Name))
		}
	}
}

// expectNoMinority expects replication alone to have ended each fork that lost against a majority with the same keys.
func (r *randomRun) expectNoMinority() {
	counts := map[identity.Version]int{}
	for _, node := range r.directories {
		counts[node.store.Get().GetVersion()]++
	}
	for majority, count := range counts {
		for other := range counts {
			if 2*count > len(r.directories) && other != majority && other.Epoch == majority.Epoch && !r.mayNeedForce && !r.hasLostMajority {
				r.t.Fatalf("a directory does not follow the majority: %s", r.describeNodes())
			}
		}
	}
}

func (r *randomRun) pullFile(node *testNode) {
	_, err := r.root.Import(node.readStored())
	r.logCommand("pull --manifest of "+node.Name, r.root, err)
}

// recoverNetwork ends the faults, and follows the advice of the commands and of the gateway's warning on the root machine.
func (r *randomRun) recoverNetwork(*operatorMachine) {
	for _, node := range r.directories {
		r.setReachable(node, true)
	}
	// A gateway that knows only the restored directory cannot learn what that has lost.
	if r.replicateManifests(); r.gateway.isConfirmed() && (!r.hasLostDisk || len(r.gateway.store.Get().Directories) > 1) {
		expectRevoked(r.t, r.gateway.store.Get(), r.publishedUsers...)
	}
	r.expectNoMinority()
	for attempt := 0; attempt < 4 && !r.hasConverged(r.root); attempt++ {
		r.t.Log(r.describeNodes())
		if attempt > 0 && r.gateway.store.GetForkError() != nil {
			r.pullFile(r.gateway)
			r.logCommand("pull --manifest of the files in the warning", r.root, r.root.pullNamedFiles(r.gateway))
		}
		for _, node := range r.directories {
			// After two root rotations, a directory that refused them accepts no key of the root machine.
			if attempt == 1 && r.hasLostMajority && !r.root.GetManifest().DescendsFrom(node.store.Get().GetVersion()) {
				// If its own list is obsolete too, it has no majority to follow.
				r.mayNeedForce = r.mayNeedForce || !reflect.DeepEqual(node.store.Get().Directories, r.root.GetManifest().Directories)
				r.pullFile(node)
			}
		}
		if strings.Contains(fmt.Sprint(r.root.pullManifest()), "accepts no key") {
			r.mayNeedForce = true
			for _, node := range slices.Backward(r.directories) { // An added directory may have an unpublished manifest.
				r.pullFile(node)
			}
		}
		hasLostRotation := slices.ContainsFunc(r.listNodes(), func(node *testNode) bool {
			return node.store.Get().GetVersion().Epoch > r.root.GetManifest().GetVersion().Epoch
		})
		if !r.logCommand("pull", r.root, r.root.pullManifest()) || len(r.root.ListOutdatedKeyFiles()) > 0 || attempt > 0 && hasLostRotation || attempt > 1 && r.mayNeedForce {
			r.logCommand("rotate-policy-key", r.root, r.root.RotatePolicyKey())
			r.pullChanges(r.root)
		}
		if r.repeatDirectoryChanges(); attempt > 2 && r.mayNeedForce {
			// A node whose list of directories was never published, or is obsolete, has no majority to follow.
			if r.logCommand("publish --force", r.root, r.root.publishManifest(true)) {
				r.publishedPorts = nil // It discards the published denials that the manifest lacks.
			}
			r.logCommand("the gateway's --manifest", r.root, r.gateway.store.Update(r.root.readSigned()))
		}
		r.publishChanges(r.root)
	}
	r.expectConvergence(r.publishedUsers...)
}

func startRandomRun(t *testing.T, seed uint64) *randomRun {
	random := rand.New(rand.NewPCG(seed, 0))
	r := &randomRun{deployment: startDeployment(t, pickElement(random, []int{1, 2, 3, 3, 3, 4})), random: random, ownUsers: map[string][]wire.UserID{}}
	r.machines, r.backups, r.firstManifest = []*operatorMachine{r.root, r.createDailyMachine(), r.createDailyMachine()}, make([]*operatorMachine, 3), r.root.readSigned()
	for _, machine := range r.machines {
		r.backUpMachine(machine)
	}
	r.replicateManifests()
	return r
}

type actions = []func(*operatorMachine)

// listCommonActions repeats each action by its weight.
func (r *randomRun) listCommonActions() actions {
	return slices.Concat(
		slices.Repeat(actions{r.pollOnce, r.deliverUpload}, 10), slices.Repeat(actions{r.signChange, r.startPublication, r.pullChanges}, 4),
		actions{r.racePublications, r.racePublications, r.publishChanges, r.backUpMachine, r.restoreMachine, r.restartNode, r.changePartition})
}

func (r *randomRun) runRandomSteps(choices actions, stepCount int) {
	for range stepCount {
		r.runStep(pickElement(r.random, choices), pickElement(r.random, r.machines))
	}
}

func runRandomOperations(t *testing.T, seed uint64) {
	r := startRandomRun(t, seed)
	r.losesDisk = seed%2 == 0
	choices := append(r.listCommonActions(), r.changeDirectories)
	if !r.losesDisk {
		// TestRandomRotationsDiscardRevocationsOnlyIfForced combines rotations with a lost disk.
		choices = append(choices, r.rotateKey, r.root.copyPolicyKey, r.root.copyPolicyKey)
	}
	r.runRandomSteps(choices, 120)
	r.runStep(r.recoverNetwork, r.root)
	for _, port := range r.publishedPorts {
		if !r.root.GetManifest().Policy.IsPortDenied(port) {
			t.Fatalf("the published denial of port %d is lost", port)
		}
	}
}

func TestRandomOperationsLoseNoPublishedChange(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomOperations(t, seed) })
	}
}
