package wire

// TCPOverhead is the least that a relay counts for a datagram over TCP: the headers of a segment, and half an acknowledgment.
const TCPOverhead = 80
