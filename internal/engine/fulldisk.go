package engine

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/replica"
)

// A write that finds the disk full waits for space, and cannot be made to fail: the stores would end the
// process. So a node that is told to stop leaves such a write behind, which is no worse than a crash.

// fullDiskPatience is how long a stop waits for space, which also lets the node hand its leads over.
const fullDiskPatience = 3 * time.Second

// ErrDiskFull is the outcome of a Start or Close that gave up waiting for space.
var ErrDiskFull = errors.New("the disk is full, so the node stops without closing its files; nothing is lost, but free some space before the next start")

// Start returns once the node is a member of its cluster. ctx bounds only the start.
func Start(ctx context.Context, cfg Config) (*Node, error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	disk := replica.WaitForSpace(cmp.Or(cfg.FS, vfs.Default), cfg.Logger)
	cfg.FS = disk
	if err := cluster.CheckOldPeers(ctx, cfg.member(nil)); err != nil {
		return nil, err
	}
	var n *Node
	started := make(chan error, 1)
	go func() {
		var err error
		n, err = startHealing(ctx, cfg, disk)
		started <- err
	}()
	select {
	case err := <-started:
		return n, err
	case <-ctx.Done():
	}
	return nil, cmp.Or(unlessDiskFull(disk, func() error {
		if err := <-started; err != nil {
			return err
		}
		return n.stop()
	}), ctx.Err())
}

// unlessDiskFull waits for stop, which goes on in the background if it is held up by a full disk.
func unlessDiskFull(disk *replica.PatientFS, stop func() error) error {
	stopped := make(chan error, 1)
	go func() { stopped <- stop() }()
	for {
		select {
		case err := <-stopped:
			return err
		case <-time.After(fullDiskPatience):
			if disk.Waiting() {
				return ErrDiskFull
			}
		}
	}
}
