package operator

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// InviteOptions holds the parameters of InviteUsers.
type InviteOptions struct {
	// ExpiryTime is zero for invitations that never expire.
	ExpiryTime time.Time
	// Reissues permits names that have a valid invitation, and revokes it, also if its record is lost.
	Reissues bool
}

// loadIssuingKey returns the state directory's issuing key, or the root key if it has none.
func (n *Network) loadIssuingKey() (ed25519.PrivateKey, error) {
	if _, err := os.Stat(n.getPath(issuerKeyFileName)); err == nil {
		return n.loadKey(issuerRole, n.manifest)
	}
	return n.loadKey(rootRole, n.manifest)
}

// prepareCertificate derives the user from the name. A revocation by name
// therefore also covers invitations whose records a restored backup lacks.
func prepareCertificate(key ed25519.PrivateKey, name string) identity.Certificate {
	hash := hmac.New(sha256.New, key.Seed())
	hash.Write([]byte("lirra subject 1" + normalizeName(name)))
	issuer, subject := identity.GetIssuerID(identity.GetPublicKey(key)), binary.BigEndian.Uint64(hash.Sum(nil))
	return identity.Certificate{Issuer: issuer, Subject: subject, User: issuer.DeriveUserID(subject)}
}

// deriveUserIDs returns the IDs that keys derive from the name of user. If that was found by its ID, only its own key counts.
func (n *Network) deriveUserIDs(keys []ed25519.PrivateKey, user User) (ids []wire.UserID) {
	for _, key := range keys {
		if derived := prepareCertificate(key, user.Name); user.Name != "" && (!user.isFoundByID || derived.Issuer == n.getIssuerID(user)) {
			ids = append(ids, derived.User)
		}
	}
	return ids
}

// checkSpellings fails if one of names has no record in groups, and differs only in case from a user with a valid invitation.
func (n *Network) checkSpellings(names []string, groups map[string][]User, now time.Time) error {
	unknownNames := map[string]string{}
	for _, name := range names {
		if normalized := normalizeName(name); groups[normalized] == nil {
			unknownNames[strings.ToLower(normalized)] = name
		}
	}
	for recorded, users := range groups {
		if name, isSimilar := unknownNames[strings.ToLower(recorded)]; isSimilar && len(n.selectValid(users, now)) > 0 {
			return fmt.Errorf("no user has the name %q, but %q has an invitation: use that spelling, or omit --reissue for another user", name, recorded)
		}
	}
	return nil
}

// InviteUsers records all of names or none, and returns their invitation strings, which are not stored.
func (n *Network) InviteUsers(names []string, options InviteOptions) ([]string, error) {
	users, listError := n.loadUsers(names, nil)
	key, err := n.loadIssuingKey()
	if err = errors.Join(listError, err); err != nil {
		return nil, err
	}
	if len(n.manifest.Directories) == 0 {
		return nil, errors.New("an invitation needs a directory: run `lirra network add-directory` first")
	}
	now, groups, isListed := time.Now(), groupByName(users), make(map[string]bool, len(names))
	if options.Reissues {
		if err := n.checkSpellings(names, groups, now); err != nil {
			return nil, err
		}
	}
	certificates, keys := make([]identity.Certificate, len(names)), n.listIssuingKeys()
	var revocations []identity.Revocation
	for index, name := range names {
		if err := ValidateName(name); err != nil {
			return nil, err
		}
		normalized := normalizeName(name)
		valid := n.selectValid(groups[normalized], now)
		if isListed[normalized] {
			return nil, fmt.Errorf("the name %q is listed twice", name)
		} else if len(valid) > 0 && !options.Reissues {
			return nil, fmt.Errorf("user %q already has an invitation: replace it with --reissue, or select another name", name)
		}
		c := prepareCertificate(key, name)
		// The certificate must be newer than every revocation of the user, even if a clock was ahead.
		c.IssueTime, c.ExpiryTime = max(identity.NewTimestamp(now), n.manifest.Policy.Revocations.Find(c.User).IssuedBefore), identity.NewTimestamp(options.ExpiryTime)
		var replaced identity.RevocationList
		if options.Reissues {
			replaced.Add(buildRevocations(append(n.listUnrecorded(groups[normalized], valid, n.deriveUserIDs(keys, User{Name: name})...), valid...), now)...)
			c.IssueTime = max(c.IssueTime, replaced.Find(c.User).IssuedBefore)
		}
		isListed[normalized], certificates[index], revocations = true, c, append(revocations, replaced...)
	}
	invitations, err := signInvitations(n.manifest.GetNetwork(), key, certificates)
	if err == nil {
		err = n.recordInvitations(names, certificates, revocations)
	}
	if err != nil {
		return nil, err
	}
	return invitations, nil
}

