//go:build linux

package e2e

import (
	"io"
	"net"
	"testing"
	"time"
)

// A full receive window delays a FIN in the same way.
func TestTUNRepeatsALostFIN(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.startTunnel("")
	application, origin := d.connectToListener(d.user, nil)
	d.user.runScript("nft 'table ip loss { chain rules { type filter hook output priority 0; ip daddr 100.108.105.114 tcp flags fin drop; }; }'")
	requireSuccess(t, application.(*net.TCPConn).CloseWrite())
	_, err := io.ReadAll(origin)
	requireSuccess(t, err)
	requireSuccess(t, origin.Close())
	d.user.runScript("sleep 6; nft delete table ip loss")
	requireSuccess(t, application.SetReadDeadline(time.Now().Add(stepTimeout)))
	_, err = io.ReadAll(application)
	requireSuccess(t, err)
}
