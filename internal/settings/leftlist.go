package settings

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A restore runs no shard, so it cannot carry out a list of exclusions. It leaves the list
// in every node's directory, even an empty one, and the first node to start takes it.
// A node that joins later has no such file, and waits for the others.

// LeftListFile is in the node's directory.
const LeftListFile = "restored-exclusions.json"

// RegisterLeaveList is for a node that restores, and so has no Service.
func RegisterLeaveList(c *cluster.Cluster, fsys vfs.FS, dir string) *rpc.NodeMethod[query.Exclusions, none] {
	return rpc.RegisterNode(c.Calls(), "exclusions.leave", func(_ context.Context, list query.Exclusions) (none, error) {
		return none{}, replica.WriteJSON(cmp.Or(fsys, vfs.Default), dir, LeftListFile, list)
	})
}

// LeaveList waits for nodes that are a moment behind in starting.
func LeaveList(ctx context.Context, leave *rpc.NodeMethod[query.Exclusions, none], list query.Exclusions, log *slog.Logger) error {
	for {
		var err error
		for _, result := range leave.CallNodes(ctx, list) {
			err = cmp.Or(err, result.Err)
		}
		if !errors.Is(err, peer.ErrUnreachable) || !syncx.Sleep(ctx, time.Second) {
			return err
		}
		log.Warn("the restore waits for a node", "err", err)
	}
}

// firstStartFile is in a node's directory from when that was empty until a start has got past the lists.
const firstStartFile = "first-start.json"

// NoteFirstStart comes before an empty node founds or joins a cluster.
func (s *Service) NoteFirstStart() error {
	return replica.WriteJSON(s.cfg.FS, s.cfg.Dir, firstStartFile, none{})
}

func (s *Service) has(file string) bool {
	_, err := s.cfg.FS.Stat(s.cfg.FS.PathJoin(s.cfg.Dir, file))
	return err == nil
}

func (s *Service) remove(file string) error {
	if !s.has(file) {
		return nil
	}
	return errors.Join(s.cfg.FS.Remove(s.cfg.FS.PathJoin(s.cfg.Dir, file)), replica.SyncDir(s.cfg.FS, s.cfg.Dir))
}

// TakeLists carries out the list that a restore has left, and at the cluster's birth the node's own. Then it checks that one.
func (s *Service) TakeLists(ctx context.Context) error {
	restored, err := s.takeLeftList(ctx)
	if err == nil && (restored || s.has(firstStartFile) && s.cfg.Cluster.IsFounder()) {
		err = s.applyOwnList(ctx)
	}
	if s.pastLists.Store(true); err != nil {
		return err
	} else if err := s.checkOwnList(ctx); err != nil {
		return err
	}
	s.notePassed()
	return errors.Join(s.remove(firstStartFile), s.remove(LeftListFile))
}

// takeLeftList reports whether the node was part of a restore.
func (s *Service) takeLeftList(ctx context.Context) (restored bool, _ error) {
	path := s.cfg.FS.PathJoin(s.cfg.Dir, LeftListFile)
	f, err := s.cfg.FS.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		if s.cfg.Cluster.AwaitsList() {
			s.cfg.Logger.Info("nothing is served until a node that was part of the restore has carried out its list of exclusions")
		}
		return false, s.cfg.WaitWhile(ctx, s.cfg.Cluster.AwaitsList)
	} else if err != nil {
		return false, err
	}
	var list query.Exclusions
	if err := errors.Join(json.NewDecoder(f).Decode(&list), f.Close()); err != nil {
		return false, fmt.Errorf("%s is unreadable; delete it if another node was part of the restore, or else restore again: %w", path, err)
	} else if err := s.cfg.AwaitPresent(ctx); err != nil {
		return false, err
	} else if err := s.takeRestoresList(ctx, list); err != nil {
		return false, err
	}
	return true, s.cfg.Cluster.ListTaken(ctx)
}

// takeRestoresList does nothing on a node that starts late, whatever lists the cluster has taken since.
func (s *Service) takeRestoresList(ctx context.Context, list query.Exclusions) error {
	if list.Len() == 0 {
		return nil
	}
	first, err := s.read.Call(ctx, 0, none{})
	if err != nil || first.RestoreListed == s.cfg.Cluster.ID() {
		return err
	}
	s.cfg.Logger.Info("taking the list of exclusions that the restore has left; nothing is served until every shard has it", "entries", list.Len())
	lost := slices.Contains(list.Orders, orders.LostTracks.On) // That one is to get its place here.
	list.Orders = slices.DeleteFunc(list.Orders, func(o orders.Order) bool { return o == orders.LostTracks.On })
	if err = s.cfg.MergeList(ctx, list); err == nil && lost {
		err = s.NoteLostTracks(ctx)
	}
	if err != nil {
		return err
	}
	_, err = s.cfg.Order.Call(ctx, 0, shard.SettingsOrder{RestoreListed: s.cfg.Cluster.ID()})
	return err
}
