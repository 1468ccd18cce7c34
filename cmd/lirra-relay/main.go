// Lirra-relay is lirra with only the commands of a volunteer, for routers. It is installed under the name lirra.
package main

import (
	"os"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/relayapp"
)

// version is set by deploy/build-release.sh.
var version string

func main() { os.Exit(cmdline.Run(version, relayapp.Features)) }
