package identity

import (
	"crypto/ed25519"
	"slices"

	"lirra.example/lirra/internal/wire"
)

// A RevocationList also holds the last removal of each issuing key, and the last removal that was undone, as the
// IssuedBefore of two user IDs. Forks, merges and release eb34efd therefore keep them like any other revocation.

func (id IssuerID) getRemovalID() wire.UserID     { return wire.UserID(id) }
func (id IssuerID) getRestorationID() wire.UserID { return ^wire.UserID(id) }

// IsIssuerRemoved reports whether the issuing key with id was removed, and not restored since.
func (l RevocationList) IsIssuerRemoved(id IssuerID) bool {
	return l.Find(id.getRemovalID()).IssuedBefore > l.Find(id.getRestorationID()).IssuedBefore
}

// RemoveIssuer records the removal of key at now.
func (l *RevocationList) RemoveIssuer(key ed25519.PublicKey, now Timestamp) {
	id := GetIssuerID(key)
	l.Add(Revocation{User: id.getRemovalID(), IssuedBefore: max(now, l.Find(id.getRestorationID()).IssuedBefore.GetSuccessor())})
}

// RestoreIssuer undoes the removals of key that the list has.
func (l *RevocationList) RestoreIssuer(key ed25519.PublicKey) {
	if id := GetIssuerID(key); l.IsIssuerRemoved(id) {
		l.Add(Revocation{User: id.getRestorationID(), IssuedBefore: l.Find(id.getRemovalID()).IssuedBefore})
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
	keys, isIssuer := slices.Clone(m.RemovedIssuers), map[wire.UserID]bool{}
	for _, issuer := range m.Issuers {
		keys = append(keys, issuer.Key)
	}
	for _, key := range keys {
		isIssuer[GetIssuerID(key).getRemovalID()], isIssuer[GetIssuerID(key).getRestorationID()] = true, true
	}
	for _, revocation := range m.Policy.Revocations {
		if !isIssuer[revocation.User] {
			users = append(users, revocation.User)
		}
	}
	return users
}
