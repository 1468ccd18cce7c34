package discovery

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/wire"
)

// MaxReportLength bounds ReportQuery.Limit and ReportQuery.Users.
const MaxReportLength = 200

// ReportQuery asks the gateways about their users and relays.
type ReportQuery struct {
	// Limit is the length of each ranking.
	Limit int           `json:"limit"`
	Users []wire.UserID `json:"users,omitempty"`
}

// UserError counts the flows of a user that have failed for one reason.
type UserError struct {
	Reason   string    `json:"reason"`
	Count    int       `json:"count"`
	LastTime time.Time `json:"last_time"`
}

// UserReport describes one user in one cell, or with a zero Gateway in several. It has no address and no destination.
type UserReport struct {
	User wire.UserID `json:"user,string"`
	// Name is known only where the user was invited.
	Name    string         `json:"name,omitempty"`
	Gateway wire.GatewayID `json:"gateway"`
	// SessionCount omits the sessions that a sender has replaced.
	SessionCount int `json:"session_count"`
	// HasMainSession means that a sender currently opens its flows without a required region here. A sender has one such session.
	HasMainSession bool `json:"-"`
	FlowCount      int  `json:"flow_count"`
	// The rates are means over about a minute.
	DownloadRate wire.Rate `json:"download_bytes_per_second"`
	UploadRate   wire.Rate `json:"upload_bytes_per_second"`
	// The current rates are means over CurrentRateWindow.
	CurrentDownloadRate wire.Rate `json:"current_download_bytes_per_second"`
	CurrentUploadRate   wire.Rate `json:"current_upload_bytes_per_second"`
	Diagnosis           Diagnosis `json:"diagnosis,omitzero"`
	// BackloggedRate is the download rate while data waited at the gateway, or zero if it hardly did.
	BackloggedRate wire.Rate   `json:"backlogged_bytes_per_second"`
	TotalBytes     uint64      `json:"total_bytes"`
	Errors         []UserError `json:"errors,omitempty"`
}

// RelayReport describes one relay, or the sum of those with one version and reachability.
type RelayReport struct {
	// ID, Gateway and Prefix are empty in a sum.
	ID      string         `json:"id,omitempty"`
	Gateway wire.GatewayID `json:"gateway,omitempty"`
	// Prefix is the /24 or /48 of the relay's address.
	Prefix        netip.Prefix `json:"prefix,omitzero"`
	Version       string       `json:"version"`
	Reachability  string       `json:"reachability"`
	RelayCount    int          `json:"relay_count"`
	ExcludedCount int          `json:"excluded_count"`
	Load          wire.Rate    `json:"load_bytes_per_second"`
	Capacity      wire.Rate    `json:"capacity_bytes_per_second"`
	// FailureCount counts the paths that sessions have closed as dead or as blackholes since the registration.
	FailureCount uint64 `json:"failure_count"`
}

// Report answers a ReportQuery for one or more cells.
type Report struct {
	// Gateways have answered.
	Gateways []wire.GatewayID `json:"gateways"`
	// Users are those of the query.
	Users         []UserReport  `json:"users,omitempty"`
	HeaviestUsers []UserReport  `json:"heaviest_users,omitempty"`
	SlowestUsers  []UserReport  `json:"slowest_users,omitempty"`
	SharedUsers   []UserReport  `json:"shared_users,omitempty"`
	RelayClasses  []RelayReport `json:"relay_classes,omitempty"`
	BusiestRelays []RelayReport `json:"busiest_relays,omitempty"`
	FailingRelays []RelayReport `json:"failing_relays,omitempty"`
	// MainUsers lists the users with UserReport.HasMainSession. Only a single gateway's answer to a query with a limit has it.
	MainUsers []wire.UserID `json:"main_users,omitempty"`
}

// BuildReport answers query from all users and relays of a gateway.
func BuildReport(query ReportQuery, gateway wire.GatewayID, users []UserReport, relays []RelayReport) Report {
	report := MergeReports(query, Report{[]wire.GatewayID{gateway}, users, users, users, users, relays, relays, relays, nil})
	for _, user := range users {
		if user.HasMainSession && query.Limit > 0 {
			report.MainUsers = append(report.MainUsers, user.User)
		}
	}
	return report
}

// MergeReports returns the answer to query for all cells of reports.
func MergeReports(query ReportQuery, reports ...Report) (merged Report) {
	for _, r := range reports {
		merged = Report{
			append(merged.Gateways, r.Gateways...), append(merged.Users, r.Users...), append(merged.HeaviestUsers, r.HeaviestUsers...),
			append(merged.SlowestUsers, r.SlowestUsers...), append(merged.SharedUsers, r.SharedUsers...), append(merged.RelayClasses, r.RelayClasses...),
			append(merged.BusiestRelays, r.BusiestRelays...), append(merged.FailingRelays, r.FailingRelays...), nil,
		}
	}
	return Report{
		Gateways:      slices.Sorted(slices.Values(merged.Gateways)),
		Users:         slices.DeleteFunc(merged.Users, func(u UserReport) bool { return !slices.Contains(query.Users, u.User) }),
		HeaviestUsers: selectHighest(merged.HeaviestUsers, query.Limit, func(u UserReport) int64 { return int64(u.DownloadRate + u.UploadRate) }),
		SlowestUsers:  selectHighest(merged.SlowestUsers, query.Limit, func(u UserReport) int64 { return -int64(u.BackloggedRate) }),
		SharedUsers:   selectHighest(merged.SharedUsers, query.Limit, func(u UserReport) int64 { return int64(max(u.SessionCount-1, 0)) }),
		RelayClasses:  sumRelayClasses(merged.RelayClasses, query.Limit),
		BusiestRelays: selectHighest(merged.BusiestRelays, query.Limit, func(r RelayReport) int64 { return int64(r.Load) }),
		FailingRelays: selectHighest(merged.FailingRelays, query.Limit, func(r RelayReport) int64 { return int64(r.FailureCount) + int64(r.ExcludedCount) }),
	}
}

// selectHighest reorders values and returns up to limit of them by descending score. It omits the scores of zero.
func selectHighest[T any](values []T, limit int, getScore func(T) int64) []T {
	values = slices.DeleteFunc(values, func(value T) bool { return getScore(value) == 0 })
	slices.SortStableFunc(values, func(a, b T) int { return cmp.Compare(getScore(b), getScore(a)) })
	return values[:min(len(values), limit)]
}

// sumRelayClasses returns all classes, up to a bound that only invented versions reach, or none for a limit of zero.
func sumRelayClasses(relays []RelayReport, limit int) (sums []RelayReport) {
	compareClasses := func(a, b RelayReport) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Reachability, b.Reachability))
	}
	slices.SortFunc(relays, compareClasses)
	for _, relay := range relays {
		if len(sums) == 0 || compareClasses(sums[len(sums)-1], relay) != 0 {
			sums = append(sums, RelayReport{Version: relay.Version, Reachability: relay.Reachability})
		}
		sum := &sums[len(sums)-1]
		sum.RelayCount += relay.RelayCount
		sum.ExcludedCount += relay.ExcludedCount
		sum.Load += relay.Load
		sum.Capacity += relay.Capacity
		sum.FailureCount += relay.FailureCount
	}
	return selectHighest(sums, min(limit, 1)*MaxReportLength, func(r RelayReport) int64 { return int64(r.RelayCount) })
}
