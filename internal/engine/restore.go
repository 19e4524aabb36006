package engine

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/store"
)

// Restore founds a cluster from cfg.Restore in an empty directory, and stops
// once every shard is in place. It contacts no relay, host or directory.
func Restore(ctx context.Context, cfg Config) error {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	db, err := store.Open(store.Options{Dir: filepath.Join(cfg.Dir, "data"), CacheBytes: cfg.CacheBytes, Logger: cfg.Logger})
	if err != nil {
		return err
	}
	c := cluster.New(cfg.member(db))
	if err = c.Start(ctx); err == nil {
		err = c.Close()
	}
	return errors.Join(err, db.Close())
}
