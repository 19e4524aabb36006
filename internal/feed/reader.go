package feed

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// A tail wakes only the readers that its new entries concern. The others move past them this often.
	passOverEvery = 400 * time.Millisecond
	// tailPageBytes is a shard's turn when it is read from its tail.
	tailPageBytes = 32 << 10
)

// Chunk is a run of one shard's items, in the form that the caller gave it.
type Chunk[T any] struct {
	Value T
	Shard int
	More  bool // the chunk ends inside a change, and the next chunk carries it on
	// Withdrawn, in [Options.HistoryOnly], takes back the chunks of the change under way, whose repo has been erased or damaged. It has no Value.
	Withdrawn bool
	// Next is the shard's position after it. Inside a change, nothing can go on from it.
	Next changelog.Position

	value func() (T, error) // waits until Value has been rendered; nil without items
	cost  int64
	live  int       // how many items it has, if its shard feed has been at the end of the log
	made  time.Time // of the first of those
	feed  *shardFeed
	last  bool // the shard feed's goroutine ends with it
}

// Reader is some shards of a subscription as one sequence. Its methods are for one goroutine.
type Reader[T any] struct {
	sub    *Subscription
	feeds  []*shardFeed
	render func(shard int, items []changelog.Item) (T, error)
	cursor Cursor

	// starts takes the chunks that begin at a change's start. Blocked senders
	// queue in arrival order, so shards take turns. rest takes the chunks that
	// carry a change on, and is all that is read until that change ends.
	// Neither has a buffer, from which a chunk could not be recalled.
	starts, rest chan Chunk[T]
	inside       bool
	turns        turnQueue

	// Of the shard feeds that are away, so many are reading, and the others wait for memory to do so.
	reading int
	leaving []*shardFeed
	stalled bool // none has brought a chunk since the last passOver

	// These are totals over the grants that have been read.
	readRepos, readBytes int

	// A sweep takes each shard feed that is due, and not away, through its tail. Whoever sets due raises wake.
	due      []atomic.Bool // by shard feed
	wake     syncx.Signal
	swept    int // shard feeds so far
	finished int // shard feeds with all their history read
	passOver *time.Ticker
}

// Read starts reading a subscription's shards, or only those given. No shard may have two readers.
// It calls render concurrently, even for one shard, ahead of Next, and for items that Next never returns; render may keep them.
func Read[T any](sub *Subscription, render func(shard int, items []changelog.Item) (T, error), shards ...int) *Reader[T] {
	r := &Reader[T]{
		sub: sub, render: render, cursor: make(Cursor, len(sub.acks.shards)),
		starts: make(chan Chunk[T]), rest: make(chan Chunk[T]), turns: turnQueue{free: turns * pageBytes},
		due: make([]atomic.Bool, len(sub.feeds)), wake: syncx.NewSignal(), passOver: time.NewTicker(passOverEvery),
	}
	for _, l := range sub.feeds {
		if len(shards) == 0 || slices.Contains(shards, l.shard) {
			l.due, l.wake, l.lastBytes = &r.due[len(r.feeds)], r.wake, leastPageBytes
			r.feeds, r.cursor[l.shard] = append(r.feeds, l), l.origin()
			if sub.name == "" {
				sub.shared.joinTail(l)
			} else {
				r.sendAway(l)
			}
		}
	}
	return r
}

// leaveTail sends a shard feed to a replica that has all that the tail has. From one that is
// behind it would come back at once, no further on, for as long as that lasts.
func (r *Reader[T]) leaveTail(l *shardFeed, t *tail) {
	l.req.Seen = max(l.req.Seen, t.log.Head)
	r.sendAway(l)
}

// Next returns the next chunk, or false if timeout fires first. A nil timeout never
// fires. After an error the reader is over; io.EOF is the end of [Options.HistoryOnly].
func (r *Reader[T]) Next(timeout <-chan time.Time) (c Chunk[T], ok bool, err error) {
	if r.sub.history {
		r.sub.keepHold()
	}
	for c.value == nil {
		if c, ok, err = r.receive(timeout); !ok {
			return Chunk[T]{}, false, err
		}
		r.sub.charge(-c.cost)
		if r.inside = c.More; !c.More {
			r.cursor[c.Shard] = c.Next
		}
		if c.last {
			c.feed.away, r.reading = false, r.reading-1
			r.startLeavers()
			r.sub.shared.tails[c.Shard].watch(c.feed)
			c.feed.makeDue()
		}
	}
	if c.Value, err = c.value(); err != nil {
		return Chunk[T]{}, false, fmt.Errorf("shard %d: %w", c.Shard, err)
	}
	if c.live > 0 {
		r.sub.service.node.Stages().Observe(stages.Feed, time.Since(c.made), c.live)
	}
	return c, true, nil
}

