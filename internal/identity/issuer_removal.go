package identity

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"lirra.example/lirra/internal/wire"
)

// A RevocationList also holds the last removal of each issuing key, and the last removal that was undone, as the
// IssuedBefore of two user IDs. Forks, merges and release eb34efd therefore keep a removal like any other revocation.
// A restoration belongs to the manifest that lists the key again, and no other side of a fork adopts it.

func (id IssuerID) getRemovalID() wire.UserID     { return wire.UserID(id) }
func (id IssuerID) getRestorationID() wire.UserID { return ^wire.UserID(id) }

// IsIssuerRemoved reports whether the issuing key with id was removed, and not restored since.
func (l RevocationList) IsIssuerRemoved(id IssuerID) bool {
	return l.Find(id.getRemovalID()).IssuedBefore > l.Find(id.getRestorationID()).IssuedBefore
}

// RemoveIssuer records the removal of key at now.
func (l *RevocationList) RemoveIssuer(key ed25519.PublicKey, now Timestamp) {
	l.Add(l.buildRemoval(GetIssuerID(key), now))
}

func (l RevocationList) buildRemoval(id IssuerID, now Timestamp) Revocation {
	return Revocation{User: id.getRemovalID(), IssuedBefore: max(now, l.Find(id.getRestorationID()).IssuedBefore.GetSuccessor())}
}

// RestoreIssuer undoes the removals of key that the list has.
func (l *RevocationList) RestoreIssuer(key ed25519.PublicKey) {
	if id := GetIssuerID(key); l.IsIssuerRemoved(id) {
		l.Add(Revocation{User: id.getRestorationID(), IssuedBefore: l.Find(id.getRemovalID()).IssuedBefore})
	}
}

// CopyRestoration adds the restoration of key that source has, if any.
func (l *RevocationList) CopyRestoration(source RevocationList, key ed25519.PublicKey) {
	if restoration := source.Find(GetIssuerID(key).getRestorationID()); restoration.IssuedBefore != 0 {
		l.Add(restoration)
	}
}

// listIssuerIDs returns the IDs of the listed and the removed issuing keys.
func (m *Manifest) listIssuerIDs() (ids []IssuerID) {
	for _, issuer := range m.Issuers {
		ids = append(ids, GetIssuerID(issuer.Key))
	}
	for _, key := range m.RemovedIssuers {
		ids = append(ids, GetIssuerID(key))
	}
	return ids
}

// RemoveRestorations removes from entries the restorations of m's issuers, and the removals that m has undone.
func (m *Manifest) RemoveRestorations(entries RevocationList) RevocationList {
	limits := map[wire.UserID]Timestamp{}
	for _, id := range m.listIssuerIDs() {
		limits[id.getRemovalID()], limits[id.getRestorationID()] = m.Policy.Revocations.Find(id.getRestorationID()).IssuedBefore, maxTimestamp
	}
	return slices.DeleteFunc(entries, func(entry Revocation) bool { return entry.IssuedBefore <= limits[entry.User] })
}

// ListUnrecordedRemovals returns a removal for each issuer of m that other has removed without one, as release eb34efd does.
// It omits an issuer unless their last common predecessor is known to list it, because m may have added it later.
func (m *Manifest) ListUnrecordedRemovals(other *Manifest) (removals RevocationList) {
	for _, issuer := range m.ListIssuers() {
		if findIssuerIndex(other.Issuers, issuer.Key) < 0 && m.findCommonSerial(other) >= cmp.Or(issuer.FirstSerial, m.Serial, 1) {
			removals.Add(m.Policy.Revocations.buildRemoval(GetIssuerID(issuer.Key), 0))
		}
	}
	return removals
}

func findIssuerIndex(issuers []Issuer, key ed25519.PublicKey) int {
	return slices.IndexFunc(issuers, func(issuer Issuer) bool { return key.Equal(issuer.Key) })
}

// SetFirstSerials sets the FirstSerial of each issuer of m, which is the successor of parent.
func (m *Manifest) SetFirstSerials(parent *Manifest) {
	inherited := parent.ListIssuers()
	for index, issuer := range m.Issuers {
		m.Issuers[index].FirstSerial = m.Serial
		if parentIndex := findIssuerIndex(inherited, issuer.Key); parentIndex >= 0 {
			m.Issuers[index].FirstSerial = cmp.Or(inherited[parentIndex].FirstSerial, parent.Serial)
		}
	}
}

// ListIssuers returns a copy of Issuers without those that only the policy has removed, as after a merge without the root key.
func (m *Manifest) ListIssuers() []Issuer {
	return slices.DeleteFunc(slices.Clone(m.Issuers), func(issuer Issuer) bool { return m.Policy.Revocations.IsIssuerRemoved(GetIssuerID(issuer.Key)) })
}

// ApplyIssuerRemovals moves the keys that the policy has removed from Issuers to RemovedIssuers.
func (m *Manifest) ApplyIssuerRemovals() {
	for _, issuer := range m.Issuers {
		if m.Policy.Revocations.IsIssuerRemoved(GetIssuerID(issuer.Key)) {
			m.RemovedIssuers = append(m.RemovedIssuers, issuer.Key)
		}
	}
	m.Issuers = m.ListIssuers()
}

// ListRevokedUsers returns the IDs in the policy's revocations, without those that stand for a listed or removed issuing key.
func (m *Manifest) ListRevokedUsers() (users []wire.UserID) {
	isIssuer := map[wire.UserID]bool{}
	for _, id := range m.listIssuerIDs() {
		isIssuer[id.getRemovalID()], isIssuer[id.getRestorationID()] = true, true
	}
	for _, revocation := range m.Policy.Revocations {
		if !isIssuer[revocation.User] {
			users = append(users, revocation.User)
		}
	}
	return users
}
