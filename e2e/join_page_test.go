//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"testing"
)

const relayPageURL = "http://127.0.0.1:7481/"

func (h *host) openJoinPage() *browserTab {
	h.waitForOutput("curl -s "+relayPageURL, "<form")
	tab := h.openTab(relayPageURL, 360)
	tab.waitForText("Volunteer for Lirra")
	return tab
}

func (b *browserTab) submitForm(fields parameters) {
	encoded, err := json.Marshal(fields)
	requireSuccess(b.t, err)
	b.evaluateScript(fmt.Sprintf("for (const [name, value] of Object.entries(%s)) document.forms[0][name].value = value; document.forms[0].requestSubmit()", encoded))
}

// clickButton sends the click that is number clickCount in a quick series.
func (b *browserTab) clickButton(clickCount int) {
	b.evaluateScript(fmt.Sprintf("document.querySelector('button').dispatchEvent(new MouseEvent('click', {detail: %d}))", clickCount))
}

func TestVolunteerJoinsInTheBrowser(t *testing.T) {
	skipWithoutPrograms(t, "chromium")
	d := newDeployment(newTopology(t), "eu")
	volunteer := d.addPublicHost().host
	volunteer.writeFile("xdg-open", "#!/bin/sh\necho \"$1\" >>opened\n")
	const commandLine = "env PATH=$HOME:$PATH lirra volunteer"
	volunteer.runScript("chmod +x xdg-open")
	relay := volunteer.startProcess(commandLine)
	volunteer.waitForOutput("cat opened", relayPageURL)
	tab := volunteer.openJoinPage()
	requireText(t, volunteer.runScript("lirra status"), "waiting for the operator's link")

	for _, header := range []string{"Origin: https://example.org", "Sec-Fetch-Site: cross-site", "Host: example.org"} {
		requireText(t, volunteer.runScript("curl -s -w '%%{http_code}' -H '%s' -d 'link=%s&rate=1Mbit&data-cap=1GB&period=daily' %sjoin", header, d.getNetworkString(), relayPageURL), "403")
	}
	tab.submitForm(parameters{"link": d.operator.runScript("lirra network invite user"), "rate": "<b>2</b>"})
	tab.waitForText("Link: .* the invitation was given instead Upload rate: ")
	if rate := tab.evaluateScript("document.forms[0].rate.value"); rate != "<b>2</b>" {
		t.Errorf("the refused form has the rate %q, expected the typed text", rate)
	}
	tab.submitForm(parameters{"link": "https://example.org/join#" + d.getNetworkString() + "?utm_source=mail\n", "rate": "1,5 mbps", "data-cap": "3 GB", "period": "daily"})
	tab.waitForText(`no demand .* Pause .* of 3 GB used.* Rate limit 1.5 Mbit/s`)

	tab.clickButton(1)
	tab.waitForText("paused Resume")
	tab.clickButton(2)
	tab.evaluateScript("document.querySelector('a').click()")
	tab.waitForText("Relay settings")
	if period := tab.evaluateScript("document.forms[0].period.value"); period != "daily" {
		t.Errorf("the settings show the period %q, expected daily", period)
	}
	tab.submitForm(parameters{"link": newLocalHost(t).runScript("lirra network init >/dev/null; lirra network add-directory d --address 192.0.2.1:1 --key $(lirra directory key) >/dev/null; lirra network show --string")})
	tab.waitForText("Relay settings .* network")
	tab.submitForm(parameters{"link": "", "rate": "4 Mbit"})
	tab.waitForText(`paused Resume .* of 3 GB used.* Rate limit 4 Mbit/s`)

	// A second start opens the page of the first, and a later one needs no form.
	volunteer.runScript("rm opened; %s; grep %s opened", commandLine, relayPageURL)
	relay.stopGracefully()
	volunteer.startProcess(commandLine)
	tab.waitForText(`no demand .* Pause .* of 3 GB used.* Rate limit 4 Mbit/s`)
}

func TestStatusPageNamesBrokenFlow(t *testing.T) {
	skipWithoutPrograms(t, "chromium")
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	user := d.addPublicHost().host
	sender := d.startSender(user, "")
	tab, flow := user.openTab("http://127.0.0.1:7480/", 360), d.openEndlessFlow(user)
	_, err := io.CopyN(io.Discard, flow, 1_000_000)
	requireSuccess(t, err)
	d.gateways[0].runScript("ip link set wan down")
	_, _ = io.Copy(io.Discard, flow)
	tab.waitForText(fmt.Sprintf(`not connected .* Wait: .* Broken flows .* %s [\d.]+ MB down, \d+ B up .* Try again`, d.origin.ip))
	requireText(t, user.runScript("lirra status"), d.origin.ip.String(), "Advice")
	sender.stopGracefully()
	user.requireFailure(fmt.Sprintf("grep -rF %s *.log .config", d.origin.ip), "exit status 1")

	d.operator.runScript("lirra network revoke %s", user.namespace)
	d.publishManifest()
	user.startProcess("%s", sender.command.Args[len(sender.command.Args)-1][len("exec "):])
	tab.waitForText("not connected .* Ask the operator for a new invitation")
}
