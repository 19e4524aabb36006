package replica

import (
	"bytes"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// handOverTicks is how long a leader with a damaged body leaves it to another voter to serve that entry.
const handOverTicks = 50

// damagedEntry is a committed entry whose bodies this node cannot serve.
type damagedEntry struct {
	index uint64
	since int64
}

// checkBodies deals with an entry whose bodies a follower could not get. If they are damaged before it is committed, only a
// new start can cut it off. Otherwise another voter takes the lead, and serves its own.
//
// The last resort is to forget the entry, so that the follower gets a snapshot. That costs the follower its sound copy.
func (g *group) checkBodies(index uint64) error {
	h := g.host
	entries, err := g.log.Entries(index, index+1, 0)
	if err == nil && index <= g.committed.Load() {
		if !sideLoaded(entries[0]) || (storedBodies{h.files}).Check(entries[0].Data) == nil {
			return nil
		}
		known := g.damagedEntry.Load()
		if known == nil || known.index != index {
			known = &damagedEntry{index, h.now()}
			g.damagedEntry.Store(known)
			h.workers.Go(func() { _ = h.Transfer(g.ctx, g.id, 0) }) // There may be nobody to take it.
		}
		if h.now()-known.since < handOverTicks || g.storeNeedsDamaged(entries[0]) {
			return nil
		}
	}
	if err == nil {
		err = g.log.CheckBodies(entries[0])
	}
	if errors.Is(err, raftlog.ErrDamaged) && index > g.committed.Load() && g.ctx.Err() == nil {
		return err
	}
	return nil
}

// storeNeedsDamaged reports whether a snapshot would fail on one of an entry's bodies too.
func (g *group) storeNeedsDamaged(e *pb.Entry) bool {
	for row := range refRows(e.Data) {
		value, closer, err := g.host.cfg.DB.Get(row.key)
		if err != nil {
			continue
		}
		named := bytes.Equal(value, row.value)
		if closer.Close(); named {
			if _, err := g.host.files.Read(row.key, row.Ref, nil); err != nil {
				return true
			}
		}
	}
	return false
}
