package judge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

// findHidden notes when each account was first seen to be hidden. The reply to an operator's order counts, even across a restore.
func (j *judge) findHidden(e *epoch) {
	e.hidden = map[int32]record.Time{}
	see := func(repo int32, at record.Time) {
		if e.holds(at) {
			e.hidden[repo] = min(e.hiddenAt(repo), at)
		}
	}
	for _, feed := range j.rec.Feeds {
		for _, change := range feed.Changes {
			if change.Hidden {
				see(change.Repo, change.At)
			}
		}
	}
	for r, repo := range j.rec.Repos {
		if repo.Order != nil {
			see(int32(r), max(repo.Order.Given.End, e.from))
		}
	}
	for _, read := range j.rec.Reads {
		if read.Hidden != "" {
			see(read.Repo, read.End)
		}
	}
}

func (e *epoch) hiddenAt(repo int32) record.Time {
	if at, ok := e.hidden[repo]; ok {
		return at
	}
	return never
}

// shows reports whether an answer gave out something of the account.
func shows(read record.Read) bool {
	return read.Hidden == "" && (read.Rev != 0 || read.Digest != 0 && !read.Missed)
}

// showBy returns when an account must be shown again: as soon after its return, a false announcement or its migration
// as a commit must be. A restore can bring any of those back.
func (j *judge) showBy(e *epoch, repo int32) record.Time {
	back := max(j.rec.Repos[repo].Hidden.To, e.from)
	if order := j.rec.Repos[repo].Order; order != nil {
		back = max(back, order.Undone.End)
	}
	return j.deadline(back)
}

// checkShowing times the last return of each account, by the first feed to tell of it. The consumer that joins late
// may not have been told of them all.
func (j *judge) checkShowing(e *epoch) {
	first := map[int32]record.Time{}
	for _, feed := range j.rec.Feeds {
		if feed.ByAck {
			continue
		}
		hidden, last := map[int32]bool{}, map[int32]record.Time{}
		for conn, changes := range feed.ByConn() {
			if conn.Fresh {
				clear(hidden)
			}
			for _, change := range changes {
				if hidden[change.Repo] && !change.Hidden && e.holds(change.At) {
					last[change.Repo] = change.At
				}
				hidden[change.Repo] = change.Hidden
			}
		}
		for repo, at := range last {
			first[repo] = min(at, cmp.Or(first[repo], never))
		}
	}
	for _, repo := range slices.Sorted(maps.Keys(first)) {
		if j.Checked["accounts shown again"]++; first[repo] > j.showBy(e, repo) {
			j.stillHidden(repo, first[repo], "every feed")
		}
	}
}

func (j *judge) stillHidden(repo int32, at record.Time, who string) {
	truth := &j.rec.Repos[repo]
	j.violate(StillHidden, at, "%s hides %s, %v after it was last said to be %s", who, truth.DID, at.Sub(truth.Hidden.To), truth.Hidden.Status)
}

// checkHidden demands a cause for hiding an account. showBy says how long that may be over.
func (j *judge) checkHidden(repo int32, at record.Time, who string) {
	if span := j.rec.Repos[repo].Hidden; span.Status == "" || at < span.From {
		j.violate(WrongStatus, at, "%s hides %s for no reason", who, j.rec.Repos[repo].DID)
	}
}

// checkStatus demands that an account that was seen hidden stays so until its host has it back. It reports whether the
// account's status is all that the answer tells.
func (j *judge) checkStatus(e *epoch, read record.Read) bool {
	repo, node := &j.rec.Repos[read.Repo], j.rec.Nodes[read.Node]
	span := repo.Hidden
	if e.hiddenAt(read.Repo) < read.Start && read.End < span.To {
		rule, what := WrongStatus, "reads of hidden accounts"
		if repo.Order != nil {
			rule, what = Disobeyed, "reads of excluded accounts"
		}
		if j.Checked[what]++; shows(read) {
			j.violate(rule, read.End, "%s %s shows %s, which was seen to be %s %v before the request",
				node, read.Kind, repo.DID, span.Status, read.Start.Sub(e.hiddenAt(read.Repo)))
		}
	}
	overdue := span.Status != "" && read.Start > j.showBy(e, read.Repo)
	if read.Hidden == "" {
		// A search leaves a hidden account out, and a deleted one is not found, without saying why.
		return span.Status != "" && span.From <= read.End && !shows(read) && (read.Missed && !overdue || repo.Deleted())
	}
	if j.checkHidden(read.Repo, read.End, node); overdue {
		j.stillHidden(read.Repo, read.Start, node)
	}
	// An account counts as deactivated until its deletion is confirmed, which a purge shows.
	floor := j.state(read.Repo, e.floor(read.Repo, read.Start)).Rev
	unconfirmed := span.Status == sim.StatusDeleted && read.Hidden == sim.StatusDeactivated && floor != record.Gone
	if read.Hidden != span.Status && !unconfirmed || read.Hidden == sim.StatusDeleted && !repo.Deleted() {
		j.violate(WrongStatus, read.End, "%s %s calls %s %s, not %q", node, read.Kind, repo.DID, read.Hidden, span.Status)
	}
	if read.Final && !repo.Absent() {
		j.violate(Unsettled, read.End, "%s %s: %s ends hidden", node, read.Kind, repo.DID)
	}
	return true
}

// timeHiding holds the hiding of an account to the same lag as a commit.
func (j *judge) timeHiding(repo int32, epochs []*epoch) {
	span := j.rec.Repos[repo].Hidden
	if span.From == span.To || j.rec.Repos[repo].Order != nil { // an order holds from its reply
		return
	}
	seen := span.To
	for _, e := range epochs {
		seen = min(seen, e.hiddenAt(repo))
	}
	if seen == never && j.window(span.From).MaxLag == 0 { // deleted, and in no backup
		return
	}
	j.window(span.From).Commits++
	j.timeCommit("hiding "+j.rec.Repos[repo].DID, record.Revision{At: span.From}, seen, false)
}

// timePurges holds the first sight of each deleted account's purge to ten minutes.
func (j *judge) timePurges() {
	first := map[int32]record.Time{}
	for _, feed := range j.rec.Feeds {
		for _, change := range feed.Changes {
			if change.Rev == record.Gone {
				first[change.Repo] = min(change.At, cmp.Or(first[change.Repo], never))
			}
		}
	}
	for r, repo := range j.rec.Repos {
		if at, seen := first[int32(r)]; seen && repo.Deleted() && repo.Order == nil {
			if took := at.Sub(repo.Revs[len(repo.Revs)-1].At); took > 10*time.Minute {
				j.violate(Unsettled, at, "%s is purged only after %s", repo.DID, took)
			}
		}
	}
}

func (j *judge) checkIdentities() {
	for _, id := range j.rec.Identities {
		if j.Checked["identities"]++; id.Got != id.Want {
			j.violate(Unsettled, j.rec.Quiet, "%s: %s ends with %q, not %q", j.rec.Nodes[id.Node], j.rec.Repos[id.Repo].DID, id.Got, id.Want)
		}
	}
}
