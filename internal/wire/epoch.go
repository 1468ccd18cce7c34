package wire

// One key protects at most PathsPerEpoch * PacketsPerEpoch = 2^28 packets. That is the confidentiality
// limit of AES-GCM for packets of up to 2^11 bytes (RFC 9001, appendix B.1.1).
const (
	// PathsPerEpoch is the number of consecutive path IDs that share a key.
	PathsPerEpoch = 1 << 10
	// PacketsPerEpoch is the number of consecutive packet numbers that share a key.
	PacketsPerEpoch = 1 << 18
)

// KeyEpoch selects one of the keys of one direction of a session.
type KeyEpoch struct{ Path, Packet uint32 }

// GetKeyEpoch returns the epoch of the packet with the given path and number.
func GetKeyEpoch(path PathID, number PacketNumber) KeyEpoch {
	return KeyEpoch{Path: uint32(path / PathsPerEpoch), Packet: uint32(number / PacketsPerEpoch)}
}
