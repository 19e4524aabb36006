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
	// Live is set if this node has had an event from a relay in the last 15 s, and the stream is not late.
	Live bool `json:"live"`
	// Changing is set while a change of the mirror's collections is under way, so that repos lack records or have too many.
	Changing bool `json:"changing"`
}

// Freshness lets a page say when its answers are partial or old. It asks every shard.
func (e *Engine) Freshness(ctx context.Context) (Freshness, error) {
	progress, err := e.node.Progress(ctx)
	return Freshness{Known: progress.Known, Unloaded: progress.Pending + progress.Failing, Live: e.node.Live(), Changing: progress.Kept.Changing}, err
}

// Collections is a list as in [Config.Collections]. An empty one has all.
type Collections []string

// Has reports whether a collection is in the list.
func (c Collections) Has(collection string) bool { return collections.Filter(c).Match(collection) }

// Collections returns those that the mirror keeps, so that an app can tell "none" from "not kept". It asks one shard at most.
func (e *Engine) Collections(ctx context.Context) Collections {
	return Collections(e.node.Collections(ctx))
}
