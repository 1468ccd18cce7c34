package directory_test

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func TestEndpointsRequireTheirRolesAuthorization(t *testing.T) {
	c := startCluster(t, 0)
	expectStatus(t, "lookup before a push", c.connectUser(7).sendLookup(), http.StatusNotFound)
	expectStatus(t, "gateway's push", c.connectGateway(0).pushTable(), http.StatusOK)
	expectStatus(t, "user's lookup", c.connectUser(7).sendLookup(), http.StatusOK)
	expectStatus(t, "user's push", c.connectUser(7).pushTable(), http.StatusForbidden)
	expectStatus(t, "gateway's lookup", c.connectGateway(0).sendLookup(), http.StatusForbidden)
	for name, authorization := range map[string]string{
		"none":                                "",
		"zero credential":                     discovery.BuildUserAuthorization(identity.Credential{}),
		"cached user ID from another network": discovery.BuildUserAuthorization(identitytest.NewNetwork(2).IssueCredential(7)),
		"token for another replica":           discovery.BuildGatewayAuthorization(1, c.Gateways[0].Signing, c.Manifest.Directories[1].SigningKey),
		"another gateway's ID":                discovery.BuildGatewayAuthorization(1, c.Gateways[1].Signing, c.Manifest.Directories[0].SigningKey),
	} {
		send := c.connectReplica(0, authorization)
		expectStatus(t, name, send.sendLookup(), http.StatusForbidden)
		expectStatus(t, name, send.pushTable(), http.StatusForbidden)
		for _, method := range []string{http.MethodGet, http.MethodPost} {
			status, _ := send(method, discovery.IntroductionsPath, nil)
			expectStatus(t, name, status, http.StatusForbidden)
		}
	}
}

func TestRevocationAppliesToOpenConnectionsAndCannotBeRolledBack(t *testing.T) {
	c := startCluster(t, 0)
	gateway, user, oldManifest := c.connectGateway(0), c.connectUser(7), c.SignManifest(currentSerial)
	expectStatus(t, "push", gateway.pushTable(), http.StatusOK)
	expectStatus(t, "lookup", user.sendLookup(), http.StatusOK)
	c.Manifest.Gateways = c.Manifest.Gateways[1:]
	c.publishManifest(0, c.SignManifest(3, 7))
	status, _ := user(http.MethodPut, discovery.RecordsPath, identitytest.NewNetwork(2).SignManifest(9))
	expectStatus(t, "foreign manifest", status, http.StatusBadRequest)
	// Neither an older manifest nor one without the revocation undoes a change.
	c.publishManifest(0, oldManifest)
	c.publishManifest(0, c.SignManifest(4))
	expectStatus(t, "removed gateway", gateway.pushTable(), http.StatusForbidden)
	expectStatus(t, "revoked user", user.sendLookup(), http.StatusForbidden)
	expectStatus(t, "removed gateway's table", c.connectUser(8).sendLookup(), http.StatusNotFound)
}

func TestPushReturnsOnlySummariesAfterItsCursor(t *testing.T) {
	c := startCluster(t, 0)
	c.connectReplica(0, discovery.BuildGatewayAuthorization(2, c.Gateways[1].Signing, c.Manifest.Directories[0].SigningKey)).pushTable()
	gateway, table := c.connectGateway(0), identitytest.RequireValue(buildTable(1).Encode())
	_, snapshot := gateway(http.MethodPost, discovery.TablePath+"?cursor=0", table)
	_, delta := gateway(http.MethodPost, fmt.Sprint(discovery.TablePath, "?cursor=", binary.BigEndian.Uint64(snapshot[1:])), table)
	if len(delta) == 0 || len(delta) >= len(snapshot) {
		t.Errorf("the update has %d bytes, expected fewer than the snapshot's %d", len(delta), len(snapshot))
	}
	status, _ := gateway(http.MethodPost, discovery.TablePath+"?cursor=x", table)
	expectStatus(t, "malformed cursor", status, http.StatusBadRequest)
}

func TestUserRateLimitAffectsNoOtherUser(t *testing.T) {
	c := startCluster(t, 0)
	c.connectGateway(0).pushTable()
	user := c.connectUser(7)
	var status discovery.StatusError
	c.waitUntil("a refusal", func() bool { status = user.sendLookup(); return status.Code != http.StatusOK })
	if status.Code != http.StatusTooManyRequests || status.RetryAfter <= 0 {
		t.Errorf("refusal is %+v, expected 429 with a retry delay", status)
	}
	expectStatus(t, "other user of the same shard", c.connectUser(7+64).sendLookup(), http.StatusOK)
	c.waitUntil("the user is served again", func() bool { return user.sendLookup().Code == http.StatusOK })
}

