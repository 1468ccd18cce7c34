package localnet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// FindExecutable returns the lirra program in the directory of the running
// program. If there is none, as under `go run` and `go test`, it builds one into
// buildDirectory from the module that contains the working directory.
func FindExecutable(ctx context.Context, buildDirectory string) (string, error) {
	if running, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(running), "lirra")); err == nil {
			return path, nil
		}
	}
	buildDirectory, err := filepath.Abs(buildDirectory)
	if err != nil {
		return "", err
	}
	build := exec.CommandContext(ctx, "go", "build", "-o", buildDirectory+string(filepath.Separator), "lirra.example/lirra/cmd/lirra")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("lirra is not in this program's directory, and building it failed: %w\n%s", err, output)
	}
	return exec.LookPath(filepath.Join(buildDirectory, "lirra"))
}
