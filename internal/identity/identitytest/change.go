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
	manifest.RootChain, manifest.Serial = manifest.RootChain.Extend(n.GetRootKey(index), identity.GetPublicKey(n.GetRootKey(index+1))), manifest.Policy.Serial
}

// SignChange returns the successor of a signed manifest, with its policy. An edit of the manifest itself must raise its Serial.
func (n *Network) SignChange(previous []byte, edit func(*identity.Manifest)) []byte {
	next := RequireValue(identity.VerifyManifest(previous, nil)).BuildSuccessor()
	if next.RootChain == nil {
		n.RotateRoot(&next)
	}
	edit(&next)
	policyKey := n.DeriveKey(fmt.Sprint("policy ", next.PolicyKeyIndex))
	next.PolicyKey = identity.GetPublicKey(policyKey)
	return RequireValue(identity.SignPolicy(RequireValue(identity.SignManifest(next, n.GetRootKey(next.RootChain.Len()-1))), next.Policy, policyKey))
}

// SignRevocation is SignChange for the revocation of users' credentials from IssueCredential.
func (n *Network) SignRevocation(previous []byte, users ...wire.UserID) []byte {
	var revocations []identity.Revocation
	for _, user := range users {
		revocations = append(revocations, identity.Revocation{User: user, IssuedBefore: 1})
	}
	return n.SignChange(previous, func(manifest *identity.Manifest) { manifest.Policy.Revocations.Add(revocations...) })
}

// IsRevoked reports whether manifest revokes the credentials that IssueCredential returns for user.
func IsRevoked(manifest *identity.Manifest, user wire.UserID) bool {
	return errors.Is(manifest.CheckCertificate(&identity.Certificate{User: user}, time.Time{}), identity.ErrRevokedCertificate)
}
