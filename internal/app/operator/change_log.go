package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"lirra.example/lirra/internal/identity"
)

const (
	changeLogFileName = "changes.json"
	changeLogVersion  = 1
)

// changeLog tells Import which changes of the manifest are this state directory's own. Without it, all revocations count as such.
// It is written before the manifest, so an entry is valid only if the manifest descends from its version.
type changeLog struct {
	FormatVersion int `json:"format_version"`
	// Pulled holds the revocations that Import has added.
	Pulled identity.RevocationList `json:"pulled_revocations,omitempty"`
	// Superseded holds the state directory's own revocations that one of Pulled has widened.
	Superseded identity.RevocationList `json:"superseded_revocations,omitempty"`
	// Signed holds the revocations and rotations that were signed here, and that Import has not seen published.
	Signed []signedChange `json:"signed_changes,omitempty"`
}

type signedChange struct {
	Version     identity.Version        `json:"version"`
	Revocations identity.RevocationList `json:"revocations,omitempty"`
	IsRotation  bool                    `json:"rotation,omitempty"`
}

// removePulled removes those of revocations that have the date of a pulled one.
func (l changeLog) removePulled(revocations identity.RevocationList) identity.RevocationList {
	return slices.DeleteFunc(revocations, func(r identity.Revocation) bool { return l.Pulled.Find(r.User).IssuedBefore == r.IssuedBefore })
}

func (n *Network) loadChangeLog() (log changeLog, _ error) {
	path := n.getPath(changeLogFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return changeLog{FormatVersion: changeLogVersion}, nil
	} else if err == nil {
		err = json.Unmarshal(content, &log)
	}
	if err == nil && log.FormatVersion != changeLogVersion {
		err = fmt.Errorf("format_version is %d, but this release reads only %d", log.FormatVersion, changeLogVersion)
	}
	if err != nil {
		return changeLog{}, fmt.Errorf("read %s: %w; restore or delete it", path, err)
	}
	log.Signed = slices.DeleteFunc(log.Signed, func(change signedChange) bool { return !n.manifest.DescendsFrom(change.Version) })
	return log, nil
}

func (n *Network) storeChangeLog(log changeLog) error {
	content, err := json.Marshal(log)
	if err != nil {
		return err
	}
	return identity.WriteFileAtomically(n.getPath(changeLogFileName), content)
}

// recordChange logs the revocations and the rotation that next has and parent lacks.
func (n *Network) recordChange(parent, next *identity.Manifest) error {
	log, err := n.loadChangeLog()
	change := signedChange{
		Version: next.GetVersion(), Revocations: log.removePulled(next.ListRevocations().Subtract(parent.ListRevocations())),
		IsRotation: next.GetVersion().Epoch > parent.GetVersion().Epoch,
	}
	if err != nil || len(change.Revocations) == 0 && !change.IsRotation {
		return err
	}
	log.Signed = append(log.Signed, change)
	return n.storeChangeLog(log)
}
