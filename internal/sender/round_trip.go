package sender

import (
	"cmp"
	"time"
)

// GetBaseRTT returns the shortest recent round trip of any session, or zero if none is measured.
func (s *Sender) GetBaseRTT() (baseRTT time.Duration) {
	for _, connection := range s.connections {
		if connection.session == nil {
			continue
		}
		if rtt := connection.session.GetBaseRTT(); rtt > 0 {
			baseRTT = min(cmp.Or(baseRTT, rtt), rtt)
		}
	}
	return baseRTT
}
