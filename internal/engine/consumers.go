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
	addConsumer *cluster.Method[consumerRequest, none]
	resume      *cluster.Method[string, none]
	drop        *cluster.Method[appRef, none]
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
			return l.Drop(ctx, r.Name, r.Consumer)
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
	_, err := n.calls.drop.CallAll(ctx, appRef{Name: name, Consumer: true})
	return err
}

// ResumeConsumer lets a consumer that a restore has stopped go on from its last
// ack in the backup.
func (n *Node) ResumeConsumer(ctx context.Context, name string) error {
	_, err := n.calls.resume.CallAll(ctx, name)
	return err
}

// DropApp removes every version of a Go app with its state. This node must no
// longer have the app, or it would be added again.
func (n *Node) DropApp(ctx context.Context, name string) error {
	for _, a := range n.cfg.Apps {
		if a.Name == name {
			return fmt.Errorf("%w: app %s is part of this program; remove it there first", ErrInvalid, name)
		}
	}
	_, err := n.calls.drop.CallAll(ctx, appRef{Name: name})
	return err
}

// Consumer describes a consumer, or a version of a Go app, over all shards.
type Consumer struct {
	Name    string `json:"name"`
	Version int    `json:"version,omitempty"`
	Spec    []byte `json:"-"`
	// Backlog is the bytes not acknowledged.
	Backlog uint64 `json:"backlog_bytes"`
	Lapsed  bool   `json:"lapsed"`
	// Restored is set from a restore until the consumer is dropped or resumed.
	Restored bool `json:"restored"`
	// Loading is set until it has been given all that preceded it.
	Loading bool `json:"loading"`
}

// Consumers lists the feed's consumers by name.
func (n *Node) Consumers(ctx context.Context) ([]Consumer, error) { return n.listApps(ctx, true) }

// Apps lists the Go apps that the cluster feeds.
func (n *Node) Apps(ctx context.Context) ([]Consumer, error) { return n.listApps(ctx, false) }

func (n *Node) listApps(ctx context.Context, consumers bool) ([]Consumer, error) {
	shards, err := n.calls.apps.CallAll(ctx, none{})
	all := map[appRef]Consumer{}
	for _, s := range slices.Concat(shards...) {
		if a := s.App; a.Consumer == consumers {
			ref := appRef{Name: a.Name, Version: a.Version}
			c := all[ref]
			c.Name, c.Version, c.Spec = a.Name, a.Version, a.Spec
			c.Lapsed, c.Loading = c.Lapsed || a.Lapsed, c.Loading || !a.Complete
			c.Restored = c.Restored || n.restoredSince(a)
			if consumers {
				c.Backlog += s.Head - a.Acked
			}
			all[ref] = c
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b Consumer) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.Version-b.Version)
	}), err
}
