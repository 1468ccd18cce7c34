package handshake

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// A notice has a generation, a salt and a MAC of both.
const (
	generationSize, saltSize, noticeMACSize = 8, 16, 16
	noticeBodySize                          = generationSize + saltSize
	noticeSize                              = noticeBodySize + noticeMACSize
)

// RestartSecret gives a session new keys for each later process of its gateway (docs/gateway-restarts.md).
// It does not reveal the keys of the handshake. It has no pointer, so shared memory can hold it.
type RestartSecret struct {
	secret Secret
	cipher Cipher
}

// DeriveRestartSecret returns the same value at both ends. upload is the secret of the direction from the sender to the gateway.
func DeriveRestartSecret(cipher Cipher, upload *Secret) RestartSecret {
	return RestartSecret{upload.derive("lirra restart secret", nil), cipher}
}

func (s *Secret) derive(label string, context []byte) (derived Secret) {
	mac := hmac.New(sha256.New, s[:])
	mac.Write(append([]byte(label), context...))
	mac.Sum(derived[:0])
	return derived
}

func (r *RestartSecret) deriveKeys(body []byte) (upload, download Secret, mac []byte) {
	digest := r.secret.derive("lirra restart notice", body)
	return r.secret.derive("lirra restart upload", body), r.secret.derive("lirra restart download", body), digest[:noticeMACSize]
}

// BuildNotice returns the gateway's keys, and the notice from which its sender derives them. generation must exceed that of
// every earlier notice. The random seed keeps the keys unique even if it does not, so no stored value can cause the reuse of a nonce.
func (r *RestartSecret) BuildNotice(generation uint64, seed [32]byte) (notice []byte, _ Keys) {
	salt := sha256.Sum256(seed[:])
	body := append(binary.BigEndian.AppendUint64(nil, generation), salt[:saltSize]...)
	upload, download, mac := r.deriveKeys(body)
	return append(body, mac...), Keys{Send: download, Receive: upload, Cipher: r.cipher}
}

// OpenNotice returns the sender's keys and their generation. That is zero unless notice is authentic and newer than lastGeneration.
func (r *RestartSecret) OpenNotice(notice []byte, lastGeneration uint64) (_ Keys, generation uint64) {
	if len(notice) != noticeSize || binary.BigEndian.Uint64(notice) <= lastGeneration {
		return Keys{}, 0
	}
	upload, download, mac := r.deriveKeys(notice[:noticeBodySize])
	if !hmac.Equal(mac, notice[noticeBodySize:]) {
		return Keys{}, 0
	}
	return Keys{Send: upload, Receive: download, Cipher: r.cipher}, binary.BigEndian.Uint64(notice)
}