func TestStalledManifestUploadsAreBoundedAndDoNotBlockGateways(t *testing.T) {
	c := startCluster(t, 0)
	entry := c.Manifest.Directories[0]
	// The server answers 100 Continue once it has allocated the body's buffer.
	for uploadCount, code := 0, 0; code != http.StatusServiceUnavailable; uploadCount++ {
		if uploadCount == 40 {
			t.Fatalf("%d uploads of the maximum size were admitted", uploadCount)
		}
		connection := identitytest.RequireValue(tls.Dial("tcp", entry.Addresses[0].String(), directory.ClientTLSConfig))
		defer connection.Close()
		fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: directory\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", discovery.RecordsPath, 16<<20)
		code = identitytest.RequireValue(http.ReadResponse(bufio.NewReader(connection), nil)).StatusCode
	}
	c.Manifest.Gateways[0].Name = strings.Repeat("x", discovery.MaxRequestSize)
	status, _ := c.connectReplica(0, discovery.BuildOperatorAuthorization(c.Gateways[0].Signing, entry.SigningKey))(http.MethodPut, discovery.RecordsPath, c.SignManifest(3))
	expectStatus(t, "gateway's upload", status, http.StatusOK)
}

func TestAddressRequestIsAnsweredWithoutAmplification(t *testing.T) {
	socket := identitytest.RequireValue(net.Dial("udp", startCluster(t, 0).replicas[0].GetAddress().String()))
	defer socket.Close()
	if err := socket.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	request, buffer := wire.Signal{Type: wire.TypeAddressRequest, Token: 2}.Append(nil), make([]byte, 2000)
	unpadded := wire.Signal{Type: wire.TypeAddressRequest, Token: 1}.Append(nil)[:9]
	for _, datagram := range [][]byte{{}, unpadded, request} {
		identitytest.RequireValue(socket.Write(datagram))
	}
	size := identitytest.RequireValue(socket.Read(buffer))
	if response := identitytest.RequireValue(wire.ParseSignal(buffer[:size])); size > len(request) || response.Token != 2 || response.ObservedAddress.String() != socket.LocalAddr().String() {
		t.Errorf("a request of %d bytes got %d bytes: %+v", len(request), size, response)
	}
}

func FuzzRequestBodies(f *testing.F) {
	c := startCluster(f, 0)
	gateway := c.connectGateway(0)
	for _, seed := range [][]byte{nil, []byte("1"), make([]byte, discovery.MaxRequestSize+1), discovery.LookupRequest{Gateway: 1}.Append(nil),
		[]byte(`{"Gateway":1,"Introductions":[{"Relay":1,"Sealed":"AAAA"}]}`), identitytest.RequireValue(buildTable(2).Encode())} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		scoped := *c
		scoped.t = t
		user := scoped.connectUser(wire.UserID(c.Random.Uint64()))
		for path, send := range map[string]requestFunc{discovery.LookupPath: user, discovery.IntroductionsPath: user, discovery.ManifestPath: user, discovery.TablePath: gateway} {
			status, _ := send(http.MethodPost, path, body[:min(len(body), 2*discovery.MaxRequestSize)])
			if status.Code == 0 || len(body) > discovery.MaxRequestSize && path != discovery.TablePath && status.Code != http.StatusBadRequest {
				t.Errorf("%s answered %+v", path, status)
			}
		}
		expectStatus(t, "later push", gateway.pushTable(), http.StatusOK)
		expectStatus(t, "later lookup", user.sendLookup(), http.StatusOK)
	})
}

func TestSecondProcessWithAGatewaysKeyIsRefusedUnlessItHasTheRelays(t *testing.T) {
	c := startCluster(t, 0)
	processes := []requestFunc{c.connectGateway(0), c.connectGateway(0)}
	for _, step := range []struct{ index, relayCount, expected int }{
		{0, 0, http.StatusOK}, {1, 0, http.StatusConflict}, {1, 5, http.StatusOK}, {0, 0, http.StatusConflict}, {1, 0, http.StatusOK},
	} {
		path := fmt.Sprint(discovery.TablePath, "?", discovery.InstanceParameter, "=", step.index)
		status, _ := processes[step.index](http.MethodPost, path, identitytest.RequireValue(buildTable(step.relayCount).Encode()))
		if expectStatus(t, fmt.Sprintf("%+v", step), status, step.expected); status.Code == http.StatusConflict && len(c.replicas[0].GetStatus().DuplicateGateways) != 1 {
			t.Error("the status does not name the duplicate")
		}
	}
	status, _ := processes[0](http.MethodGet, discovery.IntroductionsPath+"?"+discovery.InstanceParameter+"=0", nil)
	expectStatus(t, "the refused process's poll", status, http.StatusConflict)
}
