package identity

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// nodePolicy decides which manifest a gateway or directory uses, so that no fork ends a published revocation.
// A directory refuses a policy that lacks one, and `lirra network pull` finds it there.
// A gateway follows the directories, and also enforces the revocations of the other side of the fork.
// Only a key rotation that `publish --force` has sent discards published revocations, because a leaked key may have signed anything.
//
// Invariants:
//   - Each unexpired revocation that the node has seen published is in published or retained, unless its epoch is below forcedEpoch.
//   - The revocations in force are those of complete, published, retained and provisional.
//   - nodeFiles stores nodeState, and a restart restores it. The next polls rebuild the other fields.
type nodePolicy struct {
	key ed25519.PublicKey
	nodeState
	// accepted is the manifest in use: complete, or a later one without a policy.
	accepted storedManifest
	// provisional holds the revocations that complete lacks, of forks that a directory may still hold.
	provisional revocationsByEpoch
	// refusedMajority is the manifest of more than half of the directories while this node refuses it, or nil.
	refusedMajority *Manifest
}

// nodeState is the durable part of a nodePolicy.
type nodeState struct {
	// complete is the last accepted manifest that had a policy.
	complete storedManifest
	// published is the last accepted manifest that the node has seen at more than half of the directories. It may be zero.
	published storedManifest
	// retained holds the other manifests that it has seen there, while published lacks their revocations. Its elements are never overwritten.
	retained []storedManifest
	// forcedEpoch is VersionReport.ForcedEpoch, and at most the epoch of complete.
	forcedEpoch uint32
}

func newNodePolicy(key ed25519.PublicKey, state nodeState) *nodePolicy {
	return &nodePolicy{key: key, nodeState: state, accepted: state.complete, provisional: revocationsByEpoch{}}
}

// supersedes reports whether the revocations of other stay in force for as long as those of m, which may be zero.
func (m storedManifest) supersedes(other storedManifest) bool {
	return m.manifest != nil && m.manifest.getEpoch() >= other.manifest.getEpoch() && m.manifest.HasRevocationsOf(other.manifest)
}

// retainManifest adds a published manifest to retained, unless it is zero or superseded.
func (s *nodeState) retainManifest(added storedManifest) {
	if added.manifest != nil && !s.published.supersedes(added) && !slices.ContainsFunc(s.retained, func(m storedManifest) bool { return m.supersedes(added) }) {
		s.retained = append(slices.DeleteFunc(slices.Clone(s.retained), added.supersedes), added)
	}
}

func (s *nodeState) setPublished(next storedManifest) {
	if previous := s.published; previous.manifest != next.manifest {
		s.published, s.retained = next, slices.DeleteFunc(slices.Clone(s.retained), next.supersedes)
		s.retainManifest(previous)
	}
}

func (s *nodeState) getPublishedVersion() Version {
	return cmp.Or(s.published.manifest, &Manifest{}).GetVersion()
}

// listOtherPublished returns retained and published, without complete.
func (s *nodeState) listOtherPublished() []storedManifest {
	if s.published.manifest == nil || s.published.manifest == s.complete.manifest {
		return s.retained
	}
	return append(slices.Clip(s.retained), s.published)
}

// revocationsByEpoch groups revocations by the epoch of their policy. It has no empty list.
type revocationsByEpoch map[uint32]RevocationList

