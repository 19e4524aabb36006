// Package cluster joins nodes into one cluster, places shards on them and
// routes calls to the node that can answer.
package cluster

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrRetry, returned or wrapped by a handler, has the call routed again.
var ErrRetry = errors.New("shard is not ready on this node")

// NodeID names one data directory for life.
type NodeID uint64

// Config describes this node.
type Config struct {
	Dir                   string
	DB                    *pebble.DB
	FS                    vfs.FS
	PeerListen, Advertise string
	Join                  []string
	Secret                string
	Shards, Replicas      int
	Apps                  []string
	Logger                *slog.Logger
}

// Cluster is this node's view of the cluster.
type Cluster struct {
	cfg       Config
	sentinels map[string]error
}

// New returns a node that has not started.
func New(cfg Config) *Cluster { return &Cluster{cfg: cfg, sentinels: map[string]error{}} }

// Start returns once this node is a member.
func (c *Cluster) Start(context.Context) error { return nil }

// Close hands this node's leads over and stops it.
func (c *Cluster) Close() error { return nil }

// Ready says why this node cannot answer, or returns nil.
func (c *Cluster) Ready() error { return nil }

// Shards is the shard count.
func (c *Cluster) Shards() int { return max(c.cfg.Shards, 1) }

// Holds reports whether this node has a replica of shard.
func (c *Cluster) Holds(int) bool { return true }

// ShardOf is the shard that key belongs to.
func (c *Cluster) ShardOf(key string) int { return int(xxhash.Sum64String(key) % uint64(c.Shards())) }

// ShardOfBytes is ShardOf for a key in bytes.
func (c *Cluster) ShardOfBytes(key []byte) int { return int(xxhash.Sum64(key) % uint64(c.Shards())) }

// Target says which of a shard's replicas may run a handler.
type Target uint8

// The targets.
const (
	Leader Target = iota
	AnyReplica
)

// Method is a call that runs on a shard's node.
type Method[Req, Resp any] struct {
	c       *Cluster
	handler func(context.Context, int, Req) (Resp, error)
}

// Register adds a method. Call it before Start.
func Register[Req, Resp any](c *Cluster, name string, target Target, handler func(ctx context.Context, shard int, req Req) (Resp, error)) *Method[Req, Resp] {
	return &Method[Req, Resp]{c, handler}
}

// Call runs the method on one shard.
func (m *Method[Req, Resp]) Call(ctx context.Context, shard int, req Req) (Resp, error) {
	return m.handler(ctx, shard, req)
}

// CallEach runs the method on some shards, each with its own request.
func (m *Method[Req, Resp]) CallEach(ctx context.Context, reqs map[int]Req) (map[int]Resp, error) {
	out := map[int]Resp{}
	for shard, req := range reqs {
		resp, err := m.Call(ctx, shard, req)
		if err != nil {
			return nil, err
		}
		out[shard] = resp
	}
	return out, nil
}

// CallAll runs the method on every shard; the result is indexed by shard.
func (m *Method[Req, Resp]) CallAll(ctx context.Context, req Req) (out []Resp, err error) {
	out = make([]Resp, m.c.Shards())
	for shard := range out {
		if out[shard], err = m.Call(ctx, shard, req); err != nil {
			return nil, err
		}
	}
	return out, nil
}

// Stream is a call whose answer is a stream of bytes.
type Stream[Req any] struct {
	handler func(context.Context, int, Req, io.Writer) error
}

// RegisterStream adds a stream. Its handler can be routed again only before its first Write.
func RegisterStream[Req any](c *Cluster, name string, target Target, handler func(ctx context.Context, shard int, req Req, w io.Writer) error) *Stream[Req] {
	return &Stream[Req]{handler}
}

// Open returns at the handler's first Write (an empty one counts) or its end.
func (s *Stream[Req]) Open(ctx context.Context, shard int, req Req) (io.ReadCloser, error) {
	r, w := io.Pipe()
	go func() { w.CloseWithError(s.handler(ctx, shard, req, w)) }()
	return r, nil
}

// NodeMethod is a call that runs on every node.
type NodeMethod[Req, Resp any] struct {
	handler func(context.Context, Req) (Resp, error)
}

// Result is one node's answer.
type Result[Resp any] struct {
	Resp Resp
	Err  error
}

// RegisterNode adds a method that belongs to nodes rather than shards.
func RegisterNode[Req, Resp any](c *Cluster, name string, handler func(ctx context.Context, req Req) (Resp, error)) *NodeMethod[Req, Resp] {
	return &NodeMethod[Req, Resp]{handler}
}

// CallNodes asks every node once. Keys are peer addresses ("local" for a node without one).
func (m *NodeMethod[Req, Resp]) CallNodes(ctx context.Context, req Req) map[string]Result[Resp] {
	resp, err := m.handler(ctx, req)
	return map[string]Result[Resp]{"local": {resp, err}}
}
