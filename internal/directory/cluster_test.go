package directory_test

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const testTimeout = 20 * time.Second

// cluster is two running replicas on loopback.
type cluster struct {
	*identitytest.Network
	t        testing.TB
	keys     []identity.NodeKey
	replicas []runningReplica
	// maxConnectionCount applies to the replicas that start later.
	maxConnectionCount int
}

type runningReplica struct {
	*directory.Server
	store *identity.ManifestStore
	stop  func()
}

// currentSerial is the serial of the first manifest that has the replicas' bound addresses.
const currentSerial = 2

func startCluster(t testing.TB, maxLookupRate int) *cluster {
	c := &cluster{Network: identitytest.NewNetwork(1), t: t, replicas: make([]runningReplica, 2)}
	c.keys = c.Directories[:]
	for index := range c.replicas {
		// Tests restart replicas, and another socket could take an ephemeral port meanwhile.
		c.Manifest.Directories[index].Addresses = identitytest.RequireValue(localnet.FindFreeAddresses(netip.MustParseAddr("127.0.0.1"), 1))
		c.startReplica(index, 1, maxLookupRate)
	}
	for index := range c.replicas {
		c.publishManifest(index, c.SignManifest(currentSerial))
	}
	return c
}

func (c *cluster) startReplica(index int, serial uint64, maxLookupRate int) {
	c.startReplicaWithStore(index, c.NewStore(serial), maxLookupRate)
}

func (c *cluster) startReplicaWithStore(index int, store *identity.ManifestStore, maxLookupRate int) {
	server := identitytest.RequireValue(directory.Listen(directory.Config{
		Key: c.keys[index], Store: store, Address: c.Manifest.Directories[index].Addresses[0], MaxLookupRate: maxLookupRate,
		MaxConnectionCount: c.maxConnectionCount,
	}))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- server.Run(ctx) }()
	c.replicas[index] = runningReplica{server, store, sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			c.t.Errorf("Run returned %v", err)
		}
	})}
	c.t.Cleanup(c.replicas[index].stop)
}

func (c *cluster) uploadManifest(index int, signed []byte) error {
	replica := discovery.NewReplica(c.Manifest.Directories[index], "", nil)
	defer replica.Close()
	_, err := replica.Call(c.t.Context(), http.MethodPut, discovery.RecordsPath, signed)
	return err
}

func (c *cluster) publishManifest(index int, signed []byte) {
	c.t.Helper()
	if err := c.uploadManifest(index, signed); err != nil {
		c.t.Fatal(err)
	}
}

// requestFunc sends requests on one connection.
type requestFunc func(method, path string, body []byte) (discovery.StatusError, []byte)

func (c *cluster) connectReplica(index int, authorization string) requestFunc {
	replica := discovery.NewReplica(c.Manifest.Directories[index], authorization, nil)
	c.t.Cleanup(replica.Close)
	return func(method, path string, body []byte) (discovery.StatusError, []byte) {
		content, err := replica.Call(context.Background(), method, path, body)
		if refusal, isRefusal := errors.AsType[*discovery.StatusError](err); isRefusal {
			return *refusal, nil
		} else if err != nil {
			return discovery.StatusError{Message: err.Error()}, nil
		}
		return discovery.StatusError{Code: http.StatusOK}, content
	}
}

func (c *cluster) connectUser(user wire.UserID) requestFunc {
	return c.connectReplica(0, discovery.BuildUserAuthorization(c.IssueCredential(user)))
}

func (c *cluster) buildGatewayAuthorization(index int) string {
	return discovery.BuildGatewayAuthorization(1, c.Gateways[0].Signing, c.Manifest.Directories[index].SigningKey)
}

func (c *cluster) connectGateway(index int) requestFunc {
	return c.connectReplica(index, c.buildGatewayAuthorization(index))
}

func (send requestFunc) sendLookup() discovery.StatusError {
	status, _ := send(http.MethodPost, discovery.LookupPath, discovery.LookupRequest{Gateway: 1}.Append(nil))
	return status
}

func (send requestFunc) pushTable() discovery.StatusError {
	status, _ := send(http.MethodPost, discovery.TablePath, identitytest.RequireValue(buildTable(100).Encode()))
	return status
}

// buildTable claims gateway 2, which a replica must replace with the authenticated ID.
func buildTable(relayCount int) discovery.CellTable {
	table := discovery.CellTable{Summary: discovery.CellSummary{Gateway: 2, RelayCount: relayCount}}
	for id := range wire.RelayID(relayCount) {
		table.Entries = append(table.Entries, discovery.TableEntry{Weight: 1, Candidate: discovery.Candidate{
			ID: id, Key: wire.PublicKey{byte(id)}, Address: netip.MustParseAddrPort("[2001:db8::1]:9"), Reachability: wire.ReachabilityPublic,
		}})
	}
	return table
}

// startPublisher runs the publisher of gateway 1 until the test ends.
func (c *cluster) startPublisher(store *identity.ManifestStore, relayCount int) (*atomic.Int64, <-chan discovery.Introduction) {
	cellCount, introductions := new(atomic.Int64), make(chan discovery.Introduction, 100)
	publisher := discovery.Publisher{
		Gateway: 1, Key: c.Gateways[0], Store: store,
		BuildTable:  func() (discovery.CellTable, bool) { return buildTable(relayCount), true },
		HandleCells: func(cells []discovery.CellSummary) { cellCount.Store(int64(len(cells))) },
		HandleIntroductions: func(batch []discovery.Introduction) {
			for _, introduction := range batch {
				introductions <- introduction
			}
		},
	}
	c.startTask(publisher.Run)
	c.startReplicator(c.Gateways[0].Signing, store)
	c.waitUntil("both replicas have a table", func() bool { return c.replicas[0].GetStatus().CellCount+c.replicas[1].GetStatus().CellCount == 2 })
	return cellCount, introductions
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout before %s", description)
		}
	}
}

type inlineHost struct{ machine.Host }

func (inlineHost) Post(callback func(machine.Time)) { callback(0) }

func (c *cluster) newClient(store *identity.ManifestStore, dial discovery.DialFunc) *discovery.Client {
	return discovery.NewClient(c.t.Context(), inlineHost{}, store, c.IssueCredential(wire.UserID(c.Random.Uint64())), dial)
}

func lookUpCandidates(client *discovery.Client) (response discovery.LookupResponse, err error) {
	done := make(chan struct{})
	client.Lookup(discovery.LookupRequest{Gateway: 1}, func(_ machine.Time, result discovery.LookupResponse, lookupError error) {
		response, err = result, lookupError
		close(done)
	})
	<-done
	return response, err
}

func expectStatus(t *testing.T, description string, status discovery.StatusError, expected int) {
	t.Helper()
	if status.Code != expected {
		t.Errorf("%s: status is %d (%s), expected %d", description, status.Code, status.Message, expected)
	}
}
