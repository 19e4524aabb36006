package feed

import (
	"context"
	"hash/crc32"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/store"
)

// memNode is a node whose shards are in memory.
type memNode struct {
	shards []*changelogtest.Shard
	stuck  bool // in the middle of every large change

	mu      sync.Mutex
	unready error
	down    map[int]chan struct{} // closed when the shard has a leader again
}

func newMemNode(tb testing.TB, shards int) *memNode {
	n, db := &memNode{down: map[int]chan struct{}{}}, changelogtest.NewStore(tb)
	for id := range shards {
		n.shards = append(n.shards, changelogtest.Lead(tb, db, id, changelog.Era{Cluster: changelog.ClusterMark(n.ClusterID())}))
	}
	return n
}

func (n *memNode) with(fn func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	fn()
}

// takeDown makes every call to a shard wait until up is called.
func (n *memNode) takeDown(shard int) (up func()) {
	back := make(chan struct{})
	n.with(func() { n.down[shard] = back })
	return func() { close(back) }
}

func (n *memNode) reach(ctx context.Context, shard int) error {
	var back chan struct{}
	if n.with(func() { back = n.down[shard] }); back != nil {
		select {
		case <-back:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (n *memNode) of(did string) *changelogtest.Shard { return n.shards[n.ShardOf(did)] }

func (n *memNode) Shards() int { return len(n.shards) }
func (n *memNode) ShardOf(did string) int {
	return int(crc32.ChecksumIEEE([]byte(did))) % len(n.shards)
}
func (n *memNode) ClusterID() string       { return "id" }
func (n *memNode) RestoredFrom() string    { return "" }
func (n *memNode) Stages() *stages.Times   { return nil }
func (n *memNode) LogShift() uint64        { return 0 }
func (n *memNode) Connected(string) func() { return func() {} }

func (n *memNode) Ready() (err error) {
	n.with(func() { err = n.unready })
	return err
}

func (n *memNode) OpenConsumer(ctx context.Context, shard int, o changelog.Opening) (changelog.Opened, error) {
	if err := n.reach(ctx, shard); err != nil {
		return changelog.Opened{}, err
	}
	return n.shards[shard].Open(o)
}

func (n *memNode) Grant(ctx context.Context, shard int, name string, upTo uint32) (position uint64, err error) {
	if err = n.reach(ctx, shard); err == nil {
		n.shards[shard].Update(func(u changelog.Update, cs *changelog.Consumers) { position, err = cs.Grant(u, name, upTo) })
	}
	return position, err
}

func (n *memNode) Ack(ctx context.Context, shard int, acks []changelog.Acked) (err error) {
	if err = n.reach(ctx, shard); err == nil {
		n.shards[shard].Update(func(u changelog.Update, cs *changelog.Consumers) {
			for _, a := range acks {
				cs.Ack(u, a)
			}
		})
	}
	return err
}

func (n *memNode) ReadChanges(ctx context.Context, shard int, req changelog.Request) (changelog.Page, error) {
	if err := n.reach(ctx, shard); err != nil {
		return changelog.Page{}, err
	}
	if n.stuck && req.Path != "" {
		<-ctx.Done()
		return changelog.Page{}, ctx.Err()
	}
	return n.shards[shard].Read(req)
}

func (n *memNode) TailChanges(ctx context.Context, shard int, after uint64, wait time.Duration) (tail changelog.Tail, err error) {
	if err := n.reach(ctx, shard); err != nil {
		return tail, err
	}
	changed := n.shards[shard].Changed()
	if n.shards[shard].Snapshot(func(v store.View) { tail, err = changelog.ReadTail(v, after) }); tail.Log.Head == after {
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	return tail, err
}
