package daemon

// reservedDescriptorCount covers the event loops, the admin port, the directory connections and state files.
const reservedDescriptorCount = 128

// computeFlowLimit leaves a further 5% of the descriptors for name resolution and parallel connection attempts.
func computeFlowLimit(descriptorLimit int) int {
	return max(1, descriptorLimit-descriptorLimit/20-reservedDescriptorCount)
}
