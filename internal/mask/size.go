package mask

import "lirra.example/lirra/internal/wire"

// GetMeanEncodedSize returns the mean size of the results of Key.Encode for datagram.
func GetMeanEncodedSize(datagram []byte) int {
	switch size := len(datagram); {
	case size < minSize || wire.Type(datagram[0]) != wire.TypeData:
		return min(size+MeanSealOverhead, wire.MaxDatagramSize)
	case size < maxPaddedSize:
		return size + paddingUnit*(1<<(8-typeBitCount)-1)/2
	default:
		return size
	}
}
