package autostart

import (
	"fmt"
	"strings"
)

const (
	unitFormat = `[Unit]
Description=Lirra %s
StartLimitIntervalSec=0

[Service]
ExecStart=%s %[1]s --config %[3]s --state-dir %s
Restart=on-failure
RestartSec=2
%s
[Install]
WantedBy=%s
`
	// sandboxFormat runs a system-wide service as an unprivileged user.
	sandboxFormat = `DynamicUser=yes
ProtectHome=yes
StateDirectory=%s
StateDirectoryMode=0700
LoadCredential=lirra.toml:%s
`
	// tunSandboxFormat keeps user 0, from which alone systemd-resolved accepts settings.
	tunSandboxFormat = `CapabilityBoundingSet=CAP_NET_ADMIN
NoNewPrivileges=yes
ProtectSystem=strict
ProtectHome=yes
StateDirectory=%s
StateDirectoryMode=0700
`
)

var argumentEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "%", "%%", "$", "$$", "\n", `\n`, "{", `\x7b`)

func quoteArgument(text string) string { return `"` + argumentEscaper.Replace(text) + `"` }

// buildSystemdUnit replaces the library's unit, which has no sandbox and restarts only after two minutes.
func (s Service) buildSystemdUnit() string {
	configPath, sandbox, target := quoteArgument(s.ConfigPath), "", "multi-user.target"
	switch {
	case !s.IsSystemWide:
		target = "default.target"
	case s.UsesTUN:
		sandbox = fmt.Sprintf(tunSandboxFormat, s.GetName())
	default:
		configPath, sandbox = "${CREDENTIALS_DIRECTORY}/lirra.toml", fmt.Sprintf(sandboxFormat, s.GetName(), s.ConfigPath)
	}
	return fmt.Sprintf(unitFormat, s.Role, quoteArgument(s.ExecutablePath), configPath, quoteArgument(s.StateDirectory), sandbox, target)
}
