package tap

import (
	"bytes"
	"context"
	"slices"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/handles"
)

// Doubts outlast their hub, and erasures.

// stop doubts what is in flight, if the next hub may give that to another client.
func (q *queue) stop() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stopped = true
	for r := range q.contestedLocked {
		q.doubtRunLocked(r)
	}
}

// contestedLocked yields the runs that one of several clients may be working on.
func (q *queue) contestedLocked(yield func(*run) bool) {
	for shard := 0; shard < len(q.windows) && q.shared; shard++ {
		for _, r := range q.windows[shard].runs {
			if r.client != nil && r.state != done && !yield(r) {
				return
			}
		}
	}
}

// answeredLate reports whether the queue could take an answer to an event that needs none.
func (q *queue) answeredLate(id uint64) (taken bool) {
	q.locked(func() {
		if taken = !q.stopped && q.doubts.byID[id] != nil; taken {
			q.answeredAgainLocked(id)
		}
	})
	return taken
}

// doubted returns copies of a shard's doubts by repo.
func (q *queue) doubted(shard int) map[string]*doubt {
	q.mu.Lock()
	defer q.mu.Unlock()
	found := map[string]*doubt{}
	for did, d := range q.doubts.byRepo {
		if d.shard == shard {
			found[did] = new(*d)
		}
	}
	return found
}

// outlastsErasure reports whether a run has nothing of its account but the DID.
func (r *run) outlastsErasure() bool {
	return r.deletesAccount() && bytes.Contains(r.events[0], []byte(`"handle":"`+handles.None+`"`))
}

// erase keeps only the word of the account's deletion.
func (d *doubt) erase() {
	d.later = slices.DeleteFunc(slices.Clone(d.later), func(r *run) bool { return !r.outlastsErasure() })
}

// keepDoubts forgets a shard's doubts but for some repos'. It reports whether only what is kept is being repeated.
func (q *queue) keepDoubts(shard int, kept map[string]*doubt) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for did, d := range q.doubts.byRepo {
		if d.shard == shard && kept[did] == nil {
			q.doubts.forget(did)
		} else if d.shard == shard && kept[did].erased {
			d.erase()
		}
	}
	return !slices.ContainsFunc(q.windows[shard].runs, func(r *run) bool {
		return r.repeat && r.state != done && (kept[r.did] == nil || kept[r.did].erased && !r.outlastsErasure())
	})
}

// inheritDoubts takes those of a queue that has stopped.
func (q *queue) inheritDoubts(former map[string]*doubt) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for did, was := range former {
		d := *was
		d.overtook, d.after, d.moved, d.erased = d.overtook || d.repeating, nil, d.late, false
		q.doubts.byRepo[did], q.doubts.bytes = &d, q.doubts.bytes+d.bytes
		for _, id := range d.ids {
			q.doubts.byID[id] = &d
		}
	}
}

// withoutErased keeps the doubts of the accounts that can be looked up, and erases those of the erased.
func (s *Service) withoutErased(ctx context.Context, all map[string]*doubt) map[string]*doubt {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	kept := map[string]*doubt{}
	for _, late := range []bool{true, false} { // in case time runs out
		for did, d := range all {
			if d.late != late {
				continue
			} else if repo, err := s.node.Repo(ctx, did); err != nil {
				continue
			} else if kept[did], d.erased = d, repo.Status == actor.Erased; d.erased {
				d.erase()
			}
		}
	}
	return kept
}
