package relaystate_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

func TestPathsOfOneCredentialCountAsOneUser(t *testing.T) {
	for _, closesPaths := range []bool{false, true} {
		c := newTestCell(4*wire.Mbit, 2)
		relay, honest := c.relays[0], c.attachments[0]
		c.attachments[1].Detach()
		c.runFor(3*time.Second, func() {
			for range 128 {
				attachment := relay.Attach(c.users[1])
				if attachment.MarkActive(c.now); closesPaths {
					attachment.Detach()
				}
			}
			isAdmitted, hint, attachmentCount := honest.IsAdmitted(c.now), honest.GetRateHint(c.now), relay.GetSnapshot(c.now).AttachmentCount
			if !isAdmitted || hint != relay.Pacer.GetRate() || attachmentCount > 2 {
				t.Fatalf("closesPaths = %t: isAdmitted = %t, rate hint = %d, attachmentCount = %d, expected true, %d and at most 2",
					closesPaths, isAdmitted, hint, attachmentCount, relay.Pacer.GetRate())
			}
		})
	}
}
