package operator

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// maxClockSkew is how far the clock that dated an unrecorded invitation may have been ahead of this machine's.
const maxClockSkew = 48 * time.Hour

// ListRevokedInAdvance returns the names whose last invitation is valid under previous, and is now covered by a revocation that is dated ahead.
func (n *Network) ListRevokedInAdvance(previous *identity.Manifest) (names []string, _ error) {
	now := time.Now()
	var ids []wire.UserID
	for _, revocation := range n.manifest.Policy.Revocations.Subtract(previous.Policy.Revocations) {
		if identity.IsPostdated(revocation.IssuedBefore.Time(), now) {
			ids = append(ids, revocation.User)
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	users, err := n.loadUsers(nil, ids)
	for _, group := range groupByName(users) {
		user := group[len(group)-1]
		issuedBefore := n.manifest.Policy.Revocations.Find(user.ID).IssuedBefore.Time()
		if lead := issuedBefore.Sub(user.IssueTime); lead > 0 && lead <= maxClockSkew && identity.IsPostdated(issuedBefore, now) && user.Check(previous, now) == nil {
			names = append(names, user.Name)
		}
	}
	slices.Sort(names)
	return names, err
}
