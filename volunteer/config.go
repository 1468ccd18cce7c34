package volunteer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/logqueue"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/relay/usage"
	"lirra.example/lirra/internal/wire"
)

// MinRateBytesPerSecond is the lowest rate limit, 32 kbit/s. Below it heartbeats
// would take most of the rate.
const MinRateBytesPerSecond = int64(32 * wire.Kbit)

// NoDataCap is the Config.DataCapBytes that removes the data cap that an earlier Start has stored.
const NoDataCap int64 = math.MaxInt64

// Period is the calendar interval after which a data cap resets.
type Period = usage.Period

// The periods. Both start at local midnight, PeriodMonthly on the first of the month.
const (
	PeriodMonthly = usage.Monthly
	PeriodDaily   = usage.Daily
)

// ParsePeriod accepts "daily", "day", "monthly" and "month" in any case.
func ParsePeriod(text string) (Period, error) { return usage.ParsePeriod(text) }

// Config configures a Relay.
type Config struct {
	// Network is the operator's network string. It may be empty after
	// a successful Start with the same StateDirectory.
	Network string
	// StateDirectory holds the relay's key, the manifest and the usage count. It
	// is created if necessary, and only one Relay at a time can use it.
	StateDirectory string
	// ListenAddress is the UDP and TCP address. The zero value selects a free port on all interfaces.
	ListenAddress netip.AddrPort
	// RateBytesPerSecond limits all sent bytes, IP and UDP headers included. With
	// zero the gateway measures the uplink and paces the relay.
	RateBytesPerSecond int64
	// DataCapBytes limits the sent plus received bytes per DataCapPeriod. Zero keeps the cap and
	// period of the previous Start, and means no cap if that had none. NoDataCap removes a stored cap.
	DataCapBytes  int64
	DataCapPeriod Period
	// MaxSenderCount limits the simultaneous users. Zero derives a limit from the rate.
	MaxSenderCount int
	// EnablePortMapping lets a relay behind NAT ask the router to map its port, which makes
	// it reachable for users behind symmetric NAT. `lirra relay` turns it on. Here it is off by
	// default, because an application should change the router's configuration only with
	// the owner's consent (journal/reachability.md).
	EnablePortMapping bool
	// Version is reported to the operator, and compared with the releases that the
	// operator announces. The default is this module's version in the running program.
	Version string
	// InheritedSettings selects the fields that keep the values of the previous Start, if there was one.
	// A DataCapBytes of zero does so without it.
	InheritedSettings Settings
	// StartPaused delays the registration until Resume.
	StartPaused bool
	// Logger may be nil.
	Logger *slog.Logger
}

func (c *Config) validate() error {
	switch {
	case c.StateDirectory == "":
		return errors.New("the relay's state directory is not set")
	case c.RateBytesPerSecond != 0 && c.RateBytesPerSecond < MinRateBytesPerSecond:
		return fmt.Errorf("rate of %d bytes/s is below the minimum of %d bytes/s (32 kbit/s); 0 means no limit", c.RateBytesPerSecond, MinRateBytesPerSecond)
	case c.DataCapBytes < 0:
		return fmt.Errorf("data cap of %d bytes is negative; NoDataCap removes a stored cap", c.DataCapBytes)
	case c.DataCapPeriod != PeriodMonthly && c.DataCapPeriod != PeriodDaily:
		return fmt.Errorf("data cap period %d is neither PeriodMonthly nor PeriodDaily", c.DataCapPeriod)
	case c.MaxSenderCount < 0 || c.MaxSenderCount > relay.MaxSenderLimit:
		return fmt.Errorf("maximum sender count %d is outside the range 0 to %d", c.MaxSenderCount, relay.MaxSenderLimit)
	default:
		return nil
	}
}

func (c *Config) applyDefaults() {
	c.Version = cmp.Or(c.Version, identity.GetModuleVersion())
	if !c.ListenAddress.IsValid() {
		c.ListenAddress = netip.AddrPortFrom(netip.IPv6Unspecified(), c.ListenAddress.Port())
	}
	c.Logger = logqueue.WrapLogger(c.Logger)
}
