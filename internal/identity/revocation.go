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
	sorted := slices.Concat(*l, revocations)
	slices.SortFunc(sorted, func(a, b Revocation) int { return cmp.Compare(a.User, b.User) })
	merged := sorted[:0]
	for _, added := range sorted {
		if len(merged) == 0 || merged[len(merged)-1].User != added.User {
			merged = append(merged, added)
			continue
		}
		last := &merged[len(merged)-1]
		if last.IssuedBefore = max(last.IssuedBefore, added.IssuedBefore); added.ExpiryTime == 0 || last.ExpiryTime != 0 && added.ExpiryTime > last.ExpiryTime {
			last.ExpiryTime = added.ExpiryTime
		}
	}
	*l = merged
}

// Subtract returns the revocations of unexpired certificates for which other has none that is at least as wide.
func (l RevocationList) Subtract(other RevocationList) (missing RevocationList) {
	now := NewTimestamp(time.Now())
	for _, r := range l {
		found := other.Find(r.User)
		// Only users of format 1 have maxTimestamp, and any time revokes their certificates.
		isAsLate := found.IssuedBefore >= r.IssuedBefore || r.IssuedBefore == maxTimestamp && found.IssuedBefore > 0
		isCovered := isAsLate && (found.ExpiryTime == 0 || r.ExpiryTime != 0 && found.ExpiryTime >= r.ExpiryTime)
		if !isCovered && (r.ExpiryTime == 0 || r.ExpiryTime > now) {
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

// MarshalText packs the list, which takes a third of the size of JSON objects.
func (l RevocationList) MarshalText() ([]byte, error) {
	var packed []byte
	for _, r := range l {
		packed = wire.AppendUint(wire.AppendUint(wire.AppendUint(packed, uint64(r.User), 8), uint64(r.IssuedBefore), timestampSize), uint64(r.ExpiryTime), timestampSize)
	}
	return base64.StdEncoding.AppendEncode(nil, packed), nil
}

// UnmarshalText reverses MarshalText.
func (l *RevocationList) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	reader := wire.NewReader(packed)
	var revocations []Revocation
	for reader.Len() > 0 {
		user, issuedBefore := wire.UserID(reader.ReadUint(8)), Timestamp(reader.ReadUint(timestampSize))
		// Zero would revoke nothing. Release eb34efd wrote it for maxTimestamp + 1.
		revocations = append(revocations, Revocation{user, cmp.Or(issuedBefore, maxTimestamp), Timestamp(reader.ReadUint(timestampSize))})
	}
	if err = cmp.Or(err, reader.Err()); err != nil {
		return fmt.Errorf("revocations: %w", err)
	}
	l.Add(revocations...)
	return nil
}
