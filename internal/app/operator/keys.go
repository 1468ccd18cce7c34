package operator

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lirra.example/lirra/internal/identity"
)

// The names of the keys in the operator's state directory.
const (
	RootKeyFileName      = identity.RootKeyFileName
	SuccessorKeyFileName = "next-root.key"
	PolicyKeyFileName    = identity.PolicyKeyFileName
	issuerKeyFileName    = identity.IssuerKeyFileName
)

// A replacement key has newSuffix until the manifest names it, and its predecessor then gets oldSuffix.
// A crash at any point therefore leaves the keys of the stored manifest. Directories accept only the predecessor until the publication.
const (
	newSuffix = ".new"
	oldSuffix = ".old"
)

type keyRole struct {
	fileName  string
	isCurrent func(manifest *identity.Manifest, key ed25519.PublicKey) bool
}

var (
	rootRole      = keyRole{RootKeyFileName, func(m *identity.Manifest, key ed25519.PublicKey) bool { return key.Equal(m.RootKey) }}
	successorRole = keyRole{SuccessorKeyFileName, func(m *identity.Manifest, key ed25519.PublicKey) bool { return m.RootChain.IsSuccessor(key) }}
	policyRole    = keyRole{PolicyKeyFileName, func(m *identity.Manifest, key ed25519.PublicKey) bool { return key.Equal(m.PolicyKey) }}
	issuerRole    = keyRole{issuerKeyFileName, func(m *identity.Manifest, key ed25519.PublicKey) bool {
		return slices.ContainsFunc(m.Issuers, func(issuer identity.Issuer) bool { return key.Equal(issuer.Key) })
	}}
)

// readKey fails unless the file at path holds the key that has the role in manifest.
func (r keyRole) readKey(path string, manifest *identity.Manifest) (identity.NodeKey, error) {
	key, err := identity.LoadNodeKey(path)
	if err == nil && !r.isCurrent(manifest, identity.GetPublicKey(key.Signing)) {
		err = fmt.Errorf("the manifest does not name the key in %s", path)
	}
	if err != nil {
		return identity.NodeKey{}, fmt.Errorf("this command needs the network's current %s: %w", r.fileName, err)
	}
	return key, nil
}

func (n *Network) loadKey(role keyRole, manifest *identity.Manifest) (_ ed25519.PrivateKey, err error) {
	var key identity.NodeKey
	for _, suffix := range []string{newSuffix, ""} {
		if key, err = role.readKey(n.getPath(role.fileName+suffix), manifest); err == nil {
			break
		}
	}
	return key.Signing, err
}

func (n *Network) hasKeys(roles ...keyRole) bool {
	return !slices.ContainsFunc(roles, func(role keyRole) bool {
		_, err := n.loadKey(role, n.manifest)
		return err != nil
	})
}

// ListOutdatedKeyFiles returns the names of the key files that the manifest does not name.
func (n *Network) ListOutdatedKeyFiles() (names []string) {
	for _, role := range []keyRole{rootRole, successorRole, policyRole, issuerRole} {
		if identity.HasAnyFile(n.directory, role.fileName) && !n.hasKeys(role) {
			names = append(names, role.fileName)
		}
	}
	return names
}

// ListSigningKeys returns the root keys, policy keys and issuing key in directory, including replaced ones.
func ListSigningKeys(directory string) []ed25519.PrivateKey {
	return listKeys(directory, PolicyKeyFileName, RootKeyFileName, issuerKeyFileName)
}

// listIssuingKeys returns the state directory's keys that may have signed invitations.
func (n *Network) listIssuingKeys() []ed25519.PrivateKey {
	return listKeys(n.directory, RootKeyFileName, issuerKeyFileName)
}

func listKeys(directory string, fileNames ...string) (keys []ed25519.PrivateKey) {
	for _, suffix := range []string{"", oldSuffix, newSuffix} {
		for _, name := range fileNames {
			if key, err := identity.LoadNodeKey(filepath.Join(directory, name+suffix)); err == nil {
				keys = append(keys, key.Signing)
			}
		}
	}
	return keys
}

