package link

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// EstimateUplinkWait returns the expected time, beyond Config.Delay, that a packet of wireSize bytes takes to cross the uplink if it is sent at now.
func (h *Host) EstimateUplinkWait(now machine.Time, wireSize int) time.Duration {
	return h.uplink.getStartTime(now).Sub(now) + h.uplink.getSerializationTime(wireSize) + h.uplink.extraDelay + h.config.Jitter/2
}

// GetDownlinkWait returns the time, beyond Config.Delay, that the packet which is being delivered took to cross the downlink.
func (h *Host) GetDownlinkWait() time.Duration { return h.lastCrossingTime - h.config.Delay }

func (e *Emulator) observeDatagram(now machine.Time, peer peerKey, datagram []byte, isInbound bool) {
	if len(datagram) > 0 && wire.Type(datagram[0]) != wire.TypeData && e.OnControlDatagram != nil {
		e.OnControlDatagram(now, peer.getIPv4Address(), wire.Type(datagram[0]), len(datagram)+peer.getHeaderSize(), isInbound)
	}
}
