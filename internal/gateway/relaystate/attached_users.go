package relaystate

// ListAttachedUsers returns the users who have a path through the relay.
func (r *Relay) ListAttachedUsers() (users []*User) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for user, attached := range r.attachedUsers {
		if attached.pathCount > 0 {
			users = append(users, user)
		}
	}
	return users
}
