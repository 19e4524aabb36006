package resync

import (
	"bytes"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// sinceTries bounds the extra requests that one torn export may cost.
const sinceTries = 3

// mend lands an export that was overtaken while it was sent: writes took away
// blocks that it had yet to send, or the key that signed it was retired. A busy
// repo that takes long to send is overtaken every time, so asking again is no
// cure. But each later revision is the surviving blocks plus those of the
// commits since, and we have been keeping these. The earliest revision that is
// complete and signed is landed; the inbox replays the rest.
//
// The export must itself be signed with the key that was held when it was asked for, or with the one
// that is held now. Any other may be newer than both, and the waiting commits a thief's.
func (j *Job) mend(x *verify.Export, head verify.Commit, state *actor.State, torn bool, failure error) error {
	j.borrowFrom(x, state)
	try := func(c verify.Commit) (settled bool) {
		var refusal error
		var key verify.Key
		err := j.shard.Call(j.did, func(r *actor.Repo) { refusal, key = r.Admit(j.shard.World(), j.attempt, c), r.Key })
		if err != nil || refusal != nil || head.Verify(key) != nil && head.Verify(state.Key) != nil {
			return false
		}
		if whole, err := x.Complete(c.Data); err != nil || !whole {
			return false
		}
		failure = j.land(x, c)
		return true
	}
	var after store.InboxKey
	for tries := 0; j.ctx.Err() == nil; tries++ {
		commits := []verify.Commit{head}
		if err := j.eachWaiting(x, state.ID, &after, func(_ *verify.Event, c verify.Commit) { commits = append(commits, c) }); err != nil {
			return err
		}
		for _, c := range commits {
			if c.Rev >= head.Rev && try(c) {
				return failure
			}
		}
		if tries == sinceTries || !torn {
			break
		}
		newer, err := j.download(x, head.Rev)
		if err != nil || newer.Rev <= head.Rev {
			break // Nothing was written, so the export was cut short.
		}
		head = newer
	}
	return failure
}

// borrowFrom lets x fill its holes from our own copy.
func (j *Job) borrowFrom(x *verify.Export, state *actor.State) {
	x.Fallback = func(path string) atp.Entry {
		own, _ := j.shard.View.Record(state.Copy, path, nil) // Whatever comes back is hashed.
		return own
	}
}

// eachWaiting adds to x the blocks of the inbox's frames after a key, and passes
// each frame to fn with its commit.
func (j *Job) eachWaiting(x *verify.Export, repoID uint32, after *store.InboxKey, fn func(*verify.Event, verify.Commit)) error {
	if err := j.shard.Log.Settle(j.ctx); err != nil {
		return err
	}
	for {
		rows, err := j.shard.View.Inbox(repoID, *after, 256)
		if len(rows) == 0 || err != nil {
			return err
		}
		for _, row := range rows {
			*after = row.Key
			// Blocks are named by their hash, so a bad frame can add nothing false.
			if ev, err := verify.ParseEvent(row.Frame); err == nil {
				if root, err := x.Add(bytes.NewReader(ev.Blocks)); err == nil {
					if c, err := x.Commit(root); err == nil {
						fn(ev, c)
					}
				}
			}
		}
	}
}
