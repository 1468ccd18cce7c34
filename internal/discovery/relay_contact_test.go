package discovery_test

import (
	"bytes"
	"io"
	"net"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestRelayCarriesContactsOnlyToListedDirectories(t *testing.T) {
	network := identitytest.NewNetwork(1)
	for name, test := range map[string]struct {
		directory   identity.DirectoryEntry
		requestSize int
		isAnswered  bool
	}{
		"a listed directory":    {network.Manifest.Directories[1], discovery.MaxSealedRequestSize, true},
		"an unlisted directory": {identitytest.NewNetwork(2).Manifest.Directories[1], 100, false},
		"an oversized request":  {network.Manifest.Directories[1], discovery.MaxSealedRequestSize + 1, false},
	} {
		sender, relay := net.Pipe()
		go func() {
			defer relay.Close()
			_ = discovery.ServeRelayContact(relay, &network.Manifest, func(directory identity.DirectoryEntry, request []byte) []byte {
				return append(bytes.Clone(directory.SigningKey), request...)
			})
		}()
		request := bytes.Repeat([]byte{7}, test.requestSize)
		response, err := discovery.SendRelayContact(sender, test.directory.SigningKey, request)
		if isAnswered := err == nil && bytes.Equal(response, append(bytes.Clone(test.directory.SigningKey), request...)); isAnswered != test.isAnswered || !isAnswered && err == nil {
			t.Errorf("%s got %d bytes and %v", name, len(response), err)
		}
	}
}

func FuzzRelayContact(f *testing.F) {
	manifest := &identitytest.NewNetwork(1).Manifest
	f.Add(append(bytes.Clone(manifest.Directories[0].SigningKey), 0, 0, 1, 7))
	f.Add([]byte{0, 0, 1, 7})
	f.Fuzz(func(t *testing.T, input []byte) {
		newStream := func() io.ReadWriter {
			return struct {
				io.Reader
				io.Writer
			}{bytes.NewReader(input), io.Discard}
		}
		_ = discovery.ServeRelayContact(newStream(), manifest, func(directory identity.DirectoryEntry, request []byte) []byte {
			if len(request) > discovery.MaxSealedRequestSize || !bytes.HasPrefix(input, directory.SigningKey) {
				t.Errorf("%d bytes were forwarded to %x", len(request), directory.SigningKey)
			}
			return request
		})
		if response, err := discovery.SendRelayContact(newStream(), nil, nil); err == nil && (len(response) == 0 || !bytes.Contains(input, response)) {
			t.Errorf("the response is %x", response)
		}
	})
}
