package discovery_test

import (
	"io"
	"net"
	"net/netip"
	"os"
	"testing"

	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity/identitytest"
)

// startLateProxy returns the address of a proxy to target that never answers its first connection.
func startLateProxy(t *testing.T, target netip.AddrPort) netip.AddrPort {
	listener := identitytest.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { requireSuccess(t, listener.Close()) })
	go func() {
		for isFirst := true; ; isFirst = false {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			defer client.Close()
			if server, err := net.Dial("tcp", target.String()); err == nil {
				defer server.Close()
				if !isFirst {
					go func() { _, _ = io.Copy(server, client) }()
					go func() { _, _ = io.Copy(client, server) }()
				}
			}
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func TestPublishUploadsToADirectoryThatAnswersLate(t *testing.T) {
	d := startDeployment(t, 3)
	unwritable, late := d.directories[0], d.directories[1]
	requireSuccess(t, unwritable.store.Flush())
	requireSuccess(t, os.RemoveAll(unwritable.stateDirectory))
	defer func() { requireSuccess(t, os.Mkdir(unwritable.stateDirectory, 0o700)) }()
	requireSuccess(t, d.root.UpdateDirectory(operator.Node{Name: late.Name, Addresses: []netip.AddrPort{startLateProxy(t, late.Addresses[0])}}))
	requireSuccess(t, d.root.publishManifest())
}
