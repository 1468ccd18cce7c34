package relaystate

// relayFlags holds the states of a relay that scheduling reads without its mutex.
type relayFlags uint32

const (
	// flagCrowded is set while the relay is at its limit on active users.
	flagCrowded relayFlags = 1 << iota
	// flagHasReserve is set while the relay admits initial responses of further users, even if it is crowded.
	flagHasReserve
	flagFast
	flagShortQueue
	// flagRemoved is set for good once the relay has left the cell.
	flagRemoved
)

func (r *Relay) hasFlag(flag relayFlags) bool { return relayFlags(r.flags.Load())&flag != 0 }

// publishFlags follows every change of isFast and of the active users.
func (r *Relay) publishFlags() {
	flags := relayFlags(r.flags.Load()) & flagRemoved
	userCount := r.users.getCount()
	if userCount >= r.users.limit {
		flags |= flagCrowded
	}
	if limit := r.getLimitWithReserve(); limit > r.users.limit && userCount < limit {
		flags |= flagHasReserve
	}
	if r.isFast {
		flags |= flagFast
	}
	if r.isFast && userCount >= minUserLimit {
		flags |= flagShortQueue
	}
	r.flags.Store(uint32(flags))
}
