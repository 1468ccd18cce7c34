package operator

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
)

// maxPostdatedTimeCount bounds Policy.PostdatedTimes.
const maxPostdatedTimeCount = 4096

// maxClockSkew is how far the clock that dated an unrecorded invitation may have been ahead of this machine's.
const maxClockSkew = 48 * time.Hour

// isPostdated reports whether date is too far after now to be the time of a signature.
func isPostdated(date, now time.Time) bool { return date.Sub(now) > time.Minute }

// listPostdatedTimes returns the PostdatedTimes with which policy, the successor of parent, is signed at now.
// It does not judge the dates in parent, which another clock may have set.
func listPostdatedTimes(parent, policy *identity.Policy, now time.Time) []identity.Timestamp {
	times := slices.Clone(policy.PostdatedTimes)
	for _, revocation := range policy.Revocations {
		if isPostdated(revocation.IssuedBefore.Time(), now) && revocation.IssuedBefore != parent.Revocations.Find(revocation.User).IssuedBefore {
			times = append(times, revocation.IssuedBefore)
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	return times[max(len(times)-maxPostdatedTimeCount, 0):]
}

// wasPostdated reports whether a revocation of policy was dated ahead of its signature.
func wasPostdated(revocation identity.Revocation, policy *identity.Policy, now time.Time) bool {
	_, isListed := slices.BinarySearch(policy.PostdatedTimes, revocation.IssuedBefore)
	return isListed || isPostdated(revocation.IssuedBefore.Time(), now) // Release eb34efd lists none.
}

// widenRevocation returns own, a revocation of local, so that it also covers an invitation that follows
// the user's revocation in base, if that was signed earlier and postdated by maxClockSkew.
func widenRevocation(own identity.Revocation, local, base *identity.Policy, now time.Time) identity.Revocation {
	published := base.Revocations.Find(own.User)
	lead := published.IssuedBefore.Time().Sub(own.IssuedBefore.Time())
	if lead >= 0 && lead <= maxClockSkew && !wasPostdated(own, local, now) && wasPostdated(published, base, now) {
		own.IssuedBefore, own.ExpiryTime = published.IssuedBefore.GetSuccessor(), 0
	}
	return own
}

// ListRevokedInAdvance returns the names whose last invitation is valid under previous, and
// is now covered by a postdated revocation that was signed before the invitation's issue time.
func (n *Network) ListRevokedInAdvance(previous *identity.Manifest) (names []string, _ error) {
	now, policy := time.Now(), &n.manifest.Policy
	if !slices.ContainsFunc(policy.Revocations.Subtract(previous.ListRevocations()), func(r identity.Revocation) bool { return wasPostdated(r, policy, now) }) {
		return nil, nil // Reading 150,000 users takes a second.
	}
	users, err := n.ListUsers()
	for _, group := range groupByName(users) {
		user := group[len(group)-1]
		revocation := policy.Revocations.Find(user.ID)
		lead := revocation.IssuedBefore.Time().Sub(user.IssueTime)
		if lead > 0 && lead <= maxClockSkew && wasPostdated(revocation, policy, now) && user.Check(previous, now) == nil {
			names = append(names, user.Name)
		}
	}
	slices.Sort(names)
	return names, err
}
