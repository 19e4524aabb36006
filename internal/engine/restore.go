package engine

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/datadir"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// leastSlotWait spaces the writes of a reader that is as fast as the date.
const leastSlotWait = 50 * time.Millisecond

// SlotShift is added to Tap's slots, unless they keep to the date. Its ids then stay below 2^53 until restores have taken back 400 days.
func (n *Node) SlotShift() uint64 {
	if backup.IsDate(n.cluster.Rewound()) {
		return 0
	}
	return n.LogShift()
}

// AwaitSlots returns once a reader may give out the shifted slots below one, and how many it may then.
func (n *Node) AwaitSlots(ctx context.Context, shard int, wish changelog.Wish, below uint64) (permitted uint64, _ error) {
	era := n.era(0)
	if era.DatedShards == 0 {
		return n.reserveSlots(ctx, shard, wish, below)
	}
	for {
		at, err := n.calls.permitSlots.Call(ctx, shard, wish)
		if permitted = era.SlotAt(at); err != nil || permitted >= below {
			return permitted, err
		}
		wait := min(max(time.Duration(era.Permitting(below)-at)*time.Microsecond, leastSlotWait), time.Second)
		if wish.AtLeast = at + uint64(wait.Microseconds()); !syncx.Sleep(ctx, wait) {
			return 0, ctx.Err()
		}
	}
}

// slotsAtOnce spaces the writes of a reader that is far past its ack.
const slotsAtOnce = 1 << 24

// reserveSlots is AwaitSlots for slots that do not keep to the date.
func (n *Node) reserveSlots(ctx context.Context, shard int, wish changelog.Wish, below uint64) (permitted uint64, _ error) {
	shift := n.SlotShift()
	if permitted = wish.Unasked() + shift; permitted >= below {
		return permitted, nil
	}
	wish.Below = below - shift + slotsAtOnce
	_, err := n.calls.permitSlots.Call(ctx, shard, wish)
	return wish.Below + shift, err
}

// waitWhile returns once something that this node knows of its cluster has ceased to hold.
func (n *Node) waitWhile(ctx context.Context, holds func() bool) error {
	for holds() {
		if !syncx.Sleep(ctx, 50*time.Millisecond) {
			return ctx.Err()
		} else if err := n.cluster.Err(); err != nil {
			return err
		}
	}
	return nil
}

// beginRestore opens the backup.
func (cfg *Config) beginRestore(ctx context.Context) (from *backup.Restoring, err error) {
	var stored *backup.Stored
	if cfg.RestoreFrom == "" {
		from, err = backup.BeginRestore(cfg.Restore)
	} else if stored, err = backup.OpenStored(ctx, cfg.Backups.Open, cfg.RestoreFrom); err == nil {
		from, err = stored.BeginRestore(ctx)
	}
	if err = errors.Join(err, cfg.Backups.Check()); err != nil {
		return nil, err
	}
	return from, nil
}

// Restore founds a cluster from cfg.Restore or cfg.RestoreFrom in an empty directory, and stops
// once every shard is in place. It contacts no relay, host or directory.
func Restore(ctx context.Context, cfg Config) error {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	if err := datadir.Check(cmp.Or(cfg.FS, vfs.Default), cfg.Dir); err != nil {
		return err
	}
	from, err := cfg.beginRestore(ctx)
	if err != nil {
		return err
	}
	for _, warning := range new(from.Info().Loss).Warnings() {
		cfg.Logger.Warn("the backup is a salvage", "loss", warning)
	}
	list, err := cfg.restoreList(ctx, from)
	if err != nil {
		return err
	}
	db, err := pebbledb.Open(pebbledb.Options{Dir: filepath.Join(cfg.Dir, "data"), FS: cfg.FS, Cache: pebbledb.NewCache(cfg.CacheBytes), Logger: cfg.Logger})
	if err != nil {
		return err
	}
	member := cfg.member(db)
	member.Restore, cfg.Exclusions = from.Config(), list.left()
	member.Restore.HasList = cfg.Exclusions.Len() > 0
	c := cluster.New(member)
	leave := settings.RegisterLeaveList(c, cfg.FS, cfg.Dir)
	loaded := registerLoaded(c, db)
	from.CheckLoaded = func() error {
		shards, err := awaitLoaded(ctx, c, loaded, append(list.undated, list.taken))
		if err != nil {
			return err
		}
		member.Restore.Present = latestPresent(shards, from.Info())
		return list.check(shards)
	}
	from.Register(c, cfg.Backups.Open)
	if err = c.Start(ctx); err == nil {
		if err = settings.LeaveList(ctx, leave, cfg.Exclusions, cfg.Logger); err == nil {
			err = from.Into(ctx, c, cfg.Logger)
		}
		if err == nil {
			err = c.Close()
		} else {
			err = errors.Join(err, c.Abort())
		}
	}
	return errors.Join(err, db.Close())
}
