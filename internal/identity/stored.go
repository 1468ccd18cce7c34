package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// formatVersion is the version of key files.
const formatVersion = 1

type formatHeader struct {
	FormatVersion int `json:"format_version"`
}

// decodeJSON accepts UTF-8 and, after a byte order mark, UTF-16, as Windows tools write them.
func decodeJSON(data []byte, value any) error {
	if !bytes.HasPrefix(data, []byte("{")) {
		data, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), data) // json.Unmarshal reports invalid text.
	}
	return json.Unmarshal(data, value)
}

// decodeVersioned decodes a JSON document whose format_version is formatVersion.
func decodeVersioned(data []byte, document any) error {
	var header formatHeader
	if err := decodeJSON(data, &header); err != nil {
		return err
	}
	if header.FormatVersion != formatVersion {
		return fmt.Errorf("format_version is %d, but this release reads only %d", header.FormatVersion, formatVersion)
	}
	return decodeJSON(data, document)
}

type keyFile struct {
	formatHeader
	ExchangeKey     []byte `json:"exchange_private_key"`
	SigningSeed     []byte `json:"signing_seed"`
	PredecessorSeed []byte `json:"predecessor_seed,omitempty"`
}

// SaveNodeKey writes key to the file at path.
func SaveNodeKey(path string, key NodeKey) error {
	data, err := json.MarshalIndent(keyFile{formatHeader{formatVersion}, key.Exchange.Private[:], key.Signing.Seed(), key.Predecessor[:min(len(key.Predecessor), ed25519.SeedSize)]}, "", "  ")
	if err != nil {
		return err
	}
	return WriteFileAtomically(path, append(data, '\n'))
}

// LoadNodeKey reads the key file at path.
func LoadNodeKey(path string) (NodeKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return NodeKey{}, fmt.Errorf("read key: %w", err)
	}
	var file keyFile
	if err := decodeVersioned(data, &file); err != nil {
		return NodeKey{}, fmt.Errorf("key file %s: %w", path, err)
	}
	if len(file.ExchangeKey) != 32 || len(file.SigningSeed) != ed25519.SeedSize {
		return NodeKey{}, fmt.Errorf("key file %s: its keys have %d and %d bytes, expected 32 each", path, len(file.ExchangeKey), len(file.SigningSeed))
	}
	key := NodeKey{Exchange: deriveKeyPair([32]byte(file.ExchangeKey)), Signing: ed25519.NewKeyFromSeed(file.SigningSeed)}
	if len(file.PredecessorSeed) == ed25519.SeedSize {
		key.Predecessor = ed25519.NewKeyFromSeed(file.PredecessorSeed)
	}
	return key, nil
}

// LoadOrCreateNodeKey reads the key file at path, and creates it only if it does not exist.
func LoadOrCreateNodeKey(path string) (NodeKey, error) {
	key, err := LoadNodeKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if key, err = GenerateNodeKey(rand.Reader); err != nil {
		return NodeKey{}, err
	}
	return key, SaveNodeKey(path, key)
}
