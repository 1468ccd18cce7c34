// Package scenario loads fleet scenario files and derives every host's
// parameters from the seed. docs/scenarios.md describes the format.
package scenario

import "time"

// All is the scope, target or selection that matches everything.
const All = "all"

// Scenario is a validated scenario file with its defaults applied. Struct tags
// drive the decoder: key, default, enum (the first entry is the default) and max.
type Scenario struct {
	SchemaVersion      int                `key:"schema_version"`
	Name               string             `key:"name"`
	Seed               int64              `key:"seed"`
	Run                Run                `key:"run"`
	Population         Population         `key:"population"`
	LoadPhases         []LoadPhase        `key:"load_phase"`
	Regions            []Region           `key:"region"`
	RegionLinks        []RegionLink       `key:"region_link"`
	RelayClasses       []RelayClass       `key:"relay_class"`
	UserClasses        []UserClass        `key:"user_class"`
	DestinationClasses []DestinationClass `key:"destination_class"`
	TrafficClasses     []TrafficClass     `key:"traffic_class"`
	HostileGroups      []HostileGroup     `key:"hostile_group"`
	SlowGateways       []SlowGateway      `key:"slow_gateway"`
	SharedLinks        []SharedLink       `key:"shared_link"`
	Events             []Event            `key:"event"`
	Criteria           []Criterion        `key:"criterion"`
}

// Window is the half-open interval [start, end) in seconds from the start of the run.
type Window [2]float64

// GetSeconds returns the window's length.
func (w Window) GetSeconds() float64 { return w[1] - w[0] }

// Contains reports whether seconds lies in the window.
func (w Window) Contains(seconds float64) bool { return seconds >= w[0] && seconds < w[1] }

// Run holds the timing and the network-wide settings.
type Run struct {
	MeasureStartS float64 `key:"measure_start_s"`
	MeasureEndS   float64 `key:"measure_end_s" max:"1e6"`
	ArrivalEndS   float64 `key:"arrival_end_s" max:"1e6"`
	DrainEndS     float64 `key:"drain_end_s" max:"1e6"`
	NATFiltering  bool    `key:"nat_filtering"`
	MTUBytes      int     `key:"mtu_bytes"`
	OperatorRTTMs float64 `key:"operator_rtt_ms"`
}

// GetMeasurementWindow returns the window that the summary describes.
func (r Run) GetMeasurementWindow() Window { return Window{r.MeasureStartS, r.MeasureEndS} }

// GetArrivalEndS returns the time from which no request is scheduled.
func (r Run) GetArrivalEndS() float64 { return max(r.ArrivalEndS, r.MeasureEndS) }

// GetFullWindow returns the window of the whole run.
func (r Run) GetFullWindow() Window { return Window{0, r.DrainEndS} }

// Population holds the fleet's sizes.
type Population struct {
	RelayCount              int          `key:"relay_count"`
	UserCount               int          `key:"user_count"`
	RelaysPerGateway        int          `key:"relays_per_gateway" default:"1000"`
	ExpectedOpenFlowCount   float64      `key:"expected_open_flow_count"`
	ActivityWeight          Distribution `key:"activity_weight"`
	DestinationCount        int          `key:"destination_count"`
	DestinationZipfExponent float64      `key:"destination_zipf_exponent"`
	LongPollDelayS          Distribution `key:"long_poll_delay_s"`
}

// LoadPhase declares the load of a part of the run. It does not affect the traffic.
type LoadPhase struct {
	Name                string  `key:"name"`
	WindowS             Window  `key:"window_s"`
	OfferedMbitS        float64 `key:"offered_mbit_s"`
	HonestCapacityMbitS float64 `key:"honest_capacity_mbit_s"`
	LoadRatio           float64 `key:"load_ratio"`
	LoadRatioDirectOnly float64 `key:"load_ratio_direct_only"`
}

// NATShares holds the relative frequencies of the NAT types. All zero means public.
type NATShares struct {
	Public    float64 `key:"public" max:"1"`
	Cone      float64 `key:"cone" max:"1"`
	Symmetric float64 `key:"symmetric" max:"1"`
}

