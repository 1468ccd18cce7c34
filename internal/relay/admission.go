package relay

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/wire"
)

// MaxSenderLimit is the largest effective Config.MaxSenderCount.
const MaxSenderLimit = 4096

const (
	baseSenderLimit       = 64
	sendersPerMbit        = 96
	maxDefaultSenderLimit = maxNATEntryCount - reservedEntryCount
	// maxEndpointAttachmentCount bounds the attachments of one IP address and
	// port. A sender needs more than one only after a lost Detach.
	maxEndpointAttachmentCount = 4

	// Each replyBudget may use replyRateShare of the relay's rate, within these bounds.
	replyRateShare      = 0.1
	replyLinkSize       = 48 + mask.MeanSealOverhead
	minRepliesPerSecond = 10
	maxRepliesPerSecond = 8000
	minPaddedBurst      = 8
	replyBucketCount    = 16
)

func computeSenderLimit(config Config) int {
	switch {
	case config.MaxSenderCount > 0:
		return min(config.MaxSenderCount, MaxSenderLimit)
	case config.Rate > 0:
		return int(min(baseSenderLimit+sendersPerMbit*float64(config.Rate)/float64(wire.Mbit), maxDefaultSenderLimit))
	default:
		return maxDefaultSenderLimit
	}
}

// replyBudget limits signals, which bypass the shaper's queue, in total and per
// hash of the destination IP address.
type replyBudget struct {
	total, padded machine.TokenBucket
	byIP          [replyBucketCount]machine.TokenBucket
}

// admission holds the rate limits on senders' requests. Verified addresses have their own budget, which a flood with spoofed
// sources cannot exhaust. So do attached ones, whose requests multiply in an overload and must not keep the cookies of new senders out.
type admission struct {
	totalLimit, ipLimit, paddedLimit machine.RateLimit
	unverified, verified, attached   replyBudget
	introductions                    machine.TokenBucket
	pendingIntroductionCount         int
	unansweredIntroductionCount      int
}

func (a *admission) setLimits(rate wire.Rate, senderLimit int) {
	perSecond := float64(maxRepliesPerSecond)
	if rate > 0 {
		perSecond = min(max(float64(rate)*replyRateShare/replyLinkSize, minRepliesPerSecond), perSecond)
	}
	burst := min(2*perSecond, 4*float64(max(senderLimit, baseSenderLimit)))
	a.totalLimit = machine.RateLimit{PerSecond: perSecond, Burst: burst}
	a.ipLimit = machine.RateLimit{PerSecond: perSecond / 2, Burst: burst / 2}
	a.paddedLimit = machine.RateLimit{PerSecond: perSecond * replyLinkSize / wire.MaxDatagramSize, Burst: max(burst/8, minPaddedBurst)}
}

// takeReplyToken reports whether budget allows one more signal to destination.
func (r *Relay) takeReplyToken(now machine.Time, budget *replyBudget, destination netip.AddrPort) bool {
	index := r.mac.ComputeForHost(destination.Addr()) % replyBucketCount
	return r.counters.TrafficBytes <= r.trafficLimit &&
		budget.byIP[index].Take(now, r.admission.ipLimit, 1) && budget.total.Take(now, r.admission.totalLimit, 1)
}

// reserveSlot reports whether sender may add an attachment, evicting one if
// necessary. One IP address may fill the table, because many senders can share
// it, but it then yields to other addresses until it is down to its fair share.
func (r *Relay) reserveSlot(now machine.Time, sender netip.AddrPort) bool {
	table := &r.attachments
	ipCount := table.countByIP[sender.Addr()]
	if ipCount >= maxEndpointAttachmentCount {
		oldest, count := table.findFirstToExpire(func(other netip.AddrPort) bool { return other == sender })
		if count >= maxEndpointAttachmentCount {
			table.remove(oldest)
		}
	}
	if table.getCount() < table.limit {
		return true
	}
	share := table.getFairIPShare()
	if table.dominantIPCount == 0 || ipCount >= share {
		return false
	}
	evicted, _ := table.findFirstToExpire(func(other netip.AddrPort) bool { return table.countByIP[other.Addr()] > share })
	table.remove(evicted)
	r.sendSignal(now, evicted.toSender.destination, buildDetached(evicted.token, wire.DetachFull))
	return true
}
