package fallback

import (
	"encoding/binary"

	"lirra.example/lirra/internal/wire"
)

const lengthSize = 2

// isCarried reports whether datagram has a type that travels between a sender and a relay.
func isCarried(datagram []byte) bool {
	if len(datagram) == 0 {
		return false
	}
	datagramType := wire.Type(datagram[0])
	return datagramType.IsForwarded() || datagramType >= wire.TypeAttach && datagramType <= wire.TypeReceipt
}

// hasToken reports whether datagram is a signal with token.
func hasToken(datagram []byte, token wire.AttachToken) bool {
	signal, err := wire.ParseSignal(datagram)
	return err == nil && signal.Token == token
}

func appendFrame(buffer, datagram []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(len(datagram))), datagram...)
}

// parseFrames calls handle for each complete frame of input and returns the incomplete rest.
func parseFrames(input []byte, handle func(datagram []byte)) ([]byte, error) {
	for len(input) > lengthSize {
		size := int(binary.BigEndian.Uint16(input))
		if size == 0 || size > wire.MaxDatagramSize || !isCarried(input[lengthSize:]) {
			return nil, wire.ErrMalformed
		}
		end := lengthSize + size
		if end > len(input) {
			break
		}
		handle(input[lengthSize:end:end])
		input = input[end:]
	}
	return input, nil
}