// LinkClass holds the link keys that relay and user classes share.
type LinkClass struct {
	RTTMs            Distribution `key:"rtt_ms"`
	JitterMs         float64      `key:"jitter_ms"`
	LossFraction     float64      `key:"loss_fraction" max:"1"`
	LossBurstPackets float64      `key:"loss_burst_packets" default:"1"`
	QueueMs          Distribution `key:"queue_ms"`
	NATShares        NATShares    `key:"nat_shares"`
	NATIdleTimeoutS  Distribution `key:"nat_idle_timeout_s"`
	IPv6Share        float64      `key:"ipv6_share" max:"1"`

	RateFactor          Distribution `key:"rate_factor" default:"1"`
	RateFactorIntervalS float64      `key:"rate_factor_interval_s"`
	ExtraRTTMs          Distribution `key:"extra_rtt_ms"`
	ExtraRTTIntervalS   float64      `key:"extra_rtt_interval_s"`

	CrossTrafficShare     float64      `key:"cross_traffic_share" max:"1"`
	CrossTrafficDirection string       `key:"cross_traffic_direction" enum:"down,up,both"`
	CrossTrafficFlowCount Distribution `key:"cross_traffic_flow_count" default:"1"`
	CrossTrafficActiveS   Distribution `key:"cross_traffic_active_s"`
	CrossTrafficIdleS     Distribution `key:"cross_traffic_idle_s"`
}

// Values of LinkClass.CrossTrafficDirection, besides DirectionBoth.
const (
	DirectionDown = "down"
	DirectionUp   = "up"
)

// RelayClass describes a kind of relay.
type RelayClass struct {
	LinkClass

	Name               string       `key:"name"`
	HonestCount        int          `key:"honest_count"`
	UplinkKbitS        Distribution `key:"uplink_kbit_s"`
	DownlinkRatio      float64      `key:"downlink_ratio"`
	RateConfigured     bool         `key:"rate_configured" default:"true"`
	LifetimeS          Distribution `key:"lifetime_s"`
	SilentExitShare    float64      `key:"silent_exit_share" max:"1"`
	PauseIntervalS     float64      `key:"pause_interval_s"`
	PauseDurationS     Distribution `key:"pause_duration_s"`
	CollapseUserCount  int          `key:"collapse_user_count"`
	CollapseRateFactor float64      `key:"collapse_rate_factor" default:"1"`
	PortMappingShare   float64      `key:"port_mapping_share" max:"1"`
}

// UserClass describes a kind of access link.
type UserClass struct {
	LinkClass

	Name             string       `key:"name"`
	Share            float64      `key:"share" max:"1"`
	DownlinkKbitS    Distribution `key:"downlink_kbit_s"`
	UplinkKbitS      Distribution `key:"uplink_kbit_s"`
	PortMappingShare float64      `key:"port_mapping_share" max:"1"`
}

// DestinationClass describes a kind of origin.
type DestinationClass struct {
	Name               string       `key:"name"`
	Share              float64      `key:"share" max:"1"`
	RTTMs              Distribution `key:"rtt_ms"`
	ResponseDelayMs    Distribution `key:"response_delay_ms"`
	InitialWindowBytes int          `key:"initial_window_bytes"`
}

// Values of TrafficClass.Arrival, Destination and CloseMode, and the name of the headline class.
const (
	ArrivalPoisson      = "poisson"
	ArrivalPersistent   = "persistent"
	ArrivalSynchronized = "synchronized"
	DestinationLongPoll = "long_poll"
	CloseModeClient     = "client_close"
	CloseModeServer     = "server_close"
	CloseModeHalf       = "half_close"
	ProbeClassName      = "probe"
)

