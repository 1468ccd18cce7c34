// Package offer decides which relays a gateway offers to which sessions, and how large
// their windows may be. docs/relay-window.md describes the design.
package offer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Need is the reason for an offer.
type Need uint8

const (
	// NeedCapacity is that of a session that waits for its relays.
	NeedCapacity Need = iota
	// NeedFastRelay is that of a session that opens flows and has no fast relay.
	NeedFastRelay
	needCount
)

const (
	// A relay is offered offersPerSpareMbit times per second for each Mbit/s of its spare rate.
	offersPerSpareMbit = 6
	// fastOffersPerSecond applies to a fast relay that has room for further users.
	fastOffersPerSecond = 16
	// A relay saves its unused offers for creditDuration, up to maxCredit. That bounds the attaches of a synchronized burst.
	creditDuration = 2 * time.Second
	maxCredit      = 32
)

// userSharesPerSecond is the part of a cell's users that may get an offer in one second.
var userSharesPerSecond = [needCount]float64{NeedCapacity: 0.08, NeedFastRelay: 0.02}

// Listing is what a Pool needs to know of a relay.
type Listing struct {
	Candidate  discovery.Candidate
	Visibility discovery.Visibility
	SpareRate  wire.Rate
	// IsFast is set for a fast relay that has room for further users.
	IsFast bool
}

func (l *Listing) getOffersPerSecond(need Need) float64 {
	switch {
	case need == NeedCapacity:
		return offersPerSpareMbit * float64(max(l.SpareRate, 0)) / float64(wire.Mbit)
	case l.IsFast:
		return fastOffersPerSecond
	default:
		return 0
	}
}

// credit is a number of offers that may still be made.
type credit float64

func (c *credit) refill(perSecond float64, elapsed, savedDuration time.Duration) {
	if perSecond == 0 {
		*c = 0
		return
	}
	*c = min(*c+credit(perSecond*elapsed.Seconds()), credit(max(perSecond*savedDuration.Seconds(), 1)))
}

type relay struct {
	visibility discovery.Visibility
	candidate  discovery.Candidate
	credits    [needCount]credit
	// debt stops the offers of a blackhole, which always looks idle.
	debt     debt
	listedAt machine.Time
}

// ticketGroup holds the relays of one NAT class, each once per offer that it has credit for.
type ticketGroup []*relay

// ticketTable is indexed by the need, and by the relays' classes in IPv4 and IPv6.
type ticketTable [needCount][wire.ReachabilityNone + 1][wire.ReachabilityNone + 1]ticketGroup

func (t *ticketTable) truncate() {
	for need := range t {
		for ipv4 := range t[need] {
			for ipv6, group := range t[need][ipv4] {
				t[need][ipv4][ipv6] = group[:0]
			}
		}
	}
}

// Pool offers each relay at a rate that is proportional to its unused capacity. Many of those relays are newer
// than the senders' cached candidates. The zero value is empty, and its methods are safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// Only Update changes the keys of relays, so it reads them without the mutex.
	relays  map[wire.RelayID]*relay
	tickets ticketTable
	// sessionCredits limits the sessions that get offers, so that a synchronized burst causes no surge of attaches.
	sessionCredits [needCount]credit
	updatedAt      machine.Time
	// listings and spareTickets belong to the goroutine of Update, and save it allocations.
	listings     []Listing
	spareTickets ticketTable
}

// ReserveListings returns count zero elements for the next Update.
func (p *Pool) ReserveListings(count int) []Listing {
	p.listings = append(p.listings[:0], make([]Listing, count)...)
	return p.listings
}

