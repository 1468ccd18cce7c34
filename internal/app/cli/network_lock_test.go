package cli

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

func getOperatorPath(name string) string { return filepath.Join(os.Getenv("HOME"), "network", name) }

// lockCheckingStream is the other end of a pipe, which needs the operator's lock for each read and write.
type lockCheckingStream struct {
	t     *testing.T
	input io.Reader
}

func (s lockCheckingStream) checkLock() {
	lock := flock.New(getOperatorPath(identity.OperatorLockFileName))
	defer lock.Close()
	if !identitytest.RequireValue(lock.TryLock()) {
		s.t.Error("the command holds the lock while it uses a standard stream")
	}
}

func (s lockCheckingStream) Read(buffer []byte) (int, error) {
	s.checkLock()
	return s.input.Read(buffer)
}

func (s lockCheckingStream) Write(buffer []byte) (int, error) {
	s.checkLock()
	return len(buffer), nil
}

func TestCommandsHoldNoLockDuringInputAndOutput(t *testing.T) {
	initializeNetwork(t)
	for _, arguments := range [][]string{
		{"invite", "--from-file", "-"}, {"revoke", "--from-file", "-"}, {"revoke", "example.com"}, {"deny", "--from-file", "-"},
		{"show"}, {"rotate-root"}, {"pull", "--manifest", getOperatorPath(identity.ManifestFileName)},
	} {
		t.Run(arguments[0], func(t *testing.T) {
			root, stream := cmdline.NewRootCommand(BuildFeatures(nil)), lockCheckingStream{t, strings.NewReader("example.com\n")}
			root.SetArgs(append([]string{"network"}, arguments...))
			root.SetIn(stream)
			root.SetOut(stream)
			root.SetErr(stream)
			if err := root.Execute(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNodeStoresItsManifestBesideAStrayLockFile(t *testing.T) {
	initializeNetwork(t)
	path := filepath.Join("d", identity.ManifestFileName)
	identitytest.RequireValue(0, os.WriteFile(path, identitytest.RequireValue(os.ReadFile(getOperatorPath(identity.ManifestFileName))), 0o600))
	expectOutput(t, "lirra-network-", "", "show", "--string", "--state-dir", "d")
	expectOutput(t, "policy.key", "", "deny", "6667", "--state-dir", "d")
	if err := identitytest.RequireValue(identity.OpenManifestStore(path, nil)).Flush(); err != nil {
		t.Error(err)
	}
}

func TestConcurrentJobsOfOneStateDirectoryAllPublish(t *testing.T) {
	initializeNetwork(t)
	store := identitytest.RequireValue(identity.OpenManifestStore("", nil))
	identitytest.RequireValue(0, store.Update(identitytest.RequireValue(os.ReadFile(getOperatorPath(identity.ManifestFileName)))))
	server := identitytest.RequireValue(directory.Listen(directory.Config{
		Key: identitytest.RequireValue(lifecycle.LoadOrCreateKey("d")), Store: store, Address: netip.MustParseAddrPort("127.0.0.1:0"),
	}))
	var tasks, jobs sync.WaitGroup
	tasks.Go(func() { identitytest.RequireValue(0, server.Run(t.Context())) })
	t.Cleanup(tasks.Wait)
	expectOutput(t, "Signed", "", "update-directory", "d", "--address", server.GetAddress().String())
	for job := range 4 {
		jobs.Go(func() {
			for index := range 10 {
				expectOutput(t, "Signed", "", "deny", fmt.Sprint(100*job+index))
				// A starved directory may refuse the handshake.
				if output := runCommand("", "network", "publish"); strings.Contains(output, "serial") || strings.Contains(output, "pull") {
					t.Errorf("publish reported a conflict: %s", output)
				}
			}
		})
	}
	if jobs.Wait(); len(store.Get().Policy.DeniedPorts) == 0 {
		t.Error("no job has published its change")
	}
}
