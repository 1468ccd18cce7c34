package flows

// CountBytesSinceRequest returns the bytes that the flow has sent since the peer's data last arrived.
func (f *Flow) CountBytesSinceRequest() int64 {
	return int64(f.send.nextOffset - f.receive.responseStart)
}

// CountUnfinished returns the number of flows with undelivered bytes in either direction.
func (t *Table) CountUnfinished() (count int) {
	for _, flow := range t.flows {
		if flow.isLive() && (flow.send.hasPendingBytes() || flow.receive.waitingSince != 0) {
			count++
		}
	}
	return count
}
