package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/version"
)

// NewState returns the state of an unknown repo, which has no ID.
func NewState() actor.State { return actor.State{Class: actor.Backfill} }

// State returns a repo's state, or NewState.
func (v View) State(did string) (s actor.State, err error) {
	s = NewState()
	_, err = v.Get(v.Shard.Key(kv.TagState).Str(did), func(value []byte) error { return DecodeState(value, &s) })
	return s, err
}

// States visits the repos after a DID, in order, while fn returns true.
func (v View) States(afterDID string, fn func(did string, s *actor.State) bool) error {
	return v.ScanValues(v.Shard.Key(kv.TagState), kv.After(afterDID), func(did, value []byte) error {
		var s actor.State
		if err := DecodeState(value, &s); err != nil {
			return err
		}
		return StopUnless(fn(string(did), &s))
	})
}

// StateDIDs visits the DIDs that have a state.
func (v View) StateDIDs(fn func(did string)) error {
	return v.ScanKeys(v.Shard.Key(kv.TagState), nil, func(did []byte, _ *pebble.Iterator) error {
		fn(string(did))
		return nil
	})
}

func StopUnless(more bool) error {
	if more {
		return nil
	}
	return errStop
}

// Queue names the queue of one host's wanted repos of one class.
type Queue struct {
	Host  string
	Class actor.Class
}

// SeedHost stands for the mirror that first fetches are taken from.
const SeedHost = "seed"

// QueueOf returns the queue that a repo belongs in, if any.
func QueueOf(s *actor.State) (Queue, bool) {
	class, ok := s.Wanted()
	switch {
	case !ok:
		return Queue{}, false
	case s.Seeded && !s.Check:
		return Queue{SeedHost, class}, true
	}
	return Queue{s.Host, class}, s.Host != ""
}

func (s Shard) queue(q Queue) kv.Key { return s.Key(kv.TagWanted).Host(q.Host).Tag(byte(q.Class)) }

// PutState writes a repo's state. The rows that index repos are all derived
// from it here, so they cannot disagree with it. old is what was stored before.
// It returns the state's own row.
func (w *Writes) PutState(did string, old, now *actor.State) (row []byte) {
	s := w.Shard
	row = encodeState(now)
	w.Set(s.Key(kv.TagState).Str(did), row)

	if old.Key != now.Key || now.Key != "" && (old.Host != now.Host || now.Status == actor.Erased) {
		w.putIdentity(did, now)
	}
	was, wasWanted := QueueOf(old)
	if is, wanted := QueueOf(now); was != is || wasWanted != wanted {
		w.move(wasWanted, s.queue(was).Str(did), wanted, s.queue(is).Str(did))
	}
	w.moveAwaited(did, old, now)
	timer := func(at actor.Time) kv.Key { return s.Key(kv.TagTimer).U64(uint64(at)).Str(did) }
	hadWork, hasWork := old.HasWorkInHand(), now.HasWorkInHand()
	if hadWork != hasWork {
		w.move(hadWork, timer(atTakeover), hasWork, timer(atTakeover))
	}
	if was, is := old.WakeAt(), now.WakeAt(); was != is || hadWork && !hasWork { // Up to format 3, the one row stood in for the other.
		w.move(was != 0 && was != is, timer(was), is != 0, timer(is))
	}
	if old.Loaded() != now.Loaded() || now.Loaded() && (old.Host != now.Host || old.ID != now.ID) {
		w.move(old.Loaded(), s.Key(kv.TagHostRepo).Host(old.Host).U32(old.ID), now.Loaded(), s.Key(kv.TagHostRepo).Host(now.Host).U32(now.ID))
	}
	if old.Rev != 0 && old.ID != now.ID {
		w.Delete(s.Key(kv.TagOwner).U32(old.ID))
	}
	if now.Loaded() && (!old.Loaded() || old.ID != now.ID) || old.ID == now.ID && old.Served() != now.Served() {
		served := byte(0)
		if now.Served() {
			served = 1
		}
		w.Set(s.Key(kv.TagOwner).U32(now.ID), append([]byte{served}, did...))
	}
	if was, is := tallyOf(old), tallyOf(now); was != is || old.Host != now.Host {
		w.tally(old.Host, was, -1)
		w.tally(now.Host, is, 1)
		w.moveTroubled(did, was, is)
	}
	if old.Status != now.Status || old.Orders != now.Orders {
		w.moveExclusions(did, old, now)
	}
	return row
}

