package actor

import "github.com/larkfeed/atmirror/internal/atp"

// What the leader has done with a repo's place in the store.

// Counts is some records, those of them that the mirror does not keep, and those of the others that it has refused.
type Counts struct {
	Records, Unkept, Refused int64
	FirstSeenSum             uint32
}

// Seen adds n records that were first seen at a time. The sum is of hashes, so that any bit of a time counts.
func (c Counts) Seen(n int64, at atp.Micros) Counts {
	c.FirstSeenSum += uint32(n) * uint32(at*0x9e3779b97f4a7c15>>32)
	return c
}

// Plus adds n records, which are kept or not.
func (c Counts) Plus(n int64, kept bool) Counts {
	c.Records += n
	if !kept {
		c.Unkept += n
	}
	return c
}

// Numbered gives a repo that is stored for the first time its ID.
func (s *State) Numbered(id uint32) { s.ID = id }

// BeganCopy names the copy to which a repo's first commit is written.
func (s *State) BeganCopy(copyID uint64) { s.Copy = copyID }

// Packed replaces the copy with a new one, which has no rows yet.
func (s *State) Packed(copyID uint64, c Counts) {
	s.Copy, s.Rows, s.Records, s.Unkept, s.RefusedRecords, s.Counted = copyID, 0, c.Records, c.Unkept, c.Refused, true
	s.FirstSeenSum = c.FirstSeenSum
}

// Added counts the records that rows have added to the copy, less those that they removed.
func (s *State) Added(c Counts) {
	s.Records, s.Unkept, s.RefusedRecords = s.Records+c.Records, s.Unkept+c.Unkept, s.RefusedRecords+c.Refused
	s.FirstSeenSum += c.FirstSeenSum
}

// AddedRows counts rows that were written on the copy's packs. A fold makes n negative.
func (s *State) AddedRows(n int64) { s.Rows += n }

// CountedUnkept takes a count of the copy as it was in an earlier state. Commits
// since then have moved Unkept by the right amounts, and a new copy is counted afresh.
func (s *State) CountedUnkept(was *State, unkept int64) {
	if !s.Counted && s.Copy == was.Copy {
		s.Unkept, s.Counted = s.Unkept+unkept-was.Unkept, true
	}
}

// Emptied follows the deletion of all that was stored under the repo's ID, and gives it another.
func (s *State) Emptied(id uint32) {
	s.ID, s.Copy, s.Records, s.Unkept, s.RefusedRecords, s.Rows, s.FirstSeenSum = id, 0, 0, 0, 0, 0, 0
}

// Freeze makes the repo's commits wait for a large change.
func (r *Repo) Freeze() { r.Frozen = true }

// Thaw ends that wait.
func (r *Repo) Thaw() { r.Frozen = false }

// Filtered records the collections that the copy and the apps were given.
func (s *State) Filtered(f Filters) { s.Filters = f }

// ToldIdentityOf follows a change that gave the apps the identity of an earlier state.
func (s *State) ToldIdentityOf(base *State) {
	s.TellIdentity = s.TellIdentity || s.Handle != base.Handle || s.Key != base.Key
}

// ToldNews ends the task TellStatus or TellIdentity.
func (s *State) ToldNews(task Task) {
	if task == TellIdentity {
		s.TellIdentity = false
	} else {
		s.TellStatus = false
	}
}

// ErasedIn notes which of the shard's erasures took the repo out of the logs.
func (s *State) ErasedIn(erasure uint32) { s.ErasedAs = erasure }
