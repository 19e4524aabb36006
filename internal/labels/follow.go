package labels

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/gorilla/websocket"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

const (
	// Labels go to their shards each sendEvery, or once there are batchLabels or batchBytes. All shards are told the place each reportEvery.
	sendEvery, reportEvery  = 100 * time.Millisecond, 10 * time.Second
	batchLabels, batchBytes = 2000, 1 << 20
	// The labeler's document is read again each lookUpEvery, or within reportEvery of a label that is refused.
	lookUpEvery = 5 * time.Minute
)

var (
	errShardLacks = errors.New("a shard lacks earlier labels")
	errMoved      = errors.New("the labeler has changed its key or its host")
)

// Follower carries one labeler's stream to the shards. Two may run at once.
type Follower struct {
	Labeler string
	Logger  *slog.Logger
	Date    func() time.Time
	Resolve func(ctx context.Context, did string) (key verify.Key, host string, err error)
	Dial    func(ctx context.Context, url string) (*websocket.Conn, error)
	// Yield waits while the node has no room for bulk work.
	Yield func(context.Context) error

	Shards  int
	ShardOf func(did string) int
	// Places and Send leave out the shards that have no leader. Send says for the others whether the batch followed their place.
	Places func(ctx context.Context, labeler string) (map[int]Place, error)
	Send   func(context.Context, map[int]Batch) (map[int]bool, error)
}

// Follow reads from the earliest of the shards' places, until something fails.
func (f Follower) Follow(ctx context.Context) error {
	key, host, err := f.Resolve(ctx, f.Labeler)
	if err != nil {
		return err
	}
	places, err := f.Places(ctx, f.Labeler)
	if err != nil {
		return err
	}
	start := Place{Run: Run{key.String() + " " + host, rand.Uint64()}} //nolint:gosec // It need only differ.
	if err = f.read(ctx, key, host, earliest(places, start)); errors.Is(err, errFutureCursor) {
		f.Logger.Warn("a labeler has begun its sequence anew, so its stream is read again", "labeler", f.Labeler)
		return f.read(ctx, key, host, start)
	}
	return err
}

// earliest returns start unless all shards are in one run of the same source. A new key begins a run, since
// labels may have been refused that were signed with it before the directory showed it.
func earliest(places map[int]Place, start Place) (at Place) {
	for _, p := range places {
		if p.Run.Source != start.Run.Source || at != (Place{}) && p.Run != at.Run {
			return start
		} else if at == (Place{}) || p.Seq < at.Seq {
			at = Place{Run: p.Run, Seq: p.Seq}
		}
	}
	return cmp.Or(at, start)
}

// reading is the work of one connection.
type reading struct {
	Follower
	key     verify.Key
	began   time.Time
	at      Place
	sent    []int64 // by shard, where its last batch ended
	pending map[int][]Received
	count   int
	bytes   int
	live    bool // the history has been read
	refused atomic.Bool
	warn    rate.Sometimes
}

func (f Follower) read(ctx context.Context, key verify.Key, host string, from Place) error {
	conn, err := f.Dial(ctx, fmt.Sprint(strings.Replace(host, "http", "ws", 1), "/xrpc/com.atproto.label.subscribeLabels?cursor=", from.Seq))
	if err != nil {
		return err
	}
	r := &reading{
		Follower: f, key: key, began: f.Date(), at: from, sent: slices.Repeat([]int64{from.Seq}, f.Shards),
		pending: map[int][]Received{}, warn: rate.Sometimes{Interval: time.Minute},
	}
	frames := make(chan frame)
	g, ctx := errgroup.WithContext(ctx)
	var ended error
	g.Go(func() error {
		defer close(frames)
		ended = readFrames(ctx, conn, frames)
		return nil
	})
	g.Go(func() error {
		if err := r.carry(ctx, frames); err != nil {
			return err
		}
		return ended
	})
	g.Go(func() error { return r.watchDocument(ctx, host) })
	return g.Wait()
}

func (r *reading) watchDocument(ctx context.Context, host string) error {
	for last := time.Now(); syncx.Sleep(ctx, reportEvery); {
		if !r.refused.Swap(false) && time.Since(last) < lookUpEvery {
			continue
		}
		if key, now, err := r.Resolve(ctx, r.Labeler); err == nil && (key != r.key || now != host) {
			return errMoved
		}
		last = time.Now()
	}
	return nil
}

// carry returns nil once the frames have ended, and all are sent.
func (r *reading) carry(ctx context.Context, frames <-chan frame) (err error) {
	report := time.NewTicker(reportEvery)
	defer report.Stop()
	var due <-chan time.Time
	for err = r.send(ctx, true); err == nil; {
		select {
		case f, more := <-frames:
			if !more {
				r.live = false // It may have been dead for a while.
				return r.send(ctx, true)
			}
			wasLive := r.live
			if r.take(f); r.live != wasLive {
				err = r.send(ctx, true)
			} else if r.count >= batchLabels || r.bytes >= batchBytes {
				err = errors.Join(r.send(ctx, false), r.Yield(ctx))
			} else if due == nil && r.count > 0 {
				due = time.After(sendEvery)
			}
		case <-due:
			due, err = nil, r.send(ctx, false)
		case <-report.C:
			err = r.send(ctx, true)
		}
	}
	return err
}

func (r *reading) take(f frame) {
	if f.Name == "OutdatedCursor" {
		r.Logger.Warn("a labeler no longer has all its labels, so the mirror may lack some", "labeler", r.Labeler)
	}
	r.at.Seq, r.live, r.count = max(r.at.Seq, f.Seq), r.live || f.quiet, r.count+len(f.Labels)
	for _, raw := range f.Labels {
		var l Label
		err := cbor.Unmarshal(raw, &l)
		if err == nil {
			err = l.verify(r.Labeler, r.key)
		}
		if err != nil {
			r.refused.Store(true)
			r.warn.Do(func() { r.Logger.Warn("a label is refused", "labeler", r.Labeler, "seq", f.Seq, "err", err) })
			continue
		}
		s := r.ShardOf(l.account())
		r.bytes += l.size()
		r.pending[s] = append(r.pending[s], Received{l, f.Seq})
		// A busy stream is never quiet. An old label may claim any time, but hardly one during this connection.
		r.live = r.live || l.Created().After(r.began) && l.Created().Before(r.Date().Add(time.Minute))
	}
}

// send gives a batch to the shards that have labels, or to all.
func (r *reading) send(ctx context.Context, toAll bool) error {
	at, batches := r.at, map[int]Batch{}
	if r.live {
		at.HeardAt = r.Date().Unix()
	}
	for s := range r.Shards {
		if toAll || r.pending[s] != nil {
			batches[s], r.sent[s] = Batch{r.Labeler, r.sent[s], at, r.pending[s], toAll}, at.Seq
		}
	}
	r.pending, r.count, r.bytes = map[int][]Received{}, 0, 0
	followed, err := r.Send(ctx, batches)
	for _, follows := range followed {
		if !follows {
			return errShardLacks
		}
	}
	return err
}
