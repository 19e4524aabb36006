package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/replica"
)

const (
	raftMethod     = "cluster.raft"
	snapshotMethod = "cluster.snapshot"
)

// reach says how to call another member.
func (c *Cluster) reach(to NodeID) (addr string, h peer.Header, err error) {
	if moved, ok := c.moved.Load(to); ok {
		addr = moved.(string)
	} else if m := c.view.Load().member(to); m != nil {
		addr = m.Addr
	}
	if addr == "" || c.pool == nil {
		return "", h, fmt.Errorf("node %v is %w: it has no known address", to, peer.ErrUnreachable)
	}
	return addr, c.header(to), nil
}

func (c *Cluster) header(to NodeID) peer.Header {
	h := peer.Header{Format: format, Addr: c.addr, From: uint64(c.id), To: uint64(to)}
	if v := c.view.Load(); v != nil {
		h.Cluster = v.Cluster
	}
	return h
}

// admit lets a call through if it is from a fellow member, and meant for this node.
func (c *Cluster) admit(ctx context.Context, h peer.Header) error {
	if h.Format != format {
		return peer.Refuse(otherFormat(h.Addr, h.Format))
	}
	c.noteClaim(h)
	if NodeID(h.To) != c.id {
		return peer.Refuse(fmt.Errorf("node %v is no longer there", NodeID(h.To)))
	}
	if !c.running() {
		// Founders learn of their cluster moments apart. A refusal would cost an election timeout.
		select {
		case <-c.started:
		case <-ctx.Done():
		case <-time.After(500 * time.Millisecond):
		}
	}
	if err := c.usable(); err != nil {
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

// handle serves a call between members, in CBOR.
func handle[Req, Resp any](c *Cluster, name string, fn func(context.Context, Req) (Resp, error)) {
	handleAny(c, name, func(ctx context.Context, h peer.Header, req Req) (resp Resp, err error) {
		if err := c.admit(ctx, h); err != nil {
			return resp, err
		}
		return fn(ctx, req)
	})
}

// handleAny serves a call from any node that has the secret.
func handleAny[Req, Resp any](c *Cluster, name string, fn func(context.Context, peer.Header, Req) (Resp, error)) {
	c.service.Handle(name, func(ctx context.Context, h peer.Header, data []byte) ([]byte, error) {
		var req Req
		if err := decoder.Unmarshal(data, &req); err != nil {
			return nil, fmt.Errorf("decoding a %s request: %w", name, err)
		}
		resp, err := fn(ctx, h, req)
		if err != nil {
			return nil, err
		}
		return encoder.Marshal(resp)
	})
}

func (c *Cluster) handleStream(name string, fn func(ctx context.Context, from NodeID, s *peer.Stream) error) {
	c.service.HandleStream(name, func(ctx context.Context, h peer.Header, s *peer.Stream) error {
		if err := c.admit(ctx, h); err != nil {
			return err
		}
		return fn(ctx, NodeID(h.From), s)
	})
}

// invoke calls another member.
func (c *Cluster) invoke(ctx context.Context, to NodeID, name string, req, resp any) error {
	addr, h, err := c.reach(to)
	if err != nil {
		return err
	}
	return c.invokeAt(ctx, addr, h, name, req, resp)
}

func (c *Cluster) invokeAt(ctx context.Context, addr string, h peer.Header, name string, req, resp any) error {
	data, err := encoder.Marshal(req)
	if err != nil {
		return err
	}
	if data, err = c.pool.Call(ctx, addr, h, name, data); err != nil {
		return err
	}
	return decoder.Unmarshal(data, resp)
}

// open starts a stream to another member, with its first message.
func (c *Cluster) open(ctx context.Context, to NodeID, lane peer.Lane, name string, first []byte) (*peer.Stream, error) {
	addr, h, err := c.reach(to)
	if err != nil {
		return nil, err
	}
	s, err := c.pool.Open(ctx, addr, lane, h, name)
	if err != nil {
		return nil, err
	}
	// EOF means that the stream has already ended, and Recv will say why.
	if err := s.Send(first); err != nil && !errors.Is(err, io.EOF) {
		_ = s.Close()
		return nil, err
	}
	return s, nil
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
	s, err := t.c.open(t.c.ctx, NodeID(to), raftLanes[lane], raftMethod, batch)
	if err == nil {
		t.streams.Store(key, s)
	}
	return err
}

func (t *transport) Stream(ctx context.Context, to uint64, request []byte) (io.ReadCloser, error) {
	s, err := t.c.open(ctx, NodeID(to), peer.Bulk, snapshotMethod, request)
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (c *Cluster) serveRaft(_ context.Context, from NodeID, s *peer.Stream) error {
	defer c.host.Ping(uint64(from))
	for {
		batch, err := s.Recv()
		if err != nil {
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
