package store

import (
	"bytes"
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/actor"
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

func tallyOf(s *actor.State) Tally {
	switch {
	case !s.Known && s.Rev == 0:
		return uncounted
	case s.Parked() || s.Damaged:
		return Parked
	case !s.Active():
		return Inactive
	case !s.Loaded() && s.Strikes > 0:
		return Failing
	case !s.Loaded():
		return Waiting
	case s.Behind:
		return Behind
	}
	return InSync
}

func (w *Writes) tally(host string, t Tally, delta int64) {
	if t != uncounted {
		w.merge(w.Shard.key(tagTally).host(host).tag(byte(t)), binary.AppendVarint(nil, delta))
	}
}

// Tallies counts the repos of one host, or of each if host is "".
func (v View) Tallies(host string) (map[string]Tallies, error) {
	all := map[string]Tallies{}
	var from []byte
	if host != "" {
		from = key(nil).host(host)
	}
	err := v.scanValues(v.Shard.key(tagTally), from, func(rest, value []byte) error {
		if !bytes.HasPrefix(rest, from) {
			return errStop
		}
		name := string(rest[:len(rest)-2])
		t := all[name]
		t[rest[len(rest)-1]] = varint(value)
		all[name] = t
		return nil
	})
	return all, err
}
