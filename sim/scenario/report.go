package scenario

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/sim/check"
)

// headlines are in every report's JSON, as null if the run did not measure them.
var headlines = []string{
	"lag_p99_worst_window_s", "fault_lag_p99_s", "lag_max_s", "timed_share", "backfill_records_per_s", "mean_frame_bytes",
}

// Report is a run's verdict and figures. Its JSON is the run's last line, with
// the figures as top-level keys.
type Report struct {
	OK             bool     `json:"ok"`
	Scenario       string   `json:"scenario"`
	Seed           uint64   `json:"seed"`
	Violations     []string `json:"violations,omitempty"` // the first few
	ViolationCount int      `json:"violation_count"`
	Logs           string   `json:"logs,omitempty"` // a failed run's directory

	Figures check.Figures    `json:"-"`
	Fired   map[string]int64 `json:"faults_fired"` // by kind
	check.Timing

	limits []Limits
}

// MarshalJSON implements json.Marshaler.
func (r *Report) MarshalJSON() ([]byte, error) {
	type plain Report
	fields, err := json.Marshal((*plain)(r))
	if err != nil {
		return nil, err
	}
	figures := map[string]any{}
	for _, name := range headlines {
		figures[name] = nil
	}
	for name, v := range r.Figures {
		figures[name] = check.Round(v)
	}
	rest, err := json.Marshal(figures)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "%s,%s", fields[:len(fields)-1], rest[1:]), nil // Two objects as one, ok first.
}

// Summary is the report in a few lines for people.
func (r *Report) Summary() string {
	var b strings.Builder
	line := func(label string, parts ...string) {
		if parts = slices.DeleteFunc(parts, func(s string) bool { return s == "" }); len(parts) > 0 {
			fmt.Fprintf(&b, "%-12s %s\n", label, strings.Join(parts, ", "))
		}
	}
	figure := func(format, name string, scale float64) string {
		if v, ok := r.Figures[name]; ok {
			return fmt.Sprintf(format, v*scale)
		}
		return ""
	}
	line("commits", figure("%.0f sent", "commits", 1), figure("%.1f%% timed", "timed_share", 100),
		figure("frames of %.0f bytes", "mean_frame_bytes", 1), figure("%.0f gaps repaired", "repairs", 1))
	line("lag", figure("p99 %.0f ms in the worst 10 s", "lag_p99_worst_window_s", 1000), figure("at most %.0f ms", "lag_max_s", 1000))
	line("under faults", figure("p99 %.0f ms", "fault_lag_p99_s", 1000), figure("at most %.0f ms", "fault_lag_max_s", 1000))
	line("backfill", figure("%.0f records", "backfill_records", 1), figure("%.0f a second", "backfill_records_per_s", 1))
	line("read back", figure("%.0f exports", "exports_checked", 1), figure("%.0f counts", "counts_checked", 1),
		figure("%.0f searches", "searches_checked", 1), figure("%.0f reads under load", "reads_answered", 1))
	var fired []string
	for _, kind := range slices.Sorted(maps.Keys(r.Fired)) {
		fired = append(fired, fmt.Sprintf("%s %d", kind, r.Fired[kind]))
	}
	line("faults", fired...)
	if r.OK {
		fmt.Fprintf(&b, "ok: %s, seed %d, kept every promise", r.Scenario, r.Seed)
		return b.String()
	}
	for _, v := range r.Violations {
		line("broken", v)
	}
	fmt.Fprintf(&b, "FAILED: %s, seed %d, with %d violations. Logs and evidence.txt are in %s", r.Scenario, r.Seed, r.ViolationCount, r.Logs)
	return b.String()
}

// Limits gives each of the scenario's limits with its figure, one a line, also if the run was cut short.
func (r *Report) Limits() string {
	var b strings.Builder
	bounded := func(words string, limits map[string]float64) {
		for _, name := range slices.Sorted(maps.Keys(limits)) {
			got := "not measured"
			if v, ok := r.Figures[name]; ok {
				got = humanize.Ftoa(check.Round(v))
			}
			fmt.Fprintf(&b, "%-32s %12s  (%s %s)\n", name, got, words, humanize.Ftoa(limits[name]))
		}
	}
	for _, limits := range r.limits {
		bounded("at most", limits.AtMost)
		bounded("at least", limits.AtLeast)
	}
	return b.String()
}
