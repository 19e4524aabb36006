package cluster

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	raftMethod     = "cluster.raft"
	snapshotMethod = "cluster.snapshot"

	noLongerThere = "is no longer there"
)

// Reach says how to call another member.
func (c directory) Reach(to NodeID) (addr string, h peer.Header, err error) {
	if moved, ok := c.moved.Load(to); ok {
		addr = moved.(string)
	} else if m := c.view.Load().member(to); m != nil {
		addr = m.Addr
	}
	if addr == "" || c.pool == nil {
		return "", h, fmt.Errorf("node %v is %w: it has no known address", to, peer.ErrUnreachable)
	}
	if err := c.checkLineage(to); err != nil {
		return "", h, fmt.Errorf("%w: %w", peer.ErrUnreachable, err)
	}
	return addr, c.header(to), nil
}

func (c *Cluster) header(to NodeID) peer.Header {
	h := peer.Header{Versions: c.Versions(), Addr: c.addr, From: uint64(c.Node()), To: uint64(to)}
	if v := c.view.Load(); v != nil {
		h.Cluster = v.Cluster
	}
	return h
}

// Admit lets a call through if it is from a fellow member, and meant for this node.
func (c directory) Admit(ctx context.Context, h peer.Header) error {
	if err := c.checkPeer(h.Addr, h.Versions); err != nil {
		return peer.Refuse(err)
	} else if h.Cluster != "" && h.Versions.Oldest < version.Oldest { // Its program could follow the raise, but it has not heard.
		return peer.Refuse(runsTooOld(h.Addr))
	}
	c.noteClaim(h)
	if NodeID(h.To) != c.Node() {
		return peer.Refuse(fmt.Errorf("node %v %s", NodeID(h.To), noLongerThere))
	}
	if !c.running() {
		// Founders learn of their cluster moments apart. A refusal would cost an election timeout.
		select {
		case <-c.started:
		case <-ctx.Done():
		case <-time.After(500 * time.Millisecond):
		}
	}
	if err := cmp.Or(c.usable(), c.checkLineage(NodeID(h.From))); err != nil {
		return peer.Refuse(err)
	}
	switch l := c.view.Load(); {
	case h.Cluster != l.Cluster:
		return peer.Refuse(fmt.Errorf("it belongs to cluster %s, not to %s", l.Cluster, h.Cluster))
	case slices.Contains(l.Removed, NodeID(h.From)):
		return peer.Refuse(ErrRemoved)
	}
	return nil
}

// transport is replica's way to its peers: one lasting stream for each peer and lane.
type transport struct {
	c       *Cluster
	streams sync.Map // streamKey to *peer.Stream
}

type streamKey struct {
	to   uint64
	lane replica.Lane
}

var raftLanes = [replica.NumLanes]peer.Lane{replica.LaneControl: peer.Votes, replica.LaneEntries: peer.Entries}

func (t *transport) Send(ctx context.Context, to uint64, lane replica.Lane, batch []byte) error {
	key := streamKey{to, lane}
	if open, ok := t.streams.Load(key); ok {
		s := open.(*peer.Stream)
		defer context.AfterFunc(ctx, func() { _ = s.Close() })()
		if s.Send(batch) == nil {
			return nil
		}
		t.streams.Delete(key)
		_ = s.Close()
	}
	// Opening ends within the lane's patience, or when the node stops.
	s, err := t.c.calls.Open(t.c.ctx, NodeID(to), raftLanes[lane], raftMethod, batch)
	if err == nil {
		t.streams.Store(key, s)
	}
	return err
}

func (t *transport) Stream(ctx context.Context, to uint64, request []byte) (io.ReadCloser, error) {
	s, err := t.c.calls.Open(ctx, NodeID(to), peer.Bulk, snapshotMethod, request)
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (c *Cluster) serveRaft(_ context.Context, from NodeID, s *peer.Stream) error {
	defer c.host.Ping(uint64(from))
	for {
		batch, err := s.Recv()
		if err = cmp.Or(err, c.checkLineage(from)); err != nil {
			return err
		}
		if err := c.host.Receive(uint64(from), batch); err != nil {
			return err
		}
	}
}

func (c *Cluster) serveSnapshot(ctx context.Context, from NodeID, s *peer.Stream) error {
	request, err := s.Recv()
	if err != nil {
		return err
	}
	if err := c.host.ServeStream(ctx, uint64(from), request, s); err != nil {
		return err
	}
	return s.EndWrite()
}
