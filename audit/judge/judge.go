// Package judge checks a record.Record against the mirror's promises.
//
// Most rules rest on one table: for each true revision of each repo, the first moment at which any client had seen it
// or a later one. An answer to a request that began after that moment may not show less. That is how a lost write, a
// stale replica and a count that misses a commit all come to light, on whichever node they happen.
//
// A restore is the only event that may take anything back, so it starts a new table.
package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

// Rule names a way in which a record can refute a promise.
type Rule string

// The rules.
const (
	Invented     Rule = "P1 a revision that the repo never had"
	WrongState   Rule = "P1 records that differ from their revision"
	WrongCount   Rule = "P1 a count that no set of revisions explains"
	FeedChain    Rule = "P2 a gap or a repeat in a feed"
	FeedEnded    Rule = "P2 a cursor or consumer that stopped working"
	NotRefused   Rule = "P2 a consumer that goes on past what a restore lost"
	Unsettled    Rule = "P3 a quiet network that is not matched"
	Late         Rule = "P4 a commit later than its window allows"
	FeedLate     Rule = "P4 a consumer that is far behind the first client"
	StillHidden  Rule = "P4 an account that is shown again later than its window allows"
	Unready      Rule = "P5 a running node that is not ready in the end"
	Stuck        Rule = "P5 a node that does not serve, though all are up"
	FalseReady   Rule = "a node that is ready while it is cut off"
	FalseSpare   Rule = "a cluster that can spare a node while one is away"
	FalseLive    Rule = "a mirror that calls itself live and is not"
	WentBack     Rule = "P5 an answer older than one already seen"
	OverLimit    Rule = "P6 more requests than a server allows"
	WrongStatus  Rule = "an account that is wrongly hidden or shown"
	Disobeyed    Rule = "an erasure or hiding by the operator that does not hold"
	WrongChannel Rule = "Tap's channel is not the repos' history"
	Refetched    Rule = "a second fetch of a repo that never changed"
	Malformed    Rule = "a reply that the docs rule out"
	Vacuous      Rule = "a run that proves too little"
)

const (
	never       = record.Never
	maxExamples = 12
)

// Violation is every breach of one rule.
type Violation struct {
	Count    int
	Examples []string
}

// Report is a verdict, with the figures that show how much it rests on.
type Report struct {
	Violations map[Rule]*Violation
	Checked    map[string]int // how many of each kind of thing
	Windows    []Window
	Seconds    []Second
	PeakUse    float64 // the largest share of a rate limit that was used in one of its windows
}

type judge struct {
	rec *record.Record
	Report
}

// epoch is a stretch of the run with no restore in it.
type epoch struct {
	from, to record.Time
	saved    record.Time           // its backup has nothing later; 0 if no mark tells
	seen     [][]record.Time       // by repo and index of revision; never falling
	hidden   map[int32]record.Time // when a client first saw that an account was hidden
}

func (e *epoch) holds(t record.Time) bool { return e.from <= t && t < e.to }

// floor returns the index of the latest revision that had been seen before t, or -1.
func (e *epoch) floor(repo int32, t record.Time) int {
	n, _ := slices.BinarySearch(e.seen[repo], t)
	return n - 1
}

// Judge checks a record. The marks, in order of time, say what was being done to the nodes.
func Judge(rec *record.Record, marks []Mark) *Report {
	j := &judge{rec: rec, Report: Report{Violations: map[Rule]*Violation{}, Checked: map[string]int{}}}
	backups := slices.DeleteFunc(slices.Clone(marks), func(m Mark) bool { return !m.Backup })
	j.openWindows(slices.DeleteFunc(slices.Clone(marks), Mark.opensNoWindow))
	epochs := []*epoch{{to: never}}
	var saved record.Time
	for _, mark := range marks {
		if mark.ofBackup() {
			saved = mark.At
		} else if mark.Restore {
			epochs[len(epochs)-1].to = mark.At
			epochs = append(epochs, &epoch{from: mark.At, to: never, saved: saved})
		}
	}
	for i, e := range epochs {
		if j.findSeen(e); i > 0 {
			j.inherit(e, epochs[i-1], backups)
		}
		j.findHidden(e)
		j.checkReads(e)
		j.checkShowing(e)
		j.checkCounts(e)
		j.checkRefetches(e)
		j.checkLive(e)
	}
	for i := range rec.Feeds {
		j.checkFeed(&rec.Feeds[i], epochs)
		j.checkDelays(&rec.Feeds[i], epochs)
	}
	j.checkLag(epochs)
	j.checkOrders()
	j.checkLists(epochs[0])
	j.checkProbes(marks)
	j.checkRecovery(marks)
	j.checkChannel()
	j.checkRestarts(epochs)
	j.timePurges()
	j.checkIdentities()
	j.checkLimits()
	j.checkOperatorLimits()
	j.checkEnd()
	j.checkFailures()
	j.checkCoverage()
	return &j.Report
}

