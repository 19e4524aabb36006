package rpc

import (
	"context"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// NodeMethod is a call that belongs to nodes rather than shards.
type NodeMethod[Req, Resp any] struct {
	c       *Endpoint
	name    string
	handler func(context.Context, Req) (Resp, error)
}

// Result is one node's answer.
type Result[Resp any] struct {
	Resp Resp
	Err  error
}

type nodeAnswer[Resp any] struct {
	_       struct{} `cbor:",toarray"`
	Resp    Resp
	Failure *failure
}

// RegisterNode adds a method that runs on every node. Call it before the node starts.
func RegisterNode[Req, Resp any](c *Endpoint, name string, handler func(ctx context.Context, req Req) (Resp, error)) *NodeMethod[Req, Resp] {
	handle(c, name, func(ctx context.Context, req Req) (nodeAnswer[Resp], error) {
		resp, err := handler(ctx, req)
		return nodeAnswer[Resp]{Resp: resp, Failure: c.pack(err)}, nil
	})
	return &NodeMethod[Req, Resp]{c, name, handler}
}

// CallNodes asks every node once, all at the same time, and keys the results by
// their names. A silent node fails within about a second the first time, and
// at once after that. Nodes that have been declared dead are left out.
func (m *NodeMethod[Req, Resp]) CallNodes(ctx context.Context, req Req) map[string]Result[Resp] {
	c := m.c
	if err := c.cluster.Await(ctx); err != nil {
		return map[string]Result[Resp]{c.cluster.Name(): {Err: err}}
	}
	ids, names := c.cluster.Members()
	out := make(map[string]Result[Resp], len(ids))
	for i, result := range m.CallEach(ctx, ids, func(NodeID) Req { return req }) {
		out[names[i]] = result
	}
	return out
}

// CallEach asks some nodes once, each with its own request.
func (m *NodeMethod[Req, Resp]) CallEach(ctx context.Context, ids []NodeID, req func(NodeID) Req) []Result[Resp] {
	return syncx.Together(ids, func(id NodeID) Result[Resp] {
		if id == m.c.cluster.Node() {
			resp, err := m.handler(ctx, req(id))
			return Result[Resp]{resp, err}
		}
		var answer nodeAnswer[Resp]
		if err := m.c.invoke(ctx, id, m.name, req(id), &answer); err != nil {
			return Result[Resp]{Err: err}
		}
		return Result[Resp]{answer.Resp, m.c.unpack(answer.Failure)}
	})
}
