package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A restore runs no shard, so it cannot carry out a list of exclusions. It leaves the list
// in every node's directory, even an empty one, and each node takes it as if it had been started with it.
// A node that joins later has no such file, and waits for the others.

const leftListFile = "restored-exclusions.json"

type leaveListCall = rpc.NodeMethod[query.Exclusions, none]

func registerLeaveList(c *cluster.Cluster, cfg Config) *leaveListCall {
	return rpc.RegisterNode(c.Calls(), "exclusions.leave", func(_ context.Context, list query.Exclusions) (none, error) {
		return none{}, replica.WriteJSON(cmp.Or(cfg.FS, vfs.Default), cfg.Dir, leftListFile, list)
	})
}

// checkLeftList refuses a list that would stop every start.
func checkLeftList(list query.Exclusions) error {
	for _, host := range list.BlockedHosts {
		if !strings.Contains(host, "://") {
			host = "https://" + host
		}
		if _, err := hosts.Name(host); err != nil {
			return fmt.Errorf("%w host %.100q: %w", ErrInvalid, host, err)
		}
	}
	return checkDIDs(slices.Concat(list.Erased, list.Untracked, list.Blocked))
}

// leaveList waits for nodes that are a moment behind in starting.
func leaveList(ctx context.Context, leave *leaveListCall, cfg Config) error {
	for {
		var err error
		for _, result := range leave.CallNodes(ctx, cfg.Exclusions) {
			err = cmp.Or(err, result.Err)
		}
		if !errors.Is(err, peer.ErrUnreachable) || !syncx.Sleep(ctx, time.Second) {
			return err
		}
		cfg.Logger.Warn("the restore waits for a node", "err", err)
	}
}

// takeLists carries out the list that a restore has left, if there is one, and then the node's own.
func (n *Node) takeLists(ctx context.Context) error {
	path := n.cfg.FS.PathJoin(n.cfg.Dir, leftListFile)
	f, err := n.cfg.FS.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		if n.cluster.AwaitsList() {
			n.cfg.Logger.Info("nothing is served until a node that was part of the restore has carried out its list of exclusions")
		}
		if err := n.waitWhile(ctx, n.cluster.AwaitsList); err != nil {
			return err
		}
		return n.excludeOnce(ctx, n.cfg.Exclusions, false)
	} else if err != nil {
		return err
	}
	var list query.Exclusions
	if err := errors.Join(json.NewDecoder(f).Decode(&list), f.Close()); err != nil {
		return fmt.Errorf("%s is unreadable; delete it if another node was part of the restore, or else restore again: %w", path, err)
	}
	if err := n.takeRestoresList(ctx, list); err != nil {
		return err
	} else if err := n.cluster.ListTaken(ctx); err != nil {
		return err
	} else if err := n.excludeOnce(ctx, n.cfg.Exclusions, true); err != nil {
		return err
	}
	return n.cfg.FS.Remove(path)
}

// takeRestoresList does nothing on a node that starts late, whatever lists the cluster has taken since.
func (n *Node) takeRestoresList(ctx context.Context, list query.Exclusions) error {
	if list.Len() == 0 {
		return nil
	}
	header, err := n.calls.header.Call(ctx, 0, none{})
	if err != nil || header.RestoreListed == n.ClusterID() {
		return err
	} else if err := n.excludeOnce(ctx, list, true); err != nil {
		return err
	}
	_, err = n.calls.noteRestoreListed.Call(ctx, 0, none{})
	return err
}
