package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
)

// ReplacedManifestFileName keeps a manifest whose unpublished changes Import has discarded.
const ReplacedManifestFileName = "manifest.replaced.json"

// pulledManifestFileName keeps a manifest with another root key that Import could not merge, for RotateRoot.
const pulledManifestFileName = "manifest.pulled.json"

// merge describes the successor of base that ends a fork.
type merge struct {
	base signedManifest
	// forks holds the directories' manifests whose changes base lacks.
	forks []signedManifest
	// isUndecided means that one of forks may be the published one, so that their bans and denials are kept too.
	isUndecided bool
	// ownRevocations holds the state directory's revocations that base lacks.
	ownRevocations identity.RevocationList
	// repeatsRotation means that base lacks a key rotation of the state directory.
	repeatsRotation bool
}

// Import brings the manifest up to date with published, which is nil if the directories hold only forks. Where the
// manifests have changes of their own, it signs one that has the revocations of all and the local key rotation.
// It reports whether it discarded other local changes. If it fails, the manifest is unchanged.
func (n *Network) Import(published []byte, forks ...[]byte) (hasDiverged bool, err error) {
	if published != nil {
		forks = append([][]byte{published}, forks...)
	}
	received, err := n.verifyImports(forks)
	if err != nil {
		return false, err
	}
	m := n.selectBase(received, published == nil)
	isUpToDate := m.base.manifest == n.manifest
	hasDiverged = !m.base.manifest.Extends(n.manifest)
	log, err := n.recordImports(received)
	if err == nil && hasDiverged {
		n.addOwnChanges(&m, log)
		err = identity.WriteFileAtomically(n.getPath(ReplacedManifestFileName), n.signed)
	}
	if err != nil {
		return false, err
	}
	_, keyError := n.loadKey(policyRole, m.base.manifest)
	needsMerge := len(m.ownRevocations) > 0 || m.isUndecided && len(m.forks) > 0
	switch _, rootError := n.loadKey(rootRole, m.base.manifest); {
	case rootError != nil && (m.repeatsRotation || needsMerge && keyError != nil) && n.lacksRootRotationOf(m.base.manifest):
		err = errors.Join(fmt.Errorf("merge the conflicting changes: %w; copy the published keys here, or if the root key is lost run `lirra network rotate-root` with its successor", cmp.Or(keyError, rootError)),
			identity.WriteFileAtomically(n.getPath(pulledManifestFileName), m.base.signed))
	case m.repeatsRotation || keyError == nil && len(m.ownRevocations)+len(m.forks) > 0:
		err = n.commitChange(n.signMerge(m))
	case needsMerge:
		err = fmt.Errorf("merge the conflicting changes: %w; copy the published key here, or run `lirra network rotate-policy-key` first", keyError)
	case !isUpToDate:
		err = n.storeManifest(m.base)
	}
	return hasDiverged, err
}

// lacksRootRotationOf reports whether other has a root rotation that is not in the local root chain, which may be longer after rotations of its own.
func (n *Network) lacksRootRotationOf(other *identity.Manifest) bool {
	return other.RootChain.Len() > 1 && !bytes.HasPrefix(n.manifest.RootChain, other.RootChain)
}

func (n *Network) verifyImports(contents [][]byte) (received []signedManifest, _ error) {
	for _, signed := range contents {
		manifest, err := identity.VerifyManifest(signed, n.manifest.GetNetwork().RootKey)
		if err != nil {
			return nil, err
		} else if !manifest.HasPolicy() {
			return nil, errNoPolicy
		}
		received = append(received, signedManifest{manifest, signed})
	}
	if len(received) == 0 {
		return nil, errors.New("there is no manifest to import")
	}
	return received, nil
}

// selectBase takes the first of received, or the local manifest if that has its changes. With isUndecided
// it first sorts received by descending revision, because a node refuses a lower one than its own, and then by serial.
func (n *Network) selectBase(received []signedManifest, isUndecided bool) merge {
	if isUndecided {
		slices.SortStableFunc(received, func(a, b signedManifest) int {
			return cmp.Or(cmp.Compare(b.manifest.GetRevision(), a.manifest.GetRevision()), cmp.Compare(b.manifest.GetLatestSerial(), a.manifest.GetLatestSerial()))
		})
	}
	base := received[0]
	if n.manifest.HasChangesOf(base.manifest) {
		base = n.signedManifest
	}
	return merge{base: base, isUndecided: isUndecided, forks: slices.DeleteFunc(slices.Clone(received), func(fork signedManifest) bool {
		// Only the machine that signed an unpublished rotation can succeed it.
		version := fork.manifest.GetVersion()
		return base.manifest.HasRevocationsOf(fork.manifest) &&
			(base.manifest.DescendsFrom(version) || base.manifest.Succeeds(fork.manifest) || version.Epoch > max(base.manifest.GetVersion().Epoch, n.manifest.GetVersion().Epoch))
	})}
}

