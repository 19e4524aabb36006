package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	// MaxRanges bounds one call of Count.
	MaxRanges = 1000
	// A range names up to mostLists prefixes. All those of a call name up to mostListsInAll, and take up to mostRangeBytes.
	mostLists, mostListsInAll, mostRangeBytes = 64, 8000, 1 << 20
	// For one count or ranking, a node walks up to mostRows rows, for up to mostWalk.
	// Its groups of shards share that, but each has leastWalk.
	mostRows            = 30_000_000
	mostWalk, leastWalk = 3 * time.Second, 250 * time.Millisecond
	// walkBytes is about the most that a walk holds, in a mirror of the whole network.
	walkBytes = 24 << 20
)

// ErrNotUpgraded refuses a read that nodes of an earlier release would not know, or would misread.
var ErrNotUpgraded = errors.New("this read needs cluster version 8; finish the upgrade first")

// Count is the size of a range.
type Count = layers.Tally

// checkRanges comes before a read that version 7 does not have.
func (q *Service) checkRanges(ranges ...Range) error {
	lists, size := 0, 0
	for _, r := range ranges {
		if lists += r.Lists(); r.Lists() > mostLists {
			return fmt.Errorf("%w range: it can name %d prefixes, not %d", ErrInvalid, mostLists, r.Lists())
		}
		for _, k := range slices.Concat([][]byte{r.Prefix, r.From, r.To, r.After}, r.With, r.Without) {
			size += len(k)
		}
	}
	if len(ranges) > MaxRanges || lists > mostListsInAll || size > mostRangeBytes {
		return fmt.Errorf("%w ranges: a call can have %d, with %d prefixes and %d bytes in all, not %d with %d and %d",
			ErrInvalid, MaxRanges, mostListsInAll, mostRangeBytes, len(ranges), lists, size)
	} else if q.cluster.ActiveVersion() < version.Eighth {
		return ErrNotUpgraded
	}
	return nil
}

// unbounded returns an effort that lasts as long as ctx.
func unbounded(ctx context.Context) *layers.Effort {
	return &layers.Effort{Rows: math.MaxInt, Step: func() error { return sched.Step(ctx) }}
}

// effort returns the group's share of its node's. A pass gives way between its groups, so a lone one must do that as it walks.
// Its waits count as its time, and if it cannot give way, it stops. An effort with no time goes on regardless.
func (g groupRead[T]) effort() *layers.Effort {
	e, among := unbounded(g.room.ctx), len(g.pass.shards)
	e.Rows = mostRows / among * len(g.views)
	if !g.alone {
		e.Until = time.Now().Add(max(leastWalk, mostWalk*time.Duration(len(g.views))/time.Duration(among)))
		return e
	}
	e.Until = time.Now().Add(max(turnLasts, mostWalk-time.Since(g.pass.began)))
	e.Step = func() error {
		inTheWay, err := g.pass.giveWay(walkBytes)
		if inTheWay && !e.Until.IsZero() {
			e.Rows = 0
		}
		return cmp.Or(err, sched.Step(g.room.ctx))
	}
	return e
}

type talliesRequest struct {
	Ranges []Range
	// Lasts, in a second round, has the cursor at which each range ends, or nil. The shards have been that far, so there is no other bound.
	Lasts [][]byte
}

// tallies are those of one shard, and of any Others.
type tallies struct {
	Counts []Count
	Others []int
}

func usualTalliesBytes(r talliesRequest) int { return len(r.Ranges)*entryBytes/16 + 4*entryBytes }

func countGroup(g groupRead[talliesRequest]) (t tallies, _ error) {
	r, rows, effort := g.args[0], layers.Read(g.views, g.app), g.effort()
	counter, size := rows.Tallier(effort), 0
	if r.Lasts == nil {
		t.Counts = counter.CountEach(r.Ranges)
	}
	for i, last := range r.Lasts {
		rg := r.Ranges[i]
		rg.Limit, effort.Rows, effort.Until = 0, math.MaxInt, time.Time{}
		t.Counts = append(t.Counts, counter.Count(rg, last))
	}
	for _, c := range t.Counts {
		size += len(c.Next) + entryBytes/2
	}
	t.Others = g.others()
	return t, cmp.Or(rows.Close(), effort.Err, g.room.use(size))
}

// Count returns the size of each range. All are from one moment of each shard.
func (r *Reader) Count(ctx context.Context, ranges []Range) ([]Count, error) {
	if err := r.q.checkRanges(ranges...); err != nil {
		return nil, err
	}
	done, err := r.q.turns.admit(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	ref, err := r.app(ctx)
	if err != nil {
		return nil, err
	}
	req := appRequest[talliesRequest]{ref, talliesRequest{Ranges: slices.Clone(ranges)}}
	for i := range ranges {
		req.Arg.Ranges[i].Limit = max(ranges[i].Limit, 0)
	}
	parts, err := r.q.calls.count.callAlike(ctx, r.q.allShards, req)
	if err != nil {
		return nil, err
	}
	// A count is whole only as far as every shard has read. Those that went further count again, up to there.
	lasts := make([][]byte, len(ranges))
	for _, part := range parts {
		for i, c := range part.Counts {
			lasts[i] = earlier(ranges[i], lasts[i], c.Next)
		}
	}
	var further []int
	for s, part := range parts {
		if len(part.Counts) > 0 && !slices.EqualFunc(part.Counts, lasts, func(c Count, last []byte) bool { return bytes.Equal(c.Next, last) }) {
			further = append(append(further, s), part.Others...)
		}
	}
	if req.Arg.Lasts = lasts; further != nil {
		again, err := r.q.calls.count.callAlike(ctx, slices.Values(further), req)
		if err != nil {
			return nil, err
		}
		maps.Copy(parts, again)
	}
	counts := make([]Count, len(ranges))
	for _, part := range parts {
		for i, c := range part.Counts {
			counts[i] = Count{Entries: counts[i].Entries + c.Entries, Repos: counts[i].Repos + c.Repos, Next: lasts[i]}
		}
	}
	return counts, nil
}

// earlier returns the first of two places at which a range was left, where nil is its end.
func earlier(r Range, a, b []byte) []byte {
	if a == nil || b != nil && orderOf(r)(b, a) < 0 {
		return b
	}
	return a
}
