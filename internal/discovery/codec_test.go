package discovery_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

// buildTable returns relays 1 to relayCount, whose weights equal their IDs. One in ten is public.
func buildTable(relayCount int) discovery.CellTable {
	table := discovery.CellTable{Summary: discovery.CellSummary{Gateway: 1, RelayCount: relayCount, Draining: true}}
	for id := 1; id <= relayCount; id++ {
		candidate := discovery.Candidate{
			ID: wire.RelayID(id), Key: wire.PublicKey{byte(id)}, Address: netip.MustParseAddrPort([]string{"192.0.2.1:9", "[2001:db8::1]:9"}[id%2]),
			Reachability: wire.ReachabilityCone + wire.Reachability(id%2), Group: uint32(id), Capacity: 2 * wire.Mbit, RTT: 40 * time.Millisecond,
		}
		if id%10 == 0 {
			candidate.Reachability = wire.ReachabilityPublic
		}
		table.Entries = append(table.Entries, discovery.TableEntry{Candidate: candidate, Weight: float32(id), AdvertisedRate: wire.Mbit})
	}
	return table
}

func TestTableRoundTripsAndOneInvalidWeightAffectsNoOtherRelay(t *testing.T) {
	for _, weight := range []float64{0, -1, math.NaN(), math.Inf(1)} {
		table := buildTable(10)
		table.Entries[3].Weight = float32(weight)
		decoded, err := discovery.ParseCellTable(identitytest.RequireValue(table.Encode()))
		if table.Entries[3].Weight = 0; err != nil || !reflect.DeepEqual(decoded, table) {
			t.Errorf("weight %v: decoded %+v, %v", weight, decoded, err)
		}
	}
}

func FuzzParseTable(f *testing.F) {
	encoded := identitytest.RequireValue(buildTable(10).Encode())
	notANumber := slices.Concat(encoded[:len(encoded)-7], []byte{0x7f, 0xc0, 0, 0, 0, 0, 0})
	for _, seed := range [][]byte{encoded, encoded[:len(encoded)-1], notANumber, identitytest.RequireValue(buildTable(0).Encode()), identitytest.RequireValue(buildTable(200).Encode())} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		table, err := discovery.ParseCellTable(data)
		if err != nil {
			return
		}
		if !reflect.DeepEqual(table, identitytest.RequireValue(discovery.ParseCellTable(identitytest.RequireValue(table.Encode())))) {
			t.Fatal("the table does not round-trip")
		}
		sampler, encodedTable := discovery.NewSampler(table), identitytest.RequireValue(discovery.ParseEncodedTable(data))
		for kind := range 12 {
			request := discovery.LookupRequest{Reachability: wire.Reachability(kind % 4), Uniform: kind/4 == 1, Advertised: kind/4 == 2}
			copied := identitytest.RequireValue(discovery.ParseCandidates(encodedTable.AppendSample(nil, 1, request, rand.New(rand.NewPCG(1, 2)))))
			if !slices.Equal(copied, sampler.Sample(1, request, rand.New(rand.NewPCG(1, 2)))) {
				t.Fatalf("EncodedTable and Sampler differ for %+v", request)
			}
		}
	})
}

func FuzzParseLookup(f *testing.F) {
	f.Add(discovery.LookupRequest{Gateway: 7, Reachability: wire.ReachabilityCone, Advertised: true}.Append(nil))
	f.Add([]byte{0, 0, 0, 1, 4, 0})
	f.Add([]byte{0, 0, 0, 1, 0, 3})
	f.Add(buildTable(1).Entries[0].Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		request, err := discovery.ParseLookupRequest(data)
		if err == nil && (request.Reachability > wire.ReachabilityNone || !bytes.HasPrefix(data, request.Append(nil))) {
			t.Errorf("accepted %x as %+v", data, request)
		}
		candidates, _ := discovery.ParseCandidates(data)
		for _, candidate := range candidates {
			if identitytest.RequireValue(discovery.ParseCandidates(candidate.Append(nil)))[0] != candidate {
				t.Errorf("%+v does not round-trip", candidate)
			}
		}
	})
}

func FuzzAuthorization(f *testing.F) {
	network := identitytest.NewNetwork(1)
	credential, directories := network.IssueCredential(7), network.Manifest.Directories
	user, gateway := discovery.BuildUserAuthorization(credential), discovery.BuildGatewayAuthorization(1, network.Gateways[0].Signing, directories[0].SigningKey)
	for _, seed := range []string{"", user, user[:50], gateway, gateway[:20],
		discovery.BuildGatewayAuthorization(2, network.Gateways[0].Signing, directories[0].SigningKey),
		discovery.BuildGatewayAuthorization(2, network.Gateways[1].Signing, directories[1].SigningKey)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		certificate, key, err := discovery.ParseUserAuthorization(text)
		if isValid := err == nil && network.Manifest.VerifyCertificate(&certificate, key, time.Time{}) == nil; isValid && certificate != credential.Certificate || !isValid && text == user {
			t.Errorf("validity of user %d is %t", certificate.User, isValid)
		}
		if id := discovery.VerifyGatewayAuthorization(text, &network.Manifest, directories[0].SigningKey); id > 1 || id == 0 && text == gateway {
			t.Errorf("authenticated gateway %d", id)
		}
	})
}