// recordImports logs the revocations that received adds, and removes the changes that its first element has.
func (n *Network) recordImports(received []signedManifest) (changeLog, error) {
	log, err := n.loadChangeLog()
	if err != nil {
		return log, err
	}
	known, addedCount, changeCount := n.manifest.ListRevocations(), 0, len(log.Signed)
	for _, imported := range received {
		added := imported.manifest.ListRevocations().Subtract(known)
		log.Superseded.Add(log.removePulled(slices.DeleteFunc(slices.Clone(known), func(r identity.Revocation) bool { return added.Find(r.User).IssuedBefore == 0 }))...)
		log.Pulled.Add(added...)
		addedCount += len(added)
	}
	log.Signed = slices.DeleteFunc(log.Signed, func(change signedChange) bool {
		// A merge adopts the revocations of a fork, but not its keys.
		return received[0].manifest.DescendsFrom(change.Version) && (!change.IsRotation || !slices.Contains(received[0].manifest.Policy.Merged, change.Version))
	})
	if addedCount == 0 && len(log.Signed) == changeCount {
		return log, nil
	}
	return log, n.storeChangeLog(log)
}

// addOwnChanges sets the fields of m that describe the local manifest, whose changes m.base lacks.
func (n *Network) addOwnChanges(m *merge, log changeLog) {
	local, base := n.manifest, m.base.manifest
	localEpoch, baseEpoch := local.GetVersion().Epoch, base.GetVersion().Epoch
	own, published := local.ListRevocations(), base.ListRevocations()
	// `publish --force` may have discarded the pulled revocations, and an issuer cannot sign them. The nodes keep the published ones.
	if baseEpoch > localEpoch || !identity.HasAnyFile(n.directory, PolicyKeyFileName, RootKeyFileName) {
		own = append(log.removePulled(own), log.Superseded...)
	} else {
		own = append(own, base.ListUnrecordedRemovals(local)...)
	}
	// Two rotations from one backup have equal epochs, as have two conversions of format 1.
	m.repeatsRotation = localEpoch > baseEpoch || localEpoch == baseEpoch && !bytes.Equal(local.PolicyKey, base.PolicyKey) && n.hasKeys(rootRole, policyRole)
	for _, change := range log.Signed {
		m.repeatsRotation = m.repeatsRotation || change.IsRotation && change.Version.Epoch == localEpoch && !bytes.Equal(local.PolicyKey, base.PolicyKey)
		for _, revocation := range change.Revocations {
			own = append(own, widenRevocation(revocation, &local.Policy, &base.Policy, time.Now()))
		}
	}
	m.ownRevocations = local.RemoveRestorations(own.Subtract(published))
}

// prepareRootRotation returns the merge with the manifest that a failed Import has left, if only that names the key at successorPath.
// Otherwise its base is the local manifest.
func (n *Network) prepareRootRotation(successorPath string) (merge, error) {
	signed, _ := os.ReadFile(n.getPath(pulledManifestFileName)) // verifyImports refuses the content of a missing file.
	if pulled, err := n.verifyImports([][]byte{signed}); err == nil && n.lacksRootRotationOf(pulled[0].manifest) {
		if _, err := successorRole.readKey(successorPath, pulled[0].manifest); err == nil {
			m := merge{base: pulled[0]}
			log, err := n.loadChangeLog()
			n.addOwnChanges(&m, log)
			return m, errors.Join(err, identity.WriteFileAtomically(n.getPath(ReplacedManifestFileName), n.signed))
		}
	}
	return merge{base: n.signedManifest}, nil
}

func (n *Network) signMerge(m merge) (signedManifest, error) {
	editPolicy := func(policy *identity.Policy) error {
		policy.Revocations.Add(m.ownRevocations...)
		for _, fork := range m.forks {
			if policy.MergeFork(m.base.manifest, fork.manifest); m.isUndecided {
				policy.AddRestrictions(fork.manifest.Policy.Restrictions)
			}
		}
		return nil
	}
	if !m.repeatsRotation {
		return n.signPolicyChange(m.base, editPolicy)
	}
	return n.signManifestChange(m.base.manifest, func(manifest *identity.Manifest) error {
		return errors.Join(editPolicy(&manifest.Policy), n.repeatRotation(manifest))
	})
}
