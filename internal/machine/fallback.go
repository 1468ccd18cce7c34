package machine

// FallbackHost is a sender's Host that can carry the datagrams of relays over TCP.
type FallbackHost interface {
	// IsUDPBlocked reports whether it does so because no relay answers over UDP.
	IsUDPBlocked() bool
}
