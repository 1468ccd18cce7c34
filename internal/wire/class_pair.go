package wire

// ClassPair holds a node's NAT class in each address family.
type ClassPair [IPVersionCount]Reachability

// CanReach reports whether nodes of the classes p and peer may be able to exchange datagrams in any family.
func (p ClassPair) CanReach(peer ClassPair) bool {
	return p[IPv4].CanReach(peer[IPv4]) || p[IPv6].CanReach(peer[IPv6])
}

// Append encodes p after buffer.
func (p ClassPair) Append(buffer []byte) []byte { return append(buffer, byte(p[IPv4]), byte(p[IPv6])) }

// ParseClassPair reverses ClassPair.Append, and ignores trailing bytes.
func ParseClassPair(data []byte) (ClassPair, error) {
	reader := NewReader(data)
	pair := ClassPair{Reachability(reader.ReadUint(1)), Reachability(reader.ReadUint(1))}
	if max(pair[IPv4], pair[IPv6]) > ReachabilityNone {
		reader.Fail()
	}
	return pair, reader.Err()
}
