package systemtest

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// maskView is a simulation.View that holds every relay's key, so that tests filter and inject plain datagrams.
type maskView struct {
	network *network
	random  *rand.Rand
	// keys also keeps the previous addresses of relays.
	keys             map[netip.Addr]*mask.Key
	decoded, encoded [wire.MaxDatagramSize]byte
}

func newMaskView(n *network) *maskView {
	return &maskView{network: n, random: rand.New(rand.NewPCG(0, 0)), keys: map[netip.Addr]*mask.Key{}}
}

// findKey returns nil if the datagrams between source and destination are not masked.
func (v *maskView) findKey(source, destination netip.AddrPort) *mask.Key {
	relay, peer := source, destination
	if getRole(relay) != roleRelay {
		relay, peer = peer, relay
	}
	if getRole(relay) != roleRelay || getRole(peer) == roleGateway || getRole(peer) == roleDirectory {
		return nil
	}
	ip := link.GetIPv4Address(relay.Addr())
	if v.keys[ip] == nil {
		if index := slices.IndexFunc(v.network.relays, func(r *relayNode) bool { return r.link.Address == ip }); index >= 0 {
			v.keys[ip] = mask.NewKey(v.network.relays[index].publicKey)
		}
	}
	return v.keys[ip]
}

func (v *maskView) Decode(source, destination netip.AddrPort, datagram []byte) []byte {
	if key := v.findKey(source, destination); key != nil {
		if decoded, _ := key.Decode(append(v.decoded[:0], datagram...)); decoded != nil {
			return decoded
		}
	}
	return datagram
}

func (v *maskView) Encode(source, destination netip.AddrPort, datagram []byte) []byte {
	if key := v.findKey(source, destination); key != nil {
		if encoded := key.Encode(v.encoded[:0], datagram, v.random); encoded != nil {
			return encoded
		}
	}
	return datagram
}

// getMaskedSizes bounds the size with which datagram travels between node and a stranger.
func getMaskedSizes(node netip.AddrPort, datagram []byte) (least, largest int) {
	if getRole(node) != roleRelay || len(datagram) == 0 {
		return len(datagram), len(datagram)
	}
	return mask.GetEncodedSizes(datagram)
}
