package scrub

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store"
)

// A compaction also reads what no replica's scan does, such as deleted rows. So if one still fails when all
// reports have been dealt with, the shards in its table are rebuilt one at a time, which cuts them out of it, until the failures end.

const (
	// stuckAfter gives a rebuild or a repair time to remove the damage.
	stuckAfter = time.Minute
	// failuresEnd is a pause that ends a run of failures. Pebble tries a failed compaction again at once.
	failuresEnd = 30 * time.Second
)

// failures is the latest run of compactions that have met damage.
type failures struct {
	mu          sync.Mutex
	first, last time.Time
	err         error
}

// AddCompaction takes the error of a compaction that has met a damaged file.
func (r *Reports) AddCompaction(err error) {
	f, now := &r.compactions, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.last) > failuresEnd {
		f.first = now
	}
	f.last, f.err = now, err
}

// lasting returns the last error of a run that has lasted and goes on, or nil.
func (f *failures) lasting() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.last) > failuresEnd || f.last.Sub(f.first) < stuckAfter {
		return nil
	}
	return f.err
}

// tableSince returns the table that has stopped the last compaction, if that came after a time.
func (f *failures) tableSince(t time.Time) *pebble.DataCorruptionInfo {
	f.mu.Lock()
	defer f.mu.Unlock()
	if info := pebble.ExtractDataCorruptionInfo(f.err); f.last.After(t) && info != nil && strings.HasSuffix(info.Path, ".sst") {
		return info
	}
	return nil
}

// unblocking is how far a node is with such a table.
type unblocking struct {
	busyAt  time.Time // when damage was last being dealt with; earlier failures may have ended
	rebuilt map[shardInTable]bool
}

type shardInTable struct {
	shard int
	path  string
}

// unblockCompactions begins one rebuild at most.
func (sv *Service) unblockCompactions(u *unblocking) {
	table := sv.cfg.Reports.compactions.tableSince(u.busyAt.Add(recheckEvery))
	if table == nil {
		return
	}
	defer func() { u.busyAt = time.Now() }()
	if sv.treating() {
		return
	}
	for s := range sv.cfg.Cluster.Shards() {
		if which := (shardInTable{s, table.Path}); !u.rebuilt[which] && store.Shard(s).Overlaps(*table) && sv.cfg.Cluster.Holds(s) && sv.HasPeers(s) {
			ctx, cancel := context.WithTimeout(sv.ctx, treatmentLimit)
			err := sv.rebuild(ctx, s, "a compaction cannot read "+table.Path)
			cancel()
			if u.rebuilt[which] = err == nil; err != nil {
				sv.cfg.Logger.Warn("damage could not be dealt with yet", "shard", s, "file", table.Path, "err", err)
			}
			return
		}
	}
}

// treating reports whether damage is being looked for or dealt with, or a replica is being rebuilt.
func (sv *Service) treating() bool {
	for range sv.cfg.Reports.suspects.Range {
		return true
	}
	for s := range sv.cfg.Cluster.Shards() {
		if sv.cfg.Cluster.Holds(s) && !sv.cfg.Cluster.Replicas().Ready(uint16(s)) {
			return true
		}
	}
	return len(sv.cfg.Reports.files) > 0 || sv.probing.Load()
}