// promoteKeyFiles gives the keys that the manifest names their plain file names.
func (n *Network) promoteKeyFiles() error {
	for _, role := range []keyRole{rootRole, successorRole, policyRole} {
		path := n.getPath(role.fileName)
		if _, err := role.readKey(path+newSuffix, n.manifest); err != nil {
			continue
		}
		for _, suffixes := range [][2]string{{"", oldSuffix}, {newSuffix, ""}} {
			if err := identity.RenameFileDurably(path+suffixes[0], path+suffixes[1]); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (n *Network) generateKey(role keyRole) (ed25519.PublicKey, error) {
	key, err := identity.GenerateNodeKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return identity.GetPublicKey(key.Signing), identity.SaveNodeKey(n.getPath(role.fileName+newSuffix), key)
}

// loadOrGenerateKey is generateKey unless the role has a key file.
func (n *Network) loadOrGenerateKey(role keyRole) (ed25519.PublicKey, error) {
	key, err := identity.LoadNodeKey(n.getPath(role.fileName))
	if errors.Is(err, fs.ErrNotExist) {
		return n.generateKey(role)
	} else if err != nil {
		return nil, err
	}
	return identity.GetPublicKey(key.Signing), nil
}

// startRootChain gives a new manifest, or one of format 1, its first link and its policy key. It uses
// existing key files: if the manifest was restored from a backup, the published one may name those keys.
func (n *Network) startRootChain(manifest *identity.Manifest, root ed25519.PrivateKey) error {
	successor, err := n.loadOrGenerateKey(successorRole)
	if err == nil && manifest.PolicyKey == nil {
		manifest.PolicyKey, err = n.loadOrGenerateKey(policyRole)
	}
	manifest.RootChain = manifest.RootChain.Extend(root, successor)
	return err
}

// loadNextKeys returns the next root key from the file at path, and a new random successor. If that file is the successor
// from a rotation that the manifest lacks, the result repeats that rotation, so the nodes and senders that have it keep following.
func (n *Network) loadNextKeys(path string) (root, successor identity.NodeKey, _ error) {
	file, err := successorRole.readKey(path, n.manifest)
	root, randomError := identity.GenerateNodeKey(rand.Reader)
	if err == nil {
		successor, err = identity.GenerateNodeKey(rand.Reader)
		root.Signing, successor.Predecessor = file.Signing, file.Signing
	} else if later, _ := identity.LoadNodeKey(path); later.Predecessor != nil && successorRole.isCurrent(n.manifest, identity.GetPublicKey(later.Predecessor)) {
		root.Signing, successor, err = later.Predecessor, later, nil
	}
	return root, successor, errors.Join(err, randomError)
}

// RotateRoot replaces the root key with its successor, which the file at successorPath holds, and replaces the policy key.
// The previous root key becomes the issuer with the returned name. Of the invitations of all earlier root keys, only the recorded ones stay valid.
func (n *Network) RotateRoot(successorPath string) (issuerName string, err error) {
	root, successor, err := n.loadNextKeys(successorPath)
	if err != nil {
		return "", err
	}
	admissions, err := n.listRootInvitations()
	if err != nil {
		return "", err
	}
	issuerName = fmt.Sprint(retiredRootPrefix, n.manifest.RootChain.Len())
	err = n.commitChange(n.signManifestChange(n.set, func(manifest *identity.Manifest, change *identity.Change) error {
		err := errors.Join(identity.SaveNodeKey(n.getPath(RootKeyFileName+newSuffix), root), identity.SaveNodeKey(n.getPath(SuccessorKeyFileName+newSuffix), successor))
		if err != nil {
			return err
		}
		change.RetiresRootKeys, change.Admissions = true, admissions
		manifest.Issuers = append(manifest.Issuers, identity.Issuer{Name: issuerName, Key: manifest.RootKey})
		manifest.RootKey, manifest.RootChain, manifest.PolicyKeyIndex = identity.GetPublicKey(root.Signing), manifest.RootChain.Extend(root.Signing, identity.GetPublicKey(successor.Signing)), 0
		manifest.PolicyKey, err = n.generateKey(policyRole)
		return err
	}))
	if err == nil {
		return issuerName, nil
	} else if stored, readError := ReadNetwork(n.directory); readError == nil {
		// The write may have failed after its rename, so only the stored manifest shows which keys are needed.
		err = errors.Join(err, stored.removeSuccessorCopy())
	}
	return issuerName, err
}

// listRootInvitations returns the valid invitations on record that the current root key has signed, or an earlier one without such a list.
func (n *Network) listRootInvitations() (identity.AdmissionList, error) {
	users, err := n.ListUsers()
	var digests []identity.InvitationDigest
	for _, user := range users {
		// The zero time keeps an invitation that only a wrong clock would take for expired.
		if n.manifest.FindRootIndex(user.Issuer) >= 0 && !n.manifest.IsRetired(user.Issuer) && user.Check(n.manifest, time.Time{}) == nil {
			digests = append(digests, user.getDigest())
		}
	}
	return identity.NewAdmissionList(digests), err
}

// HasReplacedRootKey reports whether the state directory has the previous root key, which the operator deletes after publishing a rotation.
func (n *Network) HasReplacedRootKey() bool {
	return identity.HasAnyFile(n.directory, RootKeyFileName+oldSuffix)
}

// removeSuccessorCopy removes the copy of the offline successor key that an uncommitted RotateRoot has left.
func (n *Network) removeSuccessorCopy() error {
	path := n.getPath(RootKeyFileName + newSuffix)
	if _, err := successorRole.readKey(path, n.manifest); err == nil {
		_ = os.Remove(n.getPath(SuccessorKeyFileName + newSuffix)) // It may not have been written, and no manifest names it.
		return errors.Join(os.Remove(path), identity.RemoveTemporaryFiles(path))
	}
	return identity.RemoveTemporaryFiles(path)
}

// RotatePolicyKey replaces the policy key. It does not need the previous one.
func (n *Network) RotatePolicyKey() error {
	return n.UpdateManifest(n.replacePolicyKey)
}

func (n *Network) replacePolicyKey(manifest *identity.Manifest) (err error) {
	if manifest.PolicyKeyIndex == math.MaxUint16 {
		return errors.New("this root key has no further policy key: run `lirra network rotate-root`")
	}
	manifest.PolicyKeyIndex++
	manifest.PolicyKey, err = n.generateKey(policyRole)
	return err
}

// LoadOrCreateIssuerKey returns the public key string of the issuing key in directory, which need not hold a network.
func LoadOrCreateIssuerKey(directory string) (string, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", fmt.Errorf("create state directory %q: %w", directory, err)
	}
	key, err := identity.LoadOrCreateNodeKey(filepath.Join(directory, issuerKeyFileName))
	if err != nil {
		return "", err
	}
	return key.EncodePublic(), nil
}

const retiredRootPrefix = "root-"

// AddIssuer lets the key with the string publicKey sign invitations. It refuses a key that was removed.
func (n *Network) AddIssuer(name, publicKey string) error { return n.addIssuer(name, publicKey, false) }

// RestoreIssuer is AddIssuer, but also accepts a removed key, whose invitations become valid again.
func (n *Network) RestoreIssuer(name, publicKey string) error {
	return n.addIssuer(name, publicKey, true)
}

func (n *Network) addIssuer(name, publicKey string, acceptsRemovedKey bool) error {
	_, key, err := identity.ParseNodePublicKeys(publicKey)
	if err = errors.Join(err, ValidateName(name)); err != nil {
		return err
	}
	if strings.HasPrefix(name, retiredRootPrefix) {
		return fmt.Errorf("names that start with %q are reserved for earlier root keys", retiredRootPrefix)
	}
	return n.UpdateManifest(func(manifest *identity.Manifest) error {
		for _, issuer := range manifest.Issuers {
			if issuer.Name == name || key.Equal(issuer.Key) {
				return fmt.Errorf("issuer %q already has this name or key", issuer.Name)
			}
		}
		isKey := func(removed ed25519.PublicKey) bool { return key.Equal(removed) }
		if !acceptsRemovedKey && (slices.ContainsFunc(n.manifest.RemovedIssuers, isKey) || manifest.Policy.Revocations.IsIssuerRemoved(identity.GetIssuerID(key))) {
			return fmt.Errorf("this key was removed: for a new one, move %s away and repeat `lirra network issuer-key`; to make all of its invitations valid again, add --restore", issuerKeyFileName)
		}
		manifest.Issuers = append(manifest.Issuers, identity.Issuer{Name: name, Key: key})
		return nil
	})
}

// RemoveIssuer invalidates every invitation of the issuer called name.
func (n *Network) RemoveIssuer(name string) error {
	return n.UpdateManifest(func(manifest *identity.Manifest) error {
		return removeEntry(&manifest.Issuers, "issuer", name, func(issuer identity.Issuer) bool { return issuer.Name == name })
	})
}
