package shard

import (
	"context"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// A fold rewrites a pack for each place in the repo that has changed, so a busy
// repo waits for foldBusy rows. The scrub folds a quiet one from FoldQuiet.
const (
	foldBusy  = 512
	FoldQuiet = 16
)

// wrote notes a change's rows, and asks for a fold at each multiple of foldBusy.
func (r *repo) wrote(ops []atp.Op) {
	if r.rewritten != nil {
		for _, op := range ops {
			r.rewritten[op.Path] = true
		}
	}
	before := r.Rows
	if r.Rows += int64(len(ops)); r.Rows/foldBusy > before/foldBusy {
		select {
		case r.l.folds <- r.DID:
		default: // It asks again at the next multiple.
		}
	}
}

// FoldLater waits for a place in the queue of repos to fold.
func (l *Leader) FoldLater(ctx context.Context, did string) {
	select {
	case l.folds <- did:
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
		case did := <-l.folds:
			if err := l.fold(did); store.IsDamage(err) {
				l.reportDamage(did, err)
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
func (l *Leader) fold(did string) error {
	if err := l.env.Pacer.Yield(l.ctx, l.strain); err != nil {
		return err
	}
	var copyID uint64
	var rows int64
	last, err := l.call(did, func(r *repo) {
		if r.Rows >= FoldQuiet && !r.Frozen && !r.Damaged {
			copyID, rows, r.rewritten = r.Copy, r.Rows, map[string]bool{}
			r.holds++
		}
	})
	if copyID == 0 || err != nil {
		return err
	}
	defer l.send(did, message{func(r *repo) { r.rewritten = nil; r.holds-- }, func(*ticket) {}})
	for from, more := "", true; more; {
		if err := l.log.wait(l.ctx, last); err != nil {
			return err
		}
		step, err := l.view.Fold(copyID, from)
		if err != nil {
			return err
		}
		last, err = l.call(did, func(r *repo) {
			if more = r.rewritten != nil; !more {
				return
			}
			step.WriteTo(r.writes(), r.rewritten)
			if from, more = step.Next, step.Next != ""; !more {
				r.Rows -= rows
				l.env.Stats.Folds.Add(1)
			}
		})
		if err != nil {
			return err
		}
	}
	return l.log.wait(l.ctx, last)
}

// Yield blocks background work while live lag is high, or while held gives a reason.
func (p *Pacer) Yield(ctx context.Context, held func() string) error {
	return p.wait(ctx, actor.Backfill, held)
}
