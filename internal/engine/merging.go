package engine

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
)

func (n *Node) newMerger() *store.Merger {
	return &store.Merger{
		DB: n.db, FS: cmp.Or(n.cfg.FS, vfs.Default), Dir: filepath.Join(n.env.TempDir, "merges"), Overloaded: n.env.Pacer.Overloaded,
		Hold: func(s store.Shard) (store.Guard, error) { return n.cluster.Replicas().Hold(uint16(s)) },
		OnFailure: func(s store.Shard, err error) {
			if store.IsDamage(err) {
				n.damage.Add(int(s), "", err)
			} else if !errors.Is(err, replica.ErrNotReady) {
				n.cfg.Logger.Warn("a merge of app rows failed, and will be tried again", "shard", s, "err", err)
			}
		},
	}
}

func (n *Node) mergeStrain() string {
	if n.merger.Behind() {
		return "merging app rows is behind"
	}
	return ""
}

// dropPurged keeps the apps' rows of purged accounts out of a backup. A backup that has them is better than none.
func (n *Node) dropPurged(ctx context.Context, s int) error {
	dropped, err := n.merger.DropPurged(ctx, store.Shard(s))
	if !dropped && err == nil {
		n.cfg.Logger.Warn("the shard's app rows cannot be merged, so this backup holds some of purged accounts", "shard", s)
	}
	return err
}
