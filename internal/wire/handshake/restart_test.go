package handshake

import (
	"bytes"
	"testing"
)

func TestNoticeGivesBothEndsNewKeysOnce(t *testing.T) {
	upload := Secret{1}
	secret := DeriveRestartSecret(CipherChaCha20Poly1305, &upload)
	seen := map[Secret]bool{upload: true, secret.secret: true}
	// The last two stand for a stored generation that has not advanced.
	for index, generation := range []uint64{1, 2, 2} {
		notice, gateway := secret.BuildNotice(generation, [32]byte{byte(index / 2)})
		sender, opened := secret.OpenNotice(notice, generation-1)
		if opened != generation || sender != (Keys{gateway.Receive, gateway.Send, CipherChaCha20Poly1305}) || gateway.Cipher != sender.Cipher {
			t.Fatalf("notice %d: the sender has generation %d and other keys than the gateway", index, opened)
		}
		for _, key := range []Secret{sender.Send, sender.Receive} {
			if seen[key] {
				t.Errorf("notice %d repeats a key", index)
			}
			seen[key] = true
		}
		if _, replayed := secret.OpenNotice(notice, generation); replayed != 0 {
			t.Errorf("the replay of notice %d is accepted", index)
		}
	}
}

func FuzzOpenNotice(f *testing.F) {
	secret, other := DeriveRestartSecret(CipherAESGCM, &Secret{1}), DeriveRestartSecret(CipherAESGCM, &Secret{2})
	authentic, _ := secret.BuildNotice(1, [32]byte{})
	foreign, _ := other.BuildNotice(1, [32]byte{})
	f.Add(authentic)
	f.Add(foreign)
	for index := range authentic {
		changed := bytes.Clone(authentic)
		changed[index] ^= 2
		f.Add(changed)
		f.Add(authentic[:index])
	}
	f.Fuzz(func(t *testing.T, notice []byte) {
		if _, generation := secret.OpenNotice(notice, 0); (generation != 0) != bytes.Equal(notice, authentic) {
			t.Fatalf("notice %x has generation %d", notice, generation)
		}
	})
}
