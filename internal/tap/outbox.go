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

// delivery is an event on its way to a webhook.
type delivery struct {
	id    uint64
	event []byte
	waits backoff.ExponentialBackOff
}

// outbox hands out a queue's events one at a time, and again after each failure. The queue's lock guards it.
type outbox struct {
	*queue
	client client
	// inHand has each event from its taking until its ack. The queue offers a late one again, and a second
	// request for it could reach the app after the repo's next event.
	inHand map[uint64]bool
	// Live events go first. The others take turns, so that neither a backfill nor a repo that always fails shuts the other out.
	live, history, retries []*delivery
	retriesTurn            bool
}

func newOutbox(q *queue) *outbox { return &outbox{queue: q, inHand: map[uint64]bool{}} }

// take waits for an event, or returns nil once the outbox is closed.
func (o *outbox) take() *delivery {
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.client.gone {
		if d := o.nextLocked(); d == nil {
			o.work.Wait()
		} else if r, _ := o.unackedLocked(d.id); r == nil {
			delete(o.inHand, d.id) // It has been shed.
		} else {
			o.work.Signal() // A run wakes one taker, however many events it has.
			return d
		}
	}
	return nil
}

func (o *outbox) nextLocked() *delivery {
	o.refillLocked(&o.live, &o.urgent)
	if len(o.live) > 0 {
		return pop(&o.live)
	}
	o.refillLocked(&o.history, &o.bulk)
	switch o.retriesTurn = !o.retriesTurn; {
	case len(o.retries) > 0 && (o.retriesTurn || len(o.history) == 0):
		return pop(&o.retries)
	case len(o.history) > 0:
		return pop(&o.history)
	}
	return nil
}

func (o *outbox) refillLocked(to *[]*delivery, from *[]*run) {
	for len(*to) == 0 && len(*from) > 0 {
		r := pop(from)
		if r.state != ready {
			continue
		}
		o.sendLocked(r, &o.client, o.now())
		for _, frame := range r.events {
			if id := frameID(frame); frame != nil && !o.inHand[id] {
				o.inHand[id] = true
				*to = append(*to, &delivery{id, frameEvent(frame), backoff.ExponentialBackOff{
					InitialInterval: firstRetry, MaxInterval: slowestRetry, Multiplier: 2, RandomizationFactor: retryJitter,
				}})
			}
		}
	}
}

func (o *outbox) ack(d *delivery) {
	o.queue.ack([]uint64{d.id})
	o.locked(func() { delete(o.inHand, d.id) })
}

func (o *outbox) retry(d *delivery) {
	d.event = bytes.Clone(d.event) // It would hold its whole run's memory.
	time.AfterFunc(d.waits.NextBackOff(), func() {
		o.locked(func() { o.retries = append(o.retries, d) })
		o.work.Signal()
	})
}

func (o *outbox) close() { o.leave(&o.client) }
