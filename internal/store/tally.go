package store

import (
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Tally is the one of a few conditions that a repo is counted under.
type Tally uint8

// The conditions.
const (
	uncounted Tally = iota // only the directory knows of it
	Waiting                // for its first fetch
	Failing                // its first fetch has failed
	InSync
	Behind
	Parked // by an app's failure or by damage
	Inactive
	NumTallies
)

// Tallies counts repos by condition.
type Tallies [NumTallies]int64

var tallies = [...]Tally{
	actor.PhaseUnheard: uncounted, actor.PhaseDamaged: Parked, actor.PhaseParked: Parked, actor.PhaseHidden: Inactive,
	actor.PhaseFailing: Failing, actor.PhaseWaiting: Waiting, actor.PhaseBehind: Behind, actor.PhaseCatchingUp: InSync, actor.PhaseInSync: InSync,
}

func tallyOf(s *actor.State) Tally { return tallies[s.Phase()] }

type hostTally struct {
	host  string
	tally Tally
}

// SumTallies runs put, and writes each count that it has changed once. Most of an entry's repos share a few hosts,
// and a read of a count adds up every write that has yet to be flushed.
func (w *Writes) SumTallies(put func()) {
	w.sums = map[hostTally]int64{}
	put()
	for of, delta := range w.sums {
		w.putTally(of, delta)
	}
	w.sums = nil
}

func (w *Writes) tally(host string, t Tally, delta int64) {
	switch of := (hostTally{host, t}); {
	case t == uncounted && (host == "" || delta < 0):
	case w.sums != nil:
		w.sums[of] += delta
	default:
		w.putTally(of, delta)
	}
}

func (w *Writes) putTally(of hostTally, delta int64) {
	if k := w.Shard.Key(kv.TagTally).Host(of.host).Tag(byte(of.tally)); of.tally == uncounted {
		w.Set(k, nil) // for Hosts
	} else if delta != 0 {
		w.Merge(k, binary.AppendVarint(nil, delta))
	}
}

// Hosts visits each host that a repo has named, once for each condition of its repos. Before format 3,
// a host that only the directory had named was not recorded.
func (v View) Hosts(fn func(host string, loaded bool)) error {
	return v.EachTally(func(host []byte, t Tally, repos int64) {
		if len(host) > 0 && (t == uncounted || repos > 0) {
			fn(string(host), t == InSync || t == Behind || t == Parked)
		}
	})
}

// Move counts a repo's change of state.
func (t *Tallies) Move(old, now *actor.State) {
	t[tallyOf(old)]--
	t[tallyOf(now)]++
	t[uncounted] = 0
}

// Tallies counts the repos of one host.
func (v View) Tallies(host string) (t Tallies, err error) {
	err = v.ScanValues(v.Shard.Key(kv.TagTally).Host(host), nil, func(rest, value []byte) error {
		t[rest[0]] = codec.Varint(value)
		return nil
	})
	return t, err
}

// EachTally visits the number of repos of each host in each condition.
func (v View) EachTally(fn func(host []byte, t Tally, repos int64)) error {
	return v.ScanValues(v.Shard.Key(kv.TagTally), nil, func(rest, value []byte) error {
		fn(rest[:len(rest)-2], Tally(rest[len(rest)-1]), codec.Varint(value))
		return nil
	})
}

func countIf(is bool) int64 {
	if is {
		return 1
	}
	return 0
}
