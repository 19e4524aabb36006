package replica

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/store/bulk"
)

// Stopped is a shard's replica on the disk of a node that is not running.
type Stopped struct {
	// Behind is set if damage keeps committed entries from being applied.
	Behind bool
	// MayBePart is set if the row is lost which says that the rest are a whole replica, and not the start of a snapshot.
	MayBePart bool

	group uint16
	state applied
}

// NoReplica stands for a shard of which no disk has anything.
func NoReplica(group uint16) *Stopped {
	return &Stopped{group: group, state: applied{Term: 1, Index: foundingIndex}}
}

// Applied is the last entry that the replica is known to have.
func (s *Stopped) Applied() uint64 { return s.state.Index }

// Dump is [Host.Dump] for a stopped replica.
func (s *Stopped) Dump(w io.Writer, rows Rows) error {
	return writeDump(w, dumpHeader{Group: s.group, State: s.state}, rows)
}

// Applied is the last entry in the dump.
func (d *DumpReader) Applied() uint64 { return d.State.Index }

// ReadStopped applies to db what the log in dir has committed, and returns the replicas by shard, with nil where there is none.
// It writes to both, so fsys must keep that off the disk.
func ReadStopped(fsys vfs.FS, dir string, db *pebble.DB, shards int) []*Stopped {
	damaged := false
	log, err := raftlog.Open(raftlog.Options{FS: fsys, Dir: dir, SegmentBytes: 1 << 20, Bodies: storedBodies{bulk.Of(db)}, OnDamage: func(error) error { damaged = true; return nil }})
	if err == nil {
		defer log.Close()
	}
	replicas := make([]*Stopped, shards)
	for shard := range replicas {
		s := NoReplica(uint16(shard))
		state, stateErr := readApplied(db, s.group)
		switch {
		case stateErr != nil: // An entry that is applied twice would count twice, so none is.
			if s.Behind, s.MayBePart = true, true; err == nil {
				_, base, _ := log.Group(s.group).State()
				s.state.Term, s.state.Index = max(base.Term, 1), max(base.Index, foundingIndex+1)
			}
		case state.Condition != whole:
			continue
		default:
			s.state = state
			s.Behind = err != nil || s.replay(log.Group(s.group), db) != nil || damaged
		}
		if s.state.Index > 0 {
			replicas[shard] = s
		}
	}
	return replicas
}

func (s *Stopped) replay(log *raftlog.Group, db *pebble.DB) error {
	hard, _, last := log.State()
	end := min(hard.Commit, last.Index)
	if len(s.state.Members.allVoters()) == 1 { // A sole voter has committed all that it has written.
		end = last.Index
	}
	return s.replayTo(log, db, end, func(b *pebble.Batch, _ uint16, _ applied) { must(errors.Join(b.Commit(pebble.NoSync), b.Close())) })
}

func (s *Stopped) replayTo(log *raftlog.Group, db *pebble.DB, end uint64, store func(*pebble.Batch, uint16, applied)) error {
	for state := &s.state; state.Index < end; {
		entries, err := log.Entries(state.Index+1, state.Index+2, 0)
		if err == nil {
			err = log.CheckBodies(entries[0])
		}
		if err != nil {
			return err
		}
		e := entries[0]
		if state.Term, state.Index = e.GetTerm(), e.GetIndex(); isProposal(e) && stampOf(e.Data).follows(state.Stamp, e.GetTerm()) {
			b := db.NewBatch()
			addRepr(b, e.Data)
			state.Stamp = stampOf(e.Data)
			store(b, s.group, *state)
		}
	}
	return nil
}
