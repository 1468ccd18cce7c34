package registry

import (
	"encoding/binary"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

// checkpointVersion changes with the encoding here, in relaywire or in relaystate. Relays register again after such an upgrade.
const checkpointVersion = 2

// AppendCheckpoint encodes the weight and the relays for the gateway's next process, as far as they fit into maxSize bytes.
func (r *Registry) AppendCheckpoint(now machine.Time, buffer []byte, maxSize int) []byte {
	buffer = wire.AppendUint(append(buffer, checkpointVersion, wire.RelayProtocolVersion), uint64(r.config.Gateway), 4)
	buffer = r.weightEstimator.AppendCheckpoint(buffer)
	for _, relay := range r.relays {
		if !relay.isConfirmed || relay.isMoving(now) {
			continue
		}
		size := len(buffer)
		buffer = binary.AppendUvarint(wire.AppendAddress(append(buffer, relay.key[:]...), relay.Address), uint64(relay.rtt))
		for _, endpoint := range relay.endpoints {
			address, _ := endpoint.Address.MarshalBinary() // It always succeeds.
			buffer = wire.AppendShortBytes(append(buffer, byte(endpoint.Reachability)), address)
		}
		buffer = relaywire.AppendCheckpoint(buffer, relay.registration, relay.channel)
		if buffer = relay.State.AppendCheckpoint(now, buffer); len(buffer) > maxSize {
			return buffer[:size]
		}
	}
	return buffer
}

// RestoreCheckpoint adds the relays of a previous process, which then need not register again.
// The caller must replace the checkpoint before the registry sends anything.
func (r *Registry) RestoreCheckpoint(now machine.Time, checkpoint []byte) {
	reader := wire.NewReader(checkpoint)
	if reader.ReadUint(1) != checkpointVersion || reader.ReadUint(1) != wire.RelayProtocolVersion || wire.GatewayID(reader.ReadUint(4)) != r.config.Gateway {
		return
	}
	r.weightEstimator.RestoreCheckpoint(&reader)
	for reader.Len() > 0 {
		relay := &Relay{isConfirmed: true, acceptTime: now, lastHeardTime: now}
		reader.ReadInto(relay.key[:])
		relay.ID, relay.Address, relay.rtt = wire.DeriveRelayID(relay.key), reader.ReadAddress(), time.Duration(reader.ReadVarint())
		for index := range relay.endpoints {
			endpoint := &relay.endpoints[index]
			if endpoint.Reachability = wire.Reachability(reader.ReadUint(1)); endpoint.Address.UnmarshalBinary(reader.ReadShortBytes()) != nil || endpoint.Reachability >= wire.ReachabilityNone && endpoint.Address.IsValid() {
				reader.Fail()
			}
		}
		relay.registration, relay.channel = relaywire.ReadCheckpoint(&reader)
		if reader.Err() != nil || r.byID[relay.ID] != nil || r.byAddress[relay.Address] != nil {
			return
		}
		first, _ := relay.listEndpoints()
		relay.reachability.Store(uint32(first.Reachability))
		relay.group, relay.State = r.getGroup(relay.Address), r.config.State.AddRelay(now, relay.registration.Rate)
		relay.State.SetRTT(relay.rtt)
		relay.State.RestoreCheckpoint(now, &reader)
		r.addRelay(relay)
		r.balancer.startAt = now.Add(loadAveragingDuration)
	}
}
