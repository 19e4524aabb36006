package feed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/memory"
)

// laneBytes is about the memory of one idle shard of a subscription.
const laneBytes = 1 << 10

// ErrBadRequest reports options that could never be right.
var ErrBadRequest = errors.New("bad request")

// Options say what a subscription reads.
type Options struct {
	// Name is the consumer, which is created if need be. Without one, the subscription leaves
	// nothing in the mirror. It gets the news from Since on.
	Name  string
	Since time.Time
	// Denied and Excused are as in [changelog.Request].
	Denied, Excused uint64

	Spec Spec
	Part Part
	// From is where the consumer goes on, or nil for its last ack.
	From Cursor
	// FromNow, Replace, Numbered, Existing and Sole are as in [changelog.Opening].
	FromNow, Replace, Numbered, Existing, Sole bool
	// NoDeletes is as in [changelog.Request].
	NoDeletes bool
	// HistoryOnly, for a new consumer, ends each shard after the repos that it holds now: one
	// snapshot of each, all as of one position. The last cursor goes on exactly from there.
	// The logs are kept for as long as it is being read.
	HistoryOnly bool
	// Recycle promises that rendering keeps nothing of the items, so that their memory can be used again.
	Recycle bool
}

// Subscription is one connection's hold on a consumer. Close it.
type Subscription struct {
	service *Service
	shared  *shared
	name    string
	history bool
	recycle bool
	feeds   []*shardFeed
	acks    acks
	claim   *memory.Claim
	held    atomic.Int64 // of the claim, which may outlive the subscription
	began   time.Time
	renewed atomic.Int64 // the time from then to the last renewal of its hold

	ctx          context.Context
	stop         context.CancelCauseFunc
	done         sync.WaitGroup
	disconnected func()
}

// Open returns once the consumer is open in all the shards that answer soon, or in all if it is new and
// begins now. The others join when they can. The subscription ends with ctx, and charges ctx's claim on memory.
func (s *Service) Open(ctx context.Context, o Options) (*Subscription, error) {
	shards := s.node.Shards()
	if o.Part.Of > shards {
		return nil, fmt.Errorf("%w: this mirror has %d shards, so a consumer can have no more parts than that", ErrBadRequest, shards)
	}
	sub := &Subscription{service: s, name: o.Name, history: o.HistoryOnly, began: time.Now(), recycle: o.Recycle, claim: memory.ClaimOf(ctx), disconnected: func() {}}
	if err := sub.reserve(ctx, int64(shards)*laneBytes); err != nil {
		return nil, err
	}
	sub.acks.shards = make([]shardAcks, shards)
	sub.ctx, sub.stop = context.WithCancelCause(ctx)
	sub.makeLanes(o)
	sub.shared = s.join(sub, o.Part)
	unwatch := context.AfterFunc(sub.shared.ctx, func() { sub.stop(context.Cause(sub.shared.ctx)) })
	context.AfterFunc(sub.ctx, func() { unwatch() })
	if o.Name != "" {
		done := s.awaitOpening(sub.ctx)
		sub.open(o)
		done()
		sub.disconnected = s.node.Connected(o.Name)
	}
	if err := context.Cause(sub.ctx); err != nil {
		sub.Close()
		return nil, err
	}
	return sub, nil
}

func (sub *Subscription) makeLanes(o Options) {
	node := sub.service.node
	dids := map[int][]string{}
	for _, did := range o.Spec.DIDs {
		dids[node.ShardOf(did)] = append(dids[node.ShardOf(did)], did)
	}
	for shard := range node.Shards() {
		if !o.Part.Has(shard) {
			continue
		}
		l := &shardFeed{shard: shard, opened: make(chan struct{}), req: changelog.Request{Filter: o.Spec, Replace: o.Replace, NoDeletes: o.NoDeletes, Numbered: o.Numbered, History: o.HistoryOnly}}
		if len(o.Spec.DIDs) > 0 {
			// Only the shard's own need travel with its requests. An empty list would mean all.
			l.req.Filter.DIDs = append([]string{noRepo}, dids[shard]...)
		}
		if o.From != nil {
			l.from = o.From[shard]
		} else if o.HistoryOnly {
			l.from = changelog.Empty
		}
		if o.Name == "" {
			l.from.Log = max(l.from.Log, max(changelog.PositionAt(o.Since), 2)-1)
			l.req.From, l.req.Denied, l.req.Excused = l.from, o.Denied, o.Excused
			close(l.opened)
		}
		sub.feeds = append(sub.feeds, l)
	}
}

func (sub *Subscription) reserve(ctx context.Context, n int64) error {
	err := sub.claim.Take(ctx, n)
	if err == nil {
		sub.held.Add(n)
	}
	return err
}

func (sub *Subscription) reserveIfAmple(n int64) bool {
	taken := sub.claim.TakeIfAmple(n)
	if taken {
		sub.held.Add(n)
	}
	return taken
}

func (sub *Subscription) charge(n int64) {
	sub.claim.Add(n)
	sub.held.Add(n)
}

// Context ends with the subscription, and its cause says why.
func (sub *Subscription) Context() context.Context { return sub.ctx }

// Close stops the subscription's readers, and saves its last acks.
func (sub *Subscription) Close() {
	sub.stop(context.Canceled)
	sub.done.Wait()
	sub.saveLastAcks()
	sub.disconnected()
	sub.service.leave(sub)
	sub.charge(-sub.held.Load())
}