// addMissing adds the revocations of source, and removes those that current has.
func (r revocationsByEpoch) addMissing(source, current *Manifest) {
	added, present := current.listMissingRevocations(source), current.ListRevocations()
	added.Add(r[source.getEpoch()]...)
	r[source.getEpoch()] = added
	for epoch, revocations := range r {
		if r[epoch] = revocations.Subtract(present); len(r[epoch]) == 0 {
			delete(r, epoch)
		}
	}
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

func (n *nodePolicy) isDirectory() bool { return n.complete.manifest.FindDirectoryIndex(n.key) >= 0 }

func (n *nodePolicy) isPredecessor(other *Manifest) bool {
	return other.GetVersion() != n.complete.manifest.GetVersion() && n.complete.manifest.Succeeds(other)
}

// buildReport leaves the report's own Version zero.
func (n *nodePolicy) buildReport() *VersionReport {
	return &VersionReport{Published: new(n.getPublishedVersion()), ForcedEpoch: n.forcedEpoch}
}

// checkChain fails unless the root chain of next starts with trusted, which is that of the accepted manifest.
// A decided manifest needs only the published chain, because a repeated rotation names another successor than one that was lost.
func (n *nodePolicy) checkChain(next *Manifest, trusted ChainPrefix, source updateSource) error {
	if published := n.published.manifest; source.isDecided && published != nil && published.RootChain != nil {
		trusted = published.RootChain.getPrefix()
	}
	return next.RootChain.checkPrefix(trusted)
}

// checkPublicUpdate fails unless next, which has no policy, may replace the accepted manifest.
// Its ancestry is unknown, so a directory takes it only to learn of its own removal.
func (n *nodePolicy) checkPublicUpdate(next *Manifest, source updateSource) error {
	switch current := n.accepted.manifest; {
	case next.GetRevision() < current.GetRevision():
		return current.describeRefusal(ErrOutdatedManifest, next)
	case next.GetRevision() == current.GetRevision() || n.isDirectory() && current.HasPolicy() && next.FindDirectoryIndex(n.key) >= 0:
		return errUnchanged
	case source.isReplicated:
		return current.describeRefusal(ErrConflict, next)
	default:
		return nil
	}
}

// checkUpdate fails unless next may replace the accepted manifest.
func (n *nodePolicy) checkUpdate(next *Manifest, source updateSource) error {
	current := n.accepted.manifest
	isDirectory := n.isDirectory() || next.FindDirectoryIndex(n.key) >= 0 // Only next lists a replaced key.
	isAcceptable := source.isDecided || next.GetRevision() >= current.GetRevision() && next.Succeeds(n.complete.manifest)
	switch {
	case !next.HasPolicy():
		return n.checkPublicUpdate(next, source)
	case next.GetVersion() == current.GetVersion():
		if next.RootChain != nil || reflect.DeepEqual(next, current) {
			return errUnchanged
		}
		isAcceptable = false // Format 1 has no hash.
	case next.getEpoch() < current.getEpoch() || n.isPredecessor(next):
		return current.describeRefusal(ErrOutdatedManifest, next)
	case isDirectory && source.isDecided:
		published := n.published.manifest
		isAcceptable = published == nil || min(source.forcedEpoch, next.getEpoch()) > published.getEpoch() || next.HasRevocationsOf(published)
	case isDirectory:
		isAcceptable = isAcceptable && next.HasRevocationsOf(n.complete.manifest)
	case next.RootChain.Len() > max(current.RootChain.Len(), 1):
		// The replaced root key may have listed a majority of its own.
		isAcceptable = isAcceptable || !source.isReplicated || source.forcedEpoch >= next.getEpoch()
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
	n.provisional.addMissing(n.complete.manifest, next.manifest)
	n.complete, n.refusedMajority = next, nil
	n.recordAgreement(Agreement{IsPublished: source.isDecided, HasKeyMajority: source.isDecided, ForcedEpoch: source.forcedEpoch})
}

// recordRefusal reports whether the refused manifest changes what the node enforces.
func (n *nodePolicy) recordRefusal(update storedManifest, cause error, source updateSource) bool {
	refused := update.manifest
	// A directory with older keys may hold the last copy of a published revocation.
	isOlderFork := source.isReplicated && errors.Is(cause, ErrOutdatedManifest) && refused.HasPolicy() && !n.isPredecessor(refused) &&
		refused.getEpoch() >= max(n.forcedEpoch, source.forcedEpoch)
	if source.isDecided && !n.isPredecessor(refused) {
		// No command merges another root chain, which is the remaining cause.
		if n.refusedMajority = refused; errors.Is(cause, ErrConflict) || errors.Is(cause, ErrOutdatedManifest) {
			n.retainManifest(update)
		}
	} else if n.isDirectory() || !errors.Is(cause, ErrConflict) && !isOlderFork {
		return false
	}
	n.provisional.addMissing(refused, n.complete.manifest)
	return true
}

// recordAgreement reports whether agreement, which is that with complete, may change what the node enforces.
func (n *nodePolicy) recordAgreement(agreement Agreement) bool {
	listCount, published, refusedMajority := len(n.retained)+len(n.provisional), n.published.manifest, n.refusedMajority
	n.forcedEpoch = min(max(n.forcedEpoch, agreement.ForcedEpoch), n.complete.manifest.getEpoch())
	if agreement.IsPublished {
		n.setPublished(n.complete)
	}
	if agreement.HasKeyMajority {
		isReplaced := func(m storedManifest) bool { return m.manifest != nil && m.manifest.getEpoch() < n.forcedEpoch }
		if n.retained = slices.DeleteFunc(slices.Clone(n.retained), isReplaced); isReplaced(n.published) {
			n.published = storedManifest{}
		}
		maps.DeleteFunc(n.provisional, func(epoch uint32, _ RevocationList) bool { return epoch < n.forcedEpoch })
		n.refusedMajority = nil
	}
	if agreement.IsUnanimous {
		clear(n.provisional)
	}
	return len(n.retained)+len(n.provisional) < listCount || n.published.manifest != published || n.refusedMajority != refusedMajority
}

// buildEnforced returns the accepted manifest with all that the node enforces.
func (n *nodePolicy) buildEnforced(files *nodeFiles) storedManifest {
	enforced, complete := storedManifest{manifest: new(*n.accepted.manifest), signed: n.accepted.signed}, n.complete.manifest
	policy := &enforced.manifest.Policy
	*policy, enforced.manifest.RevokedUsers = complete.Policy, complete.RevokedUsers
	for _, revocations := range n.provisional {
		policy.Revocations.Add(revocations...)
	}
	var unmerged []storedManifest
	for _, other := range n.listOtherPublished() {
		if missing := complete.listMissingRevocations(other.manifest); len(missing) > 0 {
			if policy.Revocations.Add(missing...); n.refusedMajority == nil || !n.refusedMajority.HasRevocationsOf(other.manifest) {
				unmerged = append(unmerged, other)
			}
		}
	}
	published := cmp.Or(n.refusedMajority, n.published.manifest, complete)
	if n.refusedMajority != nil {
		policy.Restrictions = published.Policy.Restrictions
	} else if !complete.Succeeds(published) {
		policy.AddRestrictions(published.Policy.Restrictions)
	}
	// A fork must not delete the flow log, and a manifest without its policy may be one.
	if enforced.manifest.FlowLogRetention = complete.FlowLogRetention; published.FlowLogRetention > complete.FlowLogRetention && !complete.Extends(published) {
		enforced.manifest.FlowLogRetention = published.FlowLogRetention
	}
	enforced.forkError = cmp.Or(n.describeFork(unmerged, files), files.loadError)
	return enforced
}

// describeFork returns nil without a fork. unmerged holds the published manifests whose revocations the directories lack.
func (n *nodePolicy) describeFork(unmerged []storedManifest, files *nodeFiles) error {
	var paths []string
	for _, other := range unmerged {
		paths = append(paths, files.getRetainedPath(other))
	}
	slices.Sort(paths)
	switch list := strings.Join(paths, " and "); {
	case slices.ContainsFunc(unmerged, func(m storedManifest) bool { return m.manifest.getEpoch() < n.complete.manifest.getEpoch() }):
		return fmt.Errorf("the directories' policy lacks revocations of %s, signed with older keys: with the root key, run `lirra network pull --manifest` with a copy of each file, "+
			"repeat any later change of the directories, then `pull` and `publish`; if a leaked key signed them, run `publish --force` instead", list)
	case len(unmerged) > 0:
		return fmt.Errorf("the directories' policy lacks revocations of %s: run `lirra network pull --manifest` with a copy of each file, then `pull` and `publish`", list)
	case n.refusedMajority != nil && !n.isDirectory() && n.refusedMajority.getEpoch() < n.getPublishedVersion().Epoch:
		// `pull` asks only the directories.
		return fmt.Errorf("the directories' policy lacks the published key rotation of %s: with the root key, run `lirra network pull --manifest` with a copy of that file, "+
			"then `pull` and `publish`, and repeat the changes that `pull` discards", files.manifestFile.path)
	case len(n.provisional) > 0 || n.refusedMajority != nil:
		return errors.New("the nodes hold conflicting policies: run `lirra network pull` and `publish`")
	default:
		return nil
	}
}