func (r *Reader[T]) receive(timeout <-chan time.Time) (Chunk[T], bool, error) {
	for {
		source, woken := r.rest, syncx.Signal(nil)
		if !r.inside {
			if c, ok := r.sweep(); ok {
				return c, true, nil
			} else if r.finished == len(r.feeds) {
				return c, false, io.EOF
			}
			source, woken = r.starts, r.wake
		}
		select {
		case c := <-source:
			r.stalled = false
			return c, true, nil
		case <-woken:
			r.swept = 0
		case <-r.passOver.C:
			r.passStalled()
			for _, l := range r.feeds {
				l.makeDue()
			}
		case <-timeout:
			return Chunk[T]{}, false, nil
		case <-r.sub.ctx.Done():
			return Chunk[T]{}, false, context.Cause(r.sub.ctx)
		}
	}
}

// sweep goes on through the shard feeds until one has items.
func (r *Reader[T]) sweep() (Chunk[T], bool) {
	for r.swept < len(r.feeds) {
		due, l := &r.due[r.swept], r.feeds[r.swept]
		if r.swept++; !due.Load() || l.away || l.finished {
			continue
		}
		if due.Store(false); !r.hasJoined(l) {
			continue
		}
		c := r.readTail(l, r.sub.shared.tails[l.shard].now.Load())
		if !l.away && r.historyRead(l) {
			l.finished = true
			r.finished++
		}
		if c.value != nil {
			return c, true
		}
	}
	return Chunk[T]{}, false
}

// readTail moves a shard feed on as far as it can without the store.
func (r *Reader[T]) readTail(l *shardFeed, t *tail) (c Chunk[T]) {
	// After a restore, even a commit that the filter leaves out may call for a replacement.
	concerned := l.concerned.Load() > l.req.From.Log || l.req.From.MayHoldMore != 0 || l.req.Consumer.Resumed != 0
	l.wasLive = l.wasLive || t != nil && l.req.From.Log >= t.after
	switch {
	case r.historyRead(l):
	case t == nil || t.log.Head <= l.req.From.Log:
		if t != nil && l.req.Follows(&t.log) {
			l.loads = max(l.loads, t.log.Loads) // A grant's last page does not tell of them.
		}
		r.askForRepos(l)
	case !l.req.Follows(&t.log):
		r.leaveTail(l, t)
	case !concerned:
		l.req.From.Log, l.loads = t.log.Head, max(l.loads, t.log.Loads)
		r.cursor[l.shard] = l.req.From
		r.askForRepos(l)
	case l.req.From.Log < t.after, l.req.From.Log < t.forked && r.sub.name != "":
		r.leaveTail(l, t)
	default:
		l.req.MaxBytes = tailPageBytes
		page, ok := changelog.Follow(t.from(l.req.From.Log), t.log, l.req)
		if len(page.Items) > 0 {
			c = r.chunkOf(l, page)
		}
		l.req.From, l.loads, r.cursor[l.shard] = page.Next, max(l.loads, page.Loads), page.Next
		switch {
		case !ok:
			r.leaveTail(l, t)
		case page.AtEnd:
			r.askForRepos(l)
		default:
			l.makeDue()
		}
	}
	return c
}

// Cursor returns the place after the last chunk, or nil inside a change. It is
// valid until the next call of Next. Only the reader's own shards are set.
func (r *Reader[T]) Cursor() Cursor {
	if r.inside {
		return nil
	}
	return r.cursor
}

// CaughtUp reports whether the cursor has all that each shard held when a consumer's subscription opened there.
func (r *Reader[T]) CaughtUp() bool {
	return !r.inside && !slices.ContainsFunc(r.feeds, func(l *shardFeed) bool {
		select {
		case <-l.opened:
			return r.cursor[l.shard].Log < l.present.Log || r.cursor[l.shard].Loads < l.present.Loads
		default:
			return true
		}
	})
}
