package mask

import (
	"crypto/aes"

	"lirra.example/lirra/internal/wire"
)

// GetEncodedSizes returns the least and the largest size of the results of Key.Encode for datagram, which is not empty.
func GetEncodedSizes(datagram []byte) (least, largest int) {
	switch size := len(datagram); {
	case isProbe(datagram):
		return aes.BlockSize, aes.BlockSize + maxPadding
	case needsSeal(datagram):
		return min(size+sealOverhead, wire.MaxDatagramSize), min(size+sealOverhead+maxPadding, wire.MaxDatagramSize)
	case size < maxPaddedSize:
		return size, size + maxPadding
	default:
		return size, size
	}
}

// GetMeanEncodedSize returns the mean size of those results.
func GetMeanEncodedSize(datagram []byte) int {
	least, largest := GetEncodedSizes(datagram)
	return (least + largest) / 2
}
