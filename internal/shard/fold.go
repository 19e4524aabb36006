package shard

import (
	"context"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// A fold rewrites a pack for each place in the repo that has changed, so a busy
// repo waits for foldBusy rows, and then folds only packs with foldDense rows on
// them: mostly the ends of its collections. The scrub folds all of a repo that
// has FoldQuiet rows.
const (
	foldBusy  = 2048
	foldDense = 16
	FoldQuiet = 16
)

// foldRequest names a repo, and the fewest rows for which to rewrite a pack.
type foldRequest struct {
	did     string
	minRows int
}

// wrote notes a change's rows, and now and then asks for a fold. A large repo
// waits longer, since each fold reads again the rows that the last one left.
func (r *repo) wrote(ops []atp.Op) {
	if r.rewritten != nil {
		for _, op := range ops {
			r.rewritten[op.Path] = true
		}
	}
	before, every := r.Rows, foldBusy*(1+r.Records/(64*foldBusy))
	r.AddedRows(int64(len(ops)))
	if r.Rows/every > before/every {
		select {
		case r.l.folds <- foldRequest{r.DID, foldDense}:
		default: // It asks again at the next multiple.
		}
	}
}

// FoldLater waits for a place in the queue of repos to fold.
func (l *Leader) FoldLater(ctx context.Context, did string) {
	select {
	case l.folds <- foldRequest{did, 1}:
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
}

// foldRepos is the only one to fold the shard's repos, one at a time.
func (l *Leader) foldRepos() error {
	for {
		select {
		case <-l.ctx.Done():
			return nil
		case req := <-l.folds:
			if err := l.fold(req.did, req.minRows); store.IsDamage(err) {
				l.reportDamage(req.did, err)
			} else if err != nil {
				return err
			}
		}
	}
}

// fold moves a repo's rows into its packs. The repo's commits do not wait for
// it: the packs are made beside the queue, which notes the paths written
// meanwhile and keeps their rows. Freezing the repo calls the fold off, since a
// large change reads packs and rows at different moments.
func (l *Leader) fold(did string, minRows int) error {
	if err := l.giveWayAs(l.ctx, sched.Merge); err != nil {
		return err
	}
	var copyID uint64
	var rows, left int64
	last, err := l.call(did, func(r *repo) {
		if r.Rows >= FoldQuiet && !r.Frozen && !r.Damaged {
			copyID, rows, r.rewritten = r.Copy, r.Rows, map[string]bool{}
			r.holds++
		}
	})
	if copyID == 0 || err != nil {
		return err
	}
	defer l.send(did, message{func(r *repo) { r.rewritten = nil; r.holds-- }, func(*entry.Ticket) {}})
	for from, more := "", true; more; {
		if err := l.log.Wait(l.ctx, last); err != nil {
			return err
		}
		step, err := l.view.Fold(copyID, from, minRows)
		if err != nil {
			return err
		}
		last, err = l.call(did, func(r *repo) {
			if more = r.rewritten != nil; !more {
				return
			}
			step.WriteTo(r.writes(), r.rewritten)
			left += int64(step.Left)
			if from, more = step.Next, step.Next != ""; !more {
				r.AddedRows(min(left, FoldQuiet) - rows) // Enough for the scrub to see, and too few to bring on the next fold.
				l.env.Stats.Folds.Add(1)
			}
		})
		if err != nil {
			return err
		}
	}
	return l.log.Wait(l.ctx, last)
}
