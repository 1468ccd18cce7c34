package link

import (
	"bytes"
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

// unmask returns the plain form of datagram, but only the header of a masked data packet. The result is empty if it is not authentic.
func (h *Host) unmask(peer peerKey, datagram []byte) []byte {
	if h.FindMaskKey == nil {
		return datagram
	}
	key := h.FindMaskKey(peer.getAddress())
	if key == nil {
		return datagram
	}
	header, isSealed := key.ReadHeader(datagram)
	if isSealed {
		header, _ = key.Decode(bytes.Clone(datagram))
	}
	return header
}

// observeDatagram does not unmask a full-size datagram, which only the TCP fallback's signals share with data packets.
func (h *Host) observeDatagram(now machine.Time, peer peerKey, datagram []byte, isInbound bool) {
	observe := h.emulator.OnControlDatagram
	if observe == nil || len(datagram) == wire.MaxDatagramSize {
		return
	}
	if plain := h.unmask(peer, datagram); len(plain) > 0 && wire.Type(plain[0]) != wire.TypeData {
		observe(now, peer.getIPv4Address(), wire.Type(plain[0]), len(datagram)+peer.getHeaderSize(), isInbound)
	}
}
