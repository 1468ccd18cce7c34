package machine

import "time"

// PauseCursor is the end of the pauses that a machine has accounted for.
type PauseCursor struct{ end Time }

// TakeDuration returns the part of host's last pause that no earlier call has returned.
func (c *PauseCursor) TakeDuration(host Host) time.Duration {
	pause := host.GetLastPause()
	duration := pause.End.Sub(max(pause.Start, c.end))
	c.end = pause.End
	return max(duration, 0)
}
