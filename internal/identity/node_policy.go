package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"reflect"
)

// nodePolicy decides which manifest a gateway or directory uses, so that no fork ends a revocation.
// A directory refuses a policy that lacks one of its revocations, and `lirra network pull` finds them there.
// A gateway follows the directories, and also enforces the revocations of the other side of the fork.
// Only a decided key rotation discards revocations, because the replaced key may have signed anything.
type nodePolicy struct {
	key ed25519.PublicKey
	// accepted is the manifest in use, as it was signed.
	accepted storedManifest
	// complete is the last accepted manifest that had a policy, and written the one in the node's file.
	complete, written *Manifest
	// retained holds the enforced revocations that complete lacks, by the epoch of their policy.
	retained map[uint32]RevocationList
	// refusedMajority is the policy of more than half of the directories while this node refuses it, or nil.
	refusedMajority *Policy
}

func newNodePolicy(key ed25519.PublicKey, stored storedManifest) *nodePolicy {
	return &nodePolicy{key: key, accepted: stored, complete: stored.manifest, written: stored.manifest, retained: map[uint32]RevocationList{}}
}

// errUnchanged reports a valid update that has no effect.
var errUnchanged = errors.New("the manifest is unchanged")

func (n *nodePolicy) isDirectory() bool { return n.complete.FindDirectoryIndex(n.key) >= 0 }

func (n *nodePolicy) isPredecessor(other *Manifest) bool {
	return other.GetVersion() != n.complete.GetVersion() && n.complete.Succeeds(other)
}

// checkPublicUpdate fails unless next, which has no policy, may replace the accepted manifest.
// Its ancestry is unknown, so a directory takes it only to learn of its own removal.
func (n *nodePolicy) checkPublicUpdate(next *Manifest) error {
	switch current := n.accepted.manifest; {
	case next.GetRevision() < current.GetRevision():
		return current.describeRefusal(ErrOutdatedManifest, next)
	case next.GetRevision() == current.GetRevision() || n.isDirectory() && current.HasPolicy() && next.FindDirectoryIndex(n.key) >= 0:
		return errUnchanged
	default:
		return nil
	}
}

// checkUpdate fails unless next may replace the accepted manifest.
func (n *nodePolicy) checkUpdate(next *Manifest, isDecided bool) error {
	current := n.accepted.manifest
	isAcceptable := isDecided || next.GetRevision() >= current.GetRevision() && next.Succeeds(n.complete)
	switch {
	case !next.HasPolicy():
		return n.checkPublicUpdate(next)
	case next.GetVersion() == current.GetVersion():
		if next.RootChain != nil || reflect.DeepEqual(next, current) {
			return errUnchanged
		}
		isAcceptable = false // Format 1 has no hash.
	case next.getEpoch() < current.getEpoch() || n.isPredecessor(next):
		return current.describeRefusal(ErrOutdatedManifest, next)
	case n.isDirectory():
		isAcceptable = isAcceptable && (isDecided && next.getEpoch() > n.complete.getEpoch() || next.HasRevocationsOf(n.complete))
	case next.RootChain.Len() > max(current.RootChain.Len(), 1):
		isAcceptable = true // The replaced root key may have listed a majority of its own.
	}
	if !isAcceptable {
		return current.describeRefusal(ErrConflict, next)
	}
	return nil
}

func (n *nodePolicy) acceptUpdate(next storedManifest, isDecided bool) {
	if n.accepted = next; !next.manifest.HasPolicy() {
		return
	}
	previous := n.complete
	n.complete, n.refusedMajority = next.manifest, nil
	if n.retainRevocations(previous); isDecided {
		n.settleEpoch(n.complete.getEpoch())
	}
}

// recordRefusal reports whether the refused manifest changes what the node enforces.
func (n *nodePolicy) recordRefusal(refused *Manifest, cause error, isDecided bool) bool {
	if isDecided && !n.isPredecessor(refused) {
		n.refusedMajority = &refused.Policy
	} else if n.isDirectory() || !errors.Is(cause, ErrConflict) {
		return false
	}
	n.retainRevocations(refused)
	return true
}

// retainRevocations adds the revocations of other to retained, and removes those that complete has.
func (n *nodePolicy) retainRevocations(other *Manifest) {
	added, present := other.ListRevocations(), n.complete.ListRevocations()
	added.Add(n.retained[other.getEpoch()]...)
	n.retained[other.getEpoch()] = added
	for epoch, revocations := range n.retained {
		if n.retained[epoch] = revocations.Subtract(present); len(n.retained[epoch]) == 0 {
			delete(n.retained, epoch)
		}
	}
}

// settleEpoch discards what the keys before epoch have signed, and reports whether there was any.
func (n *nodePolicy) settleEpoch(epoch uint32) bool {
	epochCount, refusedMajority := len(n.retained), n.refusedMajority
	maps.DeleteFunc(n.retained, func(other uint32, _ RevocationList) bool { return other < epoch })
	n.refusedMajority = nil
	return len(n.retained) < epochCount || refusedMajority != nil
}

// takeWrite returns the new content of the node's file, or nil. The file may be the last signed copy of a retained revocation.
func (n *nodePolicy) takeWrite() []byte {
	next := n.accepted.manifest
	if next == n.written || !next.HasPolicy() || n.retained[n.written.getEpoch()] != nil && !next.HasRevocationsOf(n.written) {
		return nil
	}
	n.written = next
	return n.accepted.signed
}

// buildEnforced returns the accepted manifest with all that the node enforces. path names the node's file.
func (n *nodePolicy) buildEnforced(path string) storedManifest {
	enforced := storedManifest{manifest: new(*n.accepted.manifest), signed: n.accepted.signed}
	policy := &enforced.manifest.Policy
	*policy, enforced.manifest.RevokedUsers = n.complete.Policy, n.complete.RevokedUsers
	// A manifest without its policy may be a fork, which must not delete the flow log.
	enforced.manifest.FlowLogRetention = n.complete.FlowLogRetention
	for _, revocations := range n.retained {
		policy.Revocations.Add(revocations...)
	}
	if n.refusedMajority != nil {
		policy.Restrictions = n.refusedMajority.Restrictions
	}
	if n.written != n.complete {
		enforced.forkError = fmt.Errorf("the directories' policy lacks revocations of %s: run `lirra network pull --manifest` with a copy of that file, then `pull` and `publish`", path)
	} else if len(n.retained) > 0 || n.refusedMajority != nil {
		enforced.forkError = errors.New("the nodes hold conflicting policies: run `lirra network pull` and `publish`")
	}
	return enforced
}