func (w *Writes) move(had bool, from kv.Key, has bool, to kv.Key) {
	if had {
		w.Delete(from)
	}
	if has {
		w.Set(to, nil)
	}
}

// ServedRepos visits the ID of each repo that Owner calls served.
func (v View) ServedRepos(fn func(repo uint32)) error {
	return v.ScanValues(v.Shard.Key(kv.TagOwner), nil, func(id, value []byte) error {
		if _, served := ParseOwner(value); served {
			fn(binary.BigEndian.Uint32(id))
		}
		return nil
	})
}

// Owner returns the DID of a repo that is loaded, and whether it is served. A purge retires the ID, which then has none.
func (v View) Owner(repo uint32) (did string, served bool, err error) {
	_, err = v.Get(v.Shard.Key(kv.TagOwner).U32(repo), func(value []byte) error {
		value, served = ParseOwner(value)
		did = string(value)
		return nil
	})
	return did, served, err
}

// ParseOwner reads the row of Owner.
func ParseOwner(row []byte) (did []byte, served bool) { return row[1:], row[0] == 1 }

// HostRepos visits the IDs of a host's loaded repos, from one on.
func (v View) HostRepos(host string, from uint32, fn func(repo uint32) error) error {
	return v.ScanKeys(v.Shard.Key(kv.TagHostRepo).Host(host), kv.Key(nil).U32(from), func(rest []byte, _ *pebble.Iterator) error {
		return fn(binary.BigEndian.Uint32(rest))
	})
}

// Wanted returns up to n DIDs of a queue, after a DID.
func (v View) Wanted(q Queue, afterDID string, n int) (dids []string, err error) {
	err = v.ScanKeys(v.Shard.queue(q), kv.After(afterDID), func(did []byte, _ *pebble.Iterator) error {
		dids = append(dids, string(did))
		return StopUnless(len(dids) < n)
	})
	return dids, err
}

// Queues visits each queue that is not empty, at the cost of one seek.
func (v View) Queues(fn func(Queue)) error {
	prefix := v.Shard.Key(kv.TagWanted)
	rd := reading{view: v}
	it := rd.open(prefix, prefix.End())
	for ok := it != nil && it.First(); ok; {
		host, rest, _ := bytes.Cut(it.Key()[len(prefix):], []byte{0})
		q := Queue{string(host), actor.Class(rest[0])}
		fn(q)
		ok = it.SeekGE(v.Shard.queue(q).End())
	}
	return rd.close()
}

// atTakeover is the time of a second Timer, for a repo whose leader has work in hand. Only a new leader reads so far back.
const atTakeover actor.Time = 1

// Timer is a repo's next wake-up.
type Timer struct {
	At  actor.Time
	DID string
}

// Timers returns up to n timers after one, as far as until.
func (v View) Timers(from Timer, until actor.Time, n int) (timers []Timer, err error) {
	prefix := v.Shard.Key(kv.TagTimer).Clip()
	err = v.scanBelow(prefix, kv.After([]byte(kv.Key(nil).U64(uint64(from.At)).Str(from.DID))), prefix.U64(uint64(until)+1), func(rest []byte, _ *pebble.Iterator) error {
		timers = append(timers, Timer{actor.Time(binary.BigEndian.Uint64(rest)), string(rest[8:])})
		return StopUnless(len(timers) < n)
	})
	return timers, err
}

// versionOfStatesIn is VersionIn for the repos' states, which also tell of their records and commits.
func (s Shard) versionOfStatesIn(batch []byte) (needed int) {
	must(kv.EachRow(batch, func(r kv.Row) {
		var state actor.State
		switch {
		case !bytes.HasPrefix(r.Key, s.Key(kv.TagState)) || DecodeState(r.Value, &state) != nil:
		case state.FirstSeenSum != 0:
			needed = version.Eighth
		case state.RefusedRecords != 0 || state.Key.Unsupported() || verify.Commit{Block: []byte(state.Commit)}.HasOptionalFields():
			needed = max(needed, version.Seventh)
		}
	}))
	return needed
}
