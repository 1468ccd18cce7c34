package window

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

func buildCandidatesAtPort(port uint16) []discovery.Candidate {
	return []discovery.Candidate{{ID: 1, Reachability: wire.ReachabilityPublic, Address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port)}}
}

// A relay has restarted on another port. The gateway lists that port, and the directory still lists the old one.
func TestGatewayAddressReplacesStaleDirectoryAddress(t *testing.T) {
	const oldPort, newPort = 1000, 2000
	for name, lookupCount := range map[string]int{"while attaching": 0, "after another lookup": 1} {
		t.Run(name, func(t *testing.T) {
			w, _ := newPollingWindow()
			w.SetCandidates(firstPollTime, discovery.LookupResponse{Candidates: buildCandidatesAtPort(oldPort)})
			if !w.admitCandidate(firstPollTime, false) {
				t.Fatal("the directory's candidate is inadmissible")
			}
			w.addCandidates(firstPollTime, buildCandidatesAtPort(newPort)[0].Append(nil))
			for range lookupCount {
				w.SetCandidates(firstPollTime, discovery.LookupResponse{Candidates: buildCandidatesAtPort(oldPort)})
			}
			w.admitCandidate(firstPollTime, false)
			if port := w.members[0].address.Port(); port != newPort || len(w.members) != 1 {
				t.Errorf("the first of %d members attaches at port %d, expected %d", len(w.members), port, newPort)
			}
		})
	}
}

func TestSecondGatewayAddressReplacesStaleDirectoryAddress(t *testing.T) {
	w, _ := newPollingWindow()
	w.SetCandidates(firstPollTime, discovery.LookupResponse{Candidates: buildCandidatesAtPort(1000)})
	for _, port := range []uint16{2000, 3000} {
		if !w.admitCandidate(firstPollTime, false) {
			t.Fatalf("the candidate before port %d is inadmissible", port)
		}
		w.addCandidates(firstPollTime, buildCandidatesAtPort(port)[0].Append(nil))
	}
	w.SetCandidates(firstPollTime, discovery.LookupResponse{Candidates: buildCandidatesAtPort(1000)})
	if w.admitCandidate(firstPollTime, false); w.members[0].address.Port() != 3000 {
		t.Errorf("the member attaches at %s, expected port 3000", w.members[0].address)
	}
}
