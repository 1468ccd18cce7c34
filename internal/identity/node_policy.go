package identity

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"reflect"
)

// nodePolicy decides which manifest a gateway or directory uses, so that no fork ends a published revocation.
// A directory refuses a policy that lacks one, and `lirra network pull` finds it there.
// A gateway follows the directories, and also enforces the revocations of the other side of the fork.
// Only a key rotation that `publish --force` has sent discards published revocations, because a leaked key may have signed anything.
type nodePolicy struct {
	key ed25519.PublicKey
	// accepted is the manifest in use, as it was signed.
	accepted storedManifest
	// complete is the last accepted manifest that had a policy, and written the one in the node's file.
	complete, written *Manifest
	// published is the last one that the node has seen at more than half of the directories, or else the one that it had stored at its start.
	// On a gateway, a manifest that has taken over a retained revocation also counts as published.
	published *Manifest
	// earlierPublished, unless nil, is the last version that the node saw published before it stored published and restarted. Zero means none.
	earlierPublished *Version
	// forcedEpoch is VersionReport.ForcedEpoch, and at most the epoch of complete. The revocations of lower epochs are discarded.
	forcedEpoch uint32
	// retained holds the published revocations that complete lacks, and provisional those of forks that a directory may still hold.
	retained, provisional revocationsByEpoch
	// refusedMajority is the policy of more than half of the directories while this node refuses it, or nil.
	refusedMajority *Policy
}

func newNodePolicy(key ed25519.PublicKey, stored storedManifest) *nodePolicy {
	return &nodePolicy{
		key: key, accepted: stored, complete: stored.manifest, written: stored.manifest, published: stored.manifest,
		retained: revocationsByEpoch{}, provisional: revocationsByEpoch{},
	}
}

// revocationsByEpoch groups revocations by the epoch of their policy. It has no empty list.
type revocationsByEpoch map[uint32]RevocationList

// addMissing adds the revocations of source, and removes those that current has.
func (r revocationsByEpoch) addMissing(source, current *Manifest) {
	added, present := source.ListRevocations(), current.ListRevocations()
	added.Add(r[source.getEpoch()]...)
	r[source.getEpoch()] = added
	for epoch, revocations := range r {
		if r[epoch] = revocations.Subtract(present); len(r[epoch]) == 0 {
			delete(r, epoch)
		}
	}
}

// hasAnyIn reports whether manifest has one of the unexpired revocations.
func (r revocationsByEpoch) hasAnyIn(manifest *Manifest) bool {
	for _, revocations := range r {
		if len(revocations.Subtract(manifest.ListRevocations())) < len(revocations.Subtract(nil)) {
			return true
		}
	}
	return false
}

// Agreement describes the directories' last answers in relation to a node's own version.
type Agreement struct {
	// IsPublished means that more than half hold that version, and HasKeyMajority that they hold it or predecessors with its keys.
	IsPublished, HasKeyMajority bool
	// IsUnanimous means that all hold it or predecessors, or that it is published and has overruled the forks of those that do not answer.
	IsUnanimous bool
	// ForcedEpoch is the highest epoch that `publish --force` has sent to one of them.
	ForcedEpoch uint32
}

// updateSource describes where an update came from. The zero value stands for a file or an unauthenticated server.
type updateSource struct {
	// isReplicated is true for the argument of ManifestStore.Overrule, and isDecided if that has the decided version.
	isReplicated, isDecided bool
	forcedEpoch             uint32
}

// errUnchanged reports a valid update that has no effect.
var errUnchanged = errors.New("the manifest is unchanged")

func (n *nodePolicy) isDirectory() bool { return n.complete.FindDirectoryIndex(n.key) >= 0 }

func (n *nodePolicy) isPredecessor(other *Manifest) bool {
	return other.GetVersion() != n.complete.GetVersion() && n.complete.Succeeds(other)
}

// hasLostRaceTo reports whether the node started with a manifest that it never saw published, and decided has all that it did see.
func (n *nodePolicy) hasLostRaceTo(decided *Manifest) bool {
	earlier := n.earlierPublished
	return earlier != nil && (*earlier == Version{} || earlier.Hash != 0 && decided.DescendsFrom(*earlier))
}

