package identity

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sort"

	"lirra.example/lirra/internal/wire"
)

const invitationDigestSize = 12

// InvitationDigest identifies one invitation.
type InvitationDigest [invitationDigestSize]byte

// ComputeDigest covers the signature, and so the user's key. With a zero Signature it stands for every
// certificate with these fields, which is all that the user lists of release de06272 and earlier identify.
func (c *Certificate) ComputeDigest() InvitationDigest {
	content := wire.AppendUint(wire.AppendUint(make([]byte, 0, 96), uint64(c.Issuer), 8), uint64(c.User), 8)
	content = wire.AppendUint(wire.AppendUint(content, uint64(c.IssueTime), timestampSize), uint64(c.ExpiryTime), timestampSize)
	digest := sha256.Sum256(append(content, c.Signature[:]...))
	return InvitationDigest(digest[:])
}

// AdmissionList holds, in ascending order, the digests of the invitations that outlast their root key.
type AdmissionList []byte

// NewAdmissionList sorts digests.
func NewAdmissionList(digests []InvitationDigest) (list AdmissionList) {
	slices.SortFunc(digests, func(a, b InvitationDigest) int { return bytes.Compare(a[:], b[:]) })
	for _, digest := range slices.Compact(digests) {
		list = append(list, digest[:]...)
	}
	return list
}

func (l AdmissionList) listDigests() (digests []InvitationDigest) {
	for ; len(l) >= invitationDigestSize; l = l[invitationDigestSize:] {
		digests = append(digests, InvitationDigest(l))
	}
	return digests
}

func (l AdmissionList) hasDigest(digest InvitationDigest) bool {
	_, found := sort.Find(len(l)/invitationDigestSize, func(index int) int {
		return bytes.Compare(digest[:], l[index*invitationDigestSize:][:invitationDigestSize])
	})
	return found
}

// FindRootIndex returns the index of issuer in the root chain, or -1.
func (m *Manifest) FindRootIndex(issuer IssuerID) int {
	for index := range max(m.RootChain.Len(), 1) {
		if issuer == 0 || issuer == GetIssuerID(m.getRootKey(index)) {
			return index
		}
	}
	return -1
}

// IsRetired reports whether issuer is a root key whose invitations a later one has listed.
func (m *Manifest) IsRetired(issuer IssuerID) bool {
	rootIndex := m.FindRootIndex(issuer)
	return rootIndex >= 0 && slices.ContainsFunc(m.Policy.retirements, func(r *record) bool { return r.epoch.GetRootIndex() > rootIndex })
}

// isAdmitted is false if a later root key has retired the issuer of certificate, and lists neither its digest nor its fields.
// A nil digest stands for that of certificate.
func (m *Manifest) isAdmitted(certificate *Certificate, digest *InvitationDigest) bool {
	if len(m.Policy.retirements) == 0 {
		return true
	}
	rootIndex, isRetired := m.FindRootIndex(certificate.Issuer), false
	for _, r := range m.Policy.retirements {
		if rootIndex < 0 || r.epoch.GetRootIndex() <= rootIndex {
			continue
		} else if digest == nil {
			digest = new(certificate.ComputeDigest())
		}
		unsigned := *certificate
		if clear(unsigned.Signature[:]); r.Admissions.hasDigest(*digest) || r.Admissions.hasDigest(unsigned.ComputeDigest()) {
			return true
		}
		isRetired = true
	}
	return !isRetired
}
