package operator

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// User records one invitation. Its name never leaves the state directory.
type User struct {
	Name       string            `json:"name"`
	ID         wire.UserID       `json:"id,string"`
	IssueTime  time.Time         `json:"issue_time"`
	ExpiryTime time.Time         `json:"expiry_time,omitzero"`
	Issuer     identity.IssuerID `json:"issuer,string,omitzero"`
	// Digest identifies the certificate after the rotation of its root key. Earlier releases have recorded none.
	Digest []byte `json:"digest,omitempty"`
	// sequence orders the records of the database, from 1.
	sequence uint64
	// isFoundByID means that the operator has named this ID, and not the user's IDs from other keys.
	isFoundByID bool
}

// buildCertificate returns the invitation's certificate without its subject and signature.
func (u User) buildCertificate() *identity.Certificate {
	certificate := &identity.Certificate{Issuer: u.Issuer, User: u.ID}
	if u.Issuer != 0 {
		certificate.IssueTime, certificate.ExpiryTime = identity.NewTimestamp(u.IssueTime), identity.NewTimestamp(u.ExpiryTime)
	}
	return certificate
}

func (u User) getDigest() (digest identity.InvitationDigest) {
	if copy(digest[:], u.Digest) == 0 {
		return u.buildCertificate().ComputeDigest()
	}
	return digest
}

// Check returns the reason for which manifest refuses the invitation at now, or nil.
func (u User) Check(manifest *identity.Manifest, now time.Time) error {
	return manifest.CheckInvitation(u.buildCertificate(), new(u.getDigest()), now)
}

// ListUsers returns all invitations of this state directory, oldest first, including the revoked ones.
func (n *Network) ListUsers() ([]User, error) { return n.loadUsers(nil, nil) }

// normalizeName returns one string for the spellings of a name that look alike.
func normalizeName(name string) string {
	return norm.NFC.String(strings.Join(strings.Fields(name), " "))
}

// groupByName uses the keys of normalizeName.
func groupByName(users []User) map[string][]User {
	groups := make(map[string][]User, len(users))
	for _, user := range users {
		key := normalizeName(user.Name)
		groups[key] = append(groups[key], user)
	}
	return groups
}

// FindUsers returns the invitations of each name or decimal user ID.
func (n *Network) FindUsers(namesOrIDs []string) ([][]User, error) {
	var ids []wire.UserID
	for _, text := range namesOrIDs {
		if id, err := strconv.ParseUint(text, 10, 64); err == nil {
			ids = append(ids, wire.UserID(id))
		}
	}
	users, err := n.loadUsers(namesOrIDs, ids)
	if err != nil {
		return nil, err
	}
	groups, names := groupByName(users), make(map[wire.UserID]string, len(users))
	for _, user := range users {
		names[user.ID] = user.Name
	}
	found := make([][]User, len(namesOrIDs))
	for index, text := range namesOrIDs {
		found[index] = groups[normalizeName(text)]
		if id, err := strconv.ParseUint(text, 10, 64); err == nil && found[index] == nil {
			found[index] = slices.DeleteFunc(slices.Clone(groups[normalizeName(names[wire.UserID(id)])]), func(user User) bool { return user.ID != wire.UserID(id) })
			for position := range found[index] {
				found[index][position].isFoundByID = true
			}
		}
		if len(found[index]) == 0 {
			return nil, fmt.Errorf("no user has the name or ID %q; `lirra network show` lists them, and --id accepts the ID of a user who was invited elsewhere", text)
		}
	}
	return found, nil
}

// getIssuerID returns user.Issuer, or for a record of format 1, which has none, the ID of the first root key.
func (n *Network) getIssuerID(user User) identity.IssuerID {
	return cmp.Or(user.Issuer, identity.GetIssuerID(n.manifest.GetNetwork().RootKey))
}

// addFormat1Reissues extends each of groups that was found by an ID of format 1 with the user's later invitations from the same key, whose ID differs.
func (n *Network) addFormat1Reissues(groups [][]User) ([][]User, error) {
	isFormat1ID := func(group []User) bool { return group[0].isFoundByID && group[0].Issuer == 0 }
	var names []string
	for _, group := range groups {
		if isFormat1ID(group) {
			names = append(names, group[0].Name)
		}
	}
	if len(names) == 0 {
		return groups, nil
	}
	users, err := n.loadUsers(names, nil)
	records, extended := groupByName(users), slices.Clone(groups)
	for index, group := range groups {
		for _, user := range records[normalizeName(group[0].Name)] {
			if isFormat1ID(group) && user.Issuer == n.getIssuerID(group[0]) {
				user.isFoundByID = true
				extended[index] = append(slices.Clip(extended[index]), user)
			}
		}
	}
	return extended, err
}

// ListUnknownNames returns those of names for which the state directory has no invitation on record.
func (n *Network) ListUnknownNames(names []string) ([]string, error) {
	users, err := n.loadUsers(names, nil)
	groups := groupByName(users)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return groups[normalizeName(name)] != nil }), err
}

// CountUnderivableUsers returns the number of groups that end with a record of format 1, if the first root key is absent.
// That key would derive another ID for their reissue, which RevokeUsers therefore cannot revoke without a record.
func (n *Network) CountUnderivableUsers(groups [][]User) (count int) {
	keys := n.listIssuingKeys()
	for _, users := range groups {
		latest := users[len(users)-1]
		if latest.isFoundByID = true; latest.Name != "" && latest.Issuer == 0 && n.deriveUserIDs(keys, latest) == nil {
			count++
		}
	}
	return count
}
