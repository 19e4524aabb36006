package judge

import (
	"slices"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

// checkFeed replays what a consumer received. Within a connection each change must start where the repo's last one
// ended. So must the first after a reconnection with a cursor; without one it may start earlier, but never later.
func (j *judge) checkFeed(feed *record.Feed, epochs []*epoch) {
	held := make([]sim.Rev, len(j.rec.Repos))
	hidden := map[int32]bool{}
	excuses := len(epochs) - 1 // each restore may void the cursor once
	latest := never            // when a connection last brought the consumer something that it still holds
	for conn, changes := range feed.ByConn() {
		j.Checked["feed connections"]++
		if conn.Fresh {
			clear(held)
			clear(hidden)
			excuses, latest = excuses-1, never
		}
		if len(changes) > 0 {
			for _, e := range epochs[1:] {
				if latest >= e.from || e.from > conn.At {
					continue
				}
				if excuses--; feed.ByAck || !j.mayBeInBackup(e, held) {
					j.violate(NotRefused, conn.At, "%s on %s", feed.Name, j.rec.Nodes[conn.Node])
				}
			}
			latest = conn.At
		}
		here := map[int32]sim.Rev{}
		for _, change := range changes {
			if hidden[change.Repo] = change.Hidden; change.Hidden {
				j.checkHidden(change.Repo, change.At, feed.Name)
			}
			if change.Notice {
				j.Checked["feed notices"]++
				continue
			}
			want, met := here[change.Repo]
			if !met {
				want = held[change.Repo]
			}
			if repeat := feed.ByAck && !met && change.Since < want; !repeat && !j.follows(feed, change.Repo, want, change.Since) {
				j.violate(FeedChain, change.At, "%s on %s: %s goes from %q to %s, but the consumer holds %q",
					feed.Name, j.rec.Nodes[conn.Node], j.rec.Repos[change.Repo].DID, change.Since, change.Rev, want)
			}
			j.checkChange(feed, change)
			if here[change.Repo] = change.Rev; !change.Undone {
				held[change.Repo] = change.Rev
			}
		}
		restored := (conn.Error == "InvalidCursor" || conn.Error == "Restored") && !epochs[0].holds(conn.Ended) && excuses > 0
		// Until the drop that the consumer asked for is done, it is documented to be told that it is unknown.
		excused := conn.Error == "UnknownConsumer" && conn.Fresh || conn.Error == "CursorLapsed" && j.missedPurge(held, conn.Ended)
		if excused {
			excuses++
		}
		if conn.Error != "" && conn.Error != "Unavailable" && !restored && !excused {
			j.violate(FeedEnded, conn.Ended, "%s on %s: %s", feed.Name, j.rec.Nodes[conn.Node], conn.Error)
		}
	}
	for r, repo := range j.rec.Repos {
		last := repo.Revs[len(repo.Revs)-1].Rev
		if repo.Deleted() {
			if held[r] != 0 && held[r] != last {
				j.violate(Unsettled, j.rec.Quiet, "%s: %s is never purged", feed.Name, repo.DID)
			}
		} else if repo.Absent() {
			if held[r] != 0 && !hidden[int32(r)] {
				j.violate(Disobeyed, j.rec.Quiet, "%s is never told that %s is hidden", feed.Name, repo.DID)
			}
		} else if hidden[int32(r)] || !j.follows(feed, int32(r), held[r], last) {
			j.violate(Unsettled, j.rec.Quiet, "%s: %s ends at %q, not %s (hidden: %t)", feed.Name, repo.DID, held[r], last, hidden[int32(r)])
		}
	}
}

// follows reports whether a consumer that holds one revision has all that it asked for of another.
func (j *judge) follows(feed *record.Feed, repo int32, held, rev sim.Rev) bool {
	if !feed.Filtered {
		return held == rev
	}
	from, _ := j.find(repo, held)
	to, ok := j.find(repo, rev)
	return ok && from <= to && j.state(repo, from).Part == j.state(repo, to).Part
}

func (j *judge) checkChange(feed *record.Feed, change record.Change) {
	j.Checked["feed changes"]++
	digest := func(i int) record.Digest { return j.state(change.Repo, i).Digest }
	if feed.Filtered {
		j.Checked["filtered changes"]++
		digest = func(i int) record.Digest { return j.state(change.Repo, i).Part }
	}
	repo := &j.rec.Repos[change.Repo]
	from, fromOK := j.find(change.Repo, change.Since)
	to, toOK := j.find(change.Repo, change.Rev)
	var rule Rule
	switch {
	case !fromOK || !toOK:
		rule = Invented
	case to <= from || change.Commit && to != from+1:
		rule = FeedChain
	case feed.Detail != "heads" && change.Delta != digest(to)-digest(from):
		rule = WrongState
	default:
		// Right, but not one by one: sound commits came as one difference.
		if feed.Detail == "heads" && !change.Commit && from >= 0 &&
			!slices.ContainsFunc(repo.Revs[from+1:to+1], func(r record.Revision) bool { return r.Damaged }) {
			j.window(change.At).Folded += to - from
		}
		return
	}
	j.violate(rule, change.At, "%s: %s from %q to %q (a commit: %t)", feed.Name, repo.DID, change.Since, change.Rev, change.Commit)
}
