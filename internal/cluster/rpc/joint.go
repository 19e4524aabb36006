package rpc

import (
	"context"
	"math/rand/v2"
	"slices"
)

// Joint answers for all of a node's shards in a call at once. It has a request for each, and returns a response and an error for each.
type Joint[Req, Resp any] func(ctx context.Context, shards []int, reqs []Req) ([]Resp, []error)

// RegisterJoint is [Register] for a read that any replica can answer. It goes to as few nodes as have its shards.
func RegisterJoint[Req, Resp any](c *Endpoint, name string, handler Joint[Req, Resp]) *Method[Req, Resp] {
	m := register[Req, Resp](c, name, AnyReplica, nil)
	m.joint = handler
	return m
}

// serveBatch runs another node's call. Only those count towards MaxRunning if they are joint: a local one starts no goroutine.
func (m *Method[Req, Resp]) serveBatch(ctx context.Context, b batch[Req]) ([]Resp, []error) {
	if m.joint != nil {
		slot := b.Slots[rand.N(len(b.Slots))]
		if !m.running.enter(slot, m.c.cluster.Shards()) {
			return make([]Resp, len(b.Slots)), slices.Repeat([]error{&failure{Text: tooManyRunning, Retry: true}}, len(b.Slots))
		}
		defer m.running.leave(slot)
	}
	return m.runBatch(ctx, b)
}

func (m *Method[Req, Resp]) runJointly(ctx context.Context, b batch[Req]) ([]Resp, []error) {
	n := len(b.Slots)
	resps, errs := make([]Resp, n), make([]error, n)
	shards, reqs := make([]int, 0, n), make([]Req, 0, n)
	for i, slot := range b.Slots {
		if errs[i] = m.c.runHere(ctx, slot, m.target, func() error { return nil }); errs[i] == nil {
			shards, reqs = append(shards, slot), append(reqs, b.req(i))
		}
	}
	if len(shards) == 0 {
		return resps, errs
	}
	answers, failures := m.joint(ctx, shards, reqs)
	for i, slot := range b.Slots {
		if errs[i] == nil {
			resps[i], errs[i] = answers[0], m.c.outcome(ctx, slot, failures[0])
			answers, failures = answers[1:], failures[1:]
		}
	}
	return resps, errs
}

// cover points the first tries for the shards that this node lacks at few nodes. It picks only among their leaders,
// which are likely to be up and fit. Each caller breaks ties its own way, and the same each time, so the others' caches stay warm.
func (c *Endpoint) cover(routes []route) {
	var leaders []NodeID
	var lacking []*route
	var places [][]NodeID
	for i := range routes {
		if at := c.cluster.Locate(routes[i].slot); !at.Held {
			lacking, places = append(lacking, &routes[i]), append(places, at.Replicas)
			if at.Leader != 0 && !slices.Contains(leaders, at.Leader) {
				leaders = append(leaders, at.Leader)
			}
		}
	}
	for self := c.cluster.Node(); len(lacking) > 1; {
		best, most := NodeID(0), 0
		for _, node := range leaders {
			has := 0
			for i, r := range lacking {
				if r.hint == 0 && slices.Contains(places[i], node) {
					has++
				}
			}
			if has > most || has == most && node-self < best-self {
				best, most = node, has
			}
		}
		if most == 0 {
			return
		}
		for i, r := range lacking {
			if r.hint == 0 && slices.Contains(places[i], best) {
				r.hint = best
			}
		}
	}
}
