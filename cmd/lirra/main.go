// Lirra runs the nodes of a Lirra network and the commands that manage them.
package main

import (
	"os"

	"lirra.example/lirra/internal/app/cli"
)

// version is set by deploy/build-release.sh.
var version string

func main() { os.Exit(cli.Run(version)) }
