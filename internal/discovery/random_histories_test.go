package discovery_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomHistoriesLoseNoPublishedChange")
	seedCount = flag.Uint64("seed-count", 30, "number of its seeds")
)

// policyCommand is the test's own record of one revocation, ban, denial or change of the manifest. Each has a subject of its own.
type policyCommand struct {
	name       string
	isEnforced func(*identity.Manifest) bool
	// restrictions is empty for a revocation.
	restrictions identity.Restrictions
	epoch        identity.Epoch
	isPublished  bool
	// isReversed is set once a machine has signed its reversal, and isDiscardable once one has signed a checkpoint of later keys without it.
	isReversed, isDiscardable bool
	// holders has the nodes that have enforced it since they last lost their disk.
	holders map[*testNode]bool
}

func (c *policyCommand) mayEnd() bool { return c.isReversed || c.isDiscardable }

// history applies random commands and faults to a deployment.
type history struct {
	*deployment
	random *rand.Rand
	// machines[0] and machines[1] have the root key, and machines[2] only the policy key.
	machines, backups []*operatorMachine
	nodeBackups       map[*testNode][]byte
	commands          []*policyCommand
	// successorPaths holds the next-root.key that each root rotation has created.
	successorPaths []string
	// spareGateways names the gateways that no command has changed.
	spareGateways []string
	// checkpointEpoch is the highest of the signed checkpoints.
	checkpointEpoch identity.Epoch
	// requiredAtStart holds the commands that a majority had when the gateway started, while no disk has been lost since.
	requiredAtStart []*policyCommand
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (h *history) signCommand(machine *operatorMachine) {
	number := uint16(len(h.commands) + 1)
	command := &policyCommand{epoch: machine.GetManifest().GetEpoch(), holders: map[*testNode]bool{}}
	command.isDiscardable = command.epoch < h.checkpointEpoch
	var err error
	switch h.random.IntN(5) {
	case 3, 4:
		err = h.changeManifest(machine, command, number)
	case 0:
		command.name, command.isEnforced = "revocation", func(m *identity.Manifest) bool { return identitytest.IsRevoked(m, wire.UserID(number)) }
		err = machine.revokeUser(wire.UserID(number))
	case 1:
		command.name, command.isEnforced = "denial", func(m *identity.Manifest) bool { return m.Policy.IsPortDenied(number) }
		command.restrictions.DeniedPorts = []uint16{number}
		err = machine.EditRestrictions(command.restrictions, false)
	default:
		command.name, command.isEnforced = "ban", func(m *identity.Manifest) bool { return slices.Contains(m.Policy.BannedRelays, wire.RelayID(number)) }
		command.restrictions.BannedRelays = []wire.RelayID{wire.RelayID(number)}
		err = machine.EditRestrictions(command.restrictions, false)
	}
	if command.name += fmt.Sprint(" ", number); h.logStep(command.name, machine, err) {
		if h.commands = append(h.commands, command); !command.isEnforced(machine.GetManifest()) {
			h.t.Fatalf("the machine lacks its own %s", command.name)
		}
	}
}

// changeManifest adds an issuer or a gateway, or removes or moves one of the gateways that all machines have known from the start.
func (h *history) changeManifest(machine *operatorMachine, command *policyCommand, number uint16) error {
	name, node := fmt.Sprint("entry-", number), h.createNode(fmt.Sprint("entry-", number))
	findGateway := func(m *identity.Manifest) int {
		return slices.IndexFunc(m.Gateways, func(entry identity.GatewayEntry) bool { return entry.Name == name })
	}
	switch kind := h.random.IntN(4); {
	case kind == 0:
		command.name, command.isEnforced = "issuer", func(m *identity.Manifest) bool { return m.IsIssuingKey(identity.GetPublicKey(node.key.Signing)) }
		return machine.AddIssuer(name, node.PublicKey)
	case kind == 1 || len(h.spareGateways) == 0:
		command.name, command.isEnforced = "gateway", func(m *identity.Manifest) bool { return findGateway(m) >= 0 }
		return machine.AddGateway(node.Node)
	case kind == 2:
		name, h.spareGateways = h.spareGateways[0], h.spareGateways[1:]
		command.name, command.isEnforced = "removal", func(m *identity.Manifest) bool { return findGateway(m) < 0 }
		return machine.RemoveGateway(name)
	default:
		name, h.spareGateways = h.spareGateways[0], h.spareGateways[1:]
		command.name, command.isEnforced = "address", func(m *identity.Manifest) bool {
			return slices.Equal(m.Gateways[findGateway(m)].Addresses, node.Addresses)
		}
		return machine.UpdateGateway(operator.Node{Name: name, Addresses: node.Addresses})
	}
}

func (h *history) logStep(name string, machine *operatorMachine, err error) bool {
	h.t.Logf("machine %d: %s: %v", slices.Index(h.machines, machine), name, err)
	return err == nil
}

func (h *history) reverseCommand(machine *operatorMachine) {
	if len(h.commands) == 0 {
		return
	}
	if command := pickElement(h.random, h.commands); len(command.restrictions.ListRules()) > 0 && h.logStep("reverse "+command.name, machine, machine.EditRestrictions(command.restrictions, true)) {
		command.isReversed = true
	}
}

// publishConcurrently expects each successful publication on the disks of more than half of the directories that it has used.
func (h *history) publishConcurrently(machines ...*operatorMachine) {
	var group sync.WaitGroup
	failures, listings := make([]error, len(machines)), make([]*identity.Manifest, len(machines))
	for index, machine := range machines {
		group.Go(func() { listings[index], failures[index] = machine.publishRecords() })
	}
	group.Wait()
	for index, machine := range machines {
		if !h.logStep("publish", machine, failures[index]) {
			continue
		}
		var stored []*identity.Manifest
		for _, node := range h.directories {
			stored = append(stored, node.readDisk())
		}
		for _, command := range h.commands {
			// Only a concurrent publication can bring a checkpoint between the upload and this check.
			if command.isReversed || command.isDiscardable && len(machines) > 1 || !command.isEnforced(machine.GetManifest()) {
				continue
			}
			command.isPublished = true
			if count := len(slices.DeleteFunc(slices.Clone(stored), func(m *identity.Manifest) bool { return m == nil || !command.isEnforced(m) })); 2*count <= len(listings[index].Directories) {
				h.t.Fatalf("the published %s is on %d of %d disks", command.name, count, len(listings[index].Directories))
			}
		}
	}
}

// rotateRoot follows the guide: each new next-root.key goes to separate storage, which outlasts the machines, and the newest one that fits is used.
func (h *history) rotateRoot(machine *operatorMachine) {
	path, rootCount := filepath.Join(machine.stateDirectory, operator.SuccessorKeyFileName), machine.GetManifest().RootChain.Len()
	if len(h.successorPaths) > 0 {
		path = h.successorPaths[min(rootCount, len(h.successorPaths))-1]
	}
	if _, err := machine.RotateRoot(path); h.logStep("rotate-root", machine, err) && rootCount > len(h.successorPaths) {
		h.successorPaths = append(h.successorPaths, filepath.Join(machine.copyMachine().stateDirectory, operator.SuccessorKeyFileName))
	}
}

func (h *history) forceRotation(machine *operatorMachine) {
	if h.logStep("checkpoint", machine, machine.DiscardReplacedKeys()) {
		manifest := machine.GetManifest()
		h.checkpointEpoch = max(h.checkpointEpoch, manifest.GetEpoch())
		for _, command := range h.commands {
			command.isDiscardable = command.isDiscardable || command.epoch < manifest.GetEpoch() && !command.isEnforced(manifest)
		}
	}
}

// loseDisk restarts node with an empty state directory, and with content as its --manifest.
func (h *history) loseDisk(node *testNode, content []byte) {
	h.t.Logf("%s loses its disk", node.Name)
	node.stateDirectory, h.requiredAtStart = h.t.TempDir(), nil
	for _, command := range h.commands {
		delete(command.holders, node)
	}
	h.startNode(node, content)
}

func (h *history) restartNode(node *testNode) {
	h.t.Logf("%s restarts", node.Name)
	if h.startNode(node, nil); node != h.gateway || len(h.directories) != 3 {
		return
	}
	h.requiredAtStart = slices.DeleteFunc(slices.Clone(h.commands), func(command *policyCommand) bool {
		return !command.isPublished || len(slices.DeleteFunc(slices.Clone(h.directories), func(node *testNode) bool { return !command.holders[node] })) < 2
	})
}

// changeDirectories follows the guide without its `pull`, so the machine may be outdated.
func (h *history) changeDirectories(machine *operatorMachine) {
	node := pickElement(h.random, h.directories)
	if len(h.directories) < 5 && h.random.IntN(2) == 0 {
		node = h.createNode(fmt.Sprint("directory-", len(h.directories)))
		requireSuccess(h.t, machine.AddDirectory(node.Node))
		h.directories = append(h.directories, node)
	} else if !slices.ContainsFunc(machine.GetManifest().Directories, func(entry identity.DirectoryEntry) bool { return entry.Name == node.Name }) {
		return
	} else {
		h.replaceKey(node)
		requireSuccess(h.t, machine.UpdateDirectory(node.Node))
	}
	h.loseDisk(node, machine.readSigned())
}

// checkNodes fails if a node has dropped a command without losing its disk, or the gateway serves without a published one.
func (h *history) checkNodes() {
	for _, command := range h.commands {
		for _, node := range h.listNodes() {
			if isEnforced := command.isEnforced(node.store.Get()); isEnforced {
				command.holders[node] = true
			} else if !command.mayEnd() && (command.holders[node] || node == h.gateway && node.isConfirmed() && slices.Contains(h.requiredAtStart, command)) {
				h.t.Fatalf("%s lacks %s", node.Name, command.name)
			}
		}
	}
}

func (h *history) runStep(variant uint64) {
	index, node := h.random.IntN(len(h.machines)), pickElement(h.random, h.listNodes())
	machine, root := h.machines[index], h.machines[index%2]
	switch operation := h.random.IntN(24); {
	case operation < 5:
		h.signCommand(machine)
	case operation < 9:
		h.publishConcurrently(machine)
	case operation == 9:
		h.publishConcurrently(h.machines...)
	case operation == 10:
		h.reverseCommand(machine)
	case operation == 11:
		h.logStep("pull", machine, machine.pullRecords())
	case operation == 12:
		h.logStep("backup", machine, nil)
		h.backups[index], h.nodeBackups[node] = machine.copyMachine(), node.readStored()
	case operation == 13:
		h.logStep("restore", machine, nil)
		h.machines[index] = h.backups[index].copyMachine()
	case operation == 14:
		h.loseDisk(node, pickElement(h.random, [][]byte{h.nodeBackups[pickElement(h.random, []*testNode{h.gateway, h.directories[0]})], machine.readSigned()}))
	case operation == 15:
		h.restartNode(pickElement(h.random, []*testNode{node, h.gateway}))
	case operation == 16:
		h.setReachable(node, node != h.gateway && node.stopServer == nil)
	case operation == 17 && variant == 2:
		h.changeDirectories(root)
	case operation == 17 && h.random.IntN(2) == 0:
		h.rotateRoot(root)
	case operation == 17:
		h.logStep("rotate-policy-key", root, root.RotatePolicyKey())
	case operation == 18 && variant == 1:
		h.forceRotation(root)
	case operation == 18:
		h.logStep("set-release", root, root.UpdateManifest(func(*identity.Manifest) error { return nil }))
	case operation == 19:
		root.copyPolicyKey(h.machines[2])
	default:
		h.pollEntry(node, pickElement(h.random, node.store.Get().Directories))
	}
	h.checkNodes()
}

// relistDirectories gives all nodes a manifest with the running directories. It adds no command, because it comes from the first backup.
func (h *history) relistDirectories(first *operatorMachine) {
	for _, node := range h.directories {
		_ = first.RemoveDirectory(node.Name) // The backup may lack it. The addition then replaces every field.
		requireSuccess(h.t, first.AddDirectory(node.Node))
	}
	for _, node := range h.listNodes() {
		h.startNode(node, first.readSigned())
	}
}

// Three operator machines, one of them with only the policy key, use directories and a gateway's store with files and TLS on loopback.
// By the seed, they rotate keys, also force rotations, or change the directories. At the end no operator repairs the policy.
func TestRandomHistoriesLoseNoPublishedChange(t *testing.T) {
	var publishedCount, survivorCount int
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{deployment: startDeployment(t, 3), random: rand.New(rand.NewPCG(seed, 0))}
			h.spareGateways = []string{"spare-0", "spare-1", "spare-2"}
			for _, name := range h.spareGateways {
				requireSuccess(t, h.root.AddGateway(h.createNode(name).Node))
			}
			requireSuccess(t, h.root.publishManifest())
			h.pollDirectories(h.gateway)
			first := h.root.copyMachine()
			h.machines, h.backups = []*operatorMachine{h.root, first.copyMachine(), h.createDailyMachine()}, []*operatorMachine{first, first, h.createDailyMachine()}
			h.nodeBackups = map[*testNode][]byte{h.gateway: first.readSigned(), h.directories[0]: first.readSigned()}
			for range 48 {
				h.runStep(seed % 3)
			}
			if seed%3 == 2 {
				h.relistDirectories(first)
			}
			for _, node := range h.listNodes() {
				h.startNode(node, nil)
			}
			h.checkNodes()
			survivors := slices.DeleteFunc(slices.Clone(h.commands), func(command *policyCommand) bool {
				if command.isPublished && !command.mayEnd() {
					publishedCount++
				}
				return !command.isPublished || command.mayEnd() || len(command.holders) == 0
			})
			h.expectConvergence()
			for _, command := range survivors {
				if survivorCount++; !command.isEnforced(h.gateway.readDisk()) {
					t.Errorf("the nodes lack %s, which %d of them had", command.name, len(command.holders))
				}
			}
		})
	}
	if t.Logf("%d published commands, of which %d kept a disk", publishedCount, survivorCount); survivorCount < int(*seedCount/2) {
		t.Errorf("%d histories checked only %d commands", *seedCount, survivorCount)
	}
}