// TrafficClass describes a kind of application traffic.
type TrafficClass struct {
	Name              string       `key:"name"`
	Arrival           string       `key:"arrival" enum:",poisson,persistent,synchronized"`
	Exclusive         bool         `key:"exclusive"`
	UserShare         float64      `key:"user_share" default:"1" max:"1"`
	SessionsPerUserS  float64      `key:"sessions_per_user_s" max:"1e6"`
	UseActivityWeight bool         `key:"use_activity_weight"`
	BurstTimesS       []float64    `key:"burst_times_s"`
	BurstSpreadS      float64      `key:"burst_spread_s"`
	FlowsPerSession   Distribution `key:"flows_per_session" default:"1"`
	RequestsPerFlow   Distribution `key:"requests_per_flow" default:"1"`
	RequestIntervalS  Distribution `key:"request_interval_s"`
	RequestBytes      Distribution `key:"request_bytes"`
	ResponseBytes     Distribution `key:"response_bytes"`
	LingerS           Distribution `key:"linger_s"`
	Destination       string       `key:"destination" enum:"zipf,long_poll"`
	CloseMode         string       `key:"close_mode" enum:"client_close,server_close,half_close"`
	ReadLimitKbitS    float64      `key:"read_limit_kbit_s"`
	CancelShare       float64      `key:"cancel_share" max:"1"`
	OriginResetShare  float64      `key:"origin_reset_share" max:"1"`
	TLSHandshake      bool         `key:"tls_handshake"`
	RequestTimeoutS   float64      `key:"request_timeout_s"`
	RetryCount        int          `key:"retry_count"`
	RetryDelayS       Distribution `key:"retry_delay_s"`
}

// Values of HostileGroup.Behavior and Direction.
const (
	BehaviorDrop       = "drop"
	BehaviorThrottle   = "throttle"
	BehaviorCorrupt    = "corrupt"
	BehaviorReplay     = "replay"
	BehaviorClose      = "close"
	DirectionBoth      = "both"
	DirectionToUser    = "to_user"
	DirectionToGateway = "to_gateway"
)

// HostileGroup describes relays that misbehave together.
type HostileGroup struct {
	Name                 string  `key:"name"`
	RelayCount           int     `key:"relay_count"`
	RelayClass           string  `key:"relay_class"`
	Behavior             string  `key:"behavior" enum:",drop,throttle,corrupt,replay,close,drop_bursts,delay"`
	StartS               float64 `key:"start_s"`
	StartAfterPairBytes  int     `key:"start_after_pair_bytes"`
	ActiveS              float64 `key:"active_s"`
	InactiveS            float64 `key:"inactive_s"`
	Direction            string  `key:"direction" enum:"both,to_user,to_gateway"`
	AffectedFraction     float64 `key:"affected_fraction" default:"1" max:"1"`
	MinAffectedSizeBytes int     `key:"min_affected_size_bytes"`
	VictimUserShare      float64 `key:"victim_user_share" default:"1" max:"1"`
	ThrottleKbitS        float64 `key:"throttle_kbit_s"`
	DelayMS              float64 `key:"delay_ms" default:"1000"`
	HeartbeatGapMS       float64 `key:"heartbeat_gap_ms" max:"3000"`
	AdvertisedRateFactor float64 `key:"advertised_rate_factor" default:"1"`
	IdentityResetS       float64 `key:"identity_reset_s"`
	UseClassLifetime     bool    `key:"use_class_lifetime" default:"true"`
	AddressPrefixCount   int     `key:"address_prefix_count"`
	ColludingUserCount   int     `key:"colluding_user_count"`
}

// GetCycle returns the index of the group's activity cycle at seconds from the
// start of the run, and whether the behavior applies at that time.
func (g *HostileGroup) GetCycle(seconds float64) (index int, active bool) {
	elapsed := seconds - g.StartS
	if elapsed < 0 || g.ActiveS == 0 || g.InactiveS == 0 {
		return 0, elapsed >= 0
	}
	period := g.ActiveS + g.InactiveS
	index = int(elapsed / period)
	return index, elapsed-float64(index)*period < g.ActiveS
}

