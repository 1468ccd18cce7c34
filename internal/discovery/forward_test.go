package discovery

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func FuzzParseForwardedRequest(f *testing.F) {
	f.Add(uint16(RequestLookup), ForwardedRequest{Body: LookupRequest{}.Append(nil)}.Encode())
	f.Add(uint16(443), make([]byte, 40))
	f.Fuzz(func(t *testing.T, port uint16, stream []byte) {
		target := wire.Target{Network: wire.NetworkDirectory, Port: port}
		request, err := ParseForwardedRequest(target, stream)
		if isValid := port >= 1 && port <= 3 && len(stream) >= 32; isValid != (err == nil) {
			t.Fatalf("port %d and %d bytes: error = %v", port, len(stream), err)
		}
		if err == nil && (request.GetTarget() != target || !bytes.Equal(request.Encode(), stream)) {
			t.Fatalf("%+v does not encode to its input", request)
		}
	})
}

func FuzzParseForwardedResponse(f *testing.F) {
	f.Add(slices.Concat(ForwardedResponse{Revision: 7, Content: []byte("content")}.Encode()...))
	f.Add(slices.Concat(ForwardedResponse{Refusal: errForwarderBusy}.Encode()...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		response, err := ParseForwardedResponse(stream)
		if err != nil {
			return
		}
		if r := response.Refusal; r != nil && (r.Code == http.StatusOK || r.RetryAfter > maxRetryDelay || len(r.Message) > 200 || response.Content != nil) {
			t.Fatalf("unbounded refusal %+v", r)
		}
		if again, err := ParseForwardedResponse(slices.Concat(response.Encode()...)); err != nil || !reflect.DeepEqual(again, response) {
			t.Fatalf("%+v became %+v, %v", response, again, err)
		}
	})
}

func TestForwardedResponseHidesTheGatewaysOwnErrors(t *testing.T) {
	dialError := &net.OpError{Op: "dial", Addr: &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}, Err: errors.New("refused")}
	for cause, expected := range map[error]*StatusError{dialError: ErrNoDirectoryAnswer, ErrHandshakeRefused: ErrHandshakeRefused} {
		response, err := ParseForwardedResponse(slices.Concat(BuildForwardedResponse(3, nil, cause).Encode()...))
		if err != nil || response.Revision != 3 || *response.Refusal != *expected {
			t.Errorf("%v became %+v, %v, expected %v", cause, response, err, expected)
		}
	}
}

func buildEntryCandidate(id int, class wire.Reachability) Candidate {
	return Candidate{ID: wire.RelayID(id), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(id)}), 7500), Reachability: class}
}

func checkEntryBounds(t *testing.T, now machine.Time, entries EntryRelays) {
	t.Helper()
	for index, cell := range entries {
		isSameCell := func(other EntryCell) bool { return other.Gateway == cell.Gateway }
		if index >= maxEntryCellCount || len(cell.Relays) == 0 || len(cell.Relays) > maxEntryRelaysPerCell || slices.ContainsFunc(entries[:index], isSameCell) {
			t.Fatalf("cell %d of gateway %d has %d relays", index, cell.Gateway, len(cell.Relays))
		}
		for _, relay := range cell.Relays {
			if relay.FirstSeenAt < 0 || relay.FirstSeenAt > relay.LastSeenAt || relay.LastSeenAt > now {
				t.Fatalf("relay %+v at %d", relay, now)
			}
		}
	}
}

func TestEntryRelaysStayBoundedAndSurviveTheirFile(t *testing.T) {
	for seed := range uint64(20) {
		random, now := rand.New(rand.NewPCG(seed, 0)), machine.Time(1)
		var entries EntryRelays
		for range 100 {
			now = now.Add(time.Duration(random.Int64N(int64(time.Minute))))
			var candidates []Candidate
			for _, id := range random.Perm(200)[:random.IntN(80)] {
				candidates = append(candidates, buildEntryCandidate(id, wire.ReachabilityPublic+wire.Reachability(id%2)))
			}
			entries.RecordRelays(now, wire.GatewayID(1+random.IntN(5)), candidates)
			checkEntryBounds(t, now, entries)
			seen := map[wire.RelayID]bool{}
			for _, cell := range entries {
				for _, relay := range cell.Relays {
					if seen[relay.ID] || relay.Reachability != wire.ReachabilityPublic {
						t.Fatalf("seed %d: relay %+v is repeated or not public", seed, relay)
					}
					seen[relay.ID] = true
				}
			}
		}
		if parsed, err := ParseEntryRelays(now, entries.Encode()); err != nil || !reflect.DeepEqual(parsed, entries) {
			t.Fatalf("seed %d: %+v was read as %+v, %v", seed, entries, parsed, err)
		}
	}
}

func TestLongLivedEntryRelayOutranksNewerListings(t *testing.T) {
	var entries EntryRelays
	start, stable, moved := machine.Time(1), buildEntryCandidate(200, wire.ReachabilityPublic), buildEntryCandidate(201, wire.ReachabilityPublic)
	entries.RecordRelays(start, 1, []Candidate{stable, moved})
	moved.Address = netip.AddrPortFrom(moved.Address.Addr(), 1)
	entries.RecordRelays(start.Add(time.Hour), 2, []Candidate{stable, moved})
	var listed []Candidate
	for id := range maxEntryRelaysPerCell {
		listed = append(listed, buildEntryCandidate(id, wire.ReachabilityPublic))
	}
	entries.RecordRelays(start.Add(80*time.Minute), 2, listed)
	if len(entries) != 1 || entries[0].Relays[0].ID != stable.ID || slices.ContainsFunc(entries[0].Relays, func(r EntryRelay) bool { return r.ID == moved.ID }) {
		t.Fatalf("entries = %+v, expected relay %d first, and not the one whose address changed", entries, stable.ID)
	}
}

// storedEntryRelaysVersion1 must stay readable.
const storedEntryRelaysVersion1 = `{"format_version":1,"cells":[{"gateway":4,"relays":[{"candidate":"AAAAAAAAAAkAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAATAAAIJHUwBAAAAAAAAAAAA",` +
	`"first_seen_unix_ns":5,"last_seen_unix_ns":9000},{"candidate":"AAAA"}]}]}`

func TestStoredEntryRelaysOfVersion1(t *testing.T) {
	expected := EntryRelays{{4, []EntryRelay{{buildEntryCandidate(9, wire.ReachabilityPublic), 5, 100}}}}
	if entries, err := ParseEntryRelays(100, []byte(storedEntryRelaysVersion1)); err != nil || !reflect.DeepEqual(entries, expected) {
		t.Fatalf("entries = %+v, %v, expected %+v", entries, err, expected)
	}
	if _, err := ParseEntryRelays(100, []byte(`{"format_version":2}`)); err == nil {
		t.Fatal("an unknown version was accepted")
	}
}

func FuzzParseEntryRelays(f *testing.F) {
	f.Add([]byte(storedEntryRelaysVersion1))
	f.Fuzz(func(t *testing.T, content []byte) {
		entries, _ := ParseEntryRelays(1000, content)
		checkEntryBounds(t, 1000, entries)
	})
}
