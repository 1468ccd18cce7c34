package sender

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

// restartState lets a session continue with the gateway's next process (docs/gateway-restarts.md).
type restartState struct {
	secret handshake.RestartSecret
	// generation is that of the last notice, so that no replay brings back earlier keys.
	generation uint64
}

// handleRestartNotice reports whether notice is new and authentic.
func (c *gatewayConnection) handleRestartNotice(now machine.Time, notice []byte) bool {
	keys, generation := c.restart.secret.OpenNotice(notice, c.restart.generation)
	defer keys.Erase()
	if generation == 0 || c.session.GetCloseReason() != wire.ReasonNone {
		return false
	}
	c.sender.config.Logger.Info("gateway restarted", "gateway", c.gateway.Name)
	// The process has none of the messages that its predecessor got.
	c.restart.generation, c.announcement, c.isDraining = generation, announcement{session: c.session, serial: c.announcement.serial}, false
	c.window.HandleRestart(now)
	c.session.HandleRestart(now, keys.Cipher.NewSecret(keys.Send), keys.Cipher.NewSecret(keys.Receive))
	c.requestOpenCredits(now)
	return true
}

func (c *gatewayConnection) awaitsRestart(now machine.Time) bool {
	return c.session != nil && c.session.AwaitsRestart(now)
}
