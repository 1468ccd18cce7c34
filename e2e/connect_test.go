//go:build linux

package e2e

import (
	"strings"
	"testing"
)

// socketOutputScript runs its argument with a Unix socket as standard output, as Node.js and systemd do.
const socketOutputScript = `
import socket, subprocess, sys
reader, writer = socket.socketpair()
subprocess.Popen(sys.argv[1], shell=True, stdout=writer)
writer.close()
print(reader.makefile().read())
`

func TestConnectLeavesWhatItInherits(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.startTunnel("")
	t.Run("output socket", func(t *testing.T) {
		d.user.writeFile("run.py", socketOutputScript)
		output := d.user.runScript(`python3 run.py "for run in 1 2; do printf 'GET / HTTP/1.0\r\n\r\n' | lirra connect %s 80; done"`, d.origin.ip)
		if count := strings.Count(output, "Hello"); count != 2 {
			t.Errorf("%d responses, expected 2:\n%s", count, output)
		}
	})
	// sftp starts ssh with SIGINT ignored, and Ctrl-C reaches the whole process group.
	t.Run("ignored interrupt", func(t *testing.T) {
		output := d.user.runScript(`trap '' INT PIPE; mkfifo input; : >output
			lirra connect %s 80 <input >output & exec 3>input
			printf 'GET / HTTP/1.1\r\nHost: a\r\n\r\n' >&3
			until grep -q Hello output; do sleep 0.1; done
			kill -INT $!; sleep 0.5
			printf 'GET / HTTP/1.0\r\n\r\n' >&3 || true
			exec 3>&-; wait; cat output`, d.origin.ip)
		if count := strings.Count(output, "Hello"); count != 2 {
			t.Errorf("%d responses, expected 2:\n%s", count, output)
		}
	})
}
