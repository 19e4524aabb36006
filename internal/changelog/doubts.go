package changelog

import (
	"math"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// Tap's app may apply an old copy of an event after a newer event. So the shard keeps a doubt until no such copy can be left, and then
// puts a notice in the log, at which the reader sends a mend (mend.go). A doubt that waits needs nothing of the log, so it holds no ack back.

const (
	// mendNotice is the upTo of that notice.
	mendNotice = math.MaxUint32
	// saidAtOnce bounds one step of [Consumers.Doubt]. A path has up to 830 bytes.
	saidAtOnce = 1024
	// damagedWait is how long a doubt waits again if its repo cannot be read.
	damagedWait = time.Minute
	// hiddenWait is how often it is asked whether a hidden account is shown.
	hiddenWait = 5 * time.Minute
	// clockSlack is how far ahead of the date a doubt may have been stored. Beyond that it begins its wait anew.
	clockSlack = 10 * time.Second
)

// Doubt stores some for Tap's consumer, gives some that have waited their mends, and forgets some whose mends are acked. It reports whether more
// of that is due. Anyone may add doubts, since a node that wakes from a pause knows of copies that the present hub does not.
// It needs version.Eighth.
func (cs *Consumers) Doubt(u Update, in []store.Doubt) (more bool, _ error) {
	c := cs.byName[tapName]
	if c == nil || c.Dropped != 0 {
		return false, nil
	}
	log := &u.Header.Changes
	wait := func(d store.Doubt) {
		u.PutDoubt(c.ID, store.DoubtKey{At: PositionAt(u.Now.Add(d.Wait)), Serial: Tick(log, u.Now)}, d)
	}
	for _, d := range in {
		s, err := cs.view.State(d.DID)
		if err != nil {
			return false, err
		} else if s.Status == actor.Erased {
			d = erasedDoubt(d)
		}
		wait(d)
	}
	var failure error
	room := saidAtOnce
	err := dueDoubts(cs.view, c.ID, c.ack.Position, u.Now, func(k store.DoubtKey, d store.Doubt) bool {
		var s actor.State
		if s, failure = cs.view.State(d.DID); failure != nil {
			return false
		}
		switch u.DeleteDoubt(c.ID, k); {
		case k.Mend:
		case s.Damaged:
			d.Wait = damagedWait
			wait(d)
		case k.At > PositionAt(u.Now):
			wait(d)
		case d.Hidden && s.Loaded() && !s.Active():
			wait(d)
		default:
			d.Hidden = s.Loaded() && !s.Active() && slices.ContainsFunc(d.Said, concernsRecords)
			notify(u, c.ID, mendNotice)
			u.PutDoubt(c.ID, store.DoubtKey{Mend: true, At: log.Head}, d)
			if d.Wait = hiddenWait; d.Hidden {
				wait(d)
			}
		}
		room -= len(d.Said)
		return room > 0
	})
	if err == nil {
		err = failure
	}
	return room <= 0, err
}

func concernsRecords(s store.Said) bool { return s.Path != "" || s.Status == actor.Deleted }

// dueDoubts calls fn for those that have waited, those that a fast clock has dated, and those whose mends are acked, until it returns false.
func dueDoubts(v store.View, consumer uint32, ack Position, now time.Time, fn func(store.DoubtKey, store.Doubt) bool) error {
	going := true
	each := func(mends bool, upTo uint64) error {
		return v.Doubts(consumer, mends, "", func(k store.DoubtKey, d store.Doubt) bool {
			due := k.At <= upTo || !mends && k.At > PositionAt(now.Add(d.Wait+clockSlack))
			if due {
				going = fn(k, d)
			}
			return going && due
		})
	}
	if err := each(false, PositionAt(now)); err != nil || !going {
		return err
	}
	return each(true, ack.Log)
}

// HasDueDoubts reports whether [Consumers.Doubt] has something to do for a consumer.
func HasDueDoubts(v store.View, c store.Consumer, now time.Time) (due bool, _ error) {
	row, err := v.Ack(c.ID)
	if err != nil {
		return false, err
	}
	ack, err := decodeAck(row)
	if err != nil {
		return false, err
	}
	err = dueDoubts(v, c.ID, ack.Position, now, func(store.DoubtKey, store.Doubt) bool { due = true; return false })
	return due, err
}

// erasedDoubt has no path and no handle. The account's deletion mends whatever the app holds of it.
func erasedDoubt(d store.Doubt) store.Doubt {
	if slices.ContainsFunc(d.Said, func(s store.Said) bool { return s.Status != actor.Deleted }) {
		d.Said = []store.Said{{Status: actor.Deleted, Undone: true}}
	}
	return d
}

// eraseDoubts takes an erased account's paths out of its doubts, unless it is back.
func eraseDoubts(v store.View, w *store.Writes, did string) error {
	s, err := v.State(did)
	if err != nil || s.Status != actor.Erased {
		return err
	}
	consumers, err := v.Consumers()
	for _, c := range consumers {
		for _, mends := range []bool{false, true} {
			if c.Name == tapName && err == nil {
				err = v.Doubts(c.ID, mends, did, func(k store.DoubtKey, d store.Doubt) bool {
					w.PutDoubt(c.ID, k, erasedDoubt(d))
					return true
				})
			}
		}
	}
	return err
}
