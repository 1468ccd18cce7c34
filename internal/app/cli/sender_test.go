package cli

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/sender/client/clienttest"
)

func executeArguments(arguments ...string) error {
	root := cmdline.NewRootCommand(BuildFeatures(nil))
	root.SetArgs(arguments)
	return root.Execute()
}

func TestUnusableSenderSettingsAreUsageErrors(t *testing.T) {
	defer func(arguments []string) { os.Args = arguments }(os.Args)
	for _, setting := range []string{"--invitation=lirra-invitation-2-a", "--listen=0.0.0.0:0", "--username=u", "--route=a=eu,a=us", "--forward=0.0.0.0:1=h:1"} {
		os.Args = []string{"lirra", "sender", "--state-dir", t.TempDir(), "--admin=127.0.0.1:0", setting}
		if status := cmdline.Run("", BuildFeatures(nil)); status != 2 {
			t.Errorf("%s gave the exit status %d, expected 2", setting, status)
		}
	}
}

func TestConnectLeavesTheConfiguredPortToTheSender(t *testing.T) {
	socket := clienttest.RequireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(clienttest.LoopbackAddress)))
	defer socket.Close()
	t.Setenv("LIRRA_UDP_LISTEN", socket.LocalAddr().String())
	err := executeArguments("connect", "--invitation", clienttest.StartNetwork(t), "--state-dir", t.TempDir(), "unknown.test:80")
	if !strings.Contains(fmt.Sprint(err), "name not resolved") {
		t.Errorf("the error is %v, expected the gateway's refusal", err)
	}
}

func TestStateDirectoryOnTheCommandLineOverridesAConfiguredAdminAddress(t *testing.T) {
	t.Setenv("LIRRA_ADMIN", clienttest.StartOrigin(t, clienttest.ResetAfterFirstByte).String())
	directory := t.TempDir()
	if err := executeArguments("relay", "pause", "--state-dir", directory); !strings.Contains(fmt.Sprint(err), directory) {
		t.Errorf("the error is %v, expected one about %s", err, directory)
	}
}
