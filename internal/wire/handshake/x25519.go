package handshake

import (
	"crypto/ecdh"
	"crypto/subtle"
	"io"
	"sync/atomic"

	"github.com/flynn/noise"
)

// keyExchange implements noise.DHFunc for one handshake. noise.DH25519 derives the public key again in
// every operation, which doubles its cost, and after a restart a gateway answers all its users at once.
type keyExchange struct{ ephemeral *ecdh.PrivateKey }

// lastStaticKey caches the static key, of which a process normally has one.
var lastStaticKey atomic.Pointer[ecdh.PrivateKey]

func (k *keyExchange) GenerateKeypair(random io.Reader) (_ noise.DHKey, err error) {
	private := make([]byte, k.DHLen())
	if _, err := io.ReadFull(random, private); err != nil {
		return noise.DHKey{}, err
	}
	if k.ephemeral, err = ecdh.X25519().NewPrivateKey(private); err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: private, Public: k.ephemeral.PublicKey().Bytes()}, nil
}

func (k *keyExchange) DH(private, public []byte) ([]byte, error) {
	peer, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	if hasBytes(k.ephemeral, private) {
		return k.ephemeral.ECDH(peer)
	}
	static := lastStaticKey.Load()
	if !hasBytes(static, private) {
		if static, err = ecdh.X25519().NewPrivateKey(private); err != nil {
			return nil, err
		}
		lastStaticKey.Store(static)
	}
	return static.ECDH(peer)
}

func hasBytes(key *ecdh.PrivateKey, private []byte) bool {
	if key == nil {
		return false
	}
	encoded := key.Bytes()
	defer clear(encoded)
	return subtle.ConstantTimeCompare(encoded, private) == 1
}

func (*keyExchange) DHLen() int     { return noise.DH25519.DHLen() }
func (*keyExchange) DHName() string { return noise.DH25519.DHName() }
