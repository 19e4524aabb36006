package cluster

import (
	"context"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
)

// These stand until the engine's stats and streams name package rpc.
type (
	NodeMethod[Req, Resp any] = rpc.NodeMethod[Req, Resp]
	Result[Resp any]          = rpc.Result[Resp]
)

// ErrRetry is [rpc.ErrRetry].
var ErrRetry = rpc.ErrRetry

// RegisterNode is [rpc.RegisterNode].
func RegisterNode[Req, Resp any](c *Cluster, name string, handler func(context.Context, Req) (Resp, error)) *rpc.NodeMethod[Req, Resp] {
	return rpc.RegisterNode(c.calls, name, handler)
}
