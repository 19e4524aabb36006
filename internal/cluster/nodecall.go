package cluster

import (
	"context"
	"sync"
)

// NodeMethod is a call that belongs to nodes rather than shards.
type NodeMethod[Req, Resp any] struct {
	c       *Cluster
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

// RegisterNode adds a method that runs on every node. Call it before Start.
func RegisterNode[Req, Resp any](c *Cluster, name string, handler func(ctx context.Context, req Req) (Resp, error)) *NodeMethod[Req, Resp] {
	handle(c, name, func(ctx context.Context, req Req) (nodeAnswer[Resp], error) {
		resp, err := handler(ctx, req)
		return nodeAnswer[Resp]{Resp: resp, Failure: c.pack(err)}, nil
	})
	return &NodeMethod[Req, Resp]{c, name, handler}
}

// CallNodes asks every node once, all at the same time, and keys the results by
// [Cluster.Name]. A silent node fails within about a second the first time, and
// at once after that. Nodes that have been declared dead are left out.
func (m *NodeMethod[Req, Resp]) CallNodes(ctx context.Context, req Req) map[string]Result[Resp] {
	c := m.c
	if err := c.await(ctx); err != nil {
		return map[string]Result[Resp]{c.Name(): {Err: err}}
	}
	ids, names := []NodeID{c.id}, []string{c.Name()}
	for _, node := range c.view.Load().Nodes {
		if !node.Dead && node.ID != c.id {
			ids, names = append(ids, node.ID), append(names, node.name())
		}
	}
	out := make(map[string]Result[Resp], len(ids))
	for i, result := range m.callEach(ctx, ids, func(NodeID) Req { return req }) {
		out[names[i]] = result
	}
	return out
}

func (m *NodeMethod[Req, Resp]) callEach(ctx context.Context, ids []NodeID, req func(NodeID) Req) []Result[Resp] {
	return together(ids, func(id NodeID) Result[Resp] {
		if id == m.c.id {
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

// together maps fn over items, all at once.
func together[In, Out any](items []In, fn func(In) Out) []Out {
	out := make([]Out, len(items))
	var wg sync.WaitGroup
	for i, item := range items {
		wg.Go(func() { out[i] = fn(item) })
	}
	wg.Wait()
	return out
}
