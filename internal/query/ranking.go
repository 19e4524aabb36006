package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A counter is split over the shards, and a leader of the whole need not lead in any of them. So a ranking reads every
// share, in the order of the names. Once it has leaders to beat, shards keep their small shares to themselves: all of
// those together make at most half of what a counter needs. The few counters that could still win are then summed in full.
// journal/rankings.md has the other designs.

const (
	// A page of shares reads about a millisecond's rows.
	rowsPerPage = 16 << 10
	// sharesBytes is for one page of each shard together.
	sharesBytes = 4 << 20
	// candidatesPerSum are summed at once.
	candidatesPerSum = 64
	// A read is tried every stepRetry for stepTimeout, which outlasts a failover.
	stepRetry, stepTimeout = 250 * time.Millisecond, 30 * time.Second
)

// sharePage is a run of one shard's shares. Next is where the rest begins, if there is any.
type sharePage struct {
	Shares []Counter
	Next   []byte
	Slack  int64
	Took   time.Duration
}

func readShares(v store.View, a store.App, r layers.ShareRange, _ *room) (sharePage, error) {
	began := time.Now()
	shares, next, err := layers.Shares(v, a.ID, r)
	return sharePage{shares, next, r.Slack, time.Since(began)}, err
}

// ranker finds the highest counters. It holds one page of each shard, however many counters there are.
type ranker struct {
	Ranking
	shards int
	read   func(shard int, r layers.ShareRange) (sharePage, error)
	sum    func(keys [][]byte) ([]int64, error)

	leaders    []Counter
	least      int64    // no lower value can be among them
	candidates [][]byte // may be, and are yet to be summed
}

func (r *ranker) run() ([]Counter, error) {
	pages := make([]sharePage, r.shards)
	for from, first := r.Prefix, true; first || from != nil; first = false {
		var upTo []byte
		for s := range pages {
			if first || bytes.Equal(pages[s].Next, from) {
				var err error
				pages[s], err = r.read(s, layers.ShareRange{
					Prefix: r.Prefix, From: from, Expiring: r.Expiring, Slack: r.least / int64(2*r.shards), Rows: rowsPerPage, Bytes: sharesBytes / r.shards,
				})
				if err != nil {
					return nil, err
				}
			}
			if next := pages[s].Next; len(next) > 0 && (upTo == nil || bytes.Compare(next, upTo) < 0) {
				upTo = next
			}
		}
		r.weigh(pages, upTo)
		for from = upTo; len(r.candidates) >= candidatesPerSum || from == nil && len(r.candidates) > 0; {
			if err := r.sumCandidates(); err != nil {
				return nil, err
			}
		}
	}
	r.trim()
	return r.leaders, nil
}

// weigh takes the shares before a name out of the pages, or all for nil. Every shard has been read that far.
func (r *ranker) weigh(pages []sharePage, upTo []byte) {
	type tally struct {
		Counter
		slack int64 // of the shards that have given a share
	}
	var slack int64
	tallies := map[string]*tally{}
	for s := range pages {
		p := &pages[s]
		for slack += p.Slack; len(p.Shares) > 0 && (upTo == nil || bytes.Compare(p.Shares[0].Key, upTo) < 0); p.Shares = p.Shares[1:] {
			share := p.Shares[0]
			if t := tallies[string(share.Key)]; t != nil {
				t.Value, t.slack = t.Value+share.Value, t.slack+p.Slack
			} else {
				tallies[string(share.Key)] = &tally{share, p.Slack}
			}
		}
	}
	for _, t := range tallies {
		if unseen := slack - t.slack; unseen == 0 {
			r.enter(t.Counter)
		} else if t.Value >= r.least-unseen {
			r.candidates = append(r.candidates, t.Key)
		}
	}
}

func (r *ranker) sumCandidates() error {
	keys := r.candidates[:min(len(r.candidates), candidatesPerSum)]
	r.candidates = r.candidates[len(keys):]
	sums, err := r.sum(keys)
	for i, sum := range sums {
		r.enter(Counter{Key: keys[i], Value: sum})
	}
	return err
}

func (r *ranker) enter(c Counter) {
	if c.Value >= max(r.least, 1) {
		if r.leaders = append(r.leaders, c); len(r.leaders) > r.Size+r.Size/2 {
			r.trim()
		}
	}
}

func (r *ranker) trim() {
	slices.SortFunc(r.leaders, func(a, b Counter) int { return cmp.Or(cmp.Compare(b.Value, a.Value), bytes.Compare(a.Key, b.Key)) })
	if len(r.leaders) >= r.Size {
		r.leaders, r.least = r.leaders[:r.Size], r.leaders[r.Size-1].Value
	}
}

// workMeter adds up a ranking's work. No piece of it takes as long as mostPiece, so one that seems to was held up, as by a pause of the node.
type workMeter struct{ total, longest time.Duration }

const mostPiece = 200 * time.Millisecond

func (m *workMeter) add(piece time.Duration) {
	if piece > mostPiece {
		piece = m.longest
	}
	m.total, m.longest = m.total+piece, max(m.longest, piece)
}

// rank makes a ranking afresh, and says how much work that was.
func (r *Reader) rank(ctx context.Context, ref AppRef, ranking Ranking) (top Top, _ time.Duration, err error) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	all, stepped := r.q.rankings, time.Now()
	var work workMeter
	// step makes one read, which says how long it worked. A refusal must not cost the minutes of work before it.
	step := func(read func(context.Context) (time.Duration, error)) error {
		work.add(time.Since(stepped))
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		for {
			all.turn.Lock()
			worked, err := read(ctx)
			all.turn.Unlock()
			if err == nil || errors.Is(err, ErrLoading) || errors.Is(err, errViewGone) || !syncx.Sleep(ctx, stepRetry) {
				work.add(worked)
				stepped = time.Now()
				return err
			}
		}
	}
	top.Gaps, top.AsOf = r.q.appGaps(), r.q.cfg.Date()
	late := time.AfterFunc(stepTimeout, release)
	views, err := mapErr(slices.Collect(r.q.allShards), func(s int) (rankingView, error) { return all.held.open(ctx, s) })
	if !late.Stop() {
		return top, 0, fmt.Errorf("%w: a shard does not answer", ErrNotRanked)
	} else if err != nil {
		return top, 0, err
	}
	top.Gaps |= r.q.appGaps() // One may have opened while the views did.
	stepped = time.Now()
	ranker := ranker{Ranking: ranking, shards: len(views)}
	ranker.read = func(s int, rg layers.ShareRange) (page sharePage, err error) {
		rg.Now = top.AsOf.Unix()
		err = step(func(ctx context.Context) (_ time.Duration, err error) {
			page, err = readView(ctx, views[s], all.held.shares, appRequest[layers.ShareRange]{ref, rg})
			return page.Took, err
		})
		return page, err
	}
	ranker.sum = func(keys [][]byte) (sums []int64, err error) {
		sums = make([]int64, len(keys))
		for s := 0; s < ranker.shards && err == nil; s++ {
			err = step(func(ctx context.Context) (time.Duration, error) {
				part, err := readView(ctx, views[s], all.held.sums, appRequest[sumsRequest]{ref, sumsRequest{keys, ranking.Expiring, top.AsOf.Unix()}})
				part.addTo(sums)
				return part.Took, err
			})
		}
		return sums, err
	}
	top.Counters, err = ranker.run()
	work.add(time.Since(stepped))
	return top, work.total, err
}
