package server

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/internal/identity"
)

// paceMargin is how much later than the outside limits allow the present pace must end, to be named in their place.
const paceMargin = 1.25

const noPace = "no repo has been loaded in the last minute, or the load has only just begun"

// Load is the outlook for the repos that have yet to be loaded.
type Load struct {
	// FinishSeconds leaves out the repos that fail, those on unreachable hosts and those
	// that are not listed yet. It is absent if no time can be given.
	FinishSeconds float64 `json:"finish_s,omitempty"`
	// DecidedBy is "directory", "host", "pace", "listing" or "unreachable", and Why says the same in words.
	DecidedBy string `json:"decided_by"`
	Host      string `json:"host,omitempty"`
	Why       string `json:"why"`
}

// directoryOf returns the progress of the node that reads the export.
func directoryOf(nodes map[string]NodeStats) *identity.Progress {
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		if p := nodes[name].Directory; p != nil {
			return p
		}
	}
	return nil
}

// finishAfterPending allows each loading host the time for its pending repos. Its owner
// takes every download for a first load, so its own figure is too low after a resync.
func (all *Hosts) finishAfterPending() {
	for i := range all.Hosts {
		h := &all.Hosts[i]
		if h.State == "loading" && h.FetchRate > 0 {
			h.FinishSeconds = max(h.FinishSeconds, float64(h.Mirrored.Pending)/h.FetchRate)
		}
		if h.FinishSeconds > 0 && (all.Slowest == nil || h.FinishSeconds > all.Slowest.FinishSeconds) {
			all.Slowest = &h.HostStatus
		}
	}
}

// outlook returns nil unless repos wait. pace is the repos lately loaded a second.
func outlook(s *Status, pace float64) *Load {
	if s.Repos == nil || s.Hosts == nil || s.Repos.Pending == 0 && s.Hosts.Listing == 0 {
		return nil
	}
	stranded := min(s.Hosts.Stranded, s.Repos.Pending)
	load := decide(s, s.Repos.Pending-stranded, pace)
	if load.DecidedBy != "listing" && s.Hosts.Listing > 0 {
		load.Why += fmt.Sprintf("; %d hosts are still being listed, and may add to it", s.Hosts.Listing)
	}
	if load.DecidedBy != "unreachable" && stranded > 0 {
		load.Why += fmt.Sprintf("; about %s repos on unreachable hosts are left out", humanize.Comma(stranded))
	}
	return &load
}

func decide(s *Status, waiting int64, pace float64) (load Load) {
	switch {
	case waiting == 0 && s.Hosts.Listing > 0:
		return Load{DecidedBy: "listing", Why: fmt.Sprintf("%d hosts are still being listed", s.Hosts.Listing)}
	case waiting == 0:
		return Load{DecidedBy: "unreachable", Why: "the repos that are left are on unreachable hosts"}
	}
	if h := s.Hosts.Slowest; h != nil {
		load = Load{h.FinishSeconds, "host", h.Host, fmt.Sprintf("%s allows %s requests a second", h.Host, humanize.FtoaWithDigits(h.FetchRate, 1))}
	}
	// Until the export has been read, the pace follows what its pages happen to hold.
	switch d := s.Directory; {
	case d != nil && d.Unread > 0 && d.Error != "":
		return Load{DecidedBy: "directory", Why: "the directory's export fails: " + d.Error}
	case d != nil && d.Unread > 0:
		if d.FinishSeconds >= load.FinishSeconds {
			why := fmt.Sprintf("the directory's export has the keys, and %s of its %s entries are unread", humanize.Comma(d.Unread), humanize.Comma(d.Entries))
			load = Load{FinishSeconds: d.FinishSeconds, DecidedBy: "directory", Why: why}
		}
	case pace > 0 && float64(waiting)/pace > paceMargin*load.FinishSeconds:
		why := fmt.Sprintf("the mirror loads %s repos a second", humanize.CommafWithDigits(pace, 1))
		if d != nil && d.State != identity.Following {
			why += ", and needs a lookup in the directory for each"
		}
		load = Load{FinishSeconds: float64(waiting) / pace, DecidedBy: "pace", Why: why}
	case load.DecidedBy == "":
		load = Load{DecidedBy: "pace", Why: noPace}
	}
	// A limit says only that the load takes at least so long. Where that is short, the mirror's own pace decides.
	if d := s.Directory; load.FinishSeconds > 0 && load.FinishSeconds < paceWindow.Seconds() && load.DecidedBy != "pace" {
		if d != nil && d.Unread > 0 {
			load.FinishSeconds = 0
		} else if pace == 0 {
			load = Load{DecidedBy: "pace", Why: noPace}
		}
	}
	return load
}
