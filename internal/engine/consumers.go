package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

// consumerCalls keep the feed's consumers.
type consumerCalls struct {
	openConsumer     *rpc.Method[changelog.Opening, changelog.Opened]
	grant            *rpc.Method[grantRequest, uint64]
	ack              *rpc.Method[[]changelog.Acked, none]
	handleChecks     *rpc.Method[changelog.HandleChecks, none]
	doubt            *rpc.Method[[]store.Doubt, bool]
	resume           *rpc.Method[string, none]
	notePossibleLoss *rpc.Method[uint64, none]
	dropConsumer     *rpc.Method[dropRequest, none]
	settle           *rpc.Method[none, none]
	deleteConsumer   *rpc.Method[dropRequest, none]
	consumers        *rpc.Method[none, []changelog.Progress]
	hurryErasures    *rpc.Method[[]string, none]
	connections      *rpc.NodeMethod[none, map[string]int]
}

type grantRequest struct {
	Name string
	UpTo uint32
}

type dropRequest struct {
	Name    string
	Ordered uint64 // a consumer that began later in the shard's log is spared
}

// onConsumers registers a change to a shard's consumers. It may run more than once.
func onConsumers[Req, Resp any](n *Node, name string, fn func(changelog.Update, *changelog.Consumers, Req) (Resp, error)) *rpc.Method[Req, Resp] {
	return rpc.Register(n.cluster.Calls(), name, rpc.Leader, func(ctx context.Context, s int, req Req) (resp Resp, err error) {
		err = n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error {
			return l.Retention.UpdateConsumers(ctx, func(u changelog.Update, cs *changelog.Consumers) (err error) {
				resp, err = fn(u, cs, req)
				return err
			})
		})
		return resp, err
	})
}

// orderConsumers makes a change that another can undo.
func orderConsumers(ctx context.Context, l *shard.Leader, placed func(), fn func(changelog.Update, *changelog.Consumers) error) error {
	return l.Retention.UpdateConsumers(ctx, func(u changelog.Update, cs *changelog.Consumers) error {
		placed()
		return fn(u, cs)
	})
}

func (n *Node) registerConsumerCalls() consumerCalls {
	type update = changelog.Update
	type consumers = *changelog.Consumers
	n.cluster.Calls().KeepErrors(changelog.ErrTakenOver, changelog.ErrInterrupted, changelog.ErrRewound, changelog.ErrForked)
	return consumerCalls{
		openConsumer: onOrder(n, "consumer.open", func(ctx context.Context, l *shard.Leader, o changelog.Opening, placed func()) (opened changelog.Opened, err error) {
			if err := l.Present(); err != nil {
				return opened, err
			}
			err = orderConsumers(ctx, l, placed, func(u update, cs consumers) (err error) {
				opened, err = cs.Open(u, o)
				return err
			})
			return opened, err
		}),
		grant: onConsumers(n, "consumer.grant", func(u update, cs consumers, r grantRequest) (uint64, error) {
			return cs.Grant(u, r.Name, r.UpTo)
		}),
		ack: onConsumers(n, "consumer.ack", func(u update, cs consumers, acks []changelog.Acked) (none, error) {
			for _, a := range acks {
				cs.Ack(u, a)
			}
			return none{}, nil
		}),
		handleChecks: onConsumers(n, "consumer.checks", func(u update, cs consumers, h changelog.HandleChecks) (none, error) {
			return none{}, cs.PutHandleChecks(u, h)
		}),
		doubt: onConsumers(n, "consumer.mends", func(u update, cs consumers, d []store.Doubt) (bool, error) {
			return cs.Doubt(u, d)
		}),
		resume: onConsumers(n, "consumer.resume", func(u update, cs consumers, name string) (none, error) {
			if err := cs.CheckResume(u.Header.Changes, name); err != nil {
				return none{}, fmt.Errorf("%w order: %w", ErrInvalid, err)
			}
			cs.Resume(u, name)
			return none{}, nil
		}),
		notePossibleLoss: onConsumers(n, "consumer.doubt", func(u update, cs consumers, trusted uint64) (none, error) {
			cs.NotePossibleLoss(u, trusted)
			return none{}, nil
		}),
		settle: onOrder(n, "consumer.settle", func(ctx context.Context, l *shard.Leader, _ none, placed func()) (none, error) {
			return none{}, orderConsumers(ctx, l, placed, func(update, consumers) error { return nil })
		}),
		dropConsumer: onOrder(n, "consumer.drop", func(ctx context.Context, l *shard.Leader, r dropRequest, placed func()) (none, error) {
			return none{}, orderConsumers(ctx, l, placed, func(u update, cs consumers) error {
				cs.Drop(u, r.Name, r.Ordered)
				return nil
			})
		}),
		deleteConsumer: onOrder(n, "consumer.delete", func(ctx context.Context, l *shard.Leader, r dropRequest, _ func()) (none, error) {
			due, err := hasConsumer(n.local(l.ID()), r.Name, func(c store.Consumer) bool { return c.Began <= r.Ordered })
			if due && err == nil {
				err = l.Retention.DeleteConsumer(ctx, r.Name)
			}
			return none{}, err
		}),
		hurryErasures: onLeader(n, "consumer.hurry", func(ctx context.Context, l *shard.Leader, dids []string) error {
			return l.Retention.HurryErasures(ctx, dids)
		}),
		consumers: query.OnReplica(n.views, "consumer.list", func(v store.View, _ none) ([]changelog.Progress, error) { return changelog.AllProgress(v) }),
		connections: rpc.RegisterNode(n.cluster.Calls(), "consumer.connections", func(context.Context, none) (map[string]int, error) {
			n.connected.mu.Lock()
			defer n.connected.mu.Unlock()
			return maps.Clone(n.connected.counts), nil
		}),
	}
}

