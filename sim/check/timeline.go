package check

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// A repo counts as loaded when its first change reaches the feed. So that a
// mirror cannot excuse itself by sitting on a download, it counts as loaded at
// the latest loadGrace, plus loadGracePerRecord, after the host sent the export.
const (
	loadGrace          = 10 * time.Second
	loadGracePerRecord = 20 * time.Microsecond
)

// excuse is the simulator's reason, if any, for not timing a commit.
type excuse uint8

const (
	timed     excuse = iota
	notLoaded        // scheduled before its repo was loaded
	damaged          // harmed, or next to a change of key, host or status
	waiting          // sound, but scheduled before earlier damage was repaired
)

// fate is what became of one commit.
type fate struct {
	rev    sim.Rev
	sent   time.Time // as scheduled
	seen   time.Time // on the feed, alone or in a snapshot; the end of the run if never
	via    string    // the kind of change that brought it, or "" if none did
	excuse excuse
	// foldable says that the stream could not have brought this commit, so that
	// a snapshot must. A waiting commit is not: it has to be replayed.
	foldable bool
	// exposed is when the stream first gave the damage away, by a later sound
	// commit. It is zero if none came before the repair.
	exposed time.Time
}

// during reports whether the commit was under way at any time in spans.
func (f fate) during(spans []Span) bool {
	return slices.ContainsFunc(spans, f.meets)
}

func (f fate) meets(s Span) bool { return f.sent.Before(s.To) && f.seen.After(s.From) }

// fates walks one repo's true history beside the consumer's arrivals. exports
// are the getRepo requests for the repo, in order of arrival.
func fates(history []sim.Event, h held, exports []sim.Request, outages []Span, end time.Time) []fate {
	fetched, loaded := loadTimes(h, exports, end)
	var all []fate
	var brokenUntil time.Time
	disturbed := false // by an account event since the last commit
	unexposed := 0     // damaged commits before this index have been given their exposure
	for _, e := range history {
		if isAccountEvent(e) {
			// The mirror may learn of this before it has dealt with commits still under way.
			for i := len(all) - 1; i >= 0 && all[i].seen.After(e.At); i-- {
				all[i].foldable = true
				if all[i].excuse != notLoaded {
					all[i].excuse = damaged
				}
			}
			disturbed = true
			continue
		}
		f := fate{rev: e.Rev, sent: e.At, seen: end, foldable: e.At.Before(fetched)}
		if a, ok := h.arrivalOf(e.Rev); ok {
			f.seen, f.via = a.at(), a.kind()
		}
		harmed := e.Damage != "" || disturbed || e.Kind == sim.EventSync && len(e.Ops) > 0 || f.during(outages)
		switch {
		case e.At.Before(loaded):
			f.excuse = notLoaded
		case harmed:
			f.excuse = damaged
		case e.At.Before(brokenUntil):
			f.excuse = waiting
		}
		if harmed {
			f.foldable, brokenUntil, disturbed = true, f.seen, false
		} else {
			for ; unexposed < len(all); unexposed++ {
				if d := &all[unexposed]; d.excuse == damaged && e.At.Before(d.seen) {
					d.exposed = e.At
				}
			}
		}
		all = append(all, f)
	}
	return all
}

// loadTimes returns when the fetch that loaded a repo began, and when the repo
// counts as loaded.
func loadTimes(h held, exports []sim.Request, end time.Time) (fetched, loaded time.Time) {
	if len(h.arrivals) == 0 {
		return end, end
	}
	loaded = h.arrivals[0].at()
	for _, r := range slices.Backward(exports) {
		if r.Rev != 0 && r.At.Before(loaded) {
			latest := r.At.Add(r.Took + loadGrace + time.Duration(r.Records)*loadGracePerRecord)
			if r.Whole && latest.Before(loaded) {
				loaded = latest
			}
			return r.At, loaded
		}
	}
	return time.Time{}, loaded // A new account, loaded by its first commit.
}

// needlessSnapshot finds a snapshot that folds commits although the stream had
// brought every one of them intact.
func needlessSnapshot(all []fate, h held) (needless arrival, folded []fate, found bool) {
	for _, a := range h.arrivals {
		n := 0
		for n < len(all) && all[n].rev <= a.rev {
			n++
		}
		folded, all = all[:n], all[n:]
		if a.kind() == KindSnapshot && a.since != 0 && n > 0 && !slices.ContainsFunc(folded, func(f fate) bool { return f.foldable }) {
			return a, folded, true
		}
	}
	return arrival{}, nil, false
}
