package changelog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/larkfeed/atmirror/internal/store"
)

// Opening is a consumer's wish to read a shard.
type Opening struct {
	Name string
	Spec []byte
	// From is where to go on. Only the zero Position and [Empty] may create the consumer, or with Replace a lost one.
	From Position
	// Existing keeps even that from creating it.
	Existing bool
	// FromNow has a new consumer do without the repos that are held already.
	FromNow bool
	// Began, with FromNow, is when that was, if the consumer has begun in other shards.
	Began uint64
	// Narrow, with FromNow, grants it all later loads at once, since few can be its own.
	Narrow bool
	// Replace and NoDeletes are as in [Request], and DIDs are those of its filter.
	Replace, NoDeletes bool
	DIDs               []string
	// Numbered keeps a new consumer's slots from being used again after it is dropped. It also takes the consumer over at once.
	Numbered bool
	// Sole lets the connection take the consumer over from others that have it, and lose it to them.
	Sole bool
	// Hold keeps the log after the consumer's ack from being trimmed, for [HoldFor].
	Hold bool
	// At is when the connection began. Its cursors have that as [Position.Asked] until the shard has answered.
	At uint64
}

// Opened is what a consumer's requests start from.
type Opened struct {
	Consumer store.Consumer // without its Spec, and with the Holder from before
	From     Position
	// Head is the log's. A replica that has it has all of the consumer's marks.
	Head       uint64
	Loads      uint32           // the last load number
	Connection store.Connection // zero unless it is Sole or Numbered
	FromEmpty  bool             // see [Request]
	Lost       bool             // the position that it brought, so its repos are replaced
}

// FromNow reports whether the consumer did without the repos that were held when it began.
func (o Opened) FromNow() bool { return o.Consumer.HiddenBy == 0 && o.Consumer.Own == nil }

// Open creates the consumer if need be, and checks that it can go on.
func (cs *Consumers) Open(u Update, o Opening) (Opened, error) {
	log, c := &u.Header.Changes, cs.byName[o.Name]
	if o.From.isEmpty() {
		o.From = Empty // Whichever cluster said so.
	}
	standing, err := cs.judge(*log, o.From)
	returning := standing != kept && o.Replace
	switch {
	case err != nil:
		return Opened{}, err
	case standing == stranger:
		return Opened{}, ErrOtherCluster
	case c == nil && standing != kept && !returning:
		return Opened{}, refusal(*log)
	case c == nil && (o.Existing || !o.From.IsZero() && !returning):
		return Opened{}, ErrUnknownConsumer
	case c == nil && len(cs.byName) >= MaxConsumers:
		return Opened{}, ErrTooManyConsumers
	case c == nil && len(o.Spec) > MaxSpecBytes:
		return Opened{}, ErrSpecTooLarge
	case c == nil:
		if c, err = cs.create(u, o); err != nil {
			return Opened{}, err
		}
	case c.Dropped != 0:
		return Opened{}, fmt.Errorf("%w: it is being dropped", ErrUnknownConsumer)
	case !bytes.Equal(c.Spec, o.Spec):
		return Opened{}, ErrConsumerDiffers
	}
	from, err := cs.resolve(u, c, o, standing)
	if rewound := errors.Is(err, ErrRewound); rewound || err == nil {
		c.setRefused(u, rewound)
	}
	if err == nil {
		cs.noteNeeds(u, c, o)
	}
	if o.Hold && err == nil {
		c.hold(u)
	}
	opened := Opened{Consumer: c.Consumer, From: from, Loads: log.Loads, FromEmpty: o.From.isEmpty(), Lost: standing != kept}
	if o.Sole && err == nil {
		opened.Connection = store.Connection{Opened: Tick(log, u.Now), FromAck: o.From.IsZero()}
		if c.opens++; o.From.IsZero() {
			c.Replaying = opened.Connection.Opened
			u.PutConsumer(c.Consumer)
		}
	}
	if o.Numbered && err == nil {
		opened.Connection = c.takeOver(u)
	}
	opened.Consumer.Spec, opened.Consumer.Answer, opened.Consumer.Repos, opened.Head = nil, nil, nil, log.Head
	return opened, err
}

