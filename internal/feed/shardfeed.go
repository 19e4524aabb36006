package feed

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// pageBytes is one shard's turn. A live change waits for at most one page from each of a few
	// other shards, and for whatever precedes it in its own. A shard asks for a few times
	// what its last page had, and at least for leastPageBytes.
	pageBytes      = 128 << 10
	leastPageBytes = 8 << 10
	// memoryPerByte bounds the memory of a page, with its wire form, for each byte of its items.
	memoryPerByte = 4
	// turns is how many full pages the shards may have in hand, or so many more small ones. A shard whose replica takes longer than turnPatience makes way.
	turns        = 4
	turnPatience = 250 * time.Millisecond
	// partsAhead is how many pages of a large change are rendered side by side, since all shards wait for it.
	// Whatever recalls one of the later pages recalls the first too, or is found when its own turn comes.
	partsAhead = 4
	// rereadAfter spaces the readings of a page that is recalled, since its replica may be behind the tail.
	rereadAfter = 10 * time.Millisecond
)

// shardFeed is one shard of a subscription.
type shardFeed struct {
	shard   int
	from    changelog.Position // as given
	start   changelog.Position // what cursors have until the shard has answered
	present changelog.Position // has all that the shard held when it answered
	opened  chan struct{}      // closed once req and present are set

	// req belongs to the shard feed's goroutine while away is set, and otherwise to the reader, like the rest.
	req       changelog.Request
	away      bool
	finished  bool // reading history
	watching  bool // its tail
	wasLive   bool // it has been within its tail
	lastBytes int  // of its last page from a replica, or a fading share of a larger one before
	// loads is the shard's last load number, as far as is known. end is the same when history was granted.
	loads, end uint32

	grant      uint32 // the size of the last one
	grantedAt  time.Time
	grantFrom  uint32        // the last load that had been read by then
	grantTo    uint32        // its last load
	grantBytes int           // read since then
	granted    atomic.Uint64 // its position, which is above all others until that is known
	pace       loadPace

	// concerned is a position after which nothing in the tail concerns it.
	concerned atomic.Uint64
	join      atomic.Int32

	// These are the reader's, and may be used by anyone.
	due  *atomic.Bool
	wake syncx.Signal
}

// origin returns where the shard feed begins. Call it before it is read.
func (l *shardFeed) origin() changelog.Position {
	select {
	case <-l.opened:
		return l.req.From
	default:
		return l.start
	}
}

// makeDue has the reader look at the shard feed.
func (l *shardFeed) makeDue() {
	l.due.Store(true)
	l.wake.Raise()
}

// pageInHand has been read, and not yet taken by the reader.
type pageInHand[T any] struct {
	*heldPage
	asked changelog.Request
	chunk Chunk[T]
}

// readPages takes a shard feed from its replica's pages until it is at the end of the log.
func (r *Reader[T]) readPages(l *shardFeed) error {
	select {
	case <-l.opened:
	case <-r.sub.ctx.Done():
		return nil
	}
	watched := &r.sub.shared.tails[l.shard]
	var inHand []pageInHand[T]
	for out := r.starts; ; {
		for len(inHand) == 0 || out == r.rest && r.mayReadAhead(inHand) {
			l.req.MaxBytes = min(max(4*l.lastBytes, leastPageBytes), pageBytes)
			p := pageInHand[T]{asked: l.req, heldPage: &heldPage{checked: watched.head(), recalled: make(chan struct{})}}
			var err error
			if p.chunk, err = r.readPage(l, p.heldPage, len(inHand) > 0); err != nil {
				return err
			}
			inHand = append(inHand, p)
		}
		held, c := inHand[0], inHand[0].chunk
		taken := watched.holding(held.heldPage, func() bool {
			select {
			case out <- c:
				return true
			case <-held.recalled:
			case <-r.sub.ctx.Done():
			}
			return false
		})
		if out == r.starts {
			r.turns.release(held.asked.MaxBytes)
		}
		switch inHand = slices.Delete(inHand, 0, 1); {
		case !taken:
			for _, p := range append(inHand, held) {
				r.sub.charge(-p.chunk.cost)
			}
			inHand, held.asked.Seen = nil, max(l.req.Seen, watched.head())
			if l.req = held.asked; !syncx.Sleep(r.sub.ctx, rereadAfter) {
				return nil
			}
		case c.More:
			out = r.rest
		case c.last:
			return nil
		default:
			out = r.starts
		}
	}
}

