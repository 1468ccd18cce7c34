package directory_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func (c *cluster) startTask(run func(ctx context.Context)) {
	var group sync.WaitGroup
	group.Go(func() { run(c.t.Context()) })
	c.t.Cleanup(group.Wait)
}

func (c *cluster) startReplicator(key ed25519.PrivateKey, store *identity.ManifestStore) (isConfirmed func() bool) {
	replicator := discovery.NewReplicator(key, store, nil)
	c.startTask(replicator.Run)
	return func() bool {
		select {
		case <-replicator.Confirmed():
			return true
		default:
			return false
		}
	}
}

func (c *cluster) startPolling(store *identity.ManifestStore, dial discovery.DialFunc) {
	c.startTask(func(ctx context.Context) {
		discovery.ManifestFetcher{Store: store, Dial: dial}.Poll(ctx, nil, slog.New(slog.DiscardHandler))
	})
}

func (c *cluster) publishToMajority(signed []byte) error {
	results, err := discovery.PublishToMajority(c.t.Context(), identitytest.RequireValue(identity.VerifyManifest(signed, nil)), signed, false)
	if err != nil {
		return errors.Join(append(results, err)...)
	}
	return nil
}

func openStore(path string, signed []byte) *identity.ManifestStore {
	store := identitytest.RequireValue(identity.OpenManifestStore(path, nil))
	return identitytest.RequireValue(store, store.Update(signed))
}

// startThreeReplicas also returns the manifest, with a policy, that all of them hold.
func startThreeReplicas(t testing.TB) (*cluster, []byte) {
	c := startCluster(t, 0)
	key := identitytest.RequireValue(identity.GenerateNodeKey(c.Random))
	c.keys, c.replicas = append(c.keys, key), append(c.replicas, runningReplica{})
	c.Manifest.Directories = append(c.Manifest.Directories, identity.DirectoryEntry{
		SigningKey: identity.GetPublicKey(key.Signing), Addresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:0")},
	})
	c.startReplica(2, currentSerial, 0)
	c.Manifest.Directories[2].Addresses[0] = c.replicas[2].GetAddress()
	signed := c.SignRevocation(c.SignManifest(currentSerial))
	return c, identitytest.RequireValue(signed, c.publishToMajority(signed))
}

func TestPublishNeedsADurableMajorityAndRefusesForks(t *testing.T) {
	c, base := startThreeReplicas(t)
	c.replicas[2].stop()
	published, fork := c.SignRevocation(base, 7), c.SignRevocation(c.SignRevocation(base, 8), 9)
	identitytest.RequireValue(0, c.publishToMajority(published))

	// The third replica returns with an old disk that is no longer writable.
	c.replicas[1].stop()
	c.startReplicaWithStore(2, openStore(filepath.Join(t.TempDir(), "missing", identity.ManifestFileName), base), 0)
	for _, signed := range [][]byte{fork, c.SignChange(fork, c.RotateRoot)} {
		if err := c.publishToMajority(signed); !errors.Is(err, identity.ErrConflict) || identitytest.IsRevoked(c.replicas[2].store.Get(), 8) {
			t.Errorf("the fork returned %v, expected a conflict before any upload", err)
		}
	}
	if err := c.publishToMajority(c.SignRevocation(published, 10)); err == nil || !identitytest.IsRevoked(c.replicas[2].store.Get(), 10) {
		t.Errorf("one durable copy of three returned %v, expected an error although both replicas apply the change", err)
	}
	if c.uploadManifest(0, identity.StripPolicy(c.SignChange(published, c.RotateRoot))) == nil {
		t.Error("a replica accepted a manifest without its policy")
	}
}

func TestOnlyAKeyRotationCanBeForced(t *testing.T) {
	c, base := startThreeReplicas(t)
	leaked := c.SignChange(base, func(manifest *identity.Manifest) { manifest.Policy.Serial = math.MaxUint32 })
	identitytest.RequireValue(0, c.publishToMajority(leaked))
	store := openStore("", leaked)
	c.startReplicator(c.Gateways[0].Signing, store)
	for keyIndex := range uint16(2) {
		signed := c.SignChange(base, func(manifest *identity.Manifest) {
			manifest.Serial, manifest.PolicyKeyIndex = manifest.Policy.Serial, keyIndex
		})
		if _, err := discovery.PublishToMajority(t.Context(), openStore("", signed).Get(), signed, true); (err == nil) != (keyIndex > 0) {
			t.Errorf("policy key %d returned %v", keyIndex, err)
		}
	}
	c.waitUntil("the gateway has the new policy key", func() bool { return store.Get().PolicyKeyIndex == 1 })
}

