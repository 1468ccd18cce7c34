package transport

import (
	"testing"

	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire/handshake"
)

func TestRestartKeepsTheSendersUnvalidatedPackets(t *testing.T) {
	pair := newIdlePair(t)
	session, path := pair.getSenderPath()
	sentAt := pair.now
	pair.dropLargePacket()
	sender, now := session.role.(*SenderSession), sentAt.Add(leaseDuration/2)
	leaseStart := sender.getLeaseStart(now, path)
	sender.ExpectRestart(now)
	sender.HandleRestart(now, &handshake.Secret{2}, &handshake.Secret{3})
	if since := path.getUnvalidatedSince(now); since > sentAt || path.lease.loss.size != congestion.PacketSize {
		t.Errorf("the path is unvalidated since %v with the loss %+v, expected %v and a full-size packet", since, path.lease.loss, sentAt)
	}
	if actual := sender.getLeaseStart(now, path); actual > leaseStart {
		t.Errorf("the restart has renewed the lease by %v", actual.Sub(leaseStart))
	}
}
