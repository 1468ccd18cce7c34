//go:build linux

package lab

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"lirra.example/lirra/internal/testing/audit"
)

// nginxConfig keeps the default timeouts, so nginx closes a connection to which it cannot write for 60 s.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; events {}
http { access_log off; server { listen 80; root .; } }`

// runNginxPhase runs slow downloads from a real nginx for longer than its send timeout. Each must still be intact and open, or complete.
func (l *lab) runNginxPhase(ctx context.Context) error {
	const downloadCount, fileSize = 16, 12_000_000
	directory, content := filepath.Join(l.OutputDirectory, "state", "nginx"), make([]byte, fileSize)
	_, _ = rand.Read(content) // crypto/rand.Read never fails.
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, "file"), content, 0o600),
		os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(nginxConfig), 0o600)); err != nil {
		return err
	}
	server, err := l.listNodes(audit.RoleOrigin)[0].spawnProcess("nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	if err != nil {
		return err
	}
	sender := l.listNodes(audit.RoleSender)[0]
	downloads := slices.Repeat([]step{func(ctx context.Context) error { return sender.downloadWithCurl(ctx, content) }}, downloadCount)
	err = combineSerial(recoveryDelay, sender.stopLoad, combineParallel(downloads...),
		func(context.Context) error { return sender.startLoad() }, planDelay(0))(ctx)
	return errors.Join(err, stopProcess(server, syscall.SIGTERM))
}

func (n *node) downloadWithCurl(ctx context.Context, expected []byte) error {
	const timeoutExitCode, minByteCount = 28, 100_000
	arguments := []string{"netns", "exec", n.getNamespace(), "curl", "-fsS", "--limit-rate", "100k", "--max-time", "100"}
	if !n.lab.UsesTUN {
		arguments = append(arguments, "--socks5", n.lab.hosts.GetAddress(n.role, n.index).String())
	}
	command := exec.CommandContext(ctx, "ip", append(arguments, fmt.Sprintf("http://%v/file", n.lab.hosts[audit.RoleOrigin][0]))...)
	command.Env = nodeEnvironment
	received, err := command.Output()
	if err != nil && command.ProcessState.ExitCode() != timeoutExitCode {
		return fmt.Errorf("a download from nginx ended after %d bytes: curl: %w", len(received), err)
	}
	if len(received) < minByteCount || !bytes.HasPrefix(expected, received) {
		return fmt.Errorf("a download from nginx has %d bytes, expected a prefix of the file with at least %d", len(received), minByteCount)
	}
	return nil
}
