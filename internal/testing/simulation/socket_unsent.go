package simulation

// HasUnsentBytes implements machine.SendQueueInspector.
func (s *Socket) HasUnsentBytes() bool {
	s.isWriteBlocked = s.isWriteBlocked || len(s.unsent) > 0
	return len(s.unsent) > 0
}
