package judge

import "github.com/larkfeed/atmirror/audit/record"

// checkChannel replays Tap's channel as its one client got it. Events may come again, but an id names one event, a
// repo's events first arrive in order, and applying them all in order of arrival gives the true records.
// Soon after an erasure an event may come again under a new id, behind those of later revisions.
func (j *judge) checkChannel() {
	type key struct {
		repo int32
		path record.Digest
	}
	byID, records := map[uint64]record.Event{}, map[key]record.Digest{}
	latest, held := make([]int, len(j.rec.Repos)), make([]record.Digest, len(j.rec.Repos))
	lastCame := map[record.Event]record.Time{}
	for _, event := range j.rec.Channel {
		j.Checked["channel events"]++
		did := j.rec.Repos[event.Repo].DID
		i, ok := j.find(event.Repo, event.Rev)
		first, again := byID[event.ID]
		content := event
		content.ID, content.At = 0, 0
		before, had := lastCame[content]
		lastCame[content] = event.At
		switch first.At = event.At; {
		case !ok || i < 0:
			j.violate(Invented, event.At, "the channel: %s at %q", did, event.Rev)
		case again && first != event:
			j.violate(WrongChannel, event.At, "id %d names two events, the second of %s at %s", event.ID, did, event.Rev)
		case !again && i < latest[event.Repo] && (!had || !j.mayRenumber(before, event.At)):
			j.violate(WrongChannel, event.At, "%s at %s first comes after a later revision", did, event.Rev)
		default:
			byID[event.ID], latest[event.Repo] = event, max(latest[event.Repo], i)
		}
		k := key{event.Repo, event.Path}
		held[event.Repo] += event.Digest - records[k]
		records[k] = event.Digest
	}
	for r, repo := range j.rec.Repos {
		if !repo.Absent() && held[r] != repo.Revs[len(repo.Revs)-1].Part { // a deleted account is sent no deletes
			j.violate(WrongChannel, j.rec.Quiet, "%s ends with other records than it has", repo.DID)
		}
	}
}

// checkRestarts demands that the channel is refused once for each restore and never else, and then has higher ids.
func (j *judge) checkRestarts(epochs []*epoch) {
	for n, restart := range j.rec.Restarts {
		if n+1 >= len(epochs) || restart.At < epochs[n+1].from {
			j.violate(FeedEnded, restart.At, "the channel is refused, with no restore to cause it")
		}
	}
	restarts := len(j.rec.Restarts)
	if restarts < len(epochs)-1 {
		j.violate(NotRefused, epochs[restarts+1].from, "the channel")
	}
	for _, event := range j.rec.Channel {
		if restarts > 0 && event.ID <= j.rec.Restarts[restarts-1].Highest {
			j.violate(WrongChannel, event.At, "id %d is not above those from before the restore", event.ID)
		}
	}
}
