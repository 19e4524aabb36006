package changelog

import "github.com/larkfeed/atmirror/internal/store"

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
