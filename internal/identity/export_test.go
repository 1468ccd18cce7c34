package identity

// The fuzz tests frame arbitrary content with a valid checksum.
var (
	EncodeString = encodeString
	DecodeString = decodeString
)