func (j *judge) violate(rule Rule, at record.Time, format string, args ...any) {
	v := j.Violations[rule]
	if v == nil {
		v = &Violation{}
		j.Violations[rule] = v
	}
	if v.Count++; v.Count <= maxExamples {
		when := fmt.Sprintf("%.3f s (%s): ", at.Sub(j.rec.Began).Seconds(), j.window(at).Name)
		v.Examples = append(v.Examples, when+fmt.Sprintf(format, args...))
	}
}

// find returns the index of a revision in a repo's history; -1 for none, which is true of every repo before it is loaded.
func (j *judge) find(repo int32, rev sim.Rev) (int, bool) {
	if rev == 0 {
		return -1, true
	}
	revs := j.rec.Repos[repo].Revs
	return sort.Find(len(revs), func(i int) int { return cmp.Compare(rev, revs[i].Rev) })
}

// state returns the revision that find found.
func (j *judge) state(repo int32, i int) record.Revision {
	if i < 0 {
		return record.Revision{}
	}
	return j.rec.Repos[repo].Revs[i]
}

func (j *judge) findSeen(e *epoch) {
	e.seen = make([][]record.Time, len(j.rec.Repos))
	for i, repo := range j.rec.Repos {
		e.seen[i] = slices.Repeat([]record.Time{never}, len(repo.Revs))
	}
	see := func(repo int32, rev sim.Rev, at record.Time) {
		if i, ok := j.find(repo, rev); ok && i >= 0 && e.holds(at) {
			e.seen[repo][i] = min(e.seen[repo][i], at)
		}
	}
	for _, feed := range j.rec.Feeds {
		for _, change := range feed.Changes {
			see(change.Repo, change.Rev, change.At)
		}
	}
	for _, read := range j.rec.Reads {
		see(read.Repo, read.Rev, read.End)
	}
	for _, seen := range e.seen {
		for i := len(seen) - 2; i >= 0; i-- {
			seen[i] = min(seen[i], seen[i+1])
		}
	}
}

func (j *judge) checkFailures() {
	for _, f := range j.rec.Failures {
		if f.Malformed {
			j.violate(Malformed, f.End, "%s: %s", j.rec.Nodes[f.Node], f.Text)
		}
	}
}

// checkCoverage refuses a pass that rests on nothing.
func (j *judge) checkCoverage() {
	for _, what := range []string{"getRepoStatus", "getLatestCommit", "getRecord", "getRepo", "listRepos", "listRecords", "search", "count reads",
		"reads of hidden accounts", "reads of excluded accounts", "accounts shown again", "filtered changes", "channel events", "identities",
		"final counts", "feed changes", "feed connections", "timed commits", "requests to servers",
		"lists of accounts", "probes that passed"} {
		if j.Checked[what] == 0 {
			j.violate(Vacuous, j.rec.Quiet, "no %s", what)
		}
	}
	for kind, fired := range j.rec.Faults {
		if fired == 0 {
			j.violate(Vacuous, j.rec.Quiet, "the network's fault %s never fired", kind)
		}
	}
	for node, name := range j.rec.Nodes {
		if !slices.ContainsFunc(j.rec.Reads, func(r record.Read) bool { return r.Node == node }) {
			j.violate(Vacuous, j.rec.Quiet, "%s never answered", name)
		}
	}
}
