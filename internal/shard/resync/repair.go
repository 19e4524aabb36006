package resync

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A damaged copy cannot simply be replaced by the host's: the difference
// between the two would be partly false, and the apps would count it. So a
// repair goes back from the export to the revision that the apps have seen, by
// undoing the commits that wait in the inbox. The held root proves the result,
// and no signature matters. The apps hear nothing until the inbox replays.

// inboxGrace is how long a repair waits for the stream to reach the export.
const inboxGrace = 2 * time.Second

var (
	errNoWayBack  = errors.New("the commits between our revision and the host's are missing")
	errRecordLost = errors.New("the host has since replaced a record that we cannot read")
)

// treeStep is one proven step between two trees. Its ops have no records.
type treeStep struct {
	from, to atp.CID
	ops      []atp.Op
}

// repair replaces a damaged copy. On the operator's order, what cannot be
// restored gives way to the export, as a difference from what can be read.
func (j *Job) repair(x *verify.Export, head verify.Commit, state *actor.State) error {
	err := j.goBack(x, head, state)
	switch stuck, _ := irreparable(err); {
	case !stuck:
	case j.shard.Reprieve(j.ctx, j.did, 0):
		return nil
	case state.Forced && head.Rev > state.Rev:
		return j.land(x, head)
	}
	return err
}

// mending is a change that holds only while the repo is still damaged at the same root.
func (j *Job) mending(state *actor.State, build func(*change.Prepared, *actor.State) (change.Update, error)) change.Bulk {
	return change.Bulk{DID: j.did, Class: actor.Repair, Build: build, Check: func(r *actor.Repo, _ bool) error {
		if r.Void(j.attempt) || !r.Damaged || r.Root != state.Root {
			return actor.ErrVoid
		}
		return nil
	}}
}

// goBack rewrites the held revision from an export.
func (j *Job) goBack(x *verify.Export, head verify.Commit, state *actor.State) error {
	j.borrowFrom(x, state)
	var after store.InboxKey
	onward := map[atp.CID][]treeStep{}
	for deadline := time.Now().Add(inboxGrace); ; {
		err := j.eachWaiting(x, state.ID, &after, func(ev *verify.Event, c verify.Commit) {
			if ops, prev, err := ev.Prove(); err == nil && ev.Kind == verify.KindCommit {
				for i := range ops {
					ops[i].Record = nil
				}
				onward[prev] = append(onward[prev], treeStep{prev, c.Data, ops})
			}
		})
		if err != nil {
			return err
		}
		root, undo, err := wayBack(x, state.Root, onward)
		if err == nil {
			return j.shard.RunBulk(j.ctx, j.restore(x, head, root, undo, state))
		}
		if !errors.Is(err, errNoWayBack) || time.Now().After(deadline) || !syncx.Sleep(j.ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// wayBack finds the nearest tree after held that is complete in x. undo gives,
// for each path that may differ, the CID that it has in held, or none.
func wayBack(x *verify.Export, held atp.CID, onward map[atp.CID][]treeStep) (root atp.CID, undo map[string]atp.Entry, err error) {
	reached := map[atp.CID]treeStep{held: {}}
	for queue := []atp.CID{held}; len(queue) > 0; queue = queue[1:] {
		root = queue[0]
		if whole, err := x.Complete(root); errors.Is(err, verify.ErrDisk) {
			return root, nil, err
		} else if whole && err == nil {
			undo = map[string]atp.Entry{}
			for at := root; at != held; at = reached[at].from {
				for _, op := range reached[at].ops {
					undo[op.Path] = op.OldEntry()
				}
			}
			return root, undo, nil
		}
		for _, next := range onward[root] {
			if _, ok := reached[next.to]; !ok {
				reached[next.to], queue = next, append(queue, next.to)
			}
		}
	}
	return root, nil, errNoWayBack
}

// restore writes the held revision as a new copy, with no change for the apps.
func (j *Job) restore(x *verify.Export, head verify.Commit, root atp.CID, undo map[string]atp.Entry, state *actor.State) change.Bulk {
	s := j.shard
	return j.mending(state, func(p *change.Prepared, base *actor.State) (change.Update, error) {
		commit := base.Commit
		// A waiting commit would replace a bad block too, but it might never apply.
		if store.CheckCommit(j.did, base) != nil {
			if head.DID != j.did || head.Rev != base.Rev || head.Data != base.Root || head.Verify(base.Key) != nil || s.CheckCommit(head) != nil {
				return nil, fmt.Errorf("%w: its commit", errRecordLost)
			}
			commit = string(head.Block)
		}
		if err := j.claimCopy(x); err != nil {
			return nil, err
		}
		return rewrite(p, j.did, base, commit, func(fn func(atp.Entry) error) error { return s.undone(x, root, undo, base, p.Keeps, fn) })
	})
}

// undone passes fn the entries under root with undo applied. A record that the
// host has replaced comes from our own copy, or with luck from among x's blocks.
func (s *Shard) undone(x *verify.Export, root atp.CID, undo map[string]atp.Entry, base *actor.State, keeps func(path string) bool, fn func(atp.Entry) error) error {
	own := func(path string) (atp.Entry, error) { return s.View.Signed(base.Copy, path, undo[path].CID, nil) } // Its CID is computed from its bytes.
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(undo)), func(path string) bool { return undo[path].CID.IsZero() })
	notOurs := map[string]atp.Entry{}
	for _, path := range paths {
		held, readErr := own(path)
		if held.CID == undo[path].CID {
			continue
		}
		e, err := undo[path], error(nil)
		if e.Record = (atp.Record{}); e.CID.Valid() { // Any other is refused, so nothing of it can be lost.
			e.Record, err = x.Block(e.CID)
		}
		if err != nil && keeps(path) {
			if pebbledb.IsBadFile(readErr) {
				return fmt.Errorf("%w: %s: %w", errRecordLost, path, readErr)
			}
			return fmt.Errorf("%w: %s", errRecordLost, path)
		}
		notOurs[path] = e
	}
	restoreWhile := func(while func(path string) bool) error {
		for ; len(paths) > 0 && while(paths[0]); paths = paths[1:] {
			e, ok := notOurs[paths[0]]
			if !ok {
				var err error
				if e, err = own(paths[0]); err != nil {
					return err
				}
			}
			if err := fn(e); err != nil {
				return err
			}
		}
		return nil
	}
	err := x.Walk(root, func(e atp.Entry) error {
		if _, changed := undo[e.Path]; changed {
			return nil
		} else if err := restoreWhile(func(path string) bool { return path < e.Path }); err != nil {
			return err
		}
		return fn(e)
	})
	if err != nil {
		return err
	}
	return restoreWhile(func(string) bool { return true })
}

// irreparable reports whether a repair failed for more than a bad download, and
// whether trying again is hopeless. A file that could not be read may be readable next time.
func irreparable(err error) (is, hopeless bool) {
	lost := errors.Is(err, errRecordLost) || store.IsDamage(err)
	hopeless = lost && !pebbledb.IsBadFile(err)
	return lost || errors.Is(err, errNoWayBack) || errors.Is(err, verify.ErrMalformed) || errors.Is(err, actor.ErrNotNewer), hopeless
}
