package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/shard/vouching"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// exportPages pages of the export may wait, and go to the shards as one until they have exportEntries.
	exportPages, exportEntries = 16, 16000
	// Older entries are read while fewer than earlierPages wait. Such a page has up to exportEntries.
	earlierPages = 2
	// followerPoll is how often a node checks whether it should read the export.
	followerPoll = 100 * time.Millisecond
	hurryEvery   = 500 * time.Millisecond
	// dateEvery is how long the export's stream may stand in for requests, which alone can vouch for a moment.
	dateEvery = 15 * time.Second
)

var errShardReturned = errors.New("a shard that was left out has a leader again")

// directoryCalls carry the directory's export to the shards.
type directoryCalls struct {
	exported     *rpc.Method[exportedRequest, none]
	exportCursor *rpc.Method[none, string]
	readClock    *rpc.Method[none, vouching.Reading]
	hurryExport  *rpc.NodeMethod[none, none]
}

type exportedRequest struct {
	Entries       []shard.Exported
	Read, Partial bool
	Jump          int64
	// Cursor, unless empty, is a place before which every shard has the export.
	Cursor string
	Poll   vouching.Poll
}

func (n *Node) registerDirectoryCalls() directoryCalls {
	n.env.WantExport = syncx.NewSignal()
	return directoryCalls{
		exported: onLeader(n, "directory.exported", func(ctx context.Context, l *shard.Leader, r exportedRequest) error {
			if r.Cursor != "" {
				l.Directory.SaveCursor(r.Cursor)
			}
			l.Directory.NoteJump(r.Jump, r.Partial)
			err := l.Export(ctx, r.Entries, r.Read, r.Partial)
			if err == nil {
				l.Directory.Vouch(r.Poll)
			}
			return err
		}),
		exportCursor: rpc.Register(n.cluster.Calls(), "directory.cursor", rpc.Leader, func(ctx context.Context, s int, _ none) (cursor string, err error) {
			err = n.withLeader(ctx, s, func(_ context.Context, l *shard.Leader) error {
				cursor = l.Directory.Cursor()
				return nil
			})
			return cursor, err
		}),
		readClock: rpc.Register(n.cluster.Calls(), "directory.clock", rpc.Leader, func(_ context.Context, s int, _ none) (vouching.Reading, error) {
			if l, ok := n.leaders.Load(s); ok {
				return l.(*shard.Leader).Directory.ReadClock(), nil
			}
			return vouching.Reading{}, rpc.ErrRetry
		}),
		hurryExport: rpc.RegisterNode(n.cluster.Calls(), "directory.hurry", func(context.Context, none) (none, error) {
			n.resolver.Hurry()
			return none{}, nil
		}),
	}
}

// hurryExport tells whichever node reads the export that shards here are waiting for it.
func (n *Node) hurryExport() {
	for n.env.WantExport.Wait(n.ctx) {
		n.calls.hurryExport.CallNodes(n.ctx, none{})
		syncx.Sleep(n.ctx, hurryEvery)
	}
}

// followDirectory reads the directory's export whenever this node leads the first shard that has a
// leader. Two nodes may do so for a while, which costs requests, since shards ignore repeats.
func (n *Node) followDirectory() {
	n.wg.Go(n.hurryExport)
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

// firstLeader returns the leader of the first shard that has one, if it is on this node.
func (n *Node) firstLeader() (l *shard.Leader) {
	for s := range n.Shards() {
		skipped, err := deal(n.ctx, n, n.calls.present, map[int]none{s: {}})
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
	pages := make(chan identity.Page, exportPages)
	// New entries wait behind the older ones that have been read ahead.
	n.resolver.Held, n.resolver.EndOnly = func() bool { return l.Strained() || len(pages) >= earlierPages }, l.Chosen()
	from := l.Directory.Cursor()
	for _, cursor := range cursors {
		if n.resolver.Before(cursor, from) {
			from = cursor
		}
	}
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
	var announced, dated time.Time // when the shards were last told of the export's end, and of when that was asked for
	var saved, dealt string        // cursors
	var partial bool               // as the shards were last told
	for page := range pages {
		page = withWaiting(page, pages, partial)
		reqs := map[int]exportedRequest{}
		date := !page.AskedAt.IsZero() && (page.Hurried || time.Since(dated) >= vouching.ExportNoticeEvery)
		if read := page.CaughtUp && (date || time.Since(announced) >= vouching.ExportNoticeEvery); read || date || dealt != saved || page.Partial != partial {
			reqs = forAll(n, exportedRequest{Read: read, Partial: page.Partial, Jump: page.Jump, Cursor: dealt})
			if saved, partial = dealt, page.Partial; read {
				announced = time.Now()
			}
		}
		if date {
			dated = time.Now()
			if err := n.dateRequests(ctx, reqs, page); err != nil {
				return err
			}
		} else if page.CaughtUp && time.Since(dated) >= dateEvery {
			n.resolver.Hurry()
		}
		for _, e := range page.Entries {
			s := n.cluster.ShardOf(e.DID)
			req := reqs[s]
			req.Partial, req.Jump = page.Partial, page.Jump
			req.Entries = append(req.Entries, shard.Exported{
				DID: e.DID, Seq: e.Seq, Key: []byte(e.Key), Host: e.Host, Handle: e.Handle, Gone: e.Gone, Repeated: e.Repeated, Earlier: e.Earlier,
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

// withWaiting joins a page with those that wait behind it.
func withWaiting(page identity.Page, pages chan identity.Page, partial bool) identity.Page {
	for len(pages) > 0 && len(page.Entries) < exportEntries && page.Partial == partial {
		next := <-pages
		next.Entries = append(slices.Clip(page.Entries), next.Entries...)
		if next.Hurried = next.Hurried || page.Hurried; next.AskedAt.IsZero() {
			next.AskedAt, next.Newest = page.AskedAt, page.Newest
		}
		page = next
	}
	return page
}

// dateRequests puts the moment at which a page was asked for on each shard's own clock. Any delay of a call only makes it earlier.
func (n *Node) dateRequests(ctx context.Context, reqs map[int]exportedRequest, page identity.Page) error {
	readings, _, err := gather(ctx, n, n.calls.readClock, forAll(n, none{}))
	poll := vouching.Poll{Newest: max(actor.At(page.Newest), 0), MayBeStalled: n.mayBeStalled(page)}
	for s, reading := range readings {
		req := reqs[s]
		poll.Asked = vouching.Reading{Lead: reading.Lead, At: reading.At.Add(-time.Since(page.AskedAt))}
		req.Poll = poll
		reqs[s] = req
	}
	return err
}

// mayBeStalled reports whether an export has had nothing new for too long to be relied on for changes of which no event tells.
// The whole network's own directory is believed, since lookups could not stand in for it.
func (n *Node) mayBeStalled(page identity.Page) bool {
	const quietFor = 30 * time.Second
	return (n.exportIsApart() || n.cfg.Chosen) && n.env.Wall.Now().Sub(page.Newest) > quietFor
}

func (n *Node) exportIsApart() bool { return cmp.Or(n.cfg.PLCExport, n.cfg.PLC) != n.cfg.PLC }
