package engine

import (
	"sync"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// watchers tells two what the replicas write.
type watchers [2]replica.Watcher

func (w watchers) Writing(shard uint16, batch []byte) (done func()) {
	first, second := w[0].Writing(shard, batch), w[1].Writing(shard, batch)
	return func() {
		first()
		second()
	}
}

func (w watchers) Serving(shard uint16, ready bool) {
	w[0].Serving(shard, ready)
	w[1].Serving(shard, ready)
}

// recentChanges keeps the end of each shard's change log.
type recentChanges struct{ shards sync.Map }

func (r *recentChanges) of(shard int) *store.RecentChanges {
	return syncx.LoadOrNew[store.RecentChanges](&r.shards, shard)
}

func (r *recentChanges) Writing(shard uint16, batch []byte) (done func()) {
	return func() { r.of(int(shard)).Wrote(store.Shard(shard), batch) }
}

func (r *recentChanges) Serving(shard uint16, ready bool) { r.of(int(shard)).Serving(ready) }
