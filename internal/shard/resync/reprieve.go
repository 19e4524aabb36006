package resync

import (
	"context"
	"errors"
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Reprieve mends a copy without its host, if it gives its root after all: its disk had only failed for a while,
// or an earlier release misread a record. It reports whether it has.
// The copy is written anew, as a backup may have saved the old one with holes, and a later one would not send that again.
// reported, unless zero, is a copy that another replica cannot read, and that is written anew for its sake.
func (s *Shard) Reprieve(ctx context.Context, did string, reported uint64) bool {
	state, err := s.View.State(did)
	if err != nil || !state.Loaded() || store.CheckCommit(did, &state) != nil {
		return false
	}
	misread := false
	walk := func(fn func(atp.Entry) error) error {
		keeps := s.KeptBy(&state)
		for e, err := range s.View.Records(state.Copy, "", "", false) {
			if err != nil {
				return err
			} else if e.Record == nil && keeps(e.Path) {
				e, misread = store.Unescaped(e), true
			}
			if err := errors.Join(fn(e), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	}
	var tree verify.RootBuilder
	if walk(func(e atp.Entry) error { return tree.AddEntry(e) }) != nil || tree.Root() != state.Root || !state.Damaged && !misread && state.Copy != reported {
		return false
	}
	return s.RunBulk(ctx, change.Bulk{
		DID: did, Class: actor.Repair, Downloaded: true,
		Check: func(r *actor.Repo, _ bool) error {
			if r.Copy != state.Copy || r.Root != state.Root || r.Filters != state.Filters || r.Damaged != state.Damaged {
				return actor.ErrVoid
			}
			return nil
		},
		Build: func(p *change.Prepared, base *actor.State) (change.Update, error) {
			return rewrite(p, did, base, base.Commit, walk)
		},
	}) == nil
}

// rewrite replaces a copy with the entries of walk, which must give the held root.
func rewrite(p *change.Prepared, did string, base *actor.State, commit string, walk func(func(atp.Entry) error) error) (change.Update, error) {
	var tree verify.RootBuilder
	copyID := p.NewID()
	packed, err := p.Pack(base, copyID, func(fn func(atp.Entry) error) error {
		return walk(func(e atp.Entry) error { return errors.Join(tree.AddEntry(e), fn(e)) })
	})
	if err != nil {
		return nil, err
	} else if tree.Root() != base.Root {
		return nil, fmt.Errorf("%w: no records give the tree that was signed", verify.ErrMalformed)
	}
	if base.Damaged {
		p.Mended(did, base, packed)
	}
	return func(r *actor.Repo, w actor.World) {
		if r.Packed(copyID, packed); r.Damaged {
			r.Repaired(w, commit)
			r.EndFetch()
		}
	}, p.DeleteCopy(base)
}
