package engine

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/version"
)

func (n *Node) tablesFS() vfs.FS {
	return pebbledb.TakingTurns(cmp.Or(n.cfg.FS, vfs.Default), n.env.Sched, sched.Merge)
}

func (n *Node) openIndex() (err error) {
	n.index, err = layers.OpenIndex(n.db, n.tablesFS(), filepath.Join(n.cfg.Dir, "index"), cmp.Or(n.cfg.CacheBytes/2, memory.Share(2<<30, 20)), func(err error) {
		n.cfg.Logger.Error("the node's index is damaged, so apps' reads are slower until it has been made again", "err", err)
	})
	return err
}

func (n *Node) newMerger() *layers.Merger {
	return &layers.Merger{
		DB: n.db, FS: n.tablesFS(), Dir: filepath.Join(n.env.TempDir, "merges"),
		Sched: n.env.Sched, Date: n.env.Wall.Witnessed,
		Index: n.index, Reserve: replica.Reserve, Indexing: func() bool { return n.cluster.ActiveVersion() >= version.Seventh },
		Spared:         func() bool { return n.cluster.Spared() },
		Packing:        func() bool { return n.cluster.ActiveVersion() >= version.Eighth },
		OnIndexFailure: func(err error) { n.cfg.Logger.Warn("could not write the node's index, and will try again", "err", err) },
		Hold:           func(s store.Shard) (layers.Guard, error) { return n.cluster.Replicas().Hold(uint16(s)) },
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
