package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxManifestSize bounds a signed manifest with its policy. It holds about 600,000 revocations.
	MaxManifestSize = 16 << 20
	// MaxPublicManifestSize bounds one without its policy. It holds about 13,000 gateways.
	MaxPublicManifestSize = 4 << 20
	// envelopeFormatVersion is that of a manifest with a root chain.
	envelopeFormatVersion = 2

	manifestContext        = "lirra manifest 2"
	policyContext          = "lirra policy 2"
	format1ManifestContext = "lirra manifest 1"
)

var errUnknownFormat = errors.New("unknown manifest format")

// envelope is the stored and transferred form of a manifest and, for operator nodes, its policy.
type envelope struct {
	formatHeader
	RootChain RootChain `json:"root_chain"`
	Manifest  document  `json:"manifest"`
	Policy    *document `json:"policy,omitempty"`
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

func (e *envelope) computeManifestDigest() []byte {
	digest := sha256.Sum256(e.buildStatement(manifestContext, e.Manifest.Content))
	return digest[:]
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

// SignPolicy returns signedManifest with policy, signed with key, instead of its own.
func SignPolicy(signedManifest []byte, policy Policy, key ed25519.PrivateKey) ([]byte, error) {
	var e envelope
	if err := decodeJSON(signedManifest, &e); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	policy.Normalize()
	policy.ManifestDigest = e.computeManifestDigest()
	signed, err := e.signDocument(policyContext, policy, key)
	if e.Policy = &signed; err != nil {
		return nil, err
	}
	return encodeEnvelope(e)
}

// encodeEnvelope fails for an envelope that nodes would refuse.
func encodeEnvelope(value any) ([]byte, error) {
	signed, err := json.Marshal(value)
	if err == nil {
		_, err = VerifyManifest(signed, nil)
	}
	if err == nil && len(signed) > MaxPublicManifestSize && len(StripPolicy(signed)) > MaxPublicManifestSize {
		err = fmt.Errorf("manifest without its policy exceeds the limit of %d bytes", MaxPublicManifestSize)
	}
	return signed, err
}

// StripPolicy returns the part of a verified manifest that is public.
func StripPolicy(signed []byte) []byte {
	var e envelope
	if decodeJSON(signed, &e) != nil {
		return signed // Format 1 is a single document.
	}
	e.Policy = nil
	stripped, _ := json.Marshal(e) // Its contents were just decoded.
	return stripped
}

// VerifyManifest decodes a signed manifest, and its policy if it has one. root is the network's first root
// key. A nil root accepts the one that the manifest names, which is safe only for a node's own files.
func VerifyManifest(signed []byte, root ed25519.PublicKey) (manifest *Manifest, err error) {
	if len(signed) > MaxManifestSize {
		return nil, fmt.Errorf("manifest has %d bytes, more than the limit of %d", len(signed), MaxManifestSize)
	}
	var header formatHeader
	switch err = decodeJSON(signed, &header); {
	case err != nil:
		err = fmt.Errorf("decode manifest: %w", err)
	case header.FormatVersion == 1:
		manifest, err = openFormat1Envelope(signed, root)
	case header.FormatVersion == envelopeFormatVersion:
		manifest, err = openEnvelope(signed, root)
	default:
		err = fmt.Errorf("%w: format_version is %d, but this release reads only 1 to %d", errUnknownFormat, header.FormatVersion, envelopeFormatVersion)
	}
	if err == nil {
		err = manifest.validate()
	}
	if err != nil {
		return nil, err
	}
	return manifest, nil
}

func openEnvelope(signed []byte, firstRoot ed25519.PublicKey) (*Manifest, error) {
	var e envelope
	if err := decodeJSON(signed, &e); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	root, err := e.RootChain.verifyLinks(firstRoot)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{RootChain: e.RootChain}
	_, err = e.openDocument(manifestContext, e.Manifest, root, manifest)
	if manifest.RootKey = root; err != nil || e.Policy == nil {
		return manifest, err
	}
	statement, err := e.openDocument(policyContext, *e.Policy, manifest.PolicyKey, &manifest.Policy)
	if err != nil {
		return nil, fmt.Errorf("policy: %w", err)
	}
	if !bytes.Equal(manifest.Policy.ManifestDigest, e.computeManifestDigest()) {
		return nil, errors.New("the policy belongs to another manifest")
	}
	manifest.Policy.Normalize()
	manifest.policyHash = computeVersionHash(statement)
	return manifest, nil
}

func openFormat1Envelope(signed []byte, root ed25519.PublicKey) (*Manifest, error) {
	var e format1Envelope
	if err := decodeJSON(signed, &e); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	statement := append([]byte(format1ManifestContext), e.Manifest...)
	if root != nil && !verifySignature(root, statement, e.Signature) {
		return nil, errOtherNetwork
	}
	var manifest Manifest
	if err := json.Unmarshal(e.Manifest, &manifest); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	if !verifySignature(manifest.RootKey, statement, e.Signature) {
		return nil, errOtherNetwork
	}
	return &manifest, nil
}
