// Package localnet provisions a network's state directories and runs its nodes
// as child processes, for `lirra up`, the benchmarks and the fleet.
package localnet

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// Role is a node's function.
type Role = lifecycle.Role

// The roles.
const (
	RoleSender    = lifecycle.RoleSender
	RoleRelay     = lifecycle.RoleRelay
	RoleGateway   = lifecycle.RoleGateway
	RoleDirectory = lifecycle.RoleDirectory
)

const freeLoopbackAddress = "127.0.0.1:0"

// Plan describes the operator's part of a network.
type Plan struct {
	// Executable is the path of the lirra program.
	Executable string
	// StateDirectory gets the root key, the manifest, and a subdirectory and a log per node.
	StateDirectory string
	// Random generates all keys, so that equal plans give equal manifests on every
	// machine. If it is nil, the keys in StateDirectory are reused or created.
	Random io.Reader
	// A gateway also listens at the port after that of its address.
	GatewayAddresses, DirectoryAddresses []netip.AddrPort
}

// Network is a provisioned network.
type Network struct {
	Manifest *identity.Manifest
	RootKey  ed25519.PrivateKey

	plan           Plan
	signedManifest []byte
}

func formatNodeName(role Role, index int) string { return fmt.Sprintf("%s-%d", role, index) }

// Provision writes the keys and the signed manifest of plan. It starts no process.
func Provision(plan Plan) (*Network, error) {
	root, err := plan.provisionKey(operator.RootKeyFileName)
	if err != nil {
		return nil, err
	}
	manifest := &identity.Manifest{Serial: 1, RootKey: root.Signing.Public().(ed25519.PublicKey)}
	manifestPath := filepath.Join(plan.StateDirectory, identity.ManifestFileName)
	if _, err := os.Stat(manifestPath); err == nil && plan.Random == nil {
		return plan.replaceNodes(root.Signing)
	}
	if err := plan.addEntries(manifest); err != nil {
		return nil, err
	}
	signed, err := identity.SignManifest(*manifest, root.Signing)
	if err != nil {
		return nil, err
	}
	return &Network{manifest, root.Signing, plan, signed}, identity.WriteFileAtomically(manifestPath, signed)
}

// replaceNodes keeps the keys and the policy of an earlier run.
func (p Plan) replaceNodes(root ed25519.PrivateKey) (*Network, error) {
	network, err := operator.OpenNetwork(p.StateDirectory)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	if err := network.UpdateManifest(func(manifest *identity.Manifest) error {
		manifest.Gateways, manifest.Directories = nil, nil
		return p.addEntries(manifest)
	}); err != nil {
		return nil, err
	}
	return &Network{network.GetManifest(), root, p, network.GetRecords().Encode()}, nil
}

func (p Plan) addEntries(manifest *identity.Manifest) error {
	for index, address := range p.GatewayAddresses {
		name := formatNodeName(RoleGateway, index)
		key, err := p.provisionKey(filepath.Join(name, lifecycle.KeyFileName))
		if err != nil {
			return err
		}
		manifest.Gateways = append(manifest.Gateways, identity.GatewayEntry{
			ID: wire.GatewayID(index + 1), Name: name, Addresses: []netip.AddrPort{address},
			ExchangeKey: key.Exchange.Public, SigningKey: key.Signing.Public().(ed25519.PublicKey),
		})
	}
	for index, address := range p.DirectoryAddresses {
		name := formatNodeName(RoleDirectory, index)
		key, err := p.provisionKey(filepath.Join(name, lifecycle.KeyFileName))
		if err != nil {
			return err
		}
		manifest.Directories = append(manifest.Directories, identity.DirectoryEntry{
			Name: name, Addresses: []netip.AddrPort{address}, SigningKey: key.Signing.Public().(ed25519.PublicKey),
		})
	}
	return nil
}

func (p Plan) provisionKey(relativePath string) (identity.NodeKey, error) {
	path := filepath.Join(p.StateDirectory, relativePath)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return identity.NodeKey{}, err
	}
	if p.Random == nil {
		return identity.LoadOrCreateNodeKey(path)
	}
	key, err := identity.GenerateNodeKey(p.Random)
	if err != nil {
		return identity.NodeKey{}, err
	}
	return key, identity.SaveNodeKey(path, key)
}

// IssueInvitation returns an invitation string for user.
func (n *Network) IssueInvitation(user wire.UserID) (string, error) {
	certificate := identity.Certificate{Subject: uint64(user)}
	if n.Manifest.RootChain.Len() > 1 {
		certificate.Issuer = identity.GetIssuerID(n.Manifest.RootKey) // Only the first root key can choose user IDs.
	}
	credential, err := certificate.Sign(n.RootKey, rand.Reader)
	return identity.Invitation{Network: n.Manifest.GetNetwork(), Credential: credential}.Encode(), err
}

// NewNode prepares the state directory of a node and returns it, stopped. Relays,
// senders and all admin ports listen on free loopback ports. flags override these defaults.
func (n *Network) NewNode(role Role, index int, flags ...string) (*Node, error) {
	name := formatNodeName(role, index)
	stateDirectory := filepath.Join(n.plan.StateDirectory, name)
	arguments := []string{string(role), "--state-dir", stateDirectory, "--admin", freeLoopbackAddress, "--listen"}
	switch role {
	case RoleGateway:
		arguments = append(arguments, n.plan.GatewayAddresses[index].String())
	case RoleDirectory:
		arguments = append(arguments, n.plan.DirectoryAddresses[index].String())
	case RoleRelay:
		arguments = append(arguments, freeLoopbackAddress)
	case RoleSender:
		arguments = append(arguments, freeLoopbackAddress, "--udp-listen", freeLoopbackAddress)
	}
	if err := os.MkdirAll(stateDirectory, 0o700); err != nil {
		return nil, err
	}
	node := &Node{
		Name: name, Role: role, StateDirectory: stateDirectory, LogPath: stateDirectory + ".log",
		executable: n.plan.Executable, arguments: OverrideArguments(arguments, flags...),
	}
	return node, identity.WriteFileAtomically(filepath.Join(stateDirectory, identity.ManifestFileName), n.signedManifest)
}
