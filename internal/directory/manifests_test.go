package directory_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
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
	_, results, err := discovery.PublishToMajority(c.t.Context(), identitytest.RequireValue(identity.OpenRecordSet(signed, nil)))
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
	signed := c.SignRevocation(c.SignManifest(currentSerial + 1))
	return c, identitytest.RequireValue(signed, c.publishToMajority(signed))
}

func TestPublishNeedsADurableMajorityAndUndoesNoManifestChange(t *testing.T) {
	c, base := startThreeReplicas(t)
	c.replicas[2].stop()
	published := c.SignChange(base, func(manifest *identity.Manifest) { manifest.SenderRelease.Required = "v1.0.0" })
	identitytest.RequireValue(0, c.publishToMajority(published))

	// The third replica returns with an old disk that is no longer writable.
	c.replicas[1].stop()
	c.startReplicaWithStore(2, openStore(filepath.Join(t.TempDir(), "missing", identity.ManifestFileName), base), 0)
	fork := c.SignRevocation(base, 8)
	if err := c.publishToMajority(c.SignChange(fork, c.RotateRoot)); !errors.Is(err, discovery.ErrConflict) || identitytest.IsRevoked(c.replicas[2].store.Get(), 8) {
		t.Errorf("the rotation without the published change returned %v, expected a conflict before any upload", err)
	}
	for _, signed := range [][]byte{c.SignChange(base, func(*identity.Manifest) {}), c.SignChange(fork, func(*identity.Manifest) {})} {
		if err := c.publishToMajority(signed); err == nil || c.replicas[0].store.Get().SenderRelease.Required != "v1.0.0" {
			t.Errorf("the concurrent manifest returned %v with one durable copy, or has undone the published change", err)
		}
	}
	if err := c.publishToMajority(c.SignRevocation(published, 10)); err == nil || !identitytest.IsRevoked(c.replicas[2].store.Get(), 10) {
		t.Errorf("one durable copy of three returned %v, expected an error although both replicas apply the change", err)
	}
}

func TestOnlyOperatorKeysReadRecords(t *testing.T) {
	c, _ := startThreeReplicas(t)
	entry := c.Manifest.Directories[0]
	for authorization, isPermitted := range map[string]bool{
		"": false, discovery.BuildUserAuthorization(c.IssueCredential(1)): false,
		discovery.BuildOperatorAuthorization(c.DeriveKey("other"), entry.SigningKey):  false,
		discovery.BuildOperatorAuthorization(c.Gateways[0].Signing, entry.SigningKey): true,
	} {
		replica := discovery.NewReplica(entry, authorization, nil)
		if _, err := replica.Call(t.Context(), http.MethodPost, discovery.RecordsPath, []byte("{}")); (err == nil) != isPermitted {
			t.Errorf("authorization %q returned %v, expected permission: %t", authorization, err, isPermitted)
		}
		replica.Close()
	}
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

func TestRunningNodesConvergeOnTheUnionOfConcurrentChanges(t *testing.T) {
	c, base := startThreeReplicas(t)
	c.publishManifest(0, c.SignRevocation(base, 8))
	identitytest.RequireValue(0, c.publishToMajority(c.SignRevocation(base, 7)))
	store := openStore("", c.SignRevocation(base, 9))
	if c.waitUntil("the confirmation", c.startReplicator(c.Gateways[0].Signing, store)); !identitytest.IsRevoked(store.Get(), 7) {
		t.Error("the gateway was confirmed without the published revocation")
	}
	for _, replica := range c.replicas {
		c.waitUntil("the replica has all revocations", func() bool { return len(replica.store.Get().Policy.Revocations) == 3 })
	}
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
			b.ReportMetric(float64(len(signed)), "B/gateway")
		})
	}
}
