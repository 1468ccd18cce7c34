// Lirra runs the nodes of a Lirra network and the commands that manage them.
package main

import (
	_ "net/http/pprof" // The admin port serves its handlers.
	"os"

	"lirra.example/lirra/internal/app/cli"
	"lirra.example/lirra/internal/app/cmdline"
)

// version is set by deploy/build-release.sh.
var version string

func main() {
	cli.SelectDefaultCommand()
	os.Exit(cmdline.Run(version, cli.BuildFeatures(nil)))
}
