package directory

import (
	"crypto/tls"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestConnectionThatWaitedInTheBacklogIsRefused(t *testing.T) {
	network := identitytest.NewNetwork(1)
	server := identitytest.RequireValue(Listen(Config{Key: network.Directories[0], Store: network.NewStore(1), Address: netip.MustParseAddrPort("127.0.0.1:0")}))
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		time.Sleep(2 * maxQueueDelay)
		_ = server.Run(t.Context())
	})
	address, config := server.GetAddress().String(), discovery.NewPinnedTLSConfig(server.publicKey)
	if _, err := tls.Dial("tcp", address, config); !discovery.IsHandshakeRefusal(err) {
		t.Errorf("the delayed handshake returned %v, expected a refusal", err)
	}
	identitytest.RequireValue(tls.Dial("tcp", address, config)).Close()
}
