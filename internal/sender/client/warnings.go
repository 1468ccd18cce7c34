package client

import (
	"fmt"
	"time"
)

// expiryWarningDuration is how long before its expiry an invitation is reported.
const expiryWarningDuration = 14 * 24 * time.Hour

// ListWarnings returns what the user of a sender with version should know.
func (c *Client) ListWarnings(version string) []string {
	manifest := c.store.Get()
	if manifest == nil {
		return nil
	}
	warnings := c.store.ListWarnings(manifest.SenderRelease, version)
	if manifest.FlowLogRetention > 0 {
		warnings = append(warnings, fmt.Sprintf("this network keeps a flow log: it records the addresses that you connect to for %v", manifest.FlowLogRetention))
	}
	if expiry := c.expiryTime; !expiry.IsZero() && time.Until(expiry) < expiryWarningDuration {
		verb := "expires"
		if time.Until(expiry) <= 0 {
			verb = "expired"
		}
		warnings = append(warnings, fmt.Sprintf("the invitation %s at %s; ask the operator to reissue it", verb, expiry.Format(time.RFC3339)))
	}
	return warnings
}
