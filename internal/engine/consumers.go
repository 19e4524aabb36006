package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/shard"
)

// Errors about consumers.
var (
	ErrUnknownConsumer  = shard.ErrUnknownConsumer
	ErrConsumerDiffers  = shard.ErrConsumerDiffers
	ErrTooManyConsumers = shard.ErrTooManyConsumers
)

// consumerCalls add and resume consumers, and drop them or Go apps.
type consumerCalls struct {
	addConsumer   *cluster.Method[consumerRequest, none]
	resume        *cluster.Method[string, none]
	drop, promote *cluster.Method[appRef, none]
}

type consumerRequest struct {
	Name string
	Spec []byte
}

func (n *Node) registerConsumerCalls() consumerCalls {
	return consumerCalls{
		addConsumer: onLeader(n, "consumer.add", func(ctx context.Context, l *shard.Leader, r consumerRequest) error {
			return l.AddConsumer(ctx, r.Name, r.Spec, n.cluster.Rewound())
		}),
		resume: onLeader(n, "consumer.resume", func(ctx context.Context, l *shard.Leader, name string) error {
			return l.Resume(ctx, name, n.cluster.Rewound())
		}),
		drop: onLeader(n, "app.drop", func(ctx context.Context, l *shard.Leader, r appRef) error {
			return l.Drop(ctx, r.Name, r.Consumer, r.Version)
		}),
		promote: onLeader(n, "app.promote", func(ctx context.Context, l *shard.Leader, r appRef) error {
			return l.Promote(ctx, r.Name, r.Version)
		}),
	}
}

// AddConsumer has every shard feed a consumer, unless it does already.
func (n *Node) AddConsumer(ctx context.Context, name string, spec []byte) error {
	if err := checkName("consumer", name); err != nil {
		return err
	} else if n.cfg.NewConsumer == nil {
		return fmt.Errorf("%w: this node has no feeds", ErrInvalid)
	} else if _, err := n.cfg.NewConsumer(spec); err != nil {
		return fmt.Errorf("%w consumer: %w", ErrInvalid, err)
	}
	// Shard 0 settles a race between two specs for one name.
	req := consumerRequest{name, spec}
	if _, err := n.calls.addConsumer.Call(ctx, 0, req); err != nil {
		return err
	}
	_, err := n.calls.addConsumer.CallAll(ctx, req)
	return err
}

// DropConsumer removes a consumer and its log.
func (n *Node) DropConsumer(ctx context.Context, name string) error {
	return n.drop(ctx, appRef{Name: name, Consumer: true})
}

// drop goes on after ctx has ended, so that a caller who hangs up leaves nothing half dropped.
func (n *Node) drop(ctx context.Context, ref appRef) error {
	done := make(chan error, 1)
	go func() {
		_, err := n.calls.drop.CallAll(n.ctx, ref)
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ResumeConsumer lets a consumer that a restore has stopped go on from its last
// ack in the backup.
func (n *Node) ResumeConsumer(ctx context.Context, name string) error {
	_, err := n.calls.resume.CallAll(ctx, name)
	return err
}

// Consumer describes a consumer over all shards.
type Consumer struct {
	Name string `json:"name"`
	Spec []byte `json:"-"`
	// Backlog is the bytes not acknowledged.
	Backlog uint64 `json:"backlog_bytes"`
	Lapsed  bool   `json:"lapsed"`
	// Restored is set from a restore until the consumer is dropped or resumed.
	Restored bool `json:"restored"`
	// Loading is set until it has been given all that preceded it.
	Loading bool `json:"loading"`
}

// Consumers lists the feed's consumers by name.
func (n *Node) Consumers(ctx context.Context) ([]Consumer, error) {
	shards, err := n.calls.apps.CallAll(ctx, none{})
	all := map[string]Consumer{}
	for _, s := range slices.Concat(shards...) {
		if a := s.App; a.Consumer && !a.Dropping {
			c := all[a.Name]
			c.Name, c.Spec = a.Name, a.Spec
			c.Lapsed, c.Loading = c.Lapsed || a.Lapsed, c.Loading || !a.Complete
			c.Restored = c.Restored || n.restoredSince(a)
			c.Backlog += s.Head - a.Acked
			all[a.Name] = c
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b Consumer) int { return cmp.Compare(a.Name, b.Name) }), err
}