// mayReadAhead reports whether a change goes on after some of its pages, and memory is ample for the next.
// No page waits behind an empty one, which nothing would recall.
func (r *Reader[T]) mayReadAhead(inHand []pageInHand[T]) bool {
	last := inHand[len(inHand)-1]
	if len(inHand) == partsAhead || !last.chunk.More || len(last.dids) == 0 || !r.sub.reserveIfAmple(memoryPerByte*pageBytes) {
		return false
	}
	r.sub.charge(-memoryPerByte * pageBytes)
	return true
}

// readPage returns with a turn held, unless it carries a change on. It notes in held what the page has.
// One that is read ahead does not wait for memory, which the pages before it may be holding.
func (r *Reader[T]) readPage(l *shardFeed, held *heldPage, ahead bool) (c Chunk[T], err error) {
	ctx, turn := r.sub.ctx, l.req.MaxBytes
	keptTurn := func() bool { return true }
	if l.req.Path == "" {
		if err := r.turns.acquire(ctx, turn, l.req.From.Log); err != nil {
			return c, err
		}
		keptTurn = time.AfterFunc(turnPatience, func() { r.turns.release(turn) }).Stop
	}
	page, err := r.readChanges(l)
	if !keptTurn() && err == nil {
		err = r.turns.acquire(ctx, turn, l.req.From.Log)
	}
	if r.sub.history && l.req.Path != "" && errors.Is(err, changelog.ErrInterrupted) {
		l.req.Path = "" // The next page withholds the repo.
		return Chunk[T]{Shard: l.shard, Withdrawn: true, Next: l.req.From, feed: l, value: func() (none T, _ error) { return none, nil }}, nil
	} else if err == nil {
		err = held.note(page)
	}
	if err != nil {
		return c, err
	}
	// A grant is asked for at the end of the log, so the tail most likely has what follows it.
	endsGrant := !r.sub.history && page.Path == "" && l.req.From.Loads < l.grantTo && page.Next.Loads >= l.grantTo
	c = r.chunkOf(l, page)
	size := 0
	for _, item := range page.Items {
		size += len(item.Data)
	}
	l.lastBytes, l.grantBytes = max(size, l.lastBytes/2), l.grantBytes+size
	// Most pages of a filtered reader are empty, so memory is asked for only now, before rendering.
	if c.cost = memoryPerByte * int64(size); ahead {
		r.sub.charge(c.cost)
	} else if size > 0 {
		if err := r.sub.reserve(ctx, c.cost); err != nil {
			return c, err
		}
	}
	if c.last = page.AtEnd || endsGrant || r.historyRead(l); c.value == nil {
		return c, nil
	} else if c.More {
		r.sub.done.Go(func() { _, _ = c.value() })
		return c, nil
	}
	_, err = c.value()
	return c, err
}

// readChanges gives up on the rest of a change that other shards wait for, as they would for as long
// as its own cannot store a mark or be read. The next connection gets them first.
func (r *Reader[T]) readChanges(l *shardFeed) (changelog.Page, error) {
	ctx := r.sub.ctx
	if l.req.Path != "" && len(r.feeds) > 1 && !r.sub.history {
		defer time.AfterFunc(r.sub.service.restPatience, func() {
			r.sub.stop(fmt.Errorf("shard %d has stopped answering in the middle of a change", l.shard))
		}).Stop()
	}
	if r.sub.name == "" {
		calls := r.sub.shared.replayCalls[l.shard]
		if l.wasLive {
			calls = r.sub.shared.newsCalls[l.shard]
		}
		if err := calls.Acquire(ctx, 1); err != nil {
			return changelog.Page{}, err
		}
		defer calls.Release(1)
	}
	return r.sub.service.node.ReadChanges(ctx, l.shard, l.req)
}

// chunkOf moves the shard feed past a page.
func (r *Reader[T]) chunkOf(l *shardFeed, page changelog.Page) Chunk[T] {
	l.req.From, l.req.Path, l.req.Seen = page.Next, page.Path, max(l.req.Seen, page.Seen)
	l.loads, l.req.Denied = max(l.loads, page.Loads), page.Denied
	c := Chunk[T]{Shard: l.shard, More: page.Path != "", Next: page.Next, feed: l}
	if len(page.Items) > 0 {
		r.sub.acks.sent(l.shard, page.Next)
		if l.wasLive {
			c.live, c.made = len(page.Items), changelog.TimeOf(page.Items[0].At)
		}
		c.value = sync.OnceValues(func() (T, error) {
			if r.sub.recycle {
				defer page.Recycle()
			}
			return r.render(l.shard, page.Items)
		})
	}
	return c
}

// historyRead reports whether a shard feed that reads only history has had it all.
func (r *Reader[T]) historyRead(l *shardFeed) bool {
	return r.sub.history && !l.grantedAt.IsZero() && l.req.From.Loads >= l.end && l.req.Path == ""
}
