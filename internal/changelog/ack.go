package changelog

import (
	"errors"

	"github.com/larkfeed/atmirror/internal/store"
)

// ErrTakenOver ends a connection whose consumer has a newer one.
var ErrTakenOver = errors.New("a newer connection has taken this consumer over")

// ousts reports whether one connection excludes another. A shard keeps one ack for a consumer, so whoever goes
// on from that ack would miss what another had acked. Two that each have a cursor do not depend on it.
func ousts(newer, older store.Connection) bool {
	return older.Opened != 0 && newer.Opened > older.Opened && (newer.FromAck || older.FromAck)
}

// Acked says that a consumer has all up to a position.
type Acked struct {
	_          struct{} `cbor:",toarray"`
	Name       string
	Connection store.Connection
	Position   Position
	// Hold renews the hold of [Opening], and says nothing else.
	Hold bool
}

// Ack records that. A position that is no further on, or not the consumer's, is ignored.
//
// A connection takes the consumer over with its first ack, and not as it opens, since
// a node that was paused may open one late for a client that has long since gone elsewhere.
func (cs *Consumers) Ack(u Update, a Acked) {
	c, p := cs.byName[a.Name], a.Position
	if c != nil && a.Hold {
		c.hold(u)
		return
	}
	if c == nil || ousts(c.Holder, a.Connection) || Check(u.Header.Changes, c.Consumer, p, true) != nil {
		return
	} else if standing, _ := cs.judge(u.Header.Changes, p); standing != kept {
		return
	}
	// A newer connection may be repeating what this ack covers, and the next must not skip the rest of that.
	// Only a client that is still on the older one can ack a position from after the newer has opened.
	if opened := a.Connection.Opened; opened != 0 && opened < c.Replaying && p.Log < c.Replaying {
		return
	}
	if a.Connection.Opened > c.Holder.Opened {
		c.Holder = a.Connection
		if u.PutConsumer(c.Consumer); c.opens > 1 {
			notify(u, c.ID, 0)
		}
	}
	if c.Loss != store.NoLoss && !a.Connection.FromAck {
		c.goOn(u)
	}
	if p.After(c.ack.Position) {
		p.Slot = max(p.Slot, c.ack.Position.Slot)
		c.ack = Ack{p, PositionAt(u.Now)}
		c.ack.Put(u.Writes, c.ID)
	}
}
