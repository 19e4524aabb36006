package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// unreadyPatience outlasts an ordinary election.
	unreadyPatience = 2 * time.Second
	// deafAfter ends the feeds of a node that no shard answers. A node that hears its peers
	// but cannot reach them still knows its leaders, and so calls itself ready.
	deafAfter = pollWait + 1500*time.Millisecond
	watchTick = 100 * time.Millisecond
)

// Node is the part of the engine that holds the change logs. A call waits for its own shard only.
type Node interface {
	Shards() int
	ShardOf(did string) int
	Ready() error
	ClusterID() string
	RestoredFrom() string
	LogShift() uint64
	Stages() *stages.Times

	OpenConsumer(ctx context.Context, shard int, o changelog.Opening) (changelog.Opened, error)
	Connected(name string) (done func())
	Grant(ctx context.Context, shard int, name string, upTo uint32) (position uint64, err error)
	Ack(ctx context.Context, shard int, acks []changelog.Acked) error
	ReadChanges(ctx context.Context, shard int, req changelog.Request) (changelog.Page, error)
	TailChanges(ctx context.Context, shard int, after uint64, wait time.Duration) (changelog.Tail, error)
}

// Service is a node's side of its subscriptions. It does nothing while there are none.
type Service struct {
	node Node
	// restPatience is how long a connection waits for the next page of a large change.
	restPatience time.Duration
	openings     *semaphore.Weighted

	mu     sync.Mutex
	shared *shared // nil without subscriptions
}

// NewService returns the service of a node.
func NewService(node Node) *Service {
	return &Service{node: node, restPatience: 15 * time.Second, openings: semaphore.NewWeighted(openings)}
}

// Scope returns the scope of a consumer's cursors.
func (s *Service) Scope(name string, part Part) Scope {
	return Scope{Cluster: s.node.ClusterID(), Former: s.node.RestoredFrom(), Consumer: name, Shards: s.node.Shards(), Part: part, Shift: s.node.LogShift()}
}

// shared is the work that a node does once for all its subscriptions: following
// the logs, saving acks, and watching its own health. They all end if it fails.
type shared struct {
	node Node
	ctx  context.Context
	stop context.CancelCauseFunc
	done sync.WaitGroup

	tails   []watchedTail
	answers atomic.Int64 // to the tails' requests. A stream's messages do not count, since a node that cannot send still gets them.
	// unanswered is raised when there has been none for a while.
	unanswered syncx.Signal
	// These are by shard. Readers that have yet to reach a tail have a line of their own, so that they delay no live one.
	newsCalls, replayCalls []*semaphore.Weighted

	mu   sync.Mutex
	subs []*Subscription
}

func (s *Service) join(sub *Subscription, part Part) *shared {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shared == nil || s.shared.ctx.Err() != nil {
		s.shared = startShared(s.node)
	}
	s.shared.followPart(part)
	s.shared.mu.Lock()
	defer s.shared.mu.Unlock()
	s.shared.subs = append(s.shared.subs, sub)
	return s.shared
}

func (s *Service) leave(sub *Subscription) {
	sh := sub.shared
	for _, l := range sub.feeds {
		sh.tails[l.shard].forget(l)
	}
	s.mu.Lock()
	sh.mu.Lock()
	sh.subs = slices.DeleteFunc(sh.subs, func(other *Subscription) bool { return other == sub })
	last := len(sh.subs) == 0
	sh.mu.Unlock()
	if last {
		sh.stop(context.Canceled)
	}
	s.mu.Unlock()
	if last {
		sh.done.Wait()
	}
}

func startShared(node Node) *shared {
	sh := &shared{node: node, tails: make([]watchedTail, node.Shards()), unanswered: syncx.NewSignal()}
	sh.ctx, sh.stop = context.WithCancelCause(context.Background())
	for shard := range sh.tails {
		calls := int64(max(newsCalls/len(sh.tails), leastNewsCalls))
		sh.newsCalls, sh.replayCalls = append(sh.newsCalls, semaphore.NewWeighted(calls)), append(sh.replayCalls, semaphore.NewWeighted(calls))
		sh.done.Go(func() { sh.saveAcks(shard) })
	}
	sh.done.Go(func() { sh.stop(WatchReady(sh.ctx, node)) })
	sh.done.Go(sh.watchAnswers)
	if peers, ok := node.(Peers); ok {
		sh.done.Go(func() { sh.keepStreams(peers) })
		sh.done.Go(func() { sh.probeStreams(peers) })
	}
	return sh
}

// followPart starts the tails that a part needs. Each costs a call for every entry of its shard's
// log, so workers that are spread over the nodes must not have every node follow every shard.
func (sh *shared) followPart(part Part) {
	for shard := range sh.tails {
		if part.Has(shard) {
			sh.tails[shard].started.Do(func() {
				sh.tails[shard].followed.Store(true)
				sh.done.Go(func() { sh.stop(fmt.Errorf("shard %d: %w", shard, sh.follow(shard))) })
			})
		}
	}
}

// watchAnswers counts ticks, not time, so a process that was paused gets a fresh start.
func (sh *shared) watchAnswers() {
	for last, hung := int64(0), time.Duration(0); syncx.Sleep(sh.ctx, watchTick); hung += watchTick {
		if answers := sh.answers.Load(); answers != last {
			last, hung = answers, 0
		} else if hung >= deafAfter {
			sh.stop(errors.New("no shard answers this node, so try another"))
		} else if hung == pollWait {
			sh.unanswered.Raise()
		}
	}
}

// WatchReady returns once ctx ends or the node has been unable to answer for a
// while. A node that is cut off can still read its own logs, so its feed would
// look merely quiet; its consumers must be sent elsewhere. Where the whole cluster
// lacks some shards, they stay, and get the rest.
func WatchReady(ctx context.Context, node interface{ Ready() error }) error {
	tick := time.NewTicker(watchTick)
	defer tick.Stop()
	for lastReady := time.Now(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case now := <-tick.C:
			if err := node.Ready(); err == nil || errors.Is(err, cluster.ErrLeaderless) {
				lastReady = now
			} else if now.Sub(lastReady) > unreadyPatience || errors.Is(err, cluster.ErrUnfit) {
				return fmt.Errorf("this node is not ready, so try another: %w", err)
			}
		}
	}
}
