package machine

// SocketState is what the kernel knows of a TCP socket that another process has connected.
type SocketState struct {
	// ReadBytes have been read from the socket, and WrittenBytes written to it.
	ReadBytes, WrittenBytes uint64
	// HasUnreadBytes ignores a FIN.
	HasUnreadBytes                bool
	HasReceivedFIN, HasWrittenFIN bool
	// HasFailed is also set if the other process has taken the error, after which a read returns EOF.
	HasFailed bool
	// IsUnconnected means that no handshake has completed, is running, or has left its error.
	IsUnconnected bool
}
