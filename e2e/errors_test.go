//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"testing"

	"lirra.example/lirra/internal/app/localnet"
)

func TestErrorsNameTheirCause(t *testing.T) {
	t.Parallel()
	local := newLocalHost(t)
	addresses, err := localnet.FindFreeAddresses(netip.MustParseAddr("127.0.0.1"), 2)
	requireSuccess(t, err)
	local.runScript(`lirra network init
		lirra network add-directory first --address %s --key $(lirra directory key)
		lirra network add-gateway second --address %s --key $(lirra gateway key)
		cp -r .config/lirra/gateway gateway-copy
		cp %s manifest.json
		head -c 100 manifest.json >truncated.json
		sed 's/"format_version":2/"format_version":3/' manifest.json >future.json
		printf '[relay]\nratee = "2Mbit"\n' >unknown.toml`, addresses[0], addresses[1], manifestPath)
	invitation := local.runScript("lirra network invite alice")
	local.environment = []string{"LIRRA_ADMIN=127.0.0.1:0", "LIRRA_UDP_LISTEN=127.0.0.1:0", "BUSY_ADDRESS=" + local.listenTCP("127.0.0.1:0").Addr().String()}
	local.startProcess("lirra directory --manifest manifest.json --listen %s", addresses[0])
	local.startProcess("lirra gateway --manifest manifest.json --loops 2 --listen %s", addresses[1])
	local.waitForOutput("LIRRA_ADMIN= lirra status --json --state-dir .config/lirra/gateway", readyField)
	secondGateway := fmt.Sprintf("lirra gateway --state-dir gateway-copy --manifest manifest.json --loops 2 --listen %s", addresses[1])

	for _, test := range [][]string{
		{"lirra sneder", "exit status 2", "Did you mean", "sender"},
		{"lirra network ad-gateway", "exit status 2", "unknown command"},
		{"lirra status proxy", "exit status 2", `invalid argument "proxy"`},
		{"lirra relay --rate 2", "exit status 2", "--rate", "unit is missing"},
		{"lirra relay --rate 1kbit", "at least 32 kbit/s"},
		{"LIRRA_DATA_CAP=lots lirra relay", "LIRRA_DATA_CAP", `"lots"`},
		{"lirra relay --config unknown.toml", "unknown.toml: relay.ratee: unknown key"},
		{"LIRRA_CONFIG=missing.toml lirra relay", "missing.toml", "no such file"},
		{"lirra relay", "exit status 1", "network string is required"},
		{"lirra relay --network " + invitation, "must start with", "lirra-network-1-"},
		{"lirra relay --admin $BUSY_ADDRESS", "--admin", "address already in use"},
		{"lirra sender", "invitation is required"},
		{"lirra sender --invitation " + invitation[:len(invitation)-20], "truncated"},
		{"lirra sender --listen $BUSY_ADDRESS --invitation " + invitation, "--listen", "address already in use"},
		{"lirra sender --route example.com", "DOMAIN=REGION"},
		{"lirra up --relays 1 --listen $BUSY_ADDRESS", "address already in use"},
		{"lirra gateway", "in use by another lirra process"},
		{secondGateway, "address already in use"},
		{"lirra gateway --state-dir new", "--manifest or --network is required"},
		{"lirra gateway --state-dir new --manifest truncated.json", "truncated.json", "decode manifest"},
		{"lirra gateway --state-dir new --manifest future.json", "format_version is 3"},
		{"lirra gateway --state-dir new --manifest manifest.json", "lirra network add-gateway", "--key lirra-node-1-"},
		{"lirra network init", "already holds a network"},
		{"lirra network invite bob --state-dir empty", "lirra network init"},
		{"lirra network add-gateway third", "exit status 2", `"address", "key"`},
		{"lirra network add-gateway third --key x --address example.com:7400", "not an IP address"},
		{"lirra network revoke mallory", `no user has the name or ID "mallory"`},
	} {
		local.requireFailure(test[0], test[1:]...)
	}
}

func TestVersionAndCompletion(t *testing.T) {
	local := newLocalHost(t)
	requireText(t, local.runScript("lirra --version"), "lirra version", "protocol")
	requireText(t, local.runScript("lirra completion bash"), "__start_lirra")
	requireText(t, local.runScript("lirra __complete relay --data"), "--data-cap-period")
}

func TestNodeSurvivesClosedLogPipe(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	volunteer := d.addPublicHost()
	reader, writer, err := os.Pipe()
	relay := &process{t: t, command: volunteer.buildCommand(t.Context(), "exec lirra relay --network "+d.getNetworkString())}
	relay.command.Stderr = writer
	requireSuccess(t, errors.Join(err, reader.Close(), relay.command.Start(), writer.Close()))
	volunteer.waitForOutput(statusScript, `"dropped_log_records"`)
	relay.stopGracefully()
}