// OpenConsumer creates a consumer in one shard if need be, and returns where it goes on.
func (n *Node) OpenConsumer(ctx context.Context, shard int, o changelog.Opening) (changelog.Opened, error) {
	if err := checkName("consumer", o.Name); err != nil {
		return changelog.Opened{}, err
	}
	return n.calls.openConsumer.Call(ctx, shard, o)
}

// Grant gives a consumer a shard's loads up to a number, and returns where in the log it gets them.
func (n *Node) Grant(ctx context.Context, shard int, name string, upTo uint32) (uint64, error) {
	return n.calls.grant.Call(ctx, shard, grantRequest{name, upTo})
}

// Ack records consumers' positions in one shard.
func (n *Node) Ack(ctx context.Context, shard int, acks []changelog.Acked) error {
	_, err := n.calls.ack.Call(ctx, shard, acks)
	return err
}

// PutHandleChecks changes the checks that a consumer is owed in one shard. It needs version.Seventh.
func (n *Node) PutHandleChecks(ctx context.Context, shard int, h changelog.HandleChecks) error {
	_, err := n.calls.handleChecks.Call(ctx, shard, h)
	return err
}

// Doubt is [changelog.Consumers.Doubt] in one shard. It needs version.Eighth.
func (n *Node) Doubt(ctx context.Context, shard int, d []store.Doubt) (more bool, _ error) {
	return n.calls.doubt.Call(ctx, shard, d)
}

// connected counts this node's connections by consumer.
type connected struct {
	mu     sync.Mutex
	counts map[string]int
}

// Connected counts a connection of a consumer until done is called.
func (n *Node) Connected(name string) (done func()) {
	add := func(delta int) {
		c := &n.connected
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.counts == nil {
			c.counts = map[string]int{}
		}
		if c.counts[name] += delta; c.counts[name] == 0 {
			delete(c.counts, name)
		}
	}
	add(1)
	return func() { add(-1) }
}

// ResumeConsumer lets a consumer that a restore or a trusted disk has stopped go on from the last ack that the mirror has.
func (n *Node) ResumeConsumer(ctx context.Context, name string) error {
	_, err := n.calls.resume.CallAll(ctx, name)
	return err
}

// HurryErasures has the erasures of some accounts wait for no consumer. It does nothing for one that is not being erased.
func (n *Node) HurryErasures(ctx context.Context, dids []string) error {
	if err := checkDIDs(dids); err != nil {
		return err
	}
	_, err := n.calls.hurryErasures.CallEach(ctx, cluster.ByShard(n.cluster, dids, func(did string) string { return did }))
	return err
}

// Consumer describes a consumer over all shards, as of its last ack.
type Consumer struct {
	Name string `json:"name"`
	Spec []byte `json:"-"`
	// Backlog is the bytes of log that it has not acknowledged, and Behind the age of the oldest of them.
	Backlog uint64  `json:"backlog_bytes"`
	Behind  float64 `json:"behind_seconds"`
	// ReposLeft is about how many repos it has yet to be given. Loading is set until that is none.
	ReposLeft uint64    `json:"repos_left"`
	Loading   bool      `json:"loading"`
	AckedAt   time.Time `json:"acked_at,omitzero"`
	// LogUsed is the share of the kept log that its backlog takes, in its worst shard. It lapses at about 1.
	LogUsed float64 `json:"log_used"`
	// Connections counts its connections by the node that serves them.
	Connections map[string]int `json:"connections,omitempty"`
	Lapsed      bool           `json:"lapsed"`
	// Restored is set from a restore, or a refusal after a disk was trusted, until the consumer is dropped or goes on.
	Restored bool `json:"restored"`
}

// Consumers lists the feed's consumers by name.
func (n *Node) Consumers(ctx context.Context) ([]Consumer, error) {
	shards, err := n.calls.consumers.CallAll(ctx, none{})
	all := map[string]Consumer{}
	for _, p := range slices.Concat(shards...) {
		c := all[p.Name]
		c.Name, c.Spec, c.Lapsed, c.Restored = p.Name, p.Spec, c.Lapsed || p.Lapsed, c.Restored || p.Restored
		c.Backlog, c.ReposLeft, c.Loading = c.Backlog+p.Backlog, c.ReposLeft+uint64(p.LoadsLeft), c.Loading || p.LoadsLeft > 0
		if p.Oldest != 0 {
			age := time.Since(changelog.TimeOf(p.Oldest)).Round(time.Millisecond)
			c.Behind, c.LogUsed = max(c.Behind, age.Seconds()), max(c.LogUsed, n.env.Limits.Used(age, p.Backlog*uint64(n.Shards())))
		}
		if at := changelog.TimeOf(p.AckedAt).UTC(); p.AckedAt != 0 && at.After(c.AckedAt) {
			c.AckedAt = at
		}
		all[p.Name] = c
	}
	if len(all) > 0 {
		n.addConnections(ctx, all)
	}
	return slices.SortedFunc(maps.Values(all), func(a, b Consumer) int { return cmp.Compare(a.Name, b.Name) }), err
}

// addConnections leaves out the nodes that do not answer.
func (n *Node) addConnections(ctx context.Context, all map[string]Consumer) {
	for node, result := range n.calls.connections.CallNodes(ctx, none{}) {
		for name, count := range result.Resp {
			if c, listed := all[name]; listed {
				if c.Connections == nil {
					c.Connections = map[string]int{}
				}
				c.Connections[node], all[name] = count, c
			}
		}
	}
}
