package operator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"strings"

	"go.etcd.io/bbolt"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	// userDatabaseFileName holds the user list as a B+ tree, so that a command reads and writes only the users that it names.
	userDatabaseFileName = "users.db"
	// usersFileName held the whole list in earlier releases. The first change moves it into the database.
	usersFileName    = "users.json"
	usersFileVersion = 1
)

var (
	// namesBucket maps a name key and a sequence number to a User in JSON.
	namesBucket = []byte("names")
	// idsBucket maps a user ID to its name key.
	idsBucket = []byte("ids")
)

// buildNameKey ignores case, so that one search also finds similar spellings. No name has a zero byte.
func buildNameKey(name string) []byte { return append([]byte(strings.ToLower(normalizeName(name))), 0) }

func buildIDKey(id wire.UserID) []byte { return binary.BigEndian.AppendUint64(nil, uint64(id)) }

// userTable is the database during one transaction. Its buckets are nil before the first write.
type userTable struct{ names, ids *bbolt.Bucket }

// createDatabase gives an empty database its name only once it is durable: bbolt cannot open one whose first write is torn.
func createDatabase(path string) error {
	if err := os.RemoveAll(path + newSuffix); err != nil {
		return err
	}
	database, err := bbolt.Open(path+newSuffix, 0o600, nil)
	if err == nil {
		err = database.Close()
	}
	if err != nil {
		return err
	}
	return identity.RenameFileDurably(path+newSuffix, path)
}

// accessUsers runs access in one transaction, which is durable when it returns.
func (n *Network) accessUsers(isWritable bool, access func(userTable) error) (err error) {
	path := n.getPath(userDatabaseFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if !isWritable {
			return access(userTable{})
		} else if err := createDatabase(path); err != nil {
			return fmt.Errorf("create %s: %w", path, err)
		}
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // bbolt maps the file, which may be truncated.
	defer func() {
		if cause := recover(); cause != nil { // bbolt panics on a corrupt page.
			err = fmt.Errorf("%s is corrupt: %v", path, cause)
		}
	}()
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: !isWritable})
	if err != nil {
		return fmt.Errorf("open %s: %w", path, err)
	}
	defer database.Close()
	if !isWritable {
		err = database.View(func(tx *bbolt.Tx) error { return access(userTable{tx.Bucket(namesBucket), tx.Bucket(idsBucket)}) })
	} else {
		err = database.Update(func(tx *bbolt.Tx) error {
			names, namesError := tx.CreateBucketIfNotExists(namesBucket)
			ids, err := tx.CreateBucketIfNotExists(idsBucket)
			if err = cmp.Or(namesError, err); err != nil {
				return err
			}
			return access(userTable{names, ids})
		})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// appendMatches appends the users whose keys start with prefix.
func (t userTable) appendMatches(users []User, prefix []byte) ([]User, error) {
	if t.names == nil {
		return users, nil
	}
	cursor := t.names.Cursor()
	for key, value := cursor.Seek(prefix); key != nil && bytes.HasPrefix(key, prefix); key, value = cursor.Next() {
		var user User
		if err := json.Unmarshal(value, &user); err != nil {
			return nil, err
		}
		user.sequence = binary.BigEndian.Uint64(key[len(key)-8:])
		users = append(users, user)
	}
	return users, nil
}

// addUsers sets the sequence numbers of users. It inserts in key order, because bbolt splits no page before the commit.
func (t userTable) addUsers(users []User) error {
	var nameEntries, idEntries [][2][]byte
	for index := range users {
		user := &users[index]
		value, err := json.Marshal(user)
		if err == nil {
			user.sequence, err = t.names.NextSequence()
		}
		if err != nil {
			return err
		}
		nameEntries, idEntries = append(nameEntries, [2][]byte{user.buildKey(), value}), append(idEntries, [2][]byte{buildIDKey(user.ID), buildNameKey(user.Name)})
	}
	for bucket, entries := range map[*bbolt.Bucket][][2][]byte{t.names: nameEntries, t.ids: idEntries} {
		slices.SortFunc(entries, func(a, b [2][]byte) int { return bytes.Compare(a[0], b[0]) })
		for _, entry := range entries {
			if err := bucket.Put(entry[0], entry[1]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (u User) buildKey() []byte {
	return binary.BigEndian.AppendUint64(buildNameKey(u.Name), u.sequence)
}

func (n *Network) addUsers(users []User) error {
	if err := n.convertUsersFile(); err != nil {
		return err
	}
	return n.accessUsers(true, func(table userTable) error { return table.addUsers(users) })
}

// removeUsers reverses addUsers.
func (n *Network) removeUsers(users []User) error {
	return n.accessUsers(true, func(table userTable) (err error) {
		for _, user := range users {
			err = cmp.Or(err, table.names.Delete(user.buildKey()))
		}
		return err
	})
}

// loadUsers returns, oldest first, at least the invitations of names in any case, and those of the names that have one of ids.
// Without either, it returns all.
func (n *Network) loadUsers(names []string, ids []wire.UserID) (users []User, _ error) {
	unconverted, err := n.readUsersFile() // A concurrent conversion renames it only after its commit.
	if err != nil {
		return nil, err
	}
	err = n.accessUsers(false, func(table userTable) (err error) {
		var prefixes [][]byte
		for _, name := range names {
			prefixes = append(prefixes, buildNameKey(name))
		}
		for _, id := range ids {
			if table.ids != nil && table.ids.Get(buildIDKey(id)) != nil {
				prefixes = append(prefixes, table.ids.Get(buildIDKey(id)))
			}
		}
		if len(names)+len(ids) == 0 || len(unconverted) > 0 {
			prefixes = [][]byte{nil}
		}
		slices.SortFunc(prefixes, bytes.Compare)
		for _, prefix := range slices.CompactFunc(prefixes, bytes.Equal) {
			if users, err = table.appendMatches(users, prefix); err != nil {
				return err
			}
		}
		return nil
	})
	slices.SortFunc(users, func(a, b User) int { return cmp.Compare(a.sequence, b.sequence) })
	if len(unconverted) > 0 {
		isStored := map[identity.InvitationDigest]bool{}
		for _, user := range users {
			isStored[user.buildCertificate().ComputeDigest()] = true
		}
		users = append(users, slices.DeleteFunc(unconverted, func(user User) bool { return isStored[user.buildCertificate().ComputeDigest()] })...)
	}
	return users, err
}

func (n *Network) readUsersFile() ([]User, error) {
	path := n.getPath(usersFileName)
	var file struct {
		FormatVersion int    `json:"format_version"`
		Users         []User `json:"users"`
	}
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

// convertUsersFile adds the users of a users.json that the database lacks, and renames that file. It may be repeated after a crash.
func (n *Network) convertUsersFile() error {
	if !identity.HasAnyFile(n.directory, usersFileName) {
		return nil
	}
	users, err := n.ListUsers()
	if err == nil {
		err = n.accessUsers(true, func(table userTable) error {
			return table.addUsers(slices.DeleteFunc(users, func(user User) bool { return user.sequence != 0 }))
		})
	}
	if err != nil {
		return err
	}
	return identity.RenameFileDurably(n.getPath(usersFileName), n.getPath(usersFileName+oldSuffix))
}