// Update replaces the relays of a cell that has userCount users. The gateway calls it about twice per second, from
// one goroutine at a time. The event loops wait for the mutex, so it holds that for only one relay at a time.
func (p *Pool) Update(now machine.Time, listings []Listing, userCount int) {
	elapsed := min(now.Sub(p.updatedAt), time.Second)
	p.updatedAt = now
	tickets := p.spareTickets
	tickets.truncate()
	for index := range listings {
		candidate := &listings[index].Candidate
		entry, credits := p.updateRelay(now, &listings[index], elapsed)
		for need := range needCount {
			group := &tickets[need][candidate.FindEndpoint(wire.IPv4).Reachability][candidate.FindEndpoint(wire.IPv6).Reachability]
			for range int(credits[need]) {
				*group = append(*group, entry)
			}
		}
	}
	for id, entry := range p.relays {
		if entry.listedAt != now {
			p.mutex.Lock()
			delete(p.relays, id)
			p.mutex.Unlock()
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tickets, p.spareTickets = tickets, p.tickets
	for need := range needCount {
		p.sessionCredits[need].refill(2+userSharesPerSecond[need]*float64(userCount), elapsed, elapsed)
	}
}

// updateRelay returns the entry of listing, and its credits.
func (p *Pool) updateRelay(now machine.Time, listing *Listing, elapsed time.Duration) (*relay, [needCount]credit) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.relays == nil {
		p.relays = map[wire.RelayID]*relay{}
	}
	entry := p.relays[listing.Candidate.ID]
	if entry == nil {
		entry = &relay{}
		p.relays[listing.Candidate.ID] = entry
	}
	entry.candidate, entry.visibility, entry.listedAt = listing.Candidate, listing.Visibility, now
	entry.debt.decay(elapsed)
	for need := range needCount {
		entry.credits[need].refill(listing.getOffersPerSecond(need), elapsed, creditDuration)
		entry.credits[need] = min(entry.credits[need], maxCredit)
	}
	return entry, entry.credits
}

// request describes the relays that one session may get.
type request struct {
	need    Need
	count   int
	account *Account
	view    *discovery.View
	// classes are those of the sender.
	classes wire.ClassPair
	// isKnown reports whether the session already has the relay, or an offer of it.
	isKnown func(wire.RelayID) bool
}

// selection is an offered relay.
type selection struct {
	candidate discovery.Candidate
	// isCharged is set if the offer has raised the relay's debt.
	isCharged bool
}

// draw returns distinct relays, at random in proportion to their credits. It starts with the
// most restrictive NAT class that the sender reaches, because the fewest other senders can use it.
func (p *Pool) draw(now machine.Time, sought request, random *rand.Rand) (selected []selection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sessionCredits[sought.need] < 1 || sought.account.isInDebt(now) {
		return nil
	}
	for ipv4 := wire.ReachabilityNone; ipv4 >= wire.ReachabilityPublic; ipv4-- {
		for ipv6 := wire.ReachabilityNone; ipv6 >= wire.ReachabilityPublic; ipv6-- {
			group, classes := &p.tickets[sought.need][ipv4][ipv6], wire.ClassPair{ipv4, ipv6}
			if sought.classes.CanReach(classes) && !group.isReservedForOthers(sought) {
				selected = group.draw(selected, sought, isTrial(sought.classes, classes), random)
			}
		}
	}
	p.sessionCredits[sought.need] -= credit(min(len(selected), 1))
	sought.account.debt += debt(len(selected))
	return selected
}

// isReservedForOthers reports whether the group's capacity is left to the senders who reach only public relays.
// A table reserves all of those relays or none.
func (g *ticketGroup) isReservedForOthers(sought request) bool {
	return len(*g) > 0 && (*g)[0].candidate.IsReserved && sought.need == NeedCapacity && sought.classes.CanReach(wire.ClassPair{wire.ReachabilityCone, wire.ReachabilityCone})
}

// isTrial reports whether only the result of an attach can tell if the sender reaches the relay.
func isTrial(sender, relay wire.ClassPair) bool {
	for family, class := range sender {
		if class == wire.ReachabilityUnknown {
			sender[family] = wire.ReachabilityCone
		}
	}
	return !sender.CanReach(relay)
}

// draw appends relays to selected. A trial is one relay, whose failure does not count against it.
func (g *ticketGroup) draw(selected []selection, sought request, isTrial bool, random *rand.Rand) []selection {
	if isTrial {
		if sought.need != NeedCapacity {
			return selected
		}
		sought.count = min(sought.count, 1)
	}
	// The tickets of relays that the session knows or must not learn move behind end, and remain for other sessions.
	for end := len(*g); end > 0 && len(selected) < sought.count; end-- {
		tickets, index := *g, random.IntN(end)
		entry := tickets[index]
		tickets[index], tickets[end-1] = tickets[end-1], entry
		id := entry.candidate.ID
		if !sought.view.Contains(&entry.visibility) || sought.isKnown(id) || slices.ContainsFunc(selected, func(other selection) bool { return other.candidate.ID == id }) {
			continue
		}
		tickets[end-1] = tickets[len(tickets)-1]
		*g = tickets[:len(tickets)-1]
		// A fast relay has already proved its delivery to several users.
		isCharged := sought.need == NeedCapacity && !isTrial
		if sought.need == NeedCapacity && entry.debt >= maxRelayDebt {
			continue
		}
		if entry.credits[sought.need]--; isCharged {
			entry.debt++
		}
		selected = append(selected, selection{entry.candidate, isCharged})
	}
	return selected
}

// settle lowers the debts of account and of the offered relay, unless that has left.
func (p *Pool) settle(account *Account, offer pendingOffer, result Outcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	account.debt.settle(result)
	if entry := p.relays[offer.relay]; entry != nil && offer.isCharged {
		entry.debt.settle(result)
	}
}
