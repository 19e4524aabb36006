package store

import (
	"fmt"
	"iter"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Checked reads a repo's whole copy, and ends with ErrCorrupt unless that gives
// the state's root. So nothing made from the entries may be shown before the end.
func (v View) Checked(s *actor.State) iter.Seq2[atp.Entry, error] {
	return func(yield func(atp.Entry, error) bool) {
		var tree verify.RootBuilder
		for e, err := range v.whole(s) {
			if err == nil {
				if err = tree.AddEntry(e); err != nil {
					err = fmt.Errorf("%w: the records form no tree: %s", ErrCorrupt, err.Error())
				}
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
		if tree.Root() != s.Root {
			yield(atp.Entry{}, fmt.Errorf("%w: the records do not give the signed root", ErrCorrupt))
		}
	}
}

// CheckCommit reports whether the stored commit is the one that the state describes.
func CheckCommit(did string, s *actor.State) error {
	if c, err := verify.ParseCommit([]byte(s.Commit)); err != nil || c.DID != did || c.Rev != s.Rev || c.Data != s.Root {
		return fmt.Errorf("%w: the stored commit does not match the repo's state", ErrCorrupt)
	}
	return nil
}

// pauseBytes is how much a check reads between two calls of its pause function.
const pauseBytes = 256 << 10

// Check compares a loaded repo's records and commit with its state. It calls
// pause now and then, and stops if that fails. v must be a snapshot.
func (v View) Check(did string, s *actor.State, pause func() error) error {
	var counts actor.Counts
	size := 0
	for e, err := range v.Checked(s) {
		if size += len(e.Path) + len(e.Record); err == nil && size >= pauseBytes {
			size, err = 0, pause()
		}
		if counts = counts.Plus(1, true).Seen(1, e.FirstSeen); err != nil {
			return err
		}
	}
	if counts.FirstSeenSum != s.FirstSeenSum {
		return fmt.Errorf("%w: the times at which the records were first seen do not give their sum", ErrCorrupt)
	} else if counts.Records != s.Records {
		return fmt.Errorf("%w: %d records are stored, but %d counted", ErrCorrupt, counts.Records, s.Records)
	}
	return CheckCommit(did, s)
}
