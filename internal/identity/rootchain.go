package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	rootLinkContext = "lirra root link 1"
	rootLinkSize    = ed25519.PublicKeySize + sha256.Size + ed25519.SignatureSize
	maxRootCount    = math.MaxUint8
)

// ErrOtherSuccessor reports a root chain that neither extends the trusted one nor is a prefix of it.
var ErrOtherSuccessor = errors.New("manifest's root chain names another successor than the trusted one")

var errOtherNetwork = errors.New("manifest belongs to another network, or its signature is invalid")

// RootChain holds one link per root key of a network, oldest first. A link is the key, the hash of its
// successor, and the key's signature over that hash. A leaked key therefore cannot choose its successor.
type RootChain []byte

// Extend returns the chain with a link in which root commits to successor.
func (c RootChain) Extend(root ed25519.PrivateKey, successor ed25519.PublicKey) RootChain {
	hash := sha256.Sum256(successor)
	return slices.Concat(c, RootChain(GetPublicKey(root)), hash[:], ed25519.Sign(root, append([]byte(rootLinkContext), hash[:]...)))
}

// Len returns the number of links.
func (c RootChain) Len() int { return len(c) / rootLinkSize }

func (c RootChain) getLink(index int) (key ed25519.PublicKey, successorHash, signature []byte) {
	link := []byte(c[index*rootLinkSize:][:rootLinkSize])
	return link[:ed25519.PublicKeySize:ed25519.PublicKeySize], link[ed25519.PublicKeySize:][:sha256.Size], link[rootLinkSize-ed25519.SignatureSize:]
}

// IsSuccessor reports whether the last link commits to key.
func (c RootChain) IsSuccessor(key ed25519.PublicKey) bool {
	if c.Len() == 0 {
		return false
	}
	_, successorHash, _ := c.getLink(c.Len() - 1)
	return sha256.Sum256(key) == [sha256.Size]byte(successorHash)
}

// ConflictsWith reports whether the two chains name different successors of one key.
func (c RootChain) ConflictsWith(other RootChain) bool {
	return !bytes.HasPrefix(c, other) && !bytes.HasPrefix(other, c)
}

// ChainPrefix identifies the links that a node already trusts. The zero value trusts only the first root key.
type ChainPrefix struct {
	Length int
	Digest [sha256.Size]byte
}

func (c RootChain) getPrefix() ChainPrefix {
	if c.Len() == 0 {
		return ChainPrefix{}
	}
	return ChainPrefix{c.Len(), sha256.Sum256(c)}
}

// checkPrefix fails unless the chain starts with trusted.
func (c RootChain) checkPrefix(trusted ChainPrefix) error {
	if c.Len() < trusted.Length {
		return fmt.Errorf("%w: its root chain has %d links, expected at least %d", ErrOutdatedManifest, c.Len(), trusted.Length)
	}
	if c[:trusted.Length*rootLinkSize].getPrefix() != trusted {
		return ErrOtherSuccessor
	}
	return nil
}

// verifyLinks returns the last key of a chain that starts with firstKey. A nil firstKey accepts any.
func (c RootChain) verifyLinks(firstKey ed25519.PublicKey) (lastKey ed25519.PublicKey, err error) {
	if c.Len() == 0 || c.Len() > maxRootCount || len(c)%rootLinkSize != 0 {
		return nil, fmt.Errorf("root chain has %d bytes, expected 1 to %d links of %d", len(c), maxRootCount, rootLinkSize)
	}
	for index := range c.Len() {
		key, successorHash, signature := c.getLink(index)
		isExpected := index == 0 && (firstKey == nil || key.Equal(firstKey)) || c[:index*rootLinkSize].IsSuccessor(key)
		if !isExpected || !ed25519.Verify(key, append([]byte(rootLinkContext), successorHash...), signature) {
			return nil, errOtherNetwork
		}
		lastKey = key
	}
	return lastKey, nil
}
