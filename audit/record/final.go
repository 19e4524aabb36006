package record

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

const (
	finalExports = 200 // a node
	keysAtOnce   = 5000
)

// settle waits until every client holds what it should of every repo, or the time is up.
func (r *recorder) settle(ctx context.Context, consumers []*consumer, tap *channel) {
	parts := make([]Digest, r.net.NumRepos())
	for i := range parts {
		parts[i] = r.finalPart(r.net.Repo(i))
	}
	var logged time.Time
	behind := func(name string, held []holding, filtered bool) bool {
		for i := range held {
			want, rev, hidden := r.finalRev(r.net.Repo(i)), sim.Rev(held[i].rev.Load()), held[i].hidden.Load()
			switch {
			case r.excluded(i) && !r.orders[i].Erase:
				// Consumers keep a hidden account's records.
			case want == 0 && rev != 0 && rev != Gone,
				want != 0 && hidden,
				want != 0 && filtered && Digest(held[i].digest.Load()) != parts[i],
				want != 0 && !filtered && rev != want:
				if time.Since(logged) > 10*time.Second {
					logged = time.Now()
					slog.Info("still behind", "client", name, "did", r.net.Repo(i).DID(), "rev", rev, "want", want, "hidden", hidden)
				}
				return true
			}
		}
		return false
	}
	feedBehind := func(c *consumer) bool { return behind(c.feed.Name, c.held, c.feed.Filtered) }
	for now().Sub(r.rec.Quiet) < r.cfg.Settle && sleep(ctx, 250*time.Millisecond) {
		if !slices.ContainsFunc(consumers, feedBehind) && !behind("tap", tap.held, true) {
			r.rec.Settled = now()
			slog.Info("the mirror has caught up")
			return
		}
	}
}

// readFinalState asks every node that is ready for all repos, the counts in Totals, and some exports.
func (r *recorder) readFinalState(ctx context.Context) {
	r.rec.Finishers = r.readyNodes(ctx)
	for node := range r.cfg.Nodes {
		if !slices.Contains(r.rec.Finishers, node) && r.listens(ctx, node) {
			r.rec.Unready = append(r.rec.Unready, node)
		}
	}
	keys := slices.Sorted(maps.Keys(r.rec.Totals))
	active, began := r.net.Active(), time.Now()
	var wg sync.WaitGroup
	for i, node := range r.rec.Finishers {
		wg.Go(func() { r.list(ctx, node) })
		wg.Go(func() {
			for batch := range slices.Chunk(keys, keysAtOnce) {
				r.tally(ctx, node, batch)
			}
		})
		wg.Go(func() {
			for n := range finalExports / 2 {
				if r.rec.Settled == 0 && time.Since(began) > requestTimeout {
					return // The run has failed, and each read of a stopped shard would wait that long.
				}
				busy := active[(n*len(r.rec.Finishers)+i)%len(active)]
				r.read(ctx, node, Read{Kind: Export, Repo: int32(busy.Index), Final: true})
				r.read(ctx, node, Read{Kind: Export, Repo: int32(rand.IntN(r.net.NumRepos())), Final: true})
			}
		})
	}
	wg.Wait()
}

func (r *recorder) list(ctx context.Context, node int) {
	for cursor := ""; ; {
		var page struct {
			Cursor string
			Repos  []struct {
				DID, Rev, Status string
				Active           bool
			}
		}
		var reads []Read
		call, ok := r.call(ctx, node, func() error {
			route := "/xrpc/com.atproto.sync.listRepos?limit=1000&cursor=" + url.QueryEscape(cursor)
			if err := r.sendJSON(ctx, node, http.MethodGet, route, nil, &page); err != nil {
				return err
			}
			for _, row := range page.Repos {
				repo, known := r.net.Lookup(row.DID)
				rev, ok := sim.ParseRev(row.Rev)
				if !known || !ok || row.Active != (row.Status == "") {
					return malformed("listRepos has %+v", row)
				}
				reads = append(reads, Read{Kind: Listing, Repo: int32(repo.Index), Rev: rev, Hidden: row.Status, Final: true})
			}
			return nil
		})
		for i := range reads {
			reads[i].Call = call
		}
		r.note(func(rec *Record) { rec.Reads = append(rec.Reads, reads...) })
		if cursor = page.Cursor; !ok || cursor == "" {
			return
		}
	}
}

func (r *recorder) tally(ctx context.Context, node int, keys []string) {
	var req countsRequest
	for _, key := range keys {
		switch what, name, _ := strings.Cut(key, " "); what {
		case "followers":
			req.Accounts = append(req.Accounts, name)
		case "records":
			req.Collections = append(req.Collections, name)
		default:
			req.Posts = append(req.Posts, name)
		}
	}
	_, counts := r.counts(ctx, node, req)
	r.note(func(rec *Record) {
		for _, key := range keys {
			if n, ok := counts[key]; ok {
				rec.Tallies = append(rec.Tallies, Tally{node, key, n})
			}
		}
	})
}
