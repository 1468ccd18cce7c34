package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	// MaxManifestSize bounds a manifest with its records. It holds 2.3 million revocations, or 330,000 with a record each.
	MaxManifestSize = 64 << 20
	// MaxPublicManifestSize bounds one without them. It holds about 13,000 gateways.
	MaxPublicManifestSize = 4 << 20
	// envelopeFormatVersion is that of a manifest with a root chain.
	envelopeFormatVersion = 2
	// recordsFormatVersion is that of a file with records.
	recordsFormatVersion = 3

	manifestContext        = "lirra manifest 2"
	policyContext          = "lirra policy 2"
	format1ManifestContext = "lirra manifest 1"
)

var errUnknownFormat = errors.New("unknown manifest format")

// envelope is the signed form of a manifest. Only a snapshot has a policy.
type envelope struct {
	formatHeader
	RootChain RootChain `json:"root_chain"`
	Manifest  document  `json:"manifest"`
	Policy    *document `json:"policy,omitempty"`
	// Concurrent holds the envelopes of the other heads.
	Concurrent []json.RawMessage `json:"concurrent,omitempty"`
}

type document struct {
	Content   json.RawMessage `json:"content"`
	Signature []byte          `json:"signature"`
}

type format1Envelope struct {
	formatHeader
	Manifest  []byte `json:"manifest"`
	Signature []byte `json:"signature"`
}

// buildStatement omits the content's white space, so that a reformatted file stays valid.
func (e *envelope) buildStatement(context string, content json.RawMessage) []byte {
	chainDigest := sha256.Sum256(e.RootChain)
	statement := bytes.NewBuffer(append([]byte(context), chainDigest[:]...))
	_ = json.Compact(statement, content) // It fails only for absent content, which is never signed.
	return statement.Bytes()
}

func (e *envelope) signDocument(context string, value any, key ed25519.PrivateKey) (document, error) {
	content, err := json.Marshal(value)
	return document{content, ed25519.Sign(key, e.buildStatement(context, content))}, err
}

// openDocument returns the signed statement. It never decodes unauthenticated content, which can expand to many times its size.
func (e *envelope) openDocument(context string, signed document, key ed25519.PublicKey, value any) ([]byte, error) {
	statement := e.buildStatement(context, signed.Content)
	if !verifySignature(key, statement, signed.Signature) {
		return nil, errOtherNetwork
	}
	if err := json.Unmarshal(signed.Content, value); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	return statement, nil
}

// SignManifest returns the signed encoding of manifest without its policy, with root's public key as its RootKey.
// A manifest without a RootChain has format 1.
func SignManifest(manifest Manifest, root ed25519.PrivateKey) (signed []byte, err error) {
	if manifest.RootKey = GetPublicKey(root); manifest.RootChain == nil {
		manifest.RevokedUsers = slices.Compact(slices.Sorted(slices.Values(manifest.RevokedUsers)))
		content, err := json.Marshal(manifest)
		if err != nil {
			return nil, err
		}
		return encodeEnvelope(format1Envelope{formatHeader{1}, content, ed25519.Sign(root, append([]byte(format1ManifestContext), content...))})
	}
	e := envelope{formatHeader: formatHeader{envelopeFormatVersion}, RootChain: manifest.RootChain}
	if e.Manifest, err = e.signDocument(manifestContext, manifest, root); err != nil {
		return nil, err
	}
	return encodeEnvelope(e)
}

// encodeEnvelope fails for an envelope that nodes would refuse.
func encodeEnvelope(value any) ([]byte, error) {
	signed, err := json.Marshal(value)
	if err == nil {
		_, err = openDocuments(signed, nil)
	}
	return signed, err
}

// StripPolicy returns the public part of a valid file of any format, and invalid content unchanged.
func StripPolicy(content []byte) []byte {
	if opened, _, err := openFile(content, nil); err == nil && opened.manifest != nil {
		return opened.manifest.signed
	}
	return content
}

// documents holds the verified content of an envelope of format 1 or 2.
type documents struct {
	manifest *Manifest
	// complete is the canonical encoding with the policy. Both are nil without one.
	complete []byte
	policy   *snapshot
	// hasRecords is set for the manifest of a file of format 3, which only the operator, gateways and directories exchange.
	hasRecords bool
	// concurrent is not yet verified.
	concurrent []json.RawMessage
}

