package operator

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	usersFileName    = "users.json"
	usersFileVersion = 1
)

// User records one invitation. Its name never leaves the operator's state directory.
type User struct {
	Name      string      `json:"name"`
	ID        wire.UserID `json:"id,string"`
	IssueTime time.Time   `json:"issue_time"`
}

type usersFile struct {
	FormatVersion int    `json:"format_version"`
	Users         []User `json:"users"`
}

// ListUsers returns all invited users, including the revoked ones.
func (n *Network) ListUsers() ([]User, error) {
	path := filepath.Join(n.directory, usersFileName)
	var file usersFile
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case file.FormatVersion != usersFileVersion:
		return nil, fmt.Errorf("%s: format_version is %d, but this release reads only %d", path, file.FormatVersion, usersFileVersion)
	default:
		return file.Users, nil
	}
}

// InviteUser records a new user and returns the invitation string, which is not stored.
func (n *Network) InviteUser(name string) (string, error) {
	users, err := n.ListUsers()
	if err = errors.Join(err, validateName(name)); err != nil {
		return "", err
	}
	manifest := n.GetManifest()
	if len(manifest.Directories) == 0 {
		return "", errors.New("an invitation needs a directory: run `lirra network add-directory` first")
	}
	if slices.ContainsFunc(users, func(user User) bool { return user.Name == name && !manifest.IsRevoked(user.ID) }) {
		return "", fmt.Errorf("user %q already has an invitation: revoke it, or select another name", name)
	}
	// Random IDs stay unique if the state directory is restored from a backup.
	var id [8]byte
	_, _ = rand.Read(id[:]) // crypto/rand.Read never fails.
	user := User{name, wire.UserID(binary.BigEndian.Uint64(id[:])), time.Now().UTC().Truncate(time.Second)}
	credential, err := identity.IssueCredential(n.rootKey, user.ID, rand.Reader)
	if err != nil {
		return "", err
	}
	content, err := json.MarshalIndent(usersFile{usersFileVersion, append(users, user)}, "", "  ")
	if err == nil {
		err = identity.WriteFileAtomically(filepath.Join(n.directory, usersFileName), content)
	}
	if err != nil {
		return "", err
	}
	return identity.Invitation{Network: manifest.GetNetwork(), Credential: credential}.Encode(), nil
}

// RevokeUser revokes the latest invitation whose name or decimal user ID is nameOrID.
func (n *Network) RevokeUser(nameOrID string) error {
	users, err := n.ListUsers()
	if err != nil {
		return err
	}
	for _, user := range slices.Backward(users) {
		if user.Name == nameOrID || strconv.FormatUint(uint64(user.ID), 10) == nameOrID {
			return n.updateManifest(func(manifest *identity.Manifest) error {
				manifest.RevokedUsers = append(manifest.RevokedUsers, user.ID)
				return nil
			})
		}
	}
	return fmt.Errorf("no user has the name or ID %q; `lirra network show` lists them", nameOrID)
}
