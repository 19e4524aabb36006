package tap

import (
	"bytes"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// The waits between one event's requests double, as in Tap.
const (
	firstRetry   = time.Second
	slowestRetry = 10 * time.Second
	retryJitter  = 0.1
)

// A repo earns its share of the requests: one more for each success, and half as many after a failure.
const (
	firstShare   = 1
	largestShare = postsAtOnce / 2
	// hangingShare is for all those repos together whose last request took hangingAfter or longer to fail.
	hangingShare = postsAtOnce / 2
	hangingAfter = time.Second
)

// delivery is an event on its way to a webhook.
type delivery struct {
	id    uint64
	event []byte
	waits backoff.ExponentialBackOff
	lane  *lane
	form  form
	class class // that it was taken as
}

// class is a list of lanes. Live events go first. The others take turns, so that none shuts another out.
type class int

const (
	live class = iota
	history
	retrying
	hanging
	classes
)

// lane has one repo's deliveries, from their taking off the queue until their acks.
type lane struct {
	did            string
	fresh, retries []*delivery
	inHand         int
	open, share    int // requests
	live, hangs    bool
	listed         bool
}

// outbox hands out a queue's events one at a time, and again after each failure. The queue's lock guards it.
type outbox struct {
	*queue
	client client
	// inHand has each event from its taking until its ack. The queue offers a late one again, and a second
	// request for it could reach the app after the repo's next event.
	inHand map[uint64]bool
	lanes  map[string]*lane
	lists  [classes][]*lane // of those that may make a request
	open   [classes]int
	turn   class
}

func newOutbox(q *queue) *outbox {
	return &outbox{queue: q, client: client{posts: true, workingOn: map[string]bool{}}, inHand: map[uint64]bool{}, lanes: map[string]*lane{}}
}

// take waits for an event, or returns nil once the outbox is closed.
func (o *outbox) take() *delivery {
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.client.gone {
		if d := o.nextLocked(); d == nil {
			o.work.Wait()
		} else if r, _ := o.unackedLocked(d.id); r == nil {
			o.forgetLocked(d) // It has been shed.
		} else {
			r.posted = true
			o.work.Signal() // A run wakes one taker, however many events it has.
			return d
		}
	}
	return nil
}

func (o *outbox) nextLocked() *delivery {
	d := o.nextOfLocked(live)
	for range classes - history {
		if d == nil {
			o.turn = o.turn%(classes-history) + history
			d = o.nextOfLocked(o.turn)
		}
	}
	return d
}

func (o *outbox) nextOfLocked(c class) *delivery {
	for o.refillLocked(c); len(o.lists[c]) > 0 && (c != hanging || o.open[c] < hangingShare); o.refillLocked(c) {
		l := pop(&o.lists[c])
		if l.listed = false; !o.mayPostLocked(l) || l.class() != c {
			o.listLocked(l)
			continue
		}
		from := &l.fresh
		if len(l.fresh) == 0 {
			from = &l.retries
		}
		d := pop(from)
		d.class = c
		l.open++
		o.open[c]++
		o.listLocked(l)
		return d
	}
	return nil
}

func (l *lane) class() class {
	switch {
	case l.hangs:
		return hanging
	case len(l.fresh) == 0:
		return retrying
	case l.live:
		return live
	}
	return history
}

func (o *outbox) mayPostLocked(l *lane) bool {
	return len(l.fresh)+len(l.retries) > 0 && l.open < l.share
}

func (o *outbox) listLocked(l *lane) {
	if c := l.class(); !l.listed && o.mayPostLocked(l) {
		l.listed, o.lists[c] = true, append(o.lists[c], l)
		o.work.Signal()
	}
}

// refillLocked takes runs off the queue until a class has a lane.
func (o *outbox) refillLocked(c class) {
	from := [classes]*[]*run{live: &o.urgent, history: &o.bulk}[c]
	for from != nil && len(o.lists[c]) == 0 && len(*from) > 0 {
		r := pop(from)
		if r.state != ready {
			continue
		}
		o.sendLocked(r, &o.client, o.now())
		for _, frame := range r.events {
			if id := frameID(frame); frame != nil && !o.inHand[id] {
				o.addLocked(r, id, frameEvent(frame))
			}
		}
	}
}

func (o *outbox) addLocked(r *run, id uint64, event []byte) {
	l := o.lanes[r.did]
	if l == nil {
		l = &lane{did: r.did, share: firstShare}
		o.lanes[r.did] = l
	}
	o.inHand[id], l.inHand, l.live = true, l.inHand+1, r.urgent
	l.fresh = append(l.fresh, &delivery{id: id, event: event, lane: l, waits: backoff.ExponentialBackOff{
		InitialInterval: firstRetry, MaxInterval: slowestRetry, Multiplier: 2, RandomizationFactor: retryJitter,
	}})
	o.listLocked(l)
}

// endLocked ends a delivery's request.
func (o *outbox) endLocked(d *delivery) {
	d.lane.open--
	o.open[d.class]--
	o.listLocked(d.lane)
}

func (o *outbox) forgetLocked(d *delivery) {
	o.endLocked(d)
	delete(o.inHand, d.id)
	if d.lane.inHand--; d.lane.inHand == 0 {
		delete(o.lanes, d.lane.did)
	}
}

func (o *outbox) ack(d *delivery) {
	o.queue.ack([]uint64{d.id})
	o.locked(func() {
		d.lane.share, d.lane.hangs, o.client.workingOn[d.lane.did] = min(d.lane.share+1, largestShare), false, true
		o.forgetLocked(d)
	})
}

// doubt is for a request that has failed. The app may be working on it, whatever a proxy has answered. It reports whether the queue still has the event.
func (o *outbox) doubt(d *delivery) (known bool) {
	o.locked(func() {
		if r, i := o.unackedLocked(d.id); r != nil && !o.client.gone {
			known = true
			o.doubtLocked(r, o.now().Add(o.doubtFor), r.events[i])
		}
	})
	return known
}

// retry takes back a delivery whose request took so long to fail.
func (o *outbox) retry(d *delivery, took time.Duration) {
	d.event = bytes.Clone(d.event) // It would hold its whole run's memory.
	o.locked(func() {
		d.lane.share, d.lane.hangs = max(d.lane.share/2, 1), took >= hangingAfter
		o.endLocked(d)
	})
	time.AfterFunc(d.waits.NextBackOff(), func() {
		o.locked(func() {
			d.lane.retries = append(d.lane.retries, d)
			o.listLocked(d.lane)
		})
	})
}

func (o *outbox) close() { o.leave(&o.client) }