func TestOutdatedGatewayIsNotConfirmedByAnOutdatedMinority(t *testing.T) {
	c, base := startThreeReplicas(t)
	c.replicas[1].stop()
	c.replicas[2].stop()
	store := openStore(filepath.Join(t.TempDir(), "missing", identity.ManifestFileName), c.SignManifest(currentSerial))
	isConfirmed := c.startReplicator(c.Gateways[0].Signing, store)
	c.waitUntil("the gateway has the outdated replica's manifest", func() bool { return store.Get().Serial > currentSerial })
	if time.Sleep(time.Second); isConfirmed() {
		t.Fatal("one of three replicas confirmed the gateway")
	}
	c.startReplicaWithStore(1, openStore("", c.SignRevocation(base, 7)), 0)
	if c.waitUntil("the confirmation", isConfirmed); !identitytest.IsRevoked(store.Get(), 7) {
		t.Error("the gateway, whose disk is not writable, was confirmed without the revocation")
	}
}

func TestNodesWithAForkFollowTheMajority(t *testing.T) {
	c, base := startThreeReplicas(t)
	fork := c.SignRevocation(c.SignRevocation(base, 8), 9)
	c.publishManifest(0, fork)
	identitytest.RequireValue(0, c.publishToMajority(c.SignRevocation(base, 7)))
	state := identitytest.RequireValue(discovery.FetchDirectoryState(t.Context(), &c.Manifest, []ed25519.PrivateKey{c.DeriveKey("other"), c.Root.Signing}))
	if !identitytest.IsRevoked(openStore("", state.Published).Get(), 7) || len(state.Forks) != 1 {
		t.Errorf("FetchDirectoryState took the fork for the published manifest, or returned %d forks instead of 1", len(state.Forks))
	}
	store := openStore("", fork)
	store.SetNodeKey(identity.GetPublicKey(c.Gateways[0].Signing))
	if c.waitUntil("the confirmation", c.startReplicator(c.Gateways[0].Signing, store)); !identitytest.IsRevoked(store.Get(), 7) {
		t.Error("the gateway was confirmed with the fork")
	}
	c.startReplicator(c.keys[0].Signing, c.replicas[0].store)
	c.waitUntil("the replica has the majority's version and revocation", func() bool {
		manifest := c.replicas[0].store.Get()
		return manifest.GetVersion() == c.replicas[1].store.Get().GetVersion() && identitytest.IsRevoked(manifest, 7)
	})
}

func TestSenderFollowsTheReplacementOfAllKeysBeforeItSendsItsCredential(t *testing.T) {
	c, base := startThreeReplicas(t)
	store := openStore("", identity.StripPolicy(base))
	rotated := c.SignChange(base, func(manifest *identity.Manifest) {
		c.RotateRoot(manifest)
		for index := range c.keys {
			c.keys[index] = identitytest.RequireValue(identity.GenerateNodeKey(c.Random))
			manifest.Directories[index].SigningKey = identity.GetPublicKey(c.keys[index].Signing)
		}
		c.Manifest.Directories = manifest.Directories
	})
	for index := range c.replicas {
		c.replicas[index].stop()
		c.startReplicaWithStore(index, openStore("", rotated), 0)
		c.connectGateway(index).pushTable()
	}
	client := c.newClient(store, nil)
	countLookups := func() (count uint64) {
		_, _ = lookUpCandidates(client) // Only its arrival matters.
		for _, replica := range c.replicas {
			count += replica.GetStatus().LookupCount
		}
		return count
	}
	if countLookups() > 0 {
		t.Fatal("a replica with an unverified key received a credential")
	}
	c.startPolling(store, nil)
	if c.waitUntil("a lookup arrives", func() bool { return countLookups() > 0 }); store.Get().HasPolicy() {
		t.Error("the sender received the policy")
	}
}

// meteredLink counts the bytes that its connections read, and limits their total rate.
type meteredLink struct {
	limiter   *rate.Limiter
	byteCount atomic.Int64
}

const meteredReadSize = 4096

func newMeteredLink(limit wire.Rate) *meteredLink {
	return &meteredLink{limiter: rate.NewLimiter(rate.Limit(limit), max(meteredReadSize, int(limit/200)))}
}

func (l *meteredLink) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	return meteredConnection{connection, l}, err
}

type meteredConnection struct {
	net.Conn
	link *meteredLink
}

func (c meteredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), meteredReadSize)])
	c.link.byteCount.Add(int64(count))
	time.Sleep(c.link.limiter.ReserveN(time.Now(), count).Delay())
	return count, err
}

