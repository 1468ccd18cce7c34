//go:build linux

package e2e

import (
	"path/filepath"
	"testing"
)

// compilerScript stands in for `go build`, and creates an empty program.
const compilerScript = `#!/bin/sh
while [ "$1" != -o ]; do shift; done
install -D /dev/null "$2"
`

func TestPackageVersionsFollowTheOrderOfReleases(t *testing.T) {
	local := newLocalHost(t)
	scriptPath, err := filepath.Abs("../deploy/build-release.sh")
	requireSuccess(t, err)
	local.writeFile("go", compilerScript)
	local.runScript(`chmod +x go; previous=
		for version in abc1234-dirty v1.1.0 v1.2.0-1 v1.2.0-rc1 v1.2.0-rc1-3-gabc1234 v1.2.0-rc2 v1.2.0 v1.2.0-3-gabc1234 v1.2.0-10-g0bc1234-dirty v1.2.1; do
			current=$(dpkg-deb --field "$(PATH=$PWD:$PATH VERSION=$version %s packages debian-amd64)" Version)
			dpkg --compare-versions "$previous" lt "$current" || { echo "$current is not newer than $previous"; exit 1; }
			previous=$current
		done`, scriptPath)
}
