package sender

import (
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
)

// manifestRetryDelay follows each download through a session, and leaves time to verify and apply it.
const manifestRetryDelay = 2 * time.Second

// manifestUpdate downloads the manifests that gateways announce, through a session.
type manifestUpdate struct {
	// revision is the highest announced one, whose download is due at dueAt.
	revision       uint64
	dueAt, retryAt machine.Time
	isPending      bool
}

func (u *manifestUpdate) recordRevision(revision uint64, dueAt machine.Time) {
	if revision > u.revision {
		u.revision, u.dueAt = revision, dueAt
	} else if revision == u.revision {
		u.dueAt = min(u.dueAt, dueAt)
	}
}

// handleManifestRevision applies a wire.MessageManifestRevision, which all users get within seconds.
func (s *Sender) handleManifestRevision(now machine.Time, revision uint64) {
	delay := s.windowConfig.Random.Int64N(int64(discovery.GetDownloadSpread(s.config.Manifest)))
	s.manifestUpdate.recordRevision(revision, now.Add(time.Duration(delay)))
	s.host.Wake()
}

// advanceManifestUpdate returns the time of the next download. forwarder may be nil.
func (s *Sender) advanceManifestUpdate(now machine.Time, forwarder *gatewayConnection) machine.Time {
	u := &s.manifestUpdate
	if u.revision <= s.config.Manifest.GetRevision() || u.isPending || forwarder == nil || s.config.HandleManifest == nil {
		return machine.Never
	}
	if startAt := max(u.dueAt, u.retryAt); now < startAt && !forwarder.isDraining || now < u.retryAt {
		return startAt
	}
	requestedRevision := u.revision
	u.isPending = true
	forwarder.forwardRequest(now, discovery.RequestManifest, []byte(s.config.Manifest.ComputeDigest()), func(now machine.Time, content []byte, err error) {
		if u.isPending, u.retryAt = false, now.Add(s.addJitter(manifestRetryDelay)); err != nil {
			return
		}
		if u.revision == requestedRevision {
			u.revision = 0 // The sender may refuse this manifest, so only another announcement repeats the download.
		}
		s.config.HandleManifest(content)
	})
	return machine.Never
}
