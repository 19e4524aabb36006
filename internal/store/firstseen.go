package store

import (
	"iter"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// FirstSeen returns a function that says when a copy's records were first seen, for paths that rise. Call stop at the end.
//
// No host knows those times, so a damaged copy gives all that it can. What fails its checksum counts only if the times still give their sum.
func (v View) FirstSeen(s *actor.State) (at func(path string) (atp.Micros, error), stop func()) {
	if s.Copy == 0 {
		return func(string) (atp.Micros, error) { return 0, nil }, func() {}
	}
	rows := v.recordRows(s.Copy, "", "", false)
	if s.Damaged {
		rows = v.salvage(s.Copy, sumFirstSeen(v.salvage(s.Copy, false)) != s.FirstSeenSum)
	}
	next, stop := iter.Pull2(withFirstSeen(rows))
	held, err, more := next()
	return func(path string) (atp.Micros, error) {
		for more && err == nil && string(held.Path) < path {
			held, err, more = next()
		}
		if string(held.Path) == path {
			return held.FirstSeen, nil
		} else if s.Damaged {
			return 0, nil // The sum will tell whether an error has cost any.
		}
		return 0, err
	}, stop
}

// withFirstSeen yields the records that have a time.
func withFirstSeen(rows iter.Seq2[kv.Row, error]) iter.Seq2[Stored, error] {
	return func(yield func(Stored, error) bool) {
		for r, err := range rows {
			if err != nil {
				yield(Stored{}, err)
				return
			} else if s := storedOf(r); s.FirstSeen != 0 && !yield(s, nil) {
				return
			}
		}
	}
}

// sumFirstSeen ends at an error, which a second reading meets too.
func sumFirstSeen(rows iter.Seq2[kv.Row, error]) uint32 {
	var counts actor.Counts
	for s := range withFirstSeen(rows) { //nolint:errcheck // See above.
		counts = counts.Seen(1, s.FirstSeen)
	}
	return counts.FirstSeenSum
}
