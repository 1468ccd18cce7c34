package congestion

// IsFull reports whether the link has a queue, or gives the session about the rate at which it last had one. It serves the operator's reports only.
func (a *AccessLink) IsFull() bool {
	return a.phase != phaseProbe || a.deliveryRate > a.saturatedBandwidth.Scale(0.7) && a.bandwidth < a.saturatedBandwidth.Scale(1.3)
}
