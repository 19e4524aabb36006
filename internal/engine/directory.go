package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// exportPages pages of the export may wait, and go to the shards as one until they have exportEntries.
	exportPages, exportEntries = 16, 16000
	// followerPoll is how often a node checks whether it should read the export.
	followerPoll = 100 * time.Millisecond
)

var errShardReturned = errors.New("a shard that was left out has a leader again")

// followDirectory reads the directory's export whenever this node leads the first shard that has a
// leader. Two nodes may do so for a while, which costs requests, since shards ignore repeats.
func (n *Node) followDirectory() {
	for {
		if l := n.firstLeader(); l != nil {
			err := n.readExport(l)
			if l.Context().Err() == nil && !errors.Is(err, errShardReturned) {
				n.cfg.Logger.Warn("following the directory failed; trying again", "err", err)
				syncx.Sleep(n.ctx, time.Second)
			}
		}
		if !syncx.Sleep(n.ctx, followerPoll) {
			return
		}
	}
}

// dialDirectory opens the export's stream.
func (n *Node) dialDirectory(ctx context.Context, url string) (*websocket.Conn, error) {
	dialer := machine.WebSocket{Dialer: websocket.Dialer{HandshakeTimeout: time.Minute}, Net: n.cfg.Net, UserAgent: n.hosts.UserAgent()}
	conn, _, err := dialer.Open(ctx, url) //nolint:bodyclose // Open has closed it.
	return conn, err
}

// firstLeader returns the leader of the first shard that has one, if it is on this node.
func (n *Node) firstLeader() (l *shard.Leader) {
	for s := range n.Shards() {
		skipped, err := deal(n.ctx, n, n.calls.present, map[int]bool{s: false})
		if err != nil || len(skipped) == 0 {
			found, _ := n.leaders.Load(s)
			l, _ = found.(*shard.Leader)
			break
		}
	}
	return l
}

// readExport deals the export out while l lasts. It begins at the earliest of the shards'
// cursors, since a shard that was salvaged, or has lost writes, may be older than the rest.
func (n *Node) readExport(l *shard.Leader) error {
	cursors, absent, err := gather(l.Context(), n, n.calls.exportCursor, forAll(n, none{}))
	if err != nil {
		return err
	}
	from := l.DirectoryCursor()
	for _, cursor := range cursors {
		if identity.Before(cursor, from) {
			from = cursor
		}
	}
	pages := make(chan identity.Page, exportPages)
	n.resolver.Held = l.Strained
	g, ctx := errgroup.WithContext(l.Context())
	g.Go(func() error {
		defer close(pages)
		return n.resolver.Follow(ctx, from, func(ctx context.Context, p identity.Page) error {
			select {
			case pages <- p:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	g.Go(func() error { return n.dealExport(ctx, pages, absent) })
	return g.Wait()
}

// dealExport gives each shard its entries. A shard that has missed any gets no later ones, and the
// saved cursor stays before what it missed. When it is back, the export is read again from there.
func (n *Node) dealExport(ctx context.Context, pages chan identity.Page, leftOut []int) error {
	var announced time.Time // when the shards were last told of the export's end
	var saved, dealt string // cursors
	var partial bool        // as the shards were last told
	for page := range pages {
		entries := page.Entries
		for len(pages) > 0 && len(entries) < exportEntries && page.Partial == partial {
			page = <-pages
			entries = append(slices.Clip(entries), page.Entries...)
		}
		reqs := map[int]exportedRequest{}
		if read := page.CaughtUp && time.Since(announced) >= shard.ExportNoticeEvery; read || dealt != saved || page.Partial != partial {
			reqs = forAll(n, exportedRequest{Read: read, Partial: page.Partial, Cursor: dealt})
			if saved, partial = dealt, page.Partial; read {
				announced = time.Now()
			}
		}
		for _, e := range entries {
			s := n.cluster.ShardOf(e.DID)
			req := reqs[s]
			req.Partial = page.Partial
			req.Entries = append(req.Entries, shard.Exported{
				DID: e.DID, Seq: e.Seq, Key: []byte(e.Key), Host: e.Host, Handle: e.Handle, Gone: e.Gone, First: e.First, Repeated: e.Repeated, Earlier: e.Earlier,
				Made: max(actor.At(e.Made), 0),
			})
			reqs[s] = req
		}
		for _, s := range leftOut {
			if !n.isAbsent(s) {
				return errShardReturned
			}
			delete(reqs, s)
		}
		skipped, err := deal(ctx, n, n.calls.exported, reqs)
		if err != nil {
			return err
		}
		if leftOut = append(leftOut, skipped...); len(leftOut) == 0 {
			dealt = page.Cursor
		}
	}
	return nil
}
