//go:build linux

package e2e

import (
	"strconv"
	"testing"
)

func TestStatusPagesOnAPhone(t *testing.T) {
	skipWithoutPrograms(t, "chromium")
	const screenWidth, clickScript = 360, "document.querySelector('button').click()"
	d := newDeployment(newTopology(t), "eu")
	volunteer, user := d.addPublicHost().host, d.addPublicHost().host
	volunteer.environment = []string{"LIRRA_DATA_CAP=50MB"}
	d.startRelays(volunteer)
	sender := d.startSender(user, "")
	relayTab, senderTab := volunteer.openTab("http://127.0.0.1:7481/", screenWidth), user.openTab("http://localhost:7480/", screenWidth)
	senderTab.waitForText(`sender connected .* Relay window for gateway-0 .* [0-9a-f]{8} (idle|active)`)
	requireSuccess(t, d.downloadPayload(user, "2MB"))
	relayTab.waitForText(`relaying Pause .* Mbit/s .* [45][.\d]* MB of 50 MB used`)
	senderTab.waitForText(`Mbit/s .* 1 opened, 0 refused, 0 broken`)
	for _, tab := range []*browserTab{relayTab, senderTab} {
		if width := tab.evaluateScript("document.documentElement.scrollWidth"); width != strconv.Itoa(screenWidth) {
			t.Errorf("the page is %s pixels wide, expected %d", width, screenWidth)
		}
	}

	relayTab.evaluateScript(clickScript)
	relayTab.waitForText("paused Resume")
	senderTab.waitForText("not connected no relay")
	relayTab.evaluateScript(clickScript)
	senderTab.waitForText("sender connected")
	sender.stopGracefully()
	senderTab.waitForText("no answer")
}
