package daemon

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/internal/wire"
)

const sharedSocketName = "connect.sock"

// digestSettings identifies the settings that decide which credential and gateway a flow uses.
func (c *SenderConfig) digestSettings() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q", c.Invitation, c.Routes, c.Region)))
}

// shareSession lets ConnectStreams in other processes use server's session. The caller has locked the state directory.
func (c *SenderConfig) shareSession(node lifecycle.NodeConfig, server *proxy.Server) {
	path := filepath.Join(node.StateDirectory, sharedSocketName)
	_ = os.Remove(path) // A killed sender leaves its socket.
	if listener, err := net.Listen("unix", path); err != nil {
		node.Logger.Debug("each 'lirra connect' will use its own session", "error", err)
	} else {
		server.ShareSession(listener, c.digestSettings())
	}
}

// ConnectStreams carries one flow between target and the two streams. It uses the session of the sender
// that runs in the same state directory with the same settings, or else starts a sender without local ports.
func (c *SenderConfig) ConnectStreams(ctx context.Context, node lifecycle.NodeConfig, target wire.Target, input io.Reader, output io.WriteCloser) error {
	err := proxy.RelaySharedStreams(ctx, filepath.Join(node.StateDirectory, sharedSocketName), c.digestSettings(), target, input, output)
	if !errors.Is(err, proxy.ErrNotShared) {
		return err
	}
	routes, err := sender.NormalizeRoutes(c.Routes)
	if err != nil {
		return err
	}
	// The sender needs a gateway only in the region of target.
	own := *c
	region := sender.NewRouteTable(routes).FindRegion(target.Host)
	isDirect := region == sender.DirectRegion
	if !isDirect {
		own.Routes, own.Region = nil, cmp.Or(region, c.Region)
	}
	started, err := own.startClient(ctx, node, client.Config{RetriesManifest: isDirect})
	if err != nil {
		return err
	}
	if !isDirect {
		err = started.WaitUntilConnected(ctx)
	}
	if err == nil {
		err = proxy.RelayStreams(ctx, started.Opener, target, input, output)
	}
	return errors.Join(err, started.Close())
}
