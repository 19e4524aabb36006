package atmirror

import (
	"context"

	"github.com/larkfeed/atmirror/internal/collections"
)

// Freshness says how much of the network an answer stands for.
type Freshness struct {
	// Known counts the repos that the mirror has heard of, and Unloaded those of them that have yet to get their first load.
	Known    int64 `json:"known"`
	Unloaded int64 `json:"unloaded"`
	// Inactive counts those that are hidden or deleted, and so in no answer.
	Inactive int64 `json:"inactive"`
	// Unreachable is about how many of the unloaded cannot be loaded now, since their hosts are down or fail to give them.
	Unreachable int64 `json:"unreachable"`
	// Behind counts the loaded repos that are known to lack a commit. Overdue counts those of them that have been
	// active in the last day and are over a minute behind. BehindSeconds is how far the furthest active one is.
	Behind        int64   `json:"behind"`
	Overdue       int64   `json:"overdue"`
	BehindSeconds float64 `json:"behind_s"`
	// DroppedHosts are the largest ten of those whose commits no relay brings. The mirror reads their own streams, if it can.
	DroppedHosts []string `json:"dropped_hosts,omitempty"`
	// Live is set if a new event has come in the last 15 s, the stream is neither late nor stalled, and at most 1% of the active repos are overdue or seem to lack commits.
	Live bool `json:"live"`
	// Changing is set while a change of the mirror's collections is under way, so that repos lack records or have too many.
	Changing bool `json:"changing"`
}

// Freshness lets a page say when its answers are partial or old. It asks every shard.
func (e *Engine) Freshness(ctx context.Context) (Freshness, error) {
	progress, err := e.node.Progress(ctx)
	if err != nil {
		return Freshness{}, err
	}
	stale, err := e.server.Staleness(ctx)
	stale.WeighDropped(progress.Known)
	var dropped []string
	for _, h := range stale.Dropped.Largest {
		dropped = append(dropped, h.Host)
	}
	return Freshness{
		Known: progress.Known, Inactive: progress.Inactive, Unloaded: progress.Pending + progress.Failing, Unreachable: stale.Stranded(progress.Pending) + progress.Failing,
		Behind: stale.Behind, Overdue: stale.Overdue, BehindSeconds: stale.OldestSeconds, DroppedHosts: dropped,
		Live: stale.Live, Changing: progress.Kept.Changing,
	}, err
}

// Collections is a list as in [Config.Collections]. An empty one has all.
type Collections []string

// Has reports whether a collection is in the list.
func (c Collections) Has(collection string) bool { return collections.Filter(c).Match(collection) }

// Collections returns those that the mirror keeps, so that an app can tell "none" from "not kept". It asks one shard at most.
func (e *Engine) Collections(ctx context.Context) Collections {
	return Collections(e.node.Collections(ctx))
}