// create adds a consumer. A restored mirror cannot tell a new one from one that is newer than the backup,
// so unless an operator has dropped or resumed the name, it is refused like those that the backup has. So too after a disk was trusted.
func (cs *Consumers) create(u Update, o Opening) (*consumer, error) {
	admitted, err := cs.view.Admitted(o.Name)
	if err != nil {
		return nil, err
	} else if admitted != 0 {
		u.PutAdmitted(o.Name, 0)
	}
	log, c := &u.Header.Changes, cs.add(u, o.Name, o.Spec)
	resumed := admitted == cs.admission(*log)^byResume && (!o.Numbered || log.LostAt == 0)
	if resumed && log.LostAt != 0 && !o.From.isEmpty() {
		c.Resumed, o.FromNow = c.Began, false // Its "now" was in the lost time.
	}
	if c.Numbered = o.Numbered; !resumed && admitted != cs.admission(*log) {
		c.Loss = lossOf(*log)
	}
	if o.FromNow {
		c.Began = max(min(c.Began, cmp.Or(o.Began, c.Began)), log.Began)
		c.HiddenBy, c.ack.Position.Log, c.ack.Position.Loads = 0, c.Began, log.Loads
	}
	if o.FromNow && o.Narrow {
		c.ack.Position.Loads = AllLoads
	}
	c.put(u)
	return c, nil
}

// resolve returns where a consumer goes on. After a restore it lets one go on by itself that can be made exact.
func (cs *Consumers) resolve(u Update, c *consumer, o Opening, standing standing) (from Position, err error) {
	log, from := u.Header.Changes, o.From
	restart := func(at Position) {
		at.Slot = c.ack.Position.Slot
		from, c.ack.Position, c.Resumed = at, at, 0
		c.goOn(u)
	}
	if standing != kept && o.Replace && !from.IsZero() && c.ack.At == 0 && c.HiddenBy == 0 {
		// It began now, and has acked in the lost time. If it has to start again, it must not begin now once more.
		c.ack.At = PositionAt(u.Now)
		c.ack.Put(u.Writes, c.ID)
	}
	switch {
	case standing == replaceable && o.Replace:
		from = afterRestore(log) // Another shard may yet refuse it, so its loss stands until it acks.
	case standing != kept:
		return from, refusal(log)
	case from.isEmpty() && c.ack.At == 0 && c.Own == nil && c.ack.Position.Stale == 0 && c.ack.Position.Log >= c.Began: // A salvage may have lost the ack.
		if p := &c.ack.Position; !o.FromNow && p.Loads != 0 { // It has begun past the repos that were held.
			p.Loads, p.Branch = 0, p.branchAt(log.Head)
		}
		restart(c.ack.Position)
	case from.isEmpty() && o.Replace:
		restart(Empty.recovering(log))
	case (from.IsZero() || from.isOfFormat1()) && c.Loss == store.CertainLoss:
		return from, ErrRestored
	case from.isEmpty():
		return from, fmt.Errorf("%w: the consumer has acknowledged its start already", ErrLapsed)
	case from.IsZero() && c.Loss == store.PossibleLoss:
		return from, ErrRewound
	case from.IsZero():
		if from, err = c.ackFor(u, o); err != nil {
			return from, err
		}
	}
	if from.MayHoldMore > mayHoldAny && o.Replace {
		from = afterRestore(log)
	}
	if from.enter(log); c.Resumed > from.Log {
		from.Seen = max(from.Seen, c.Resumed)
	}
	return from, cmp.Or(Check(log, c.Consumer, from, o.Replace), checkSure(log, c.Consumer, o.Numbered))
}

// ackFor returns the ack that an opening without a position goes on from. It keeps
// the answer, so that the cursors which went out ahead of it mean the same.
func (c *consumer) ackFor(u Update, o Opening) (Position, error) {
	switch asked := o.From.Asked; {
	case asked == 0:
	case asked == c.Asked:
		ack, err := decodeAck(c.Answer)
		return ack.Position, err
	case c.Holder.Opened <= asked: // No later connection has acked.
	case o.Replace:
		return Empty.recovering(u.Header.Changes), nil
	default:
		return Position{}, fmt.Errorf("%w: it was given out before this shard had answered, and the consumer has acknowledged more since", ErrLapsed)
	}
	if o.Sole {
		c.Asked, c.Answer = cmp.Or(o.From.Asked, o.At), c.ack.append(nil)
		u.PutConsumer(c.Consumer)
	}
	return c.ack.Position, nil
}
