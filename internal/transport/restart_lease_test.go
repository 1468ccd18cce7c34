package transport

import (
	"encoding/binary"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

func TestAnnouncedRestartKeepsTheStartOfALease(t *testing.T) {
	pair := newIdlePair(t)
	session := pair.sender.session.role.(*SenderSession)
	path, now := session.paths[0], pair.now.Add(time.Second)
	leaseStart := session.getLeaseStart(now, path)
	session.HandleRestart(now, wire.Message{Kind: wire.MessageRestart, Payload: binary.BigEndian.AppendUint16(nil, uint16(path.getShortID()))})
	if inherited := pair.budget.inherited; leaseStart >= now || inherited.since != leaseStart || pair.budget.NeedsLargeProbe() {
		t.Errorf("the relay's next path inherits %+v at %v, expected the lease of %v and no large probe", inherited, now, leaseStart)
	}
}
