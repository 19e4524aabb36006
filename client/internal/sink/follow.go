package sink

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/client"
)

// OpBytes is about what an op or a change weighs without its records.
const OpBytes = 200

// Limits size the batches.
type Limits struct {
	// A batch takes what has arrived, and ends at the first cursor past
	// BatchBytes. It is handed over in runs of at most about RunBytes.
	BatchBytes, RunBytes int
	// ReadAhead is the messages, of about 300 KB, decoded while the database works.
	ReadAhead int
	// Gap is the least time from one batch to the next, unless that is full.
	Gap time.Duration
}

// Batch is one worker's changes from one cursor to another. There may be none.
type Batch struct {
	Worker int
	From   string
	// To is known once Each has returned nil.
	To string
	// Age, likewise, is that of the place after them.
	Age Age

	first  []client.Change
	stream *stream
}

// Each calls apply with each run of the changes, in order. It can be used once.
func (b *Batch) Each(apply func([]client.Change) error) (err error) {
	changes := b.first
	for b.first = nil; err == nil; changes, b.To, err = b.stream.gather() {
		if len(changes) > 0 {
			err = apply(changes)
		}
		if err != nil || b.To != "" {
			break
		}
	}
	b.Age = b.stream.age
	return err
}

// WorkerName is like "postgres/2/8". A lone worker's is the consumer's name.
func (f *Follower) WorkerName(worker int) string {
	if f.Workers == 1 {
		return f.Feed.Name
	}
	return fmt.Sprintf("%s/%d/%d", f.Feed.Name, worker+1, f.Workers)
}

// Follow runs a worker from each of the stored cursors until one fails, and always returns an error.
// commit must store a batch's changes and its cursor, both or neither. cursors is kept up to date.
func (f *Follower) Follow(ctx context.Context, node string, cursors []string, commit func(context.Context, *Batch) error) (committed bool, err error) {
	w := &workers{Follower: f, node: node, cursors: cursors, commit: commit}
	for _, cursor := range cursors {
		if fromLastAck(cursor) {
			w.unplaced.Add(1)
		}
	}
	group, running := errgroup.WithContext(ctx)
	for worker := range cursors {
		group.Go(func() error { return w.follow(running, worker) })
	}
	err = group.Wait()
	return w.committed.Load(), err
}

// workers are a sink's connections to one node.
type workers struct {
	*Follower
	node      string
	cursors   []string // as stored
	commit    func(context.Context, *Batch) error
	committed atomic.Bool
	// unplaced counts those whose stored cursors go on from the last ack.
	unplaced atomic.Int32
}

func (w *workers) follow(ctx context.Context, worker int) error {
	feed := w.Feed
	if w.Workers > 1 {
		feed.Part, feed.Parts = worker+1, w.Workers
	}
	s := &stream{Limits: w.Limits, messages: make(chan client.Message, w.Limits.ReadAhead), age: newAge(time.Now())}
	conn, err := feed.Dial(ctx, w.node, w.cursors[worker])
	if err != nil {
		return w.feedError(w.node, err)
	}
	defer conn.Close()
	w.Logger.Info("the sink is following the feed", "consumer", w.WorkerName(worker), "node", w.node)
	go s.read(ctx, func() (client.Message, error) {
		msg, err := conn.Next()
		if len(msg.Changes) > 0 && w.Arrived != nil {
			w.Arrived()
		}
		return msg, w.feedError(w.node, err)
	})
	// The stored cursor is acked first, since the last sink may have died before it could.
	for {
		if w.unplaced.Load() == 0 {
			_ = conn.Ack(w.cursors[worker]) // The reader learns why a connection has ended.
		}
		if err := w.commitNext(ctx, &Batch{Worker: worker, From: w.cursors[worker], stream: s}); err != nil {
			return err
		}
	}
}

// commitNext commits changes up to a cursor, unless the feed is idle.
func (w *workers) commitNext(ctx context.Context, b *Batch) (err error) {
	if b.first, b.To, err = b.stream.gather(); err != nil || len(b.first) == 0 && b.To == b.From && !w.CommitIdle {
		return err
	}
	unplaced := fromLastAck(b.From)
	if unplaced {
		if err := w.checkUnacked(ctx, w.node); err != nil {
			return err
		}
	}
	if err := w.commit(ctx, b); err != nil {
		return err
	}
	w.committed.Store(true)
	if w.cursors[b.Worker] = b.To; unplaced {
		w.unplaced.Add(-1)
	}
	return nil
}

// stream is one connection's messages.
type stream struct {
	Limits
	messages chan client.Message
	err      error     // set before messages is closed
	gathered time.Time // when the last batch ended
	batched  int       // bytes since then
	caughtUp bool      // a message since then has said so
	age      Age       // of the gathered messages
}

func (s *stream) read(ctx context.Context, next func() (client.Message, error)) {
	defer close(s.messages)
	for s.err == nil {
		var msg client.Message
		if msg, s.err = next(); s.err != nil {
			return
		}
		select {
		case s.messages <- msg:
		case <-ctx.Done():
			s.err = ctx.Err()
		}
	}
}

// gather returns the next changes, and the cursor after them if they end a batch.
func (s *stream) gather() (changes []client.Change, cursor string, err error) {
	size := 0
	for msg := range s.messages {
		changes, s.caughtUp = append(changes, msg.Changes...), s.caughtUp || msg.CaughtUp
		s.age.note(&msg, time.Now())
		for _, c := range msg.Changes {
			size += OpBytes
			for _, op := range c.Ops {
				size += OpBytes + len(op.Record) + len(op.Old) + len(op.RecordCBOR) + len(op.OldCBOR)
			}
		}
		due := len(s.messages) == 0 && (s.caughtUp || time.Since(s.gathered) >= s.Gap)
		if msg.Cursor != "" && (s.batched+size >= s.BatchBytes || due) {
			s.gathered, s.batched, s.caughtUp = time.Now(), 0, false
			return changes, msg.Cursor, nil
		} else if size >= s.RunBytes {
			s.batched += size
			return changes, "", nil
		}
	}
	return nil, "", s.err
}
