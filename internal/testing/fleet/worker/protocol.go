package worker

import (
	"crypto/ed25519"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// Assignment is the first JSON value on a worker's input.
type Assignment struct {
	Scenario  *scenario.Scenario
	Policy    string
	Senders   population.SenderOptions
	Partition population.Partition
	// StartTime is second 0 of the scenario.
	StartTime       time.Time
	WarmUp          time.Duration
	Manifest        *identity.Manifest
	RootKey         ed25519.PrivateKey
	OperatorRegions population.OperatorRegions
	// MachineAddress is where the origin listens. With SharesAddress, all relays
	// and users use it too; otherwise each has its own loopback address.
	MachineAddress netip.Addr
	SharesAddress  bool
	// OriginProxyAddress, if valid, is the target of all flows. The origin listens at its port.
	OriginProxyAddress netip.AddrPort
	// SocketLimit is that of link.Emulator.
	SocketLimit int
	// QueueStatePath is the file in which all workers keep the queues of slow gateways and shared links.
	QueueStatePath string
	// ProfilePath, unless empty, receives a CPU profile of the measurement window.
	ProfilePath string
}

// Selection is every later value on a worker's input. It answers a Ranking.
type Selection struct {
	EventIndex int
	Indexes    []int
}

// Ranking holds a worker's candidates for an event that selects by traffic.
type Ranking struct {
	EventIndex int
	Traffic    []population.Traffic
}

// Report is one JSON value on a worker's output. Exactly one field is set, and Output is the last.
type Report struct {
	Progress *checker.Progress `json:",omitempty"`
	Ranking  *Ranking          `json:",omitempty"`
	Output   *checker.Output   `json:",omitempty"`
}
