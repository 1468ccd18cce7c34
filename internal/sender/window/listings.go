package window

import (
	"net/netip"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

// listing is the address at which a directory last listed a relay.
type listing struct {
	relay   wire.RelayID
	address netip.AddrPort
	// correction is set if the gateway has since listed the relay at another address.
	correction *discovery.Candidate
}

// listingTable keeps a directory with a stale table from overwriting the gateway's newer addresses.
type listingTable []listing

func (t listingTable) findListing(relay wire.RelayID) *listing {
	for index := range t {
		if t[index].relay == relay {
			return &t[index]
		}
	}
	return nil
}

func (t listingTable) addCorrections(gatewayCandidates []discovery.Candidate) {
	for _, candidate := range gatewayCandidates {
		if entry := t.findListing(candidate.ID); entry != nil {
			if entry.correction = nil; entry.address != candidate.Address {
				entry.correction = &candidate
			}
		}
	}
}

// removeCorrection follows the removal of a member, because its relay may return to the directory's address.
func (t listingTable) removeCorrection(removed discovery.Candidate) {
	if entry := t.findListing(removed.ID); entry != nil && entry.address != removed.Address {
		entry.correction = nil
	}
}

// correctBatch replaces the candidates of batch that repeat a corrected address, and returns the table for batch.
func (t listingTable) correctBatch(batch []discovery.Candidate) listingTable {
	updated := make(listingTable, len(batch))
	for index, candidate := range batch {
		updated[index] = listing{relay: candidate.ID, address: candidate.Address}
		if entry := t.findListing(candidate.ID); entry != nil && entry.correction != nil && entry.address == candidate.Address {
			batch[index], updated[index] = *entry.correction, *entry
		}
	}
	return updated
}
