package client

import "lirra.example/lirra/internal/machine"

// RunWhilePaused keeps the sender from advancing until action returns.
func (c *Client) RunWhilePaused(action func()) { c.loop.Call(func(machine.Time) { action() }) }
