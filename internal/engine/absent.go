package engine

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// absentAfter is how long work for all shards waits for one that has no leader. A failover takes less.
const absentAfter = 3 * time.Second

// deal is CallEach for work that can be made up for later. It leaves out the shards that have no
// leader, and lists them. Only the first call waits for such a shard; the rest skip it until it is back.
func deal[Req any](ctx context.Context, n *Node, m *rpc.Method[Req, none], reqs map[int]Req) (skipped []int, err error) {
	_, skipped, err = gather(ctx, n, m, reqs)
	return skipped, err
}

// gather is deal for a call with an answer.
func gather[Req, Resp any](ctx context.Context, n *Node, m *rpc.Method[Req, Resp], reqs map[int]Req) (answers map[int]Resp, skipped []int, err error) {
	for s := range reqs {
		if n.isAbsent(s) {
			skipped = append(skipped, s)
			delete(reqs, s)
		}
	}
	answers, err = m.CallAvailable(ctx, reqs, absentAfter)
	if err != nil {
		return nil, nil, err
	}
	for s := range reqs {
		if _, ok := answers[s]; ok {
			continue
		}
		skipped = append(skipped, s)
		if _, known := n.absent.Swap(s, true); !known {
			n.wg.Go(func() { n.awaitReturn(s) })
		}
	}
	return answers, skipped, nil
}

func (n *Node) isAbsent(s int) bool {
	_, absent := n.absent.Load(s)
	return absent
}

// awaitReturn lets a shard take part again once it has a leader, and has the listings that it missed repeated.
func (n *Node) awaitReturn(s int) {
	for {
		if _, err := n.calls.present.Call(n.ctx, s, none{}); err == nil {
			n.absent.Delete(s)
			n.hosts.Relist()
			return
		} else if !syncx.Sleep(n.ctx, time.Second) {
			return
		}
	}
}

// forAll gives every shard the same request.
func forAll[Req any](n *Node, req Req) map[int]Req {
	reqs := make(map[int]Req, n.Shards())
	for s := range n.Shards() {
		reqs[s] = req
	}
	return reqs
}
