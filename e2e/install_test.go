//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestInstalledProgramCarriesFlows(t *testing.T) {
	repository, err := filepath.Abs("..")
	requireSuccess(t, err)
	if _, err := os.Stat(filepath.Join(repository, ".git")); err != nil || testing.Short() {
		t.Skip("installation needs a git repository and is not short")
	}
	for name, script := range map[string]string{
		"archive": `VERSION=v0.0.0 "$REPOSITORY/deploy/build-release.sh" . $PLATFORM
			sha256sum --check --ignore-missing SHA256SUMS
			tar -xzf lirra-v0.0.0-$PLATFORM.tar.gz
			install -D lirra-v0.0.0-$PLATFORM/lirra "$GOBIN/lirra"
			"$GOBIN/lirra" --version | grep v0.0.0`,
		"git": `git clone --quiet --depth 1 "file://$REPOSITORY" lirra
			(cd lirra && go install ./cmd/lirra)
			rm -rf lirra`,
	} {
		t.Run(name, func(t *testing.T) {
			local := newLocalHost(t)
			install := local.buildCommand(t.Context(), script)
			install.Env = append(os.Environ(), "REPOSITORY="+repository, "PLATFORM=linux-"+runtime.GOARCH, "GOBIN="+filepath.Join(local.homeDirectory, "bin"))
			if output, err := install.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			_, cluster := local.startCluster("bin/lirra", "--relays 2")
			requireSuccess(t, local.downloadURL(cluster.Proxy.String(), local.startOrigin("127.0.0.1:0")+"/bytes/200kB"))
		})
	}
}
