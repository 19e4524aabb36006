package feed

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// openPatience is how long opening waits for a shard before it goes on with the others.
const openPatience = 500 * time.Millisecond

// opener opens a consumer in a subscription's shards. It creates it in none before it has asked whether it exists. So a refusal
// comes first, a cursor cannot bring a dropped consumer back, and a shard that missed the creation follows the others.
type opener struct {
	sub     *Subscription
	opening changelog.Opening
	answers chan answer

	waiting int      // shards that have yet to answer
	missing []answer // of those that lack the consumer
	placed  bool     // the cursor names places, and none of their shards has answered
	found   bool     // a shard has the consumer
	created bool     // none had it, and one has been told to create it

	// restarted is set if a shard has sent the consumer back to its first repo.
	restarted bool

	patience <-chan time.Time // nil once it has run out
}

// answer is a shard's. With an error, the shard lacks the consumer, or has lost writes.
type answer struct {
	feed   *shardFeed
	opened changelog.Opened
	err    error
}

// open returns when the subscription can begin, or has ended. Some shard has the consumer by then, so every cursor names a place.
func (sub *Subscription) open(o Options) {
	o.Existing = o.Existing || o.From.isPlaceless()
	op := &opener{sub: sub, answers: make(chan answer, len(sub.feeds)), patience: time.After(openPatience), opening: changelog.Opening{
		Name: o.Name, Spec: encodeSpec(o.Spec), FromNow: o.FromNow, Narrow: len(o.Spec.DIDs) > 0,
		Replace: o.Replace, NoDeletes: o.NoDeletes || o.Spec.Detail == changelog.Heads,
		Numbered: o.Numbered, Existing: o.Existing, Sole: o.Sole, Hold: o.HistoryOnly, At: changelog.PositionAt(time.Now()),
	}}
	for _, l := range sub.feeds {
		if l.start = l.from; l.from.IsZero() && l.from.Stale == 0 {
			l.start.Asked = cmp.Or(l.from.Asked, op.opening.At)
		}
		op.placed = op.placed || !l.from.IsZero()
		op.ask(l, l.from.IsZero() || o.Existing)
	}
	ready := make(chan struct{})
	sub.done.Go(func() { op.run(sync.OnceFunc(func() { close(ready) })) })
	<-ready
}

// ask opens one shard in the background.
func (op *opener) ask(l *shardFeed, existing bool) {
	sub, opening := op.sub, op.opening
	opening.From, opening.Existing, opening.DIDs = l.from, existing, l.req.Filter.DIDs
	if op.restarted && l.from == changelog.Empty { // This shard has not heard that the consumer began before.
		opening.FromNow = false
	}
	op.waiting++
	sub.done.Go(func() {
		opened, err := sub.service.node.OpenConsumer(sub.ctx, l.shard, opening)
		if err == nil {
			l.req.Consumer, l.req.Connection, l.req.From, l.req.Seen = opened.Consumer, opened.Connection, opened.From, opened.Head
			l.req.FromEmpty, l.present = opened.FromEmpty, changelog.Position{Log: opened.Head, Loads: opened.Loads}
			sub.acks.opened(l.shard, l.from, opened)
			close(l.opened)
		} else if !isLoss(err) && (!existing || !l.from.IsZero() || !errors.Is(err, changelog.ErrUnknownConsumer)) {
			sub.stop(err)
			return
		}
		op.answers <- answer{l, opened, err}
	})
}

// run takes the answers until the consumer is open in every shard.
func (op *opener) run(ready func()) {
	defer ready()
	for op.waiting > 0 {
		select {
		case a := <-op.answers:
			if isLoss(a.err) {
				op.refuse(a)
				return
			}
			op.take(a)
		case <-op.patience:
			op.patience = nil
		case <-op.sub.ctx.Done():
			return
		}
		// Only all shards together can say that a consumer is gone, or that its "now" is not in the past.
		needsAll := op.opening.FromNow && op.created || !op.found && (op.opening.FromNow || op.opening.Existing)
		heard := op.waiting == 0 || op.patience == nil && !needsAll
		switch {
		case op.placed, len(op.missing) == 0:
		case op.found, op.created && heard:
			for _, a := range op.missing {
				op.ask(a.feed, false)
			}
			op.missing = nil
		case !heard:
		case op.opening.Existing:
			op.sub.stop(op.missing[0].err)
		default: // A single shard settles a race between two specs for one name.
			op.ask(op.missing[0].feed, false)
			op.missing, op.created, op.patience = op.missing[1:], true, time.After(openPatience)
		}
		if op.patience == nil && op.found && !op.placed && !needsAll {
			ready()
		}
	}
}

// refuse waits a little for the other shards, so that the error names all that refuse it.
func (op *opener) refuse(first answer) {
	lost := &LostError{first.err, []int{first.feed.shard}, op.sub.service.node.Shards()}
	patience := openPatience
	if op.opening.FromNow { // A shard that has not seen the cursor would let it begin now once more.
		patience = lastAckTimeout
	}
	for timeout := time.After(patience); op.waiting > 0; op.waiting-- {
		select {
		case a := <-op.answers:
			if isLoss(a.err) {
				lost.Shards = append(lost.Shards, a.feed.shard)
			}
		case <-timeout:
			op.waiting = 0
		case <-op.sub.ctx.Done():
			return
		}
	}
	slices.Sort(lost.Shards)
	op.sub.stop(lost)
}

func (op *opener) take(a answer) {
	if op.waiting--; a.err != nil {
		op.missing = append(op.missing, a)
		return
	}
	// With an empty cursor the connection itself says whether it does without the repos.
	if !op.found && !op.created && a.feed.from != changelog.Empty {
		op.opening.FromNow, op.opening.Began = a.opened.FromNow(), a.opened.Consumer.Began
	}
	op.restarted = op.restarted || a.opened.From.Branch != 0
	op.found, op.placed = true, op.placed && a.feed.from.IsZero()
}
