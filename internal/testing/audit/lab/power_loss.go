//go:build linux

package lab

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/testing/audit"
)

// planPowerLossPhase moves the state of nodes of each role to disk images. Each power loss follows a new policy by recoveryDelay.
func (l *lab) planPowerLossPhase() step {
	directories, gateways := l.listNodes(audit.RoleDirectory), l.listNodes(audit.RoleGateway)
	relays, senders := l.listNodes(audit.RoleRelay)[:relayCount/3], l.listNodes(audit.RoleSender)[:1]
	var steps []step
	for _, nodes := range [][]*node{directories, relays, senders, gateways[:1], gateways[1:]} {
		moveState := func(context.Context) error { return applyToNodes(nodes, (*node).moveStateToImage) }
		steps = append(steps, l.planFaultDuring(audit.ActionKill, combineSerial(recoveryDelay, moveState), nodes...))
	}
	for _, powerLoss := range []step{
		l.planActiveGatewayFault(audit.ActionPowerLoss, longFault), l.planFault(audit.ActionPowerLoss, shortFault, directories...),
		l.planFault(audit.ActionPowerLoss, shortFault, relays...), l.planFault(audit.ActionPowerLoss, shortFault, senders...),
	} {
		steps = append(steps, combineSerial(recoveryDelay, l.revokeOtherUser, powerLoss))
	}
	return combineSerial(shortFault, append(steps, planDelay(0))...)
}

func (n *node) getMountPoint() string { return n.getStateDirectory() + ".disk" }

// moveStateToImage replaces the state directory with a link into a new ext4 image.
func (n *node) moveStateToImage() error {
	_, err := runCommand("sh", "-ec", `mkfs.ext4 -q "$2.img" 32M; mkdir "$2"; mount -o loop "$2.img" "$2"
		mv "$1" "$2/state"; ln -sr "$2/state" "$1"; sync -f "$2"`, "sh", n.getStateDirectory(), n.getMountPoint())
	return err
}

// interruptPower partitions nodes during their power loss, so that no peer sees their connections close.
func (l *lab) interruptPower(ctx context.Context, inner step, nodes []*node) error {
	cutPower := func(context.Context) error { return applyToNodes(nodes, (*node).cutPower) }
	if err := l.filterPackets(ctx, &audit.Fault{Action: audit.ActionPartition}, combineSerial(0, cutPower, inner), nodes); err != nil {
		return err
	}
	return startLirraNodes(ctx, nodes)
}

// cutPower kills the process and discards its unsynced writes. It fails if that changes a key, the manifest or the policy.
func (n *node) cutPower() error {
	if err := n.killProcess(); err != nil {
		return err
	}
	expected, err := n.hashDurableFiles()
	if err = errors.Join(err, n.discardUnsyncedWrites()); err != nil {
		return err
	}
	actual, err := n.hashDurableFiles()
	if err == nil && actual != expected {
		err = fmt.Errorf("after a power loss, %s has the files\n%sexpected\n%s", n.getName(), actual, expected)
	}
	return err
}

func (n *node) hashDurableFiles() (string, error) {
	return runCommand("sh", "-ec", `cd "$1"; sha256sum manifest.json $(ls | grep -E '\.key$|^policy\.json$')`, "sh", n.getStateDirectory())
}

func (n *node) discardUnsyncedWrites() error {
	// These are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
	const shutdownRequest, noLogFlush = 0x8004587d, 2
	root, err := os.Open(n.getMountPoint())
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, noLogFlush), root.Close()); err != nil {
		return err
	}
	// The mount namespaces of other nodes keep the stopped file system alive, so the new mount needs a copy of its image.
	_, err = runCommand("sh", "-ec", `umount "$1"; cp "$1.img" "$1.copy"; mv "$1.copy" "$1.img"; mount -o loop "$1.img" "$1"`, "sh", n.getMountPoint())
	return err
}
