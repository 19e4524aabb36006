package query

import (
	"context"

	"github.com/larkfeed/atmirror/internal/cluster"
)

// gather asks each item's shard, with one request a node, and returns the
// answers in the items' order. wrap makes a shard's request of its items.
func gather[T, Req, A any](ctx context.Context, q *Service, callEach func(context.Context, map[int]Req) (map[int][]A, error), items []T, did func(T) string, wrap func([]T) Req) ([]A, error) {
	reqs := map[int]Req{}
	for s, part := range cluster.ByShard(q.cluster, items, did) {
		reqs[s] = wrap(part)
	}
	resps, err := callEach(ctx, reqs)
	if err != nil {
		return nil, err
	}
	answers := make([]A, len(items))
	for i, item := range items {
		s := q.cluster.ShardOf(did(item))
		answers[i], resps[s] = resps[s][0], resps[s][1:]
	}
	return answers, nil
}

// mapErr applies fn to each item, and stops at its first error.
func mapErr[T, A any](items []T, fn func(T) (A, error)) (answers []A, err error) {
	answers = make([]A, len(items))
	for i, item := range items {
		if answers[i], err = fn(item); err != nil {
			return nil, err
		}
	}
	return answers, nil
}

func same[T any](v T) T { return v }