// buildReport leaves the report's own Version zero.
func (n *nodePolicy) buildReport() *VersionReport {
	return &VersionReport{Published: cmp.Or(n.earlierPublished, new(n.published.GetVersion())), ForcedEpoch: n.forcedEpoch}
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
func (n *nodePolicy) checkUpdate(next *Manifest, source updateSource) error {
	current := n.accepted.manifest
	isAcceptable := source.isDecided || next.GetRevision() >= current.GetRevision() && next.Succeeds(n.complete)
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
	case n.isDirectory() && source.isDecided:
		isAcceptable = min(source.forcedEpoch, next.getEpoch()) > n.published.getEpoch() || next.HasRevocationsOf(n.published) || n.hasLostRaceTo(next)
	case n.isDirectory():
		isAcceptable = isAcceptable && next.HasRevocationsOf(n.complete)
	case next.RootChain.Len() > max(current.RootChain.Len(), 1):
		isAcceptable = true // The replaced root key may have listed a majority of its own.
	}
	if !isAcceptable {
		return current.describeRefusal(ErrConflict, next)
	}
	return nil
}

func (n *nodePolicy) acceptUpdate(next storedManifest, source updateSource) {
	if n.accepted = next; !next.manifest.HasPolicy() {
		return
	}
	previous := n.complete
	n.complete, n.refusedMajority = next.manifest, nil
	if source.isDecided && n.hasLostRaceTo(n.complete) {
		n.published = n.complete
	}
	isMerge := !n.isDirectory() && n.retained.hasAnyIn(n.complete)
	n.retained.addMissing(n.published, n.complete)
	if isMerge {
		// complete is now the gateway's only copy of a published revocation, which must survive a lost race.
		n.published, n.earlierPublished = n.complete, nil
	}
	n.provisional.addMissing(previous, n.complete)
	n.recordAgreement(Agreement{IsPublished: source.isDecided, HasKeyMajority: source.isDecided, ForcedEpoch: source.forcedEpoch})
}

// recordRefusal reports whether the refused manifest changes what the node enforces.
func (n *nodePolicy) recordRefusal(refused *Manifest, cause error, source updateSource) bool {
	// A directory with older keys may hold the last copy of a published revocation.
	isOlderFork := source.isReplicated && errors.Is(cause, ErrOutdatedManifest) && refused.HasPolicy() && !n.isPredecessor(refused) &&
		refused.getEpoch() >= max(n.forcedEpoch, source.forcedEpoch)
	if source.isDecided && !n.isPredecessor(refused) {
		n.refusedMajority = &refused.Policy
	} else if n.isDirectory() || !errors.Is(cause, ErrConflict) && !isOlderFork {
		return false
	}
	n.provisional.addMissing(refused, n.complete)
	return true
}

// recordAgreement reports whether agreement, which is that with complete, changes what the node enforces.
func (n *nodePolicy) recordAgreement(agreement Agreement) bool {
	listCount, refusedMajority := len(n.retained)+len(n.provisional), n.refusedMajority
	n.forcedEpoch = min(max(n.forcedEpoch, agreement.ForcedEpoch), n.complete.getEpoch())
	if agreement.IsPublished {
		n.published, n.earlierPublished = n.complete, nil
	}
	if agreement.HasKeyMajority {
		isReplaced := func(epoch uint32, _ RevocationList) bool { return epoch < n.forcedEpoch }
		maps.DeleteFunc(n.retained, isReplaced)
		maps.DeleteFunc(n.provisional, isReplaced)
		n.refusedMajority = nil
	}
	if agreement.IsUnanimous {
		clear(n.provisional)
	}
	return len(n.retained)+len(n.provisional) < listCount || n.refusedMajority != refusedMajority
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
	for _, lists := range []revocationsByEpoch{n.retained, n.provisional} {
		for _, revocations := range lists {
			policy.Revocations.Add(revocations...)
		}
	}
	if n.refusedMajority != nil {
		policy.Restrictions = n.refusedMajority.Restrictions
	}
	if n.written.getEpoch() < n.complete.getEpoch() {
		enforced.forkError = fmt.Errorf("the directories' policy lacks revocations of %s, which has older keys: with the root key, run `lirra network pull --manifest` with a copy of that file, "+
			"repeat any later change of the directories, then `pull` and `publish`; if a leaked key signed them, run `publish --force` instead", path)
	} else if n.written != n.complete {
		enforced.forkError = fmt.Errorf("the directories' policy lacks revocations of %s: run `lirra network pull --manifest` with a copy of that file, then `pull` and `publish`", path)
	} else if len(n.retained)+len(n.provisional) > 0 || n.refusedMajority != nil {
		enforced.forkError = errors.New("the nodes hold conflicting policies: run `lirra network pull` and `publish`")
	}
	return enforced
}
