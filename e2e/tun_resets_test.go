//go:build linux

package e2e

import (
	"errors"
	"net"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// dropResetsScript drops the resets of the sender's own sockets.
const dropResetsScript = "nft 'table ip loss { chain rules { type filter hook output priority 0; ip daddr 100.108.105.114 tcp flags rst drop; }; }'"

// connectToListener returns both ends of a connection without keepalives from h to a new port of the origin.
func (d *tunDeployment) connectToListener(h publicHost, source net.Addr) (application net.Conn, origin *net.TCPConn) {
	listener := d.origin.listenTCP(d.origin.getAddress(0).String())
	requireSuccess(d.t, h.callInNamespace(func() (err error) {
		application, err = (&net.Dialer{Timeout: stepTimeout, LocalAddr: source, KeepAlive: -1}).Dial("tcp", listener.Addr().String())
		return err
	}))
	accepted, err := listener.Accept()
	requireSuccess(d.t, err)
	d.t.Cleanup(func() { _, _ = application.Close(), accepted.Close() })
	return application, accepted.(*net.TCPConn)
}

func TestTUNRepeatsALostReset(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ scriptBefore, scriptAfter string }{
		"dropped":                      {dropResetsScript, "true"},
		"dropped and sender killed":    {dropResetsScript, "kill -KILL $sender"},
		"supervisor killed":            {"kill -KILL $(pgrep -P $sender)", "true"},
		"supervisor paused":            {dropResetsScript + "; kill -STOP $(pgrep -P $sender)", "sleep 6; kill -CONT $(pgrep -P $sender)"},
		"supervisor paused and killed": {"kill -STOP $(pgrep -P $sender)", "sleep 6; kill -KILL $(pgrep -P $sender)"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTUNDeployment(t, "eu")
			container, sender := d.addContainers(1)[0], d.startTunnel("")
			var applications []net.Conn
			var origins []*net.TCPConn
			for _, h := range slices.Repeat([]publicHost{d.user, container}, 20) {
				application, origin := d.connectToListener(h, nil)
				applications, origins = append(applications, application), append(origins, origin)
			}
			d.user.runScript("sender=%d; %s", sender.command.Process.Pid, test.scriptBefore)
			for _, origin := range origins {
				_, _ = origin.SetLinger(0), origin.Close()
			}
			d.user.runScript("sender=%d; %s", sender.command.Process.Pid, test.scriptAfter)
			for index := 0; index < len(applications) && !t.Failed(); index++ {
				requireReadError(t, applications[index:index+1], syscall.ECONNRESET)
			}
		})
	}
}

func TestTUNStopEndsPendingConnects(t *testing.T) {
	const connectCount, retransmissionTimeout = 200, time.Second
	d := newTUNDeployment(t, "eu")
	checkLeaks, sender := d.startLeakCapture(), d.startTunnel("")
	// The filter hides the SYNs from the sender, as the time after its stack has stopped does.
	d.user.runScript("nft 'table ip loss { chain rules { type filter hook postrouting priority 0; oifname lirra0 tcp dport 80 drop; }; }'")
	results := make(chan error, connectCount)
	for range connectCount {
		go func() {
			_, err := d.user.dialAddress(t.Context(), "tcp", d.origin.getAddress(80).String())
			results <- err
		}()
		// The offsets make a retransmission coincide with each step of the stop.
		time.Sleep(retransmissionTimeout / connectCount)
	}
	d.user.waitForOutput("ss -Htn state syn-sent dport 80 | wc -l", strconv.Itoa(connectCount))
	sender.stopGracefully()
	for range connectCount {
		if err := <-results; !errors.Is(err, syscall.ECONNABORTED) {
			t.Fatalf("connect returned %v, expected %v", err, syscall.ECONNABORTED)
		}
	}
	checkLeaks(func() {})
}

func TestRestoreNetworkAbortsBoundSocketsAndContainersConnections(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	container, sender := d.addContainers(1)[0], d.startTunnel("")
	bound, _ := d.connectToListener(d.user, net.TCPAddrFromAddrPort(d.user.getAddress(0)))
	contained, _ := d.connectToListener(container, nil)
	direct, err := d.user.dialAddress(t.Context(), "tcp", d.router.listenTCP(d.user.ip.Prev().String()+":0").Addr().String())
	requireSuccess(t, err)
	defer direct.Close()
	d.user.runScript("kill -STOP %d; kill -KILL $(pgrep -P %[1]d); sleep 0.2; kill -KILL %[1]d; nft delete table inet lirra; lirra sender restore-network", sender.command.Process.Pid)
	requireReadError(t, []net.Conn{bound, contained}, syscall.ECONNRESET)
	requireSuccess(t, direct.SetDeadline(time.Now().Add(stepTimeout)))
	_, err = direct.Write([]byte{0})
	requireSuccess(t, err)
}
