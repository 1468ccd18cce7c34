package identity

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"lirra.example/lirra/internal/wire"
)

// revocationRetention keeps a revocation after its certificate has expired, for gateways whose clocks are behind.
const revocationRetention = 7 * 24 * time.Hour

// Revocation invalidates a user's certificates that were issued before a time, and so leaves a reissued one valid.
type Revocation struct {
	User         wire.UserID
	IssuedBefore Timestamp
	// ExpiryTime is that of the last of those certificates.
	ExpiryTime Timestamp
}

// RevocationList has one element per user, in ascending order.
type RevocationList []Revocation

// Find returns the revocation of user, or the zero value.
func (l RevocationList) Find(user wire.UserID) Revocation {
	if index, found := slices.BinarySearchFunc(l, user, func(r Revocation, user wire.UserID) int { return cmp.Compare(r.User, user) }); found {
		return l[index]
	}
	return Revocation{}
}

// Add replaces the list with a copy that includes revocations. It never narrows an earlier one.
func (l *RevocationList) Add(revocations ...Revocation) {
	*l = mergeRevocations(nil, []*record{{Change: &emptyChange, revocations: slices.Concat(*l, revocations)}})
}

// mergeRevocations returns the widest revocation of each user in earlier and records. An invitation that follows a postdated revocation has
// that revocation's date, so a later revocation from a machine that knew neither is widened to cover it.
func mergeRevocations(earlier RevocationList, records []*record) (merged RevocationList) {
	type entry struct {
		Revocation
		recordIndex int
	}
	entries := make([]entry, 0, len(records))
	for index, r := range records {
		for _, revocation := range r.revocations {
			entries = append(entries, entry{revocation, index})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if a.User != b.User {
			return cmp.Compare(a.User, b.User)
		}
		return a.recordIndex - b.recordIndex
	})
	merged = make(RevocationList, 0, len(earlier)+len(entries))
	for _, e := range entries {
		for ; len(earlier) > 0 && earlier[0].User <= e.User; earlier = earlier[1:] {
			merged = append(merged, earlier[0])
		}
		if len(merged) > 0 && merged[len(merged)-1].User == e.User {
			if last, r := merged[len(merged)-1], records[e.recordIndex]; r.signingTime != 0 && !r.IsCheckpoint && last.IssuedBefore > e.IssuedBefore &&
				IsPostdated(last.IssuedBefore.Time(), time.Unix(0, r.signingTime)) {
				e.IssuedBefore, e.ExpiryTime = last.IssuedBefore.GetSuccessor(), 0
			}
		}
		merged = merged.appendWidened(e.Revocation)
	}
	return append(merged, earlier...)
}

// appendWidened appends added, or widens the last element if that has the same user.
func (l RevocationList) appendWidened(added Revocation) RevocationList {
	if len(l) == 0 || l[len(l)-1].User != added.User {
		return append(l, added)
	}
	last := &l[len(l)-1]
	if last.IssuedBefore = max(last.IssuedBefore, added.IssuedBefore); added.ExpiryTime == 0 || last.ExpiryTime != 0 && added.ExpiryTime > last.ExpiryTime {
		last.ExpiryTime = added.ExpiryTime
	}
	return l
}

// IsPostdated reports whether date is too far after now to be the time of a signature.
func IsPostdated(date, now time.Time) bool { return date.Sub(now) > time.Minute }

// Subtract returns the revocations for which other has none that is at least as wide.
func (l RevocationList) Subtract(other RevocationList) (missing RevocationList) {
	for _, r := range l {
		found := other.Find(r.User)
		// Only users of format 1 have maxTimestamp, and any time revokes their certificates.
		isAsLate := found.IssuedBefore >= r.IssuedBefore || r.IssuedBefore == maxTimestamp && found.IssuedBefore > 0
		isCovered := isAsLate && (found.ExpiryTime == 0 || r.ExpiryTime != 0 && found.ExpiryTime >= r.ExpiryTime)
		if !isCovered {
			missing = append(missing, r)
		}
	}
	return missing
}

// RemoveExpired removes the revocations whose certificates expired long before now.
func (l *RevocationList) RemoveExpired(now time.Time) {
	limit := NewTimestamp(now.Add(-revocationRetention))
	*l = slices.DeleteFunc(*l, func(r Revocation) bool { return r.ExpiryTime != 0 && r.ExpiryTime < limit })
}

func (l RevocationList) appendPacked(buffer []byte) []byte {
	for _, r := range l {
		buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, uint64(r.User), 8), uint64(r.IssuedBefore), timestampSize), uint64(r.ExpiryTime), timestampSize)
	}
	return buffer
}

// readPacked reverses appendPacked, and does not sort the result.
func (l *RevocationList) readPacked(packed []byte) error {
	reader := wire.NewReader(packed)
	for reader.Len() > 0 {
		user, issuedBefore := wire.UserID(reader.ReadUint(8)), Timestamp(reader.ReadUint(timestampSize))
		// Zero would revoke nothing. Release eb34efd wrote it for maxTimestamp + 1.
		*l = append(*l, Revocation{user, cmp.Or(issuedBefore, maxTimestamp), Timestamp(reader.ReadUint(timestampSize))})
	}
	return reader.Err()
}

// UnmarshalText reads the revocations of a snapshot.
func (l *RevocationList) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err = cmp.Or(err, l.readPacked(packed)); err != nil {
		return fmt.Errorf("revocations: %w", err)
	}
	l.Add()
	return nil
}
