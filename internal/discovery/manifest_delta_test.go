package discovery

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func TestSenderDownloadsOnlyTheChangedEntries(t *testing.T) {
	network := identitytest.NewNetwork(1)
	addGateway := func(m *identity.Manifest) {
		key, entry := identitytest.RequireValue(identity.GenerateNodeKey(network.Random)), m.Gateways[0]
		entry.ID, entry.ExchangeKey, entry.SigningKey = wire.GatewayID(network.Random.Uint64()), key.Exchange.Public, identity.GetPublicKey(key.Signing)
		entry.Name = fmt.Sprint("gateway-", entry.ID)
		m.Gateways = append(m.Gateways, entry)
	}
	first := network.SignChange(network.SignManifest(1), func(m *identity.Manifest) {
		for range 1200 {
			addGateway(m)
		}
	})
	node, sender, offline := network.NewStore(1), network.NewStore(1), network.NewStore(1)
	downloads := NewManifestDownloads(node)
	updateSender := func(store *identity.ManifestStore, maxSize int) {
		t.Helper()
		content := downloads.GetDownload(store.Get().ComputeDigest())
		t.Logf("%d of %d bytes", len(content), len(downloads.GetDownload("")))
		if err := StoreDownloadedManifest(store, content); err != nil || len(content) > maxSize || store.Get().ComputeDigest() != node.Get().ComputeDigest() {
			t.Fatalf("the download of %d bytes returned %v, expected the node's manifest in at most %d", len(content), err, maxSize)
		}
	}
	identitytest.RequireValue(0, node.Update(first))
	updateSender(sender, identity.MaxPublicManifestSize)
	updateSender(offline, identity.MaxPublicManifestSize)
	edits := []func(*identity.Manifest){addGateway, func(m *identity.Manifest) { m.Gateways[600].Region += "x" }, func(m *identity.Manifest) { m.Gateways = slices.Delete(m.Gateways, 7, 8) }}
	for index := range maxBaseCount + 1 {
		identitytest.RequireValue(0, node.Update(network.SignChange(node.GetSigned(), edits[index%len(edits)])))
		updateSender(sender, 1024)
	}
	if !bytes.Equal(downloads.GetDownload(offline.Get().ComputeDigest()), downloads.GetDownload("")) {
		t.Errorf("the node has kept more than %d manifests", maxBaseCount)
	}
	updateSender(offline, identity.MaxPublicManifestSize)
}

func FuzzManifestDelta(f *testing.F) {
	f.Add([]byte(`{"first_long_field":1,"second_long_field":2,3}`), []byte(`{"second_long_field":2,"first_long_field":1,4}`))
	f.Add([]byte("base"), []byte{deltaMarker, 0, 0, 0, 1, 255, 255, 255, 255, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, base, target []byte) {
		if result, err := applyDelta(base, encodeDelta(base, target)); err != nil || !bytes.Equal(result, target) {
			t.Fatalf("the difference gave %q and %v", result, err)
		}
		if result, _ := applyDelta(base, target); len(result) > max(len(target), identity.MaxPublicManifestSize) {
			t.Fatalf("the result has %d bytes", len(result))
		}
	})
}
