package congestion

// HashToBit maps id to one of 64 bits. The bits set in a union of
// such values are a lower bound of the number of distinct IDs.
func HashToBit(id uint64) uint64 { return 1 << (id * 0x9e3779b97f4a7c15 >> 58) }