// openHeads is openDocuments with the union of the concurrent manifests.
func openHeads(signed []byte, root ed25519.PublicKey) (documents, error) {
	opened, err := openDocuments(signed, root)
	if err != nil || opened.concurrent == nil {
		return opened, err
	} else if len(opened.concurrent) >= maxHeadCount {
		return documents{}, errTooManyHeads
	}
	heads := []*Manifest{opened.manifest}
	for _, content := range opened.concurrent {
		other, err := openDocuments(content, opened.manifest.getFirstRootKey())
		if err != nil {
			return documents{}, err
		}
		heads = append(heads, other.manifest)
	}
	if opened.manifest, err = mergeHeads(heads); opened.manifest == nil {
		return documents{}, err
	}
	return opened, nil
}

// openDocuments verifies an envelope. root is the network's first root key, or nil to accept the one that signed names.
func openDocuments(signed []byte, root ed25519.PublicKey) (opened documents, err error) {
	var header formatHeader
	switch err = decodeJSON(signed, &header); {
	case err != nil:
		err = fmt.Errorf("decode manifest: %w", err)
	case header.FormatVersion == 1:
		opened, err = openFormat1Envelope(signed, root)
	case header.FormatVersion == envelopeFormatVersion:
		opened, err = openEnvelope(signed, root)
	default:
		err = fmt.Errorf("%w: format_version is %d, but this release reads only 1 to %d", errUnknownFormat, header.FormatVersion, recordsFormatVersion)
	}
	if err != nil {
		return documents{}, err
	} else if opened.manifest.RootChain != nil && len(opened.manifest.signed) > MaxPublicManifestSize {
		return documents{}, fmt.Errorf("manifest without its policy exceeds the limit of %d bytes", MaxPublicManifestSize)
	}
	return opened, opened.manifest.validate()
}

func openEnvelope(signed []byte, firstRoot ed25519.PublicKey) (opened documents, _ error) {
	var e envelope
	if err := decodeJSON(signed, &e); err != nil {
		return opened, fmt.Errorf("decode manifest: %w", err)
	}
	root, err := e.RootChain.verifyLinks(firstRoot)
	if err != nil {
		return opened, err
	}
	manifest := &Manifest{RootChain: e.RootChain}
	statement, err := e.openDocument(manifestContext, e.Manifest, root, manifest)
	if err != nil {
		return opened, err
	}
	opened.manifest, manifest.RootKey, manifest.hash = manifest, root, computeVersionHash(statement)
	if opened.concurrent, e.Concurrent = e.Concurrent, nil; manifest.History != nil {
		manifest.hash = manifest.History.computeHash()
	}
	if digest := sha256.Sum256(statement); e.Policy != nil {
		opened.policy = &snapshot{}
		if statement, err = e.openDocument(policyContext, *e.Policy, manifest.PolicyKey, opened.policy); err != nil {
			return opened, fmt.Errorf("policy: %w", err)
		} else if !bytes.Equal(opened.policy.ManifestDigest, digest[:]) || opened.policy.Serial > math.MaxUint32 {
			return opened, errors.New("the policy belongs to another manifest, or its serial exceeds 32 bits")
		}
		opened.policy.hash = computeVersionHash(statement)
		opened.complete, _ = json.Marshal(e) // Its contents were just decoded.
	}
	e.Policy = nil
	manifest.signed, err = json.Marshal(e)
	return opened, err
}

func openFormat1Envelope(signed []byte, root ed25519.PublicKey) (opened documents, err error) {
	var e format1Envelope
	if err := decodeJSON(signed, &e); err != nil {
		return opened, fmt.Errorf("decode manifest: %w", err)
	}
	statement := append([]byte(format1ManifestContext), e.Manifest...)
	if root != nil && !verifySignature(root, statement, e.Signature) {
		return opened, errOtherNetwork
	}
	manifest := &Manifest{hash: computeVersionHash(statement)}
	if err := json.Unmarshal(e.Manifest, manifest); err != nil {
		return opened, fmt.Errorf("decode manifest: %w", err)
	}
	if !verifySignature(manifest.RootKey, statement, e.Signature) {
		return opened, errOtherNetwork
	}
	manifest.History = nil // Only a manifest with a root chain can be merged.
	if manifest.signed, err = json.Marshal(e); len(manifest.RevokedUsers) > 0 {
		opened.complete, opened.policy = manifest.signed, &snapshot{Serial: manifest.Serial}
		for _, user := range manifest.RevokedUsers {
			opened.policy.Revocations = append(opened.policy.Revocations, Revocation{User: user, IssuedBefore: maxTimestamp})
		}
		opened.policy.Revocations.Add()
	}
	opened.manifest = manifest
	return opened, err
}
