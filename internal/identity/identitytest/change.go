package identitytest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// DeriveKey returns the same signing key for each call with name.
func (n *Network) DeriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256(append(n.Root.Signing.Seed(), name...))
	return ed25519.NewKeyFromSeed(seed[:])
}

// GetRootKey returns the root key after index rotations.
func (n *Network) GetRootKey(index int) ed25519.PrivateKey {
	if index == 0 {
		return n.Root.Signing
	}
	return n.DeriveKey(fmt.Sprint("root ", index))
}

// RotateRoot is an edit for SignChange that appends the next root key to the chain.
func (n *Network) RotateRoot(manifest *identity.Manifest) {
	index := manifest.RootChain.Len()
	manifest.RootChain = manifest.RootChain.Extend(n.GetRootKey(index), identity.GetPublicKey(n.GetRootKey(index+1)))
}

// GetPolicyKey returns the policy key that SignChange gives manifest.
func (n *Network) GetPolicyKey(manifest *identity.Manifest) ed25519.PrivateKey {
	return n.DeriveKey(fmt.Sprint("policy ", manifest.GetEpoch()))
}

// SignChange returns the content of previous with an edited manifest. It converts format 1.
func (n *Network) SignChange(previous []byte, edit func(*identity.Manifest)) []byte {
	set := RequireValue(identity.OpenRecordSet(previous, nil))
	next := set.GetManifest().BuildSuccessor()
	if next.RootChain == nil {
		n.RotateRoot(&next)
	}
	edit(&next)
	next.PolicyKey = identity.GetPublicKey(n.GetPolicyKey(&next))
	return RequireValue(set.SignManifest(next, identity.Change{}, n.GetRootKey(next.RootChain.Len()-1))).Encode()
}

// SignRevocation returns the content of previous with a record that revokes users' credentials from IssueCredential. It converts format 1.
func (n *Network) SignRevocation(previous []byte, users ...wire.UserID) []byte {
	set := RequireValue(identity.OpenRecordSet(previous, nil))
	if set.GetManifest().RootChain == nil {
		return n.SignRevocation(n.SignChange(previous, func(*identity.Manifest) {}), users...)
	}
	var change identity.Change
	for _, user := range users {
		change.Revocations = append(change.Revocations, identity.Revocation{User: user, IssuedBefore: 1})
	}
	return RequireValue(set.SignChange(change, n.GetPolicyKey(set.GetManifest()))).Encode()
}

// IsRevoked reports whether manifest revokes the credentials that IssueCredential returns for user.
func IsRevoked(manifest *identity.Manifest, user wire.UserID) bool {
	return errors.Is(manifest.CheckCertificate(&identity.Certificate{User: user}, time.Time{}), identity.ErrRevokedCertificate)
}
