package engine

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// feeding carries what hosts and the directory say to the repos' shards.
type feeding struct {
	beginPass, endPass *cluster.Method[passRequest, none]
	listed             *cluster.Method[listedRequest, none]
	exported           *cluster.Method[exportedRequest, none]
}

type passRequest struct {
	Host string
	Pass uint64
}

type listedRequest struct {
	Host string
	Rows []hosts.Listed
}

type exportedRequest struct {
	Entries []shard.Exported
	Read    bool
}

func (n *Node) registerFeeding() feeding {
	return feeding{
		beginPass: onLeader(n, "pass.begin", func(_ context.Context, l *shard.Leader, r passRequest) error {
			return l.BeginPass(r.Host, r.Pass)
		}),
		endPass: onLeader(n, "pass.end", func(ctx context.Context, l *shard.Leader, r passRequest) error {
			return l.EndPass(ctx, r.Host, r.Pass)
		}),
		listed: onLeader(n, "pass.listed", func(ctx context.Context, l *shard.Leader, r listedRequest) error {
			return l.Listed(ctx, r.Host, r.Rows)
		}),
		exported: onLeader(n, "directory.exported", func(ctx context.Context, l *shard.Leader, r exportedRequest) error {
			return l.Export(ctx, r.Entries, r.Read)
		}),
	}
}

// listings is the mirror as the hosts service sees it.
type listings struct{ n *Node }

func (m listings) BeginPass(ctx context.Context, host string, pass uint64) error {
	_, err := m.n.calls.beginPass.CallAll(ctx, passRequest{host, pass})
	return err
}

func (m listings) EndPass(ctx context.Context, host string, pass uint64) error {
	_, err := m.n.calls.endPass.CallAll(ctx, passRequest{host, pass})
	return err
}

func (m listings) Listed(ctx context.Context, host string, rows []hosts.Listed) error {
	reqs := map[int]listedRequest{}
	for s, part := range byShard(m.n, rows, func(row hosts.Listed) string { return row.DID }) {
		reqs[s] = listedRequest{host, part}
	}
	_, err := m.n.calls.listed.CallEach(ctx, reqs)
	return err
}

func (m listings) LastEvent(host string) time.Time { return m.n.env.LastEvent(host) }

// exportPages is how many pages of the export may go to the shards as one.
const exportPages = 16

// followDirectory deals the directory's export out to the shards while l, the
// leader of shard 0, lasts.
func (n *Node) followDirectory(l *shard.Leader) {
	for l.Context().Err() == nil {
		pages := make(chan identity.Page, exportPages)
		g, ctx := errgroup.WithContext(l.Context())
		g.Go(func() error {
			defer close(pages)
			return n.env.Resolver.Follow(ctx, l.DirectoryCursor(), func(ctx context.Context, p identity.Page) error {
				select {
				case pages <- p:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})
		})
		g.Go(func() error { return n.dealExport(ctx, l, pages) })
		if err := g.Wait(); l.Context().Err() == nil {
			n.cfg.Logger.Warn("following the directory failed; trying again", "err", err)
			syncx.Sleep(l.Context(), time.Second)
		}
	}
}

func (n *Node) dealExport(ctx context.Context, l *shard.Leader, pages chan identity.Page) error {
	announced := false
	for page := range pages {
		entries := page.Entries
		for range len(pages) {
			page = <-pages
			entries = append(slices.Clip(entries), page.Entries...)
		}
		reqs := map[int]exportedRequest{}
		for _, e := range entries {
			s := n.cluster.ShardOf(e.DID)
			reqs[s] = exportedRequest{Entries: append(reqs[s].Entries,
				shard.Exported{DID: e.DID, Seq: e.Seq, Key: []byte(e.Key), Host: e.Host, Handle: e.Handle, Gone: e.Gone})}
		}
		if page.CaughtUp && !announced {
			announced = true
			for s := range n.Shards() {
				reqs[s] = exportedRequest{reqs[s].Entries, true}
			}
		}
		if _, err := n.calls.exported.CallEach(ctx, reqs); err != nil {
			return err
		}
		if page.Cursor != l.DirectoryCursor() {
			l.SaveDirectoryCursor(page.Cursor)
		}
	}
	return nil
}
