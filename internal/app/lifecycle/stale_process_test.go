package lifecycle

import (
	"errors"
	"net/netip"
	"path/filepath"
	"testing"
)

func TestProcessFileIsValidOnlyWhileItsNodeHoldsTheLock(t *testing.T) {
	directory, address := t.TempDir(), netip.MustParseAddrPort("127.0.0.1:7481")
	lock, err := LockStateDirectory(directory)
	if err := errors.Join(err, writeProcessFile(filepath.Join(directory, processFileName), NodeConfig{}, address)); err != nil {
		t.Fatal(err)
	}
	if info, err := ReadProcessInfo(directory); err != nil || info.AdminAddress != address {
		t.Errorf("ReadProcessInfo of a running node = %+v, %v", info, err)
	}
	lock.Close()
	if info, err := ReadProcessInfo(directory); err == nil {
		t.Errorf("ReadProcessInfo of a crashed node = %+v, expected an error", info)
	}
}
