package sender

import (
	"net/http"
	"slices"

	"lirra.example/lirra/internal/identity"
)

// awaitsDirectoryRetry reports whether overloaded directories have refused the exit's first lookup, and nothing can connect it before the next.
// A censor can forge the refusal of a TLS handshake, so after such a one the opens still wait for the entry relays and the carriers, if there are any.
func (e *exit) awaitsDirectoryRetry() bool {
	s := e.sender
	isUnassigned := (e.active == nil || e.active.isArriving) && e.next == nil && e.assignment.fallback == nil
	if !isUnassigned || !e.assignment.hasStatus(http.StatusServiceUnavailable) || len(s.router.lookups) > 0 {
		return false
	}
	hasCarriers := slices.ContainsFunc(s.config.Manifest.Directories, func(entry identity.DirectoryEntry) bool { return len(entry.Carriers) > 0 })
	return !s.router.hasDirectFailed || len(s.entryRelays.cells) == 0 && !hasCarriers
}