// publishLargeManifest publishes 1,200 dual-stack gateways and 50,000 revocations. It returns them and the size of a sender's download.
func (c *cluster) publishLargeManifest(previous []byte) (signed []byte, downloadSize int64) {
	signed = c.SignChange(c.signRandomRevocations(previous, 50_000), func(manifest *identity.Manifest) {
		manifest.Serial = manifest.Policy.Serial
		for index := len(manifest.Gateways); index < 1200; index++ {
			key := identitytest.RequireValue(identity.GenerateNodeKey(c.Random))
			manifest.Gateways = append(manifest.Gateways, identity.GatewayEntry{
				ID: wire.GatewayID(index + 1), Name: fmt.Sprint("gateway-", index), Region: "eu-west", ExchangeKey: key.Exchange.Public, SigningKey: identity.GetPublicKey(key.Signing),
				Addresses: []netip.AddrPort{
					netip.MustParseAddrPort(fmt.Sprintf("198.18.%d.%d:7400", index/250, index%250+1)), netip.MustParseAddrPort(fmt.Sprintf("[2001:db8:%x::1]:7400", index)),
				},
			})
		}
	})
	return identitytest.RequireValue(signed, c.publishToMajority(signed)), int64(len(discovery.CompressManifest(identity.StripPolicy(signed))))
}

func (c *cluster) signRandomRevocations(previous []byte, count int) []byte {
	users := make([]wire.UserID, count)
	for index := range users {
		users[index] = wire.UserID(c.Random.Uint64())
	}
	return c.SignRevocation(previous, users...)
}

func TestLookupsAndRevocationsSendNoManifestToSenders(t *testing.T) {
	c, base := startThreeReplicas(t)
	signed, downloadSize := c.publishLargeManifest(base)
	store, link := openStore("", identity.StripPolicy(base)), newMeteredLink(1000*wire.Mbit)
	// On a starved host, an answer takes so long that the next replica is asked too.
	const hedgeDelay = time.Second
	var fetchTime atomic.Pointer[time.Time]
	var hedgeCount atomic.Int64
	fetcher := discovery.ManifestFetcher{Store: store, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if time.Since(*fetchTime.Load()) >= hedgeDelay {
			hedgeCount.Add(1)
		}
		return link.dialContext(ctx, network, address)
	}}
	expectCopyCount := func(description string, expected int64, err error) {
		t.Helper()
		if byteCount := link.byteCount.Swap(0); err != nil || byteCount < expected*downloadSize || byteCount > expected*(1+hedgeCount.Load())*downloadSize+downloadSize/5 {
			t.Errorf("%s read %d bytes with error %v, expected %d copies of %d bytes", description, byteCount, err, expected, downloadSize)
		}
	}
	for index := range c.replicas {
		c.connectGateway(index).pushTable()
	}
	_, err := lookUpCandidates(c.newClient(store, link.dialContext))
	expectCopyCount("a lookup", 0, err)
	fetchTime.Store(new(time.Now()))
	expectCopyCount("the announced download", 1, fetcher.Fetch(t.Context()))
	identitytest.RequireValue(0, c.publishToMajority(c.signRandomRevocations(signed, 5000)))
	_, err = lookUpCandidates(c.newClient(store, link.dialContext))
	expectCopyCount("a lookup and a poll after 5,000 revocations", 0, errors.Join(err, fetcher.Fetch(t.Context())))
}

func BenchmarkLargeManifestDownload(b *testing.B) {
	c, base := startThreeReplicas(b)
	signed, downloadSize := c.publishLargeManifest(base)
	for senderCount, limit := range map[int]wire.Rate{40: 80 * wire.Mbit, 1: 256 * wire.Kbit} {
		b.Run(fmt.Sprintf("senders=%d/kbit=%d", senderCount, limit/wire.Kbit), func(b *testing.B) {
			link := newMeteredLink(limit)
			for b.Loop() {
				var senders errgroup.Group
				for range senderCount {
					fetcher := discovery.ManifestFetcher{Store: identitytest.RequireValue(c.Manifest.GetNetwork().OpenStore("")), Bootstrap: c.Manifest.Directories, Dial: link.dialContext}
					senders.Go(func() error { return fetcher.Fetch(b.Context()) })
				}
				identitytest.RequireValue(0, senders.Wait())
			}
			b.ReportMetric(float64(link.byteCount.Load())/float64(downloadSize)/float64(b.N*senderCount), "copies/sender")
			b.ReportMetric(float64(downloadSize), "B/sender")
			b.ReportMetric(float64(len(discovery.CompressManifest(signed))), "B/gateway")
		})
	}
}
