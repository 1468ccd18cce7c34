package relaywire

import (
	"net/netip"

	"lirra.example/lirra/internal/wire"
)

// Observation is a gateway's answer to TypeObservationRequest. Only a relay
// that receives datagrams at Address can have it, so it proves a Claim.
type Observation struct {
	Token Token
	// Cookie covers the other fields.
	Cookie Cookie
	// Address is the datagram's destination.
	Address netip.AddrPort
	// IsProbe means that the datagram left from the probe port, to which no relay ever sends.
	IsProbe bool
}

// Claim is a relay's endpoint in one family. Without a Reachability it withdraws that family.
type Claim struct {
	Family       wire.IPVersion
	Reachability wire.Reachability
	Observation
}

// GetEndpoint returns the claimed endpoint.
func (c Claim) GetEndpoint() wire.Endpoint {
	return wire.Endpoint{Address: c.Address, Reachability: c.Reachability}
}

func appendFlag(buffer []byte, isSet bool) []byte {
	if isSet {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func (o Observation) append(buffer []byte) []byte {
	return appendFlag(wire.AppendAddress(o.Cookie.append(wire.AppendUint(buffer, uint64(o.Token), 8)), o.Address), o.IsProbe)
}

func readObservation(reader *wire.Reader) Observation {
	return Observation{Token(reader.ReadUint(8)), readCookie(reader), reader.ReadAddress(), reader.ReadUint(1) != 0}
}

func (c Claim) append(buffer []byte) []byte {
	if buffer = append(buffer, byte(c.Family), byte(c.Reachability)); c.Reachability == wire.ReachabilityUnknown {
		return buffer
	}
	return c.Observation.append(buffer)
}

func readClaim(reader *wire.Reader) Claim {
	c := Claim{Family: wire.IPVersion(reader.ReadUint(1)), Reachability: wire.Reachability(reader.ReadUint(1))}
	if c.Reachability != wire.ReachabilityUnknown {
		c.Observation = readObservation(reader)
	}
	if c.Family >= wire.IPVersionCount || c.Reachability > wire.ReachabilitySymmetric || c.Address.IsValid() && wire.GetIPVersion(c.Address) != c.Family {
		reader.Fail()
	}
	return c
}
