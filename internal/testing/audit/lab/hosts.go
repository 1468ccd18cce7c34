//go:build linux

// Package lab provisions the networks on which package audit runs, and injects faults into a local one.
package lab

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/testing/audit"
	"lirra.example/lirra/internal/wire"
)

// Each node has portsPerNode ports from its role's base port on. All are below 16384.
const (
	portsPerNode     = 4
	senderUDPOffset  = 1
	adminOffset      = 2
	maxRoleNodeCount = 250
)

// firstManifestName is the --manifest of every node. It never changes, so a node with old state must get newer ones from the network.
const firstManifestName = "first-manifest.json"

var basePorts = map[audit.Role]int{
	audit.RoleDirectory: 7000, audit.RoleGateway: 8000, audit.RoleOrigin: 9000, audit.RoleRelay: 10000, audit.RoleSender: 11000,
}

// Hosts holds the IP address of every node, by role and index.
type Hosts map[audit.Role][]netip.Addr

// ParseHosts reads one line of the form ROLE HOST per node. Nodes may share a host.
func ParseHosts(text string) (Hosts, error) {
	hosts := Hosts{}
	for index, line := range strings.Split(text, "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		role := audit.Role(fields[0])
		if len(fields) != 2 || basePorts[role] == 0 || len(hosts[role]) == maxRoleNodeCount {
			return nil, fmt.Errorf("hosts line %d is %q, expected ROLE HOST and at most %d nodes per role", index+1, line, maxRoleNodeCount)
		}
		address, err := net.ResolveUDPAddr("udp4", fields[1]+":0")
		if err != nil {
			return nil, fmt.Errorf("hosts line %d: %w", index+1, err)
		}
		hosts[role] = append(hosts[role], address.AddrPort().Addr().Unmap())
	}
	if len(hosts) != len(basePorts) {
		return nil, errors.New("the hosts list needs a directory, a gateway, a relay, a sender and an origin")
	}
	return hosts, nil
}

// GetAddress returns a node's listening address. A sender's is its proxy, on loopback.
func (h Hosts) GetAddress(role audit.Role, index int) netip.AddrPort {
	if role == audit.RoleSender {
		return getLoopbackAddress(role, index, 0)
	}
	return netip.AddrPortFrom(h[role][index], getPort(role, index, 0))
}

func getPort(role audit.Role, index, offset int) uint16 {
	return uint16(basePorts[role] + portsPerNode*index + offset)
}

func getLoopbackAddress(role audit.Role, index, offset int) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), getPort(role, index, offset))
}

func (h Hosts) listAddresses(role audit.Role) (addresses []netip.AddrPort) {
	for index := range h[role] {
		addresses = append(addresses, h.GetAddress(role, index))
	}
	return addresses
}

// Provisioner prepares nodes. Equal hosts and seeds give equal keys on every machine.
type Provisioner struct {
	hosts             Hosts
	operatorDirectory string
	network           *localnet.Network
}

// NewProvisioner writes all keys, including the root key, and the first manifest to operatorDirectory.
func NewProvisioner(hosts Hosts, seed, operatorDirectory string) (*Provisioner, error) {
	network, err := localnet.Provision(localnet.Plan{
		StateDirectory: operatorDirectory, Random: rand.NewChaCha8(sha256.Sum256([]byte(seed))),
		GatewayAddresses: hosts.listAddresses(audit.RoleGateway), DirectoryAddresses: hosts.listAddresses(audit.RoleDirectory),
	})
	if err != nil {
		return nil, err
	}
	err = copyFile(filepath.Join(operatorDirectory, identity.ManifestFileName), filepath.Join(operatorDirectory, firstManifestName))
	return &Provisioner{hosts, operatorDirectory, network}, err
}

// PrepareNode returns a node's arguments for lirra. In stateDirectory it only restores
// the missing key of a gateway or directory, as an operator would from a backup.
func (p *Provisioner) PrepareNode(role audit.Role, index int, stateDirectory string) ([]string, error) {
	if role == audit.RoleOrigin || index < 0 || index >= len(p.hosts[role]) {
		return nil, fmt.Errorf("the hosts list has no lirra node with role %q and index %d", role, index)
	}
	arguments := []string{
		string(role), "--state-dir", stateDirectory, "--listen", p.hosts.GetAddress(role, index).String(),
		"--admin", getLoopbackAddress(role, index, adminOffset).String(),
	}
	switch role {
	case audit.RoleRelay:
		return append(arguments, "--network", p.network.Manifest.GetNetwork().String(), "--rate", "4Mbit"), nil
	case audit.RoleSender:
		invitation, err := p.network.IssueInvitation(wire.UserID(index + 1))
		return append(arguments, "--invitation", invitation, "--udp-listen", fmt.Sprint("0.0.0.0:", getPort(role, index, senderUDPOffset))), err
	case audit.RoleGateway:
		arguments = append(arguments, "--loops", "2", "--separate-addresses", "--egress-allow", p.hosts[audit.RoleOrigin][0].String()+"/32")
	}
	arguments = append(arguments, "--manifest", filepath.Join(p.operatorDirectory, firstManifestName))
	return arguments, restoreKey(filepath.Join(p.operatorDirectory, fmt.Sprint(role, "-", index)), stateDirectory)
}

func restoreKey(backupDirectory, stateDirectory string) error {
	path := filepath.Join(stateDirectory, lifecycle.KeyFileName)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return copyFile(filepath.Join(backupDirectory, lifecycle.KeyFileName), path)
}

func copyFile(source, destination string) error {
	content, err := os.ReadFile(source)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(destination), 0o700)); err != nil {
		return err
	}
	return identity.WriteFileAtomically(destination, content)
}