// Values of Event.Action and Selection.
const (
	ActionKillRelays           = "kill_relays"
	ActionScaleRelayRate       = "scale_relay_rate"
	ActionScaleArrivalRate     = "scale_arrival_rate"
	ActionPauseRelays          = "pause_relays"
	ActionBlockDirectory       = "block_directory"
	ActionChangeUserAddress    = "change_user_address"
	ActionRestartUsers         = "restart_users"
	ActionKillGateways         = "kill_gateways"
	ActionCrashGateways        = "crash_gateways"
	ActionUpgradeGateways      = "upgrade_gateways"
	ActionKillDirectories      = "kill_directories"
	ActionPauseGateways        = "pause_gateways"
	ActionPartitionGateways    = "partition_gateways"
	SelectionRandom            = "random"
	SelectionTopForwardedBytes = "top_forwarded_bytes"
)

// Event is a scheduled fault or change of load.
type Event struct {
	AtS       float64 `key:"at_s"`
	Action    string  `key:"action" enum:",kill_relays,scale_relay_rate,scale_arrival_rate,pause_relays,block_directory,change_user_address,restart_users,kill_gateways,crash_gateways,upgrade_gateways,kill_directories,pause_gateways,partition_gateways"`
	Target    string  `key:"target" default:"all"`
	Selection string  `key:"selection" enum:"all,random,top_forwarded_bytes"`
	Share     float64 `key:"share" default:"1" max:"1"`
	DurationS float64 `key:"duration_s"`
	Value     float64 `key:"value"`
}

// Criterion is a limit on one statistic of one metric.
type Criterion struct {
	Metric    string  `json:"metric" key:"metric" enum:",integrity_error_count,silent_truncation_count,overcounted_bytes,stall_s,eviction_s,completion_s,failed_request_fraction,broken_flow_fraction,refusal_s,late_request_fraction,swallowed_byte_fraction,offer_byte_fraction,goodput_to_offered_ratio,goodput_to_capacity_ratio,goodput_share,relay_bytes_per_goodput_byte,relay_utilization,directory_requests_per_user_s,directory_bytes_per_user_s,user_overhead_bytes_per_s,collapsed_time_fraction,memory_growth_ratio,starved_user_fraction,source_address_change_fraction,cell_balance_ratio"`
	Scope     string  `json:"scope" key:"scope" default:"all"`
	Statistic string  `json:"statistic" key:"statistic" enum:"total,mean,max,p50,p99,p95"`
	WindowS   Window  `json:"window_s" key:"window_s"`
	Operator  string  `json:"operator" key:"operator" enum:"<=,>="`
	Limit     float64 `json:"limit" key:"limit"`
	Basis     string  `json:"basis" key:"basis" enum:",promise,derived,advisory"`
	// RelativeToIdeal divides a completion_s statistic by the same statistic of the ideal times.
	RelativeToIdeal bool `json:"relative_to_ideal,omitempty" key:"relative_to_ideal"`
	// RelativeToWindowS divides a completion_s statistic by its value for all cells in that window.
	RelativeToWindowS Window `json:"relative_to_window_s,omitzero" key:"relative_to_window_s"`
	// Cells narrows Scope to the users who had, or did not have, a session with a target of the latest gateway event.
	Cells string `json:"cells,omitempty" key:"cells"`
}

// The values of Criterion.Cells. The empty default selects all users.
const (
	CellsTargeted = "targeted"
	CellsOther    = "other"
)

// IsGatewayAction reports whether an event's action applies to gateways.
func IsGatewayAction(action string) bool {
	return action == ActionKillGateways || action == ActionPauseGateways || action == ActionPartitionGateways || IsRestartAction(action)
}

// IsRestartAction reports whether an event replaces the serving processes of gateways, which keep their flows. It has no duration.
func IsRestartAction(action string) bool {
	return action == ActionCrashGateways || action == ActionUpgradeGateways
}

// ConvertSeconds converts seconds to a duration, saturating at about 30 years.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
}

// ConvertMilliseconds converts milliseconds to a duration.
func ConvertMilliseconds(milliseconds float64) time.Duration {
	return ConvertSeconds(milliseconds / 1000)
}

// BytesPerKbit converts a rate in kbit/s to bytes per second.
const BytesPerKbit = 125
