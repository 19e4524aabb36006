package changelog

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/larkfeed/atmirror/internal/store"
)

// Opening is a consumer's wish to read a shard.
type Opening struct {
	Name string
	Spec []byte
	// From is where to go on. Only the zero Position may create the consumer, or with Replace one from before a restore.
	From Position
	// Existing keeps even that from creating it.
	Existing bool
	// FromNow has a new consumer do without the repos that are held already.
	FromNow bool
	// Began, with FromNow, is when that was, if the consumer has begun in other shards.
	Began uint64
	// Narrow, with FromNow, grants it all later loads at once, since few can be its own.
	Narrow  bool
	Replace bool // see [Request]
	// Numbered keeps a new consumer's slots from being used again after it is dropped.
	Numbered bool
	// Sole lets the connection take the consumer over from others that have it, and lose it to them.
	Sole bool
	// At is when the connection began. Its cursors have that as [Position.Asked] until the shard has answered.
	At uint64
}

// Opened is what a consumer's requests start from.
type Opened struct {
	Consumer store.Consumer // without its Spec
	From     Position
	// Head is the log's. A replica that has it has all of the consumer's marks.
	Head       uint64
	Connection store.Connection // zero unless it is Sole
}

// FromNow reports whether the consumer did without the repos that were held when it began.
func (o Opened) FromNow() bool { return o.Consumer.HiddenBy == 0 && o.Consumer.Own == nil }

// Open creates the consumer if need be, and checks that it can go on.
func (cs *Consumers) Open(u Update, o Opening) (Opened, error) {
	log, c := &u.Header.Changes, cs.byName[o.Name]
	returning := o.Replace && o.From.Cluster != 0 && o.From.Cluster == log.Former
	switch {
	case c == nil && o.From.Cluster != 0 && !returning:
		return Opened{}, ErrOtherCluster
	case c == nil && (o.Existing || !o.From.IsZero() && !returning):
		return Opened{}, ErrUnknownConsumer
	case c == nil && len(cs.byName) >= MaxConsumers:
		return Opened{}, ErrTooManyConsumers
	case c == nil && len(o.Spec) > MaxSpecBytes:
		return Opened{}, ErrSpecTooLarge
	case c == nil:
		c = cs.add(u, o.Name, o.Spec)
		if c.Numbered = o.Numbered; o.FromNow {
			c.Began = max(min(c.Began, cmp.Or(o.Began, c.Began)), log.Began)
			c.HiddenBy, c.ack.Position.Log, c.ack.Position.Loads = 0, c.Began, log.Loads
		}
		if o.FromNow && o.Narrow {
			c.ack.Position.Loads = AllLoads
		}
		if returning || o.Replace && !o.FromNow && log.Backup != 0 {
			c.mayPrecedeRestore(u)
		}
		c.put(u)
	case c.Dropped != 0:
		return Opened{}, fmt.Errorf("%w: it is being dropped", ErrUnknownConsumer)
	case !bytes.Equal(c.Spec, o.Spec):
		return Opened{}, ErrConsumerDiffers
	}
	from, err := cs.resolve(u, c, o)
	opened := Opened{Consumer: c.Consumer, From: from}
	if o.Sole && err == nil {
		opened.Connection = store.Connection{Opened: Tick(log, u.Now), FromAck: o.From.IsZero()}
		c.opens++
	}
	opened.Consumer.Spec, opened.Consumer.Answer, opened.Head = nil, nil, log.Head
	return opened, err
}

// resolve lets a consumer that accepts replacements go on after a restore by itself.
func (cs *Consumers) resolve(u Update, c *consumer, o Opening) (Position, error) {
	log, from, former := u.Header.Changes, o.From, c.Former
	if c.Restored {
		former = c.Cluster
	}
	switch {
	case from.Cluster != 0 && (!o.Replace || from.Cluster != former || c.Backup == nil):
		return from, ErrOtherCluster
	case c.Restored && !o.Replace:
		return from, ErrRestored
	case from.Cluster != 0 && from.Log != 0 && from.Log < c.Began && c.Began <= c.Backup.Head:
		return from, ErrOtherCluster
	case from.Cluster != 0 && !from.IsZero():
		from = from.afterRestore(log, *c.Backup, u.Now)
	}
	if c.Restored {
		c.ack.Position = c.ackAfterRestore(u)
		cs.resume(u, c)
	}
	if from.IsZero() {
		var err error
		if from, err = c.ackFor(u, o); err != nil {
			return from, err
		}
	}
	return from, Check(log, c.Consumer, from, o.Replace)
}

// ackFor returns the ack that an opening without a position goes on from. It keeps
// the answer, so that the cursors which went out ahead of it mean the same.
func (c *consumer) ackFor(u Update, o Opening) (Position, error) {
	switch asked := o.From.Asked; {
	case asked == 0, o.From.Cluster != 0:
	case asked == c.Asked:
		ack, err := decodeAck(c.Answer)
		return ack.Position, err
	case c.Holder.Opened <= asked: // No later connection has acked.
	case o.Replace:
		return Position{Stale: allStale}.recovering(u.Header.Changes), nil
	default:
		return Position{}, fmt.Errorf("%w: it was given out before this shard had answered, and the consumer has acknowledged more since", ErrLapsed)
	}
	if o.Sole {
		c.Asked, c.Answer = cmp.Or(o.From.Asked, o.At), c.ack.append(nil)
		u.PutConsumer(c.Consumer)
	}
	return c.ack.Position, nil
}
