package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Troubled reports whether the repos in a condition are indexed, for an operator to list.
func (t Tally) Troubled() bool { return t == Failing || t == Behind || t == Parked }

// Holds reports whether a repo is in the condition.
func (t Tally) Holds(s *actor.State) bool { return tallyOf(s) == t }

// Troubled counts the repos that are indexed.
func (t *Tallies) Troubled() int64 { return t[Failing] + t[Behind] + t[Parked] }

func (s Shard) troubled(t Tally) kv.Key { return s.Key(kv.TagTroubled).Tag(byte(t)) }

func (w *Writes) moveTroubled(did string, was, is Tally) {
	if was != is && (was.Troubled() || is.Troubled()) {
		w.move(was.Troubled(), w.Shard.troubled(was).Str(did), is.Troubled(), w.Shard.troubled(is).Str(did))
	}
}

// Troubled returns up to n DIDs that are indexed under a condition, after a DID.
func (v View) Troubled(t Tally, afterDID string, n int) (dids []string, err error) {
	err = v.ScanKeys(v.Shard.troubled(t), kv.After(afterDID), func(did []byte, _ *pebble.Iterator) error {
		dids = append(dids, string(did))
		return StopUnless(len(dids) < n)
	})
	return dids, err
}
