package engine

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
)

// A drop, of a consumer or of an app, first reads every shard's header, and then takes only what was there
// by then. So it may go on without its caller, however long: whatever gets the same name later is spared.

// readGrace is how long a drop may still read the headers after its caller has gone.
const readGrace = time.Second

// outlast lets a drop go on after ctx has ended, so that a caller who hangs up leaves nothing half done.
func (n *Node) outlast(ctx context.Context, drop func(headers []store.Header) error) error {
	done := make(chan error, 1)
	go func() {
		reading, cancel := context.WithCancel(n.ctx)
		defer cancel()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(readGrace, cancel) })()
		headers, err := n.calls.header.CallAll(reading, none{})
		if err == nil {
			err = drop(headers)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// SettledConsumers is Consumers, once every creation that is on its way has happened or can no longer.
// A connection that has hung up may have left one.
func (n *Node) SettledConsumers(ctx context.Context) ([]Consumer, error) {
	if _, err := n.calls.settle.CallAll(ctx, none{}); err != nil {
		return nil, err
	}
	return n.Consumers(ctx)
}

// RefusesNewConsumers reports whether a new name must be dropped or resumed before it may connect.
func (n *Node) RefusesNewConsumers(ctx context.Context) (bool, error) {
	headers, err := n.calls.header.CallAll(ctx, none{})
	return slices.ContainsFunc(headers, func(h store.Header) bool { return changelog.RefusesNewNames(h.Changes) }), err
}

// DropConsumer removes a consumer. If this node fails midway, a shard that has had the order sees it through.
func (n *Node) DropConsumer(ctx context.Context, name string) error {
	return n.outlast(ctx, func(headers []store.Header) error { return n.dropConsumer(name, headers) })
}

// dropConsumer deletes it nowhere until it is refused everywhere, so it is never new in one shard and old in another.
func (n *Node) dropConsumer(name string, headers []store.Header) error {
	reqs := map[int]dropRequest{}
	for s, h := range headers {
		reqs[s] = dropRequest{name, h.Changes.Head}
	}
	_, err := n.calls.dropConsumer.CallEach(n.ctx, reqs)
	if err == nil {
		_, err = n.calls.deleteConsumer.CallEach(n.ctx, reqs)
	}
	return err
}

// finishDrop goes on with a drop that its node has left half done. The shard asks again if this fails.
func (n *Node) finishDrop(name string, dropped uint64) {
	if _, busy := n.drops.LoadOrStore(name, none{}); !busy {
		n.wg.Go(func() {
			defer n.drops.Delete(name)
			// If the drop has ended since, the headers may already cover a new consumer.
			if headers, err := n.calls.header.CallAll(n.ctx, none{}); err == nil && n.stillDropping(name, dropped) {
				_ = n.dropConsumer(name, headers)
			}
		})
	}
}

// stillDropping reports whether a shard of this node has yet to delete the consumer that it dropped at a position.
func (n *Node) stillDropping(name string, dropped uint64) bool {
	same := func(c store.Consumer) bool { return c.Dropped == dropped }
	for s := range n.Shards() {
		has, _ := hasConsumer(n.local(s), name, same)
		if has && n.views.Current(n.ctx, s, func(v store.View) (err error) {
			has, err = hasConsumer(v, name, same)
			return err
		}) == nil && has {
			return true
		}
	}
	return false
}

func hasConsumer(v store.View, name string, is func(store.Consumer) bool) (bool, error) {
	rows, err := v.Consumers()
	return slices.ContainsFunc(rows, func(c store.Consumer) bool { return c.Name == name && is(c) }), err
}