// recordInvitations revokes last, so that a crash leaves no user without a valid invitation.
// If the revocation fails, it removes the records again.
func (n *Network) recordInvitations(names []string, certificates []identity.Certificate, revocations []identity.Revocation) error {
	users := make([]User, len(names))
	for index, c := range certificates {
		digest := c.ComputeDigest()
		users[index] = User{Name: names[index], ID: c.User, IssueTime: c.IssueTime.Time(), ExpiryTime: c.ExpiryTime.Time(), Issuer: c.Issuer, Digest: digest[:]}
	}
	if len(revocations) == 0 {
		return n.addUsers(users)
	}
	next, err := n.signPolicyChange(identity.Change{Revocations: revocations})
	if err != nil {
		return fmt.Errorf("revoke the earlier invitations: %w", err)
	}
	if err := n.addUsers(users); err != nil {
		return err
	}
	if err = n.commitChange(next, nil); err != nil && n.set != next {
		err = errors.Join(err, n.removeUsers(users))
	}
	return err
}

// signInvitations also sets the signatures of certificates.
func signInvitations(network identity.Network, key ed25519.PrivateKey, certificates []identity.Certificate) ([]string, error) {
	invitations, workerCount := make([]string, len(certificates)), runtime.GOMAXPROCS(0)
	var workers errgroup.Group
	for firstIndex := range workerCount {
		workers.Go(func() error {
			for index := firstIndex; index < len(certificates); index += workerCount {
				credential, err := certificates[index].Sign(key, rand.Reader)
				if err != nil {
					return err
				}
				certificates[index], invitations[index] = credential.Certificate, identity.Invitation{Network: network, Credential: credential}.Encode()
			}
			return nil
		})
	}
	return invitations, workers.Wait()
}

func (n *Network) selectValid(users []User, now time.Time) []User {
	return slices.DeleteFunc(slices.Clone(users), func(user User) bool { return user.Check(n.manifest, now) != nil })
}

// listUnrecorded returns the invitations that a restored backup may lack: one, of unknown expiry,
// for each ID of records and for each of derivedIDs, unless valid has that ID.
func (n *Network) listUnrecorded(records, valid []User, derivedIDs ...wire.UserID) (unrecorded []User) {
	for _, user := range records {
		derivedIDs = append(derivedIDs, user.ID)
	}
	for _, id := range derivedIDs {
		if !slices.ContainsFunc(valid, func(user User) bool { return user.ID == id }) {
			// An invitation is never older than the revocation before it, even if a clock was ahead.
			unrecorded = append(unrecorded, User{ID: id, IssueTime: n.manifest.Policy.Revocations.Find(id).IssuedBefore.Time()})
		}
	}
	return unrecorded
}

func buildRevocations(users []User, now time.Time) (revocations []identity.Revocation) {
	for _, user := range users {
		date := now
		if identity.IsPostdated(user.IssueTime, now) {
			date = now.Add(maxClockSkew) // A restored backup may lack later invitations, which are postdated too.
		}
		issuedBefore := max(identity.NewTimestamp(date), identity.NewTimestamp(user.IssueTime)).GetSuccessor()
		revocations = append(revocations, identity.Revocation{User: user.ID, IssuedBefore: issuedBefore, ExpiryTime: identity.NewTimestamp(user.ExpiryTime)})
	}
	return revocations
}

// RevokeUsers revokes all of the users that FindUsers has returned, or none. A user who was invited
// elsewhere needs only an ID. It returns the number of users who had no valid invitation on record.
func (n *Network) RevokeUsers(groups [][]User) (invalidCount int, err error) {
	now, keys := time.Now(), n.listIssuingKeys()
	if groups, err = n.addFormat1Reissues(groups); err != nil {
		return 0, err
	}
	var revocations []identity.Revocation
	for _, users := range groups {
		latest := users[len(users)-1]
		derivedIDs := n.deriveUserIDs(keys, latest)
		if valid := n.selectValid(users, now); len(valid) > 0 && latest.Name != "" {
			revocations = append(revocations, buildRevocations(append(n.listUnrecorded(users, valid, derivedIDs...), valid...), now)...)
			continue
		}
		// The operator means an invitation whose record is lost, so its expiry is unknown.
		invalidCount++
		revocations = append(revocations, buildRevocations(n.listUnrecorded(users, nil, derivedIDs...), now.Add(maxClockSkew))...)
	}
	return invalidCount, n.commitChange(n.signPolicyChange(identity.Change{Revocations: revocations}))
}
