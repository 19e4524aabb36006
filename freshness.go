package atmirror

import "context"

// Freshness says how much of the network an answer stands for.
type Freshness struct {
	// Known counts the repos that the mirror has heard of, and Unloaded those of them that have yet to get their first load.
	Known    int64 `json:"known"`
	Unloaded int64 `json:"unloaded"`
	// Live is set if this node has had an event from a relay in the last 15 s, and the stream is not late.
	Live bool `json:"live"`
}

// Freshness lets a page say when its answers are partial or old. It asks every shard.
func (e *Engine) Freshness(ctx context.Context) (Freshness, error) {
	progress, err := e.node.Progress(ctx)
	return Freshness{Known: progress.Known, Unloaded: progress.Pending + progress.Failing, Live: e.node.Live()}, err
}
