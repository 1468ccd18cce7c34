package autostart

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/kardianos/service"
)

const (
	unitFormat = `[Unit]
Description=Lirra %s
StartLimitIntervalSec=0

[Service]
ExecStart=%s %s --config %s --state-dir %s
Restart=on-failure
RestartSec=2
%s
[Install]
WantedBy=%s
`
	// sandboxFormat runs a system-wide service as a user whose only privilege is to bind ports below 1024.
	sandboxFormat = `DynamicUser=yes
AmbientCapabilities=CAP_NET_BIND_SERVICE
CapabilityBoundingSet=CAP_NET_BIND_SERVICE
ProtectHome=yes
StateDirectory=%s
StateDirectoryMode=0700
LoadCredential=lirra.toml:%s
`
	// tunSandboxFormat keeps user 0, from which alone systemd-resolved accepts settings.
	// In Service.Run only SIGINT unblocks the traffic, so a stop does, and a restart does not.
	tunSandboxFormat = `KillSignal=SIGINT
RestartKillSignal=SIGTERM
CapabilityBoundingSet=CAP_NET_ADMIN CAP_NET_BIND_SERVICE
NoNewPrivileges=yes
ProtectSystem=strict
ProtectHome=yes
StateDirectory=%s
StateDirectoryMode=0700
`
)

var argumentEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "%", "%%", "$", "$$", "\n", `\n`)

func quoteArgument(text string) string { return `"` + argumentEscaper.Replace(text) + `"` }

// buildSystemdUnit replaces the library's unit, which has no sandbox and restarts only after two minutes.
func (s Service) buildSystemdUnit() string {
	command, configPath, sandbox, target := string(s.Role), quoteArgument(s.ConfigPath), "", "multi-user.target"
	switch {
	case !s.IsSystemWide:
		target = "default.target"
	case s.UsesTUN:
		command, sandbox = "service run "+command, fmt.Sprintf(tunSandboxFormat, s.GetName())
	default:
		configPath, sandbox = "${CREDENTIALS_DIRECTORY}/lirra.toml", fmt.Sprintf(sandboxFormat, s.GetName(), s.ConfigPath)
	}
	return fmt.Sprintf(unitFormat, s.Role, quoteArgument(s.ExecutablePath), command, configPath, quoteArgument(s.StateDirectory), sandbox, target)
}

func usesSystemd() bool { return service.Platform() == "linux-systemd" }

func (s Service) getUnitName() string { return s.GetName() + ".service" }

func (s Service) getUnitPath() (string, error) {
	if s.IsSystemWide {
		return "/etc/systemd/system/" + s.getUnitName(), nil
	}
	homeDirectory, err := os.UserHomeDir()
	return filepath.Join(homeDirectory, ".config/systemd/user", s.getUnitName()), err
}

func (s Service) runSystemctl(arguments ...string) error {
	if !s.IsSystemWide {
		arguments = append(arguments, "--user")
	}
	if output, err := exec.Command("systemctl", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("systemctl %s: %w: %s", strings.Join(arguments, " "), err, strings.TrimSpace(string(output)))
	}
	return nil
}
