package changelog

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// Format1Consumer is a consumer that was an app, and the end of its log.
type Format1Consumer struct {
	App  store.App
	Head uint64
}

func (cs *Consumers) adoptFormat1(u Update, o Format1Consumer) {
	c := cs.add(u, o.App.Name, o.App.Spec)
	c.Own, c.HiddenBy = &store.OwnLog{App: o.App.ID, Start: o.App.Start, Head: o.Head}, 0
	c.ack.Position = Position{Own: min(max(o.App.Acked, o.App.Start), o.Head)}
	c.SlotShift = 0 // It was for the ack that this one replaces.
	if o.App.Lapsed {
		c.Own.Start = o.Head + 1
	}
	if o.App.Dropping {
		c.Dropped = c.Began
	}
	if o.App.Rewound != cs.era.Rewound { // An old restore is new to the log, but not to a consumer that has gone on since.
		c.Loss = store.CertainLoss
	}
	u.ForgetApp(o.App.ID)
	c.put(u)
}

// shiftFormat1 follows a restore.
func (cs *Consumers) shiftFormat1(u Update, c *consumer) {
	if p := &c.ack.Position; p.Slot == 0 && cs.era.DatedShards != 0 {
		p.Slot = p.Own // The date has too few slots to give one to each byte.
	}
	cs.shift(u, c, 0)
	c.ack.Put(u.Writes, c.ID)
}

// isOfFormat1 is true of a position that only its own cluster can go on from, since each restore shifted them.
func (p Position) isOfFormat1() bool { return p.Own != 0 && p.Named == 0 }

func (r *reader) hadInFormat1(place actor.InLog) bool {
	return r.Consumer.Own != nil && place.HadBy(r.Consumer.Own.App)
}

// readOwnLog reads a log of format 1, whose items have passed the filter already.
func (r *reader) readOwnLog() error {
	own := r.Consumer.Own
	r.full, r.Page.Path = true, ""
	if r.Next.Own == own.Head {
		r.Next = Position{Log: r.Consumer.Began, Slot: r.Next.NextSlot(), Named: r.Next.Named, Lineage: r.Next.Lineage, Timeline: r.Next.Timeline, Seen: r.Next.Seen}
		return nil
	}
	items, err := r.view.ReadLog(own.App, r.Next.Own, r.MaxBytes, true)
	if errors.Is(err, store.ErrLogPosition) {
		return fmt.Errorf("%w: it is inside an item", ErrLapsed)
	} else if err == nil && len(items) == 0 {
		return fmt.Errorf("%w: a consumer's log ends early", store.ErrCorrupt)
	}
	whole := len(items)
	for whole > 0 && items[whole-1].More {
		whole--
	}
	if whole > 0 {
		items = items[:whole]
	} else {
		r.Page.Path = "/" // The position alone says where to go on.
	}
	for _, item := range items {
		slot := item.End - uint64(len(item.Data))
		if r.Numbered && r.Next.Slot != 0 {
			slots, err := slotsOf(item.Data)
			if err != nil {
				return err
			}
			slot, r.Next.Slot = r.Next.Slot, r.Next.Slot+slots
		}
		r.Items = append(r.Items, Item{Data: item.Data, More: item.More, Slot: slot, Shift: r.Consumer.SlotShift})
		r.Next.Own = item.End
	}
	return err
}

// OwnLogDue returns a consumer whose log of format 1 is to be deleted, or "": it has
// acked all of that log, or the log is older than a position.
func (cs *Consumers) OwnLogDue(before uint64) string {
	for name, c := range cs.byName {
		if c.Own != nil && !c.Own.Deleted && (c.ack.Position.Own == 0 || c.Own.Start > c.Own.Head || c.Began < before) {
			return name
		}
	}
	return ""
}

// BehindInOwnLog returns, in order, the consumers that would lapse if the logs of format 1 were deleted.
func (cs *Consumers) BehindInOwnLog(log store.ChangeLog) (names []string) {
	for name, c := range cs.byName {
		if p := c.ack.Position; c.Dropped == 0 && p.Own != 0 && p.Own < c.Own.Head && !p.lapsed(log, c.Consumer) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// MayBeInOwnLogs reports whether those can have anything of a repo. Its ID does not tell, since a purge gives it a new one.
func MayBeInOwnLogs(log store.ChangeLog, s *actor.State) bool {
	return s.Rev != 0 && log.Format1Loads != 0
}

// DeleteOwnLog deletes that log.
func (cs *Consumers) DeleteOwnLog(u Update, v store.View, name string) error {
	c := cs.byName[name]
	if c == nil {
		return nil
	}
	err := c.deleteOwnLog(u, v)
	if err == nil {
		u.PutConsumer(c.Consumer)
	}
	return err
}

func (c *consumer) deleteOwnLog(u Update, v store.View) error {
	if c.Own == nil || c.Own.Deleted {
		return nil
	}
	w := u.Shard.NewWrites()
	if _, err := w.TrimLog(v, store.App{ID: c.Own.App}, math.MaxUint64); err != nil {
		return err
	}
	u.Add(w)
	c.Own = &store.OwnLog{App: c.Own.App, Start: max(c.Own.Start, c.Own.Head), Head: c.Own.Head, Deleted: true}
	return nil
}
