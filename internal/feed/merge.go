package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// pageBytes is one shard's turn. A live change waits for at most one page
	// from each other shard, and for whatever precedes it in its own.
	pageBytes = 128 << 10
	// readAhead is how many shards may have a page waiting for the consumer.
	readAhead = 8
	// renderedPerByte bounds the memory of a page, with its wire form, for each byte of log.
	renderedPerByte = 4
	// pollWait bounds one wait for an idle shard, so that a replica that has been
	// cut off is not waited on for ever.
	pollWait = time.Second
	// deafAfter ends a merge that no shard answers. A node that hears its peers
	// but cannot reach them still knows its leaders, and so calls itself ready.
	deafAfter = pollWait + 2*time.Second
)

// Log is the part of the engine that holds consumers' logs.
type Log interface {
	Shards() int
	Ready() error
	AddConsumer(ctx context.Context, name string, spec []byte) error
	ReadLog(ctx context.Context, name string, shard int, after uint64, maxBytes int, wait time.Duration) (engine.LogPage, error)
	AckLog(ctx context.Context, name string, positions []uint64) error
}

// Resolve checks that every shard can be read from a cursor, and returns it. For
// a nil cursor it returns the consumer's last acknowledgement.
func Resolve(ctx context.Context, log Log, name string, from Cursor) (Cursor, error) {
	cursor := make(Cursor, log.Shards())
	copy(cursor, from)
	g, ctx := errgroup.WithContext(ctx)
	for shard := range cursor {
		g.Go(func() error {
			page, err := log.ReadLog(ctx, name, shard, cursor[shard], 1, 0)
			cursor[shard] = page.After
			return err
		})
	}
	return cursor, g.Wait()
}

// Chunk is a run of one shard's items, in the form that the caller gave it.
type Chunk[T any] struct {
	Value T
	Shard int
	End   uint64 // the shard's position after the last item
	More  bool   // the chunk ends inside a change, and the next chunk carries it on

	value func() (T, error) // waits until Value has been prepared
	cost  int64
}

// Merge is all shards' logs as one sequence. Its methods are for one goroutine.
type Merge[T any] struct {
	// starts takes the chunks that begin at a change's start. Blocked senders
	// queue in arrival order, so shards take turns. rest takes the chunks that
	// carry a change on, and is all that is read until that change ends.
	starts chan Chunk[T]
	rest   []chan Chunk[T]
	inside int // the shard whose change is under way, or -1
	cursor Cursor

	turns chan struct{} // holds a token for each shard that has a page in hand
	claim *memory.Claim

	asking atomic.Int32 // shards with a read under way
	asked  atomic.Int64 // reads begun

	ctx  context.Context
	stop context.CancelCauseFunc
	done sync.WaitGroup
}

// Follow starts reading a consumer's logs after from. It calls prepare
// concurrently, even for one shard, and ahead of Next; it may keep the items.
func Follow[T any](ctx context.Context, log Log, name string, from Cursor, prepare func(shard int, items []engine.LogItem) (T, error)) *Merge[T] {
	m := &Merge[T]{starts: make(chan Chunk[T]), rest: make([]chan Chunk[T], len(from)), inside: -1, cursor: slices.Clone(from)}
	m.turns, m.claim = make(chan struct{}, readAhead), memory.ClaimOf(ctx)
	m.ctx, m.stop = context.WithCancelCause(ctx)
	for shard, after := range from {
		m.rest[shard] = make(chan Chunk[T], 4)
		m.done.Go(func() {
			m.stop(fmt.Errorf("shard %d: %w", shard, m.read(log, name, shard, after, prepare)))
		})
	}
	m.done.Go(m.watch)
	return m
}

// watch stops the merge once every shard's read has hung. It counts ticks, not
// time, so a process that was paused gets a fresh start.
func (m *Merge[T]) watch() {
	const tick = 100 * time.Millisecond
	for last, hung := int64(0), time.Duration(0); syncx.Sleep(m.ctx, tick); hung += tick {
		if asked := m.asked.Load(); asked != last || int(m.asking.Load()) < len(m.rest) {
			last, hung = asked, 0
		} else if hung >= deafAfter {
			m.stop(errors.New("no shard answers this node, so try another"))
		}
	}
}

// read runs until it fails or the merge stops.
func (m *Merge[T]) read(log Log, name string, shard int, after uint64, prepare func(int, []engine.LogItem) (T, error)) error {
	out, hasTurn := m.starts, false
	for m.ctx.Err() == nil {
		m.asked.Add(1)
		m.asking.Add(1)
		page, err := log.ReadLog(m.ctx, name, shard, after, pageBytes, pollWait)
		m.asking.Add(-1)
		if err != nil {
			return err
		}
		if len(page.Items) > 0 && !hasTurn {
			hasTurn = true
			select {
			case m.turns <- struct{}{}:
			default: // The page is let go while the shard waits.
				select {
				case m.turns <- struct{}{}:
				case <-m.ctx.Done():
				}
				continue
			}
		}
		// Cut the page after its last whole change. Otherwise a shard whose pages
		// all end inside a change would never give the others a turn.
		whole := len(page.Items)
		for whole > 0 && page.Items[whole-1].More {
			whole--
		}
		for _, items := range [][]engine.LogItem{page.Items[:whole], page.Items[whole:]} {
			if len(items) == 0 {
				continue
			}
			last := items[len(items)-1]
			var cost int64
			for _, item := range items {
				cost += renderedPerByte * int64(len(item.Data))
			}
			if err := m.claim.Take(m.ctx, cost); err != nil {
				return err
			}
			value := sync.OnceValues(func() (T, error) { return prepare(shard, items) })
			if last.More { // All shards wait for a large change, so it gets several cores.
				m.done.Go(func() { _, _ = value() })
			} else if _, err := value(); err != nil {
				return err
			}
			select {
			case out <- Chunk[T]{Shard: shard, End: last.End, More: last.More, value: value, cost: cost}:
			case <-m.ctx.Done():
				return m.ctx.Err()
			}
			after, out = last.End, m.starts
			if last.More {
				out = m.rest[shard]
			}
		}
		if hasTurn && out == m.starts {
			<-m.turns
			hasTurn = false
		}
	}
	return m.ctx.Err()
}

// Next returns the next chunk, or false if timeout fires first. A nil timeout
// never fires. After an error the merge is over.
func (m *Merge[T]) Next(timeout <-chan time.Time) (Chunk[T], bool, error) {
	select {
	case c := <-m.source():
		var err error
		if c.Value, err = c.value(); err != nil {
			return Chunk[T]{}, false, fmt.Errorf("shard %d: %w", c.Shard, err)
		}
		return m.advance(c), true, nil
	case <-timeout:
		return Chunk[T]{}, false, nil
	case <-m.ctx.Done():
		return Chunk[T]{}, false, context.Cause(m.ctx)
	}
}

func (m *Merge[T]) source() <-chan Chunk[T] {
	if m.inside >= 0 {
		return m.rest[m.inside]
	}
	return m.starts
}

func (m *Merge[T]) advance(c Chunk[T]) Chunk[T] {
	m.inside, m.cursor[c.Shard] = -1, c.End
	m.claim.Add(-c.cost)
	if c.More {
		m.inside = c.Shard
	}
	return c
}

// Cursor returns the place after the last chunk, or nil inside a change. It is
// valid until the next chunk.
func (m *Merge[T]) Cursor() Cursor {
	if m.inside >= 0 {
		return nil
	}
	return m.cursor
}

// Close stops the readers and waits for them.
func (m *Merge[T]) Close() {
	m.stop(context.Canceled)
	m.done.Wait()
}
