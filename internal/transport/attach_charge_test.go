package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/wire"
)

func TestAttachIsChargedAtItsSizeOnTheLink(t *testing.T) {
	attach := wire.Signal{Type: wire.TypeAttach, Packet: string(make([]byte, smallPacketSize-wire.IPOverhead))}.Append(nil)
	pair := newIdlePair(t)
	session := pair.sender.session
	path, now := session.paths[0], pair.now.Add(2*leaseDuration)
	path.lease.peerSince, path.probes.lastAt = pair.now, now
	path.ChargeAttach(now)
	expected := revalidationRate.GetDuration(mask.GetMeanEncodedSize(attach) + wire.IPOverhead)
	if wait := session.role.getRevalidationTime(now, path).Sub(now); (wait - expected).Abs() > time.Millisecond {
		t.Errorf("the next probe waits for %v, expected %v", wait, expected)
	}
}
