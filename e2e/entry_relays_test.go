//go:build linux

package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// inviteOnline invites a user from a host that reaches the directories, which the operator's own does not.
func (d *deployment) inviteOnline(name, flags string) string {
	return d.addPublicHost().runScript("lirra network invite %s --state-dir %s/.config/lirra/network %s", name, d.operator.homeDirectory, flags)
}

func TestFirstStartThroughTheRelaysOfAnInvitation(t *testing.T) {
	t.Parallel()
	for _, blocksUDP := range []bool{false, true} {
		t.Run(fmt.Sprint("blocksUDP=", blocksUDP), func(t *testing.T) {
			d := newDeployment(newTopology(t), "eu", "eu")
			exiting := d.addPublicHost()
			d.startRelays(exiting.host)
			d.startPublicRelays(4)
			user, invitation := d.addPrivateHost(coneNAT), d.inviteOnline("user", "")
			requireText(t, invitation, "lirra-relays-1-")
			exiting.filterWAN("drop", "drop")
			if d.blockOperator(user); blocksUDP {
				user.blockUDP()
			}
			sender := user.startProcess("lirra sender --invitation %s", invitation)
			d.waitForService(user, "the first start")
			requireText(t, sender.readLog(), "a carrier has reached a directory")
		})
	}
}

func TestFriendsRelaysStartABlockedUser(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(3)
	friend, user := d.addPrivateHost(coneNAT), d.addPrivateHost(coneNAT)
	friend.requireFailure("lirra sender relays", "set --invitation")
	friendInvitation := d.inviteOnline("friend", "")
	requireText(t, friend.runScript("lirra sender relays --invitation %s", friendInvitation), "lirra-relays-1-")

	d.blockOperator(friend)
	friend.startProcess("lirra sender --invitation %s", friendInvitation)
	d.waitForService(friend, "the friend's start")
	friend.waitForOutput("lirra sender relays", "lirra-relays-1-")
	relays, invitation := friend.runScript("lirra sender relays"), d.inviteOnline("user", "--entry-relays=false")
	if strings.Contains(invitation, "lirra-relays-") {
		t.Errorf("--entry-relays=false gave %q", invitation)
	}
	d.blockOperator(user)
	user.requireFailure("lirra sender --invitation "+relays, "append it")
	user.startProcess("lirra sender --invitation '%s %s'", invitation, relays)
	d.waitForService(user, "the first start with the friend's relays")
}

func TestScannedInvitationConnects(t *testing.T) {
	skipWithoutPrograms(t, "zbarimg")
	d := newDeployment(newTopology(t), "eu")
	d.addDirectory()
	d.addDirectory()
	d.startPublicRelays(8)
	d.operator.writeFile("invitation", d.inviteOnline("user", ""))
	d.operator.runScript("lirra qr --png <invitation >code.png")
	d.operator.requireFailure("head -c 100 invitation | lirra qr", "truncated")
	scanned, user := d.operator.runScript("zbarimg --quiet --raw --nodbus code.png"), d.addPrivateHost(coneNAT)
	if !strings.EqualFold(scanned, strings.TrimSpace(d.operator.readFile("invitation"))) {
		t.Fatalf("the code holds %q", scanned)
	}
	t.Logf("the invitation has %d characters, and its code %s lines", len(scanned), d.operator.runScript("lirra qr <invitation | wc -l"))
	d.blockOperator(user)
	user.startProcess("lirra sender --invitation %s", scanned)
	d.waitForService(user, "the first start")
}
