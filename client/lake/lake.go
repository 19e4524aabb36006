// Package lake keeps a mirror's visible records as Parquet files in a folder or a bucket, exactly.
//
// No file is ever changed. Those in records/ have rows, and those in deletes/ have tombstones, which each
// cancel the earlier rows of a record or of an account. The newest file in manifests/ names the ones that
// count, and holds the feed's cursors. Manifests are numbered, and the store keeps only the first with
// each number. So writing one commits a batch or a compaction, and shuts out rivals and late requests.
// journal/export-follow.md has the reasons.
package lake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
)

// The defaults of a [Sink].
const (
	// DefaultEvery keeps the view within a minute, also while a successor waits for a dead sink's lease.
	DefaultEvery = 15 * time.Second
	DefaultKeep  = 15 * time.Minute
)

// sizes are smaller in tests.
type sizes struct {
	// runBytes of changes are held in memory at a time.
	runBytes       int
	partitionBytes int64
	// smallBytes is the size from which a file is not worth merging.
	smallBytes int64
	// tombstones is how many a partition collects before it hands them on.
	tombstones int64
	// deletedFor is how long a cancelled row may stay, unless it was erased.
	deletedFor time.Duration
	// leaseSlack is for the time that a manifest takes to write.
	leaseSlack time.Duration
}

var fullSize = sizes{runBytes: 4 << 20, partitionBytes: 4 << 30, smallBytes: 64 << 20, tombstones: 100_000, deletedFor: 7 * 24 * time.Hour, leaseSlack: 2 * time.Second}

// Sink follows a feed into one folder.
type Sink struct {
	// Folder is a directory, or is like s3://bucket/lake.
	Folder string
	// Nodes are tried in turn, each as HOST:PORT or as a URL.
	Nodes []string
	// Password is the nodes' own, if they have one.
	Password string
	// Consumer is the feed's, and must be this folder's alone.
	Consumer string
	// Collections are as in [client.Feed].
	Collections []string
	// Workers is how many connections write side by side. It defaults to 1, can be
	// at most the mirror's number of shards, and can be changed from one run to the next.
	Workers int
	// Every is the time from one batch to the next.
	Every time.Duration
	// Keep is how long a replaced file stays, for the queries that are reading it.
	Keep time.Duration
	// Zstd takes the place of Snappy.
	Zstd bool
	// Logger defaults to [slog.Default].
	Logger *slog.Logger
}

// Run rides out failures of nodes and of the store. It returns nil once ctx ends, or else an error that needs a person.
func (s Sink) Run(ctx context.Context) error {
	if s.Every < 0 || s.Keep < 0 {
		return errors.New("the times Every and Keep cannot be negative")
	} else if strings.Contains(filepath.ToSlash(s.Folder), `\`) {
		return errors.New("DuckDB cannot read a folder with a backslash in its name: choose another")
	}
	st, err := openStore(ctx, s.Folder)
	if err != nil {
		return err
	}
	return s.run(ctx, st, fullSize)
}

func (s Sink) run(ctx context.Context, st store, sizes sizes) error {
	s.Every, s.Keep = cmp.Or(s.Every, DefaultEvery), cmp.Or(s.Keep, DefaultKeep)
	follower := &sink.Follower{
		Nodes: s.Nodes, Workers: s.Workers, Logger: s.Logger, CommitIdle: true, HowToEmpty: "and give the export a new folder",
		Limits: sink.Limits{BatchBytes: 1 << 30, RunBytes: sizes.runBytes, ReadAhead: 32, Gap: s.Every},
		Feed:   client.Feed{Name: s.Consumer, Collections: s.Collections, Password: s.Password, Detail: "new", AllRepos: true, ActiveOnly: true, Replace: true},
	}
	w := newWriter(s, follower, st, sizes)
	prepared := false
	var current *session // It outlives a node's failure, so that compactions go on.
	defer func() { current.end() }()
	return follower.Run(ctx, func(node string) (committed bool, err error) {
		if !prepared {
			if err := prepare(ctx, st); mayPass(err) {
				return false, sink.Passing(err)
			} else if err != nil {
				return false, fmt.Errorf("%s: %w", s.Folder, err)
			}
			prepared = true
		}
		if current == nil || current.ctx.Err() != nil {
			current.end()
			if current, err = w.takeOver(ctx, node); err != nil {
				return false, err
			}
		}
		return current.follow(w.answering(current.ctx, node))
	})
}
