//go:build !linux && !darwin && !windows

package netio

// getKernelSendQueueBytes returns 0 on systems without a query for the send queue.
// There, a byte counts as acknowledged once the local kernel has accepted it.
func getKernelSendQueueBytes(uintptr, bool) (int, error) { return 0, nil }
