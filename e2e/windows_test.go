//go:build linux && !portable

package e2e

import (
	"errors"
	"io"
	"syscall"
	"testing"
	"time"
)

func TestWindowsVolunteerAndUser(t *testing.T) {
	skipWithoutPrograms(t, "chromium")
	network := newTopology(t)
	wine := installWine(network)
	program := wine.buildProgram("../cmd/lirra", "build")
	d := newDeployment(network, "eu")
	volunteer, user := d.addPublicHost().host, d.addPublicHost().host
	wine.prepareHost(volunteer)
	wine.prepareHost(user)

	// A double click starts the program without arguments.
	volunteer.startProcess("%s", program)
	tab := volunteer.openJoinPage()
	tab.submitForm(parameters{"link": d.getNetworkString(), "rate": "20 Mbit"})
	tab.waitForText("no demand .* Pause")

	user.startProcess("%s sender --invitation %s", program, d.operator.runScript("lirra network invite user"))
	user.waitForOutput(statusScript, readyField)
	requireSuccess(t, d.downloadPayload(user, "2MB"))
	user.runScript("nft 'table ip office { chain rules { type filter hook input priority filter; meta l4proto udp drop; }; }'")
	waitUntil(t, func() error { return d.downloadPayload(user, "2MB") })

	flow, err := user.dialThroughProxy(d.origin.getAddress(80).String())
	requireSuccess(t, err)
	defer flow.Close()
	requireSuccess(t, flow.SetDeadline(time.Now().Add(stepTimeout)))
	_, writeError := io.WriteString(flow, "GET /bytes/1TB HTTP/1.0\r\n\r\n")
	_, readError := flow.Read(make([]byte, 1))
	user.runScript("nft 'add rule ip office rules iifname wan drop'")
	// Without a pending byte, a flow whose last message was complete would survive the outage for over a minute.
	_, err = flow.Write([]byte{0})
	requireSuccess(t, errors.Join(writeError, readError, err))
	if _, err := io.Copy(io.Discard, flow); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the broken flow ended with %v, expected a reset", err)
	}
}

func TestWindowsEventLoop(t *testing.T) {
	network := newTopology(t)
	wine, machine := installWine(network), network.createHost()
	wine.prepareHost(machine)
	// Wine 8.0 can report a reset as EOF to its own reader, and lacks SIO_TCP_INFO (journal/windows.md).
	const skippedTests = "TestResetReachesPeer|TestStopFlushesAndReleases|TestUnacknowledgedBytesFollowThePeer"
	output := machine.runSlowScript("%s -test.short -test.v -test.skip '%s' >test.log 2>&1 || { cat test.log; exit 1; }; cat test.log", wine.buildProgram("../internal/netio", "test", "-c"), skippedTests)
	requireText(t, output, "--- PASS: TestPeerResetIsSticky")
}
