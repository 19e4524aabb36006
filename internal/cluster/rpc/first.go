package rpc

import (
	"context"
	"time"
)

// CallFirst is [Method.Call] after one try at a node, unless that is 0.
func (m *Method[Req, Resp]) CallFirst(ctx context.Context, node NodeID, shard int, req Req) (resp Resp, err error) {
	if node == 0 {
		return m.Call(ctx, shard, req)
	}
	began := time.Now()
	m.usage.Messages.Add(1)
	resps, errs := m.try(ctx, node, batch[Req]{Slots: []int{shard}, Reqs: []Req{req}})
	if r := (route{slot: shard, node: node}); r.retry(m.c, m.target, errs[0]) {
		return m.Call(ctx, shard, req)
	}
	if m.usage.count(1, began); errs[0] != nil {
		return resp, errs[0]
	}
	return resps[0], nil
}
