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
		isNew := known == nil || known.index != index
		if !isNew && h.now()-known.since < handOverTicks {
			return nil
		} else if isNew || g.storeNeedsDamaged(entries[0]) {
			g.damagedEntry.Store(&damagedEntry{index, h.now()})
			g.call(func() { g.handToHolderOf(index) })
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

// handToHolderOf gives the lead to a voter that has an entry, if there is one. It is tried again if the follower still asks.
func (g *group) handToHolderOf(index uint64) {
	holds := func(node uint64) bool { return g.ableToLead(node) && g.followers()[node].Match >= index }
	if to := g.pick(g.members.Voters, holds); to != 0 {
		g.host.workers.Go(func() { _ = g.host.Transfer(g.ctx, g.id, to) })
	}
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
