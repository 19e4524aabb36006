package changelog

import (
	"cmp"
	"sort"
	"time"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
)

// Retention bounds one shard's log. Whichever limit is reached first applies.
type Retention struct {
	Age   time.Duration
	Bytes uint64
	// Least is how long an entry stays whatever its size, so that one huge change can be read.
	Least time.Duration
	// Held, if set, is a position after which all entries stay.
	Held uint64
	// These are what the caller knows better than the dates do. Young, if set, is a position from which on
	// no entry has reached Age. The entries up to Settled have all reached Least.
	Young, Settled uint64
}

// trimSteps is the part of a limit by which the log may pass it. Trimming in steps keeps range tombstones few.
const trimSteps = 32

// Trim removes the oldest entries if the log is past its limits. It returns the
// log with its new Start and Trimmed, to be stored with w.
func Trim(v store.View, w *store.Writes, log store.ChangeLog, keep Retention, now time.Time) (store.ChangeLog, error) {
	var upTo uint64
	old := PositionAt(now.Add(-keep.Age))
	if keep.Young != 0 {
		old = min(old, keep.Young-1)
	}
	if old > log.Start+uint64(keep.Age.Microseconds())/trimSteps {
		upTo = old
	}
	var err error
	if log.Bytes-log.Trimmed > keep.Bytes {
		enough := log.Bytes - keep.Bytes + keep.Bytes/trimSteps
		n := sort.Search(int(log.Head-log.Start), func(i int) bool {
			size, failure := sizeAt(v, log, log.Start+uint64(i))
			if failure != nil {
				err = failure
			}
			return size >= enough
		})
		upTo = max(upTo, min(log.Start+uint64(n), max(keep.Settled, PositionAt(now.Add(-keep.Least)))))
	}
	if upTo = min(upTo, cmp.Or(keep.Held, log.Head)); upTo <= log.Start || err != nil {
		return log, err
	}
	// Start is an entry's position, so a reader that has had every entry never lapses.
	last, _, err := v.ChangeBefore(upTo)
	if last <= log.Start || err != nil {
		return log, err
	}
	if last, err = w.TrimChanges(v, log.Start, last); err == nil {
		log.Trimmed, err = sizeAt(v, log, last)
		log.Start = last
	}
	return log, err
}

// sizeAt returns how much had been logged up to a position.
func sizeAt(v store.View, log store.ChangeLog, position uint64) (uint64, error) {
	if position >= log.Head {
		return log.Bytes, nil
	}
	at, row, err := v.ChangeBefore(position)
	if row == nil || err != nil {
		return log.Trimmed, err
	}
	e, err := DecodeEntry(at, row)
	return e.end, err
}

// These bound one step of erasing.
const (
	eraseRows  = 2000
	eraseBytes = 256 << 10
)

// Erase removes some of a purged repo's entries, and updates the erasure. It leaves
// the purge without its ops, so that a reader who still needed them finds out. The newest
// go first, so that no reader gets an entry without those before it. It stops at an
// earlier purge, which has its own erasure and its own readers to tell.
func Erase(v store.View, w *store.Writes, erasure store.Erasure) error {
	if purge, _, err := entryAt(v, erasure.Purge); err != nil {
		return err
	} else if err := eraseDoubts(v, w, purge.DID()); err != nil {
		return err
	} else if purge.form == formUnloaded {
		return eraseDeletes(v, w, erasure)
	}
	for rows, size := w.Rows()+eraseRows, w.Len()+eraseBytes; erasure.Next != 0 && w.Rows() < rows && w.Len() < size; {
		e, found, err := entryAt(v, erasure.Next)
		if err != nil {
			return err
		} else if !found || e.form == formErased || e.part.Kind == app.Purge && e.At != erasure.Purge {
			erasure.Next = 0
			break
		}
		if erasure.SetAside {
			row := append(e.part.appendHead(e.append(nil)), e.part.ops...)
			w.SetAside(e.DID(), e.At, row, e.run, e.At == erasure.Purge)
		} else if e.run != 0 {
			if err := w.DeleteChangeRun(v, e.At, e.run); err != nil {
				return err
			}
		}
		if erasure.Next = e.before.Last; e.At != erasure.Purge {
			w.DeleteChange(e.At)
			continue
		}
		e.form, e.run, e.before.Last, e.part.Handle, e.part.Host = formErased, 0, 0, "", ""
		w.PutChange(e.At, e.part.appendHead(e.append(nil)))
	}
	w.PutErasure(erasure)
	return nil
}

// NoteErased goes with the writes of [Erase] for some erasures.
func (cs *Consumers) NoteErased(u Update, erasures []store.Erasure) {
	var last uint64
	for _, erasure := range erasures {
		if last = max(last, erasure.Purge); erasure.SetAside {
			u.Header.Changes.SetAside = Tick(&u.Header.Changes, u.Now)
		}
	}
	cs.Renumber(u, last)
}
