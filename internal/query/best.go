package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// An entry lies in its author's shard, and its counter's shares in all shards. So the calling node gathers the entries, names
// their counters, and sends the names in order to every group of shards. See journal/count-and-rank.md.

const (
	// mostHits bounds the entries that one call ranks.
	mostHits = 500_000
	// The first so many are scored by themselves. Their time says how many more fit into mostWalk.
	firstScored = 512
	// partHits is how many one core names at a time.
	partHits = 2048
	// A ranking is begun again if a node is lost in the middle, up to bestTries in all.
	bestTries = 4
)

// mostHitBytes bounds those entries, and as many bytes the names of their counters.
var mostHitBytes = int(min(32<<20, memory.Clients.Stats().Size/16))

// Scored is an index entry, and the value of its counter.
type Scored struct {
	IndexEntry
	Score int64
}

// CounterOf appends the key of an entry's counter. The entry has no Cursor, and is valid during the call.
type CounterOf func(dst []byte, e IndexEntry) []byte

type hitsRequest struct {
	Range Range
	// BytesEach bounds the hits of each shard, on average.
	BytesEach int
	// Usual is the room that each has at first.
	Usual int
}

// heldHits are a group's, and the lease of their moment.
type heldHits struct {
	Hits  layers.Hits
	Lease leaseID
}

func usualHitsBytes(r hitsRequest) int { return r.Usual }

func (q *Service) findHits(g groupRead[hitsRequest]) (found heldHits, err error) {
	r, rows, effort := g.args[0], layers.Read(g.views, g.app), g.effort()
	most, size := r.BytesEach*len(g.views), 0
	found.Hits, size = rows.Hits(r.Range, min(most, g.room.size), effort)
	if err := cmp.Or(rows.Close(), effort.Err); err != nil {
		return heldHits{}, err
	} else if err := g.room.use(size); err != nil {
		// The next try walks the range again, so it gets far more.
		if 16*min(g.room.size, most) <= most/4 {
			most /= 4
		}
		g.room.used = max(g.room.used, most)
		return heldHits{}, err
	}
	found.Lease, err = q.leases.give(g.group)
	return found, err
}

// Best returns the entries of a range whose counters are highest, highest first. Equal ones are in the range's order.
// If it stopped at a bound, next is the cursor up to which it has ranked them.
func (r *Reader) Best(ctx context.Context, rg Range, size int, counter CounterOf) (best []Scored, next []byte, err error) {
	if size < 1 || size > MaxRanked || counter == nil {
		return nil, nil, fmt.Errorf("%w ranking: it needs a counter, and a size from 1 to %d, not %d", ErrInvalid, MaxRanked, size)
	} else if err := r.q.checkRanges(rg); err != nil {
		return nil, nil, err
	}
	done, err := r.q.turns.admit(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer done()
	if rg.Limit < 1 || rg.Limit > mostHits {
		rg.Limit = mostHits
	}
	for try := 1; ; try++ {
		c := contest{q: r.q, rg: rg, size: size, counter: counter}
		if err := c.gather(ctx, r); err != nil {
			return nil, nil, err
		} else if err = c.run(ctx); err == nil {
			return c.result(), c.next, nil
		} else if try == bestTries || ctx.Err() != nil || errors.Is(err, memory.ErrBusy) || errors.Is(err, memory.ErrTooLarge) {
			return nil, nil, err
		}
	}
}

// contest is one try of Best.
type contest struct {
	q       *Service
	rg      Range
	size    int
	counter CounterOf

	groups []layers.Hits
	leases []leaseID // that have not ended
	hits   []hit     // those that count, in the range's order
	next   []byte
	leads  []leader // the best so far are among them
	least  *leader  // no hit that is worse need be kept
}

// hit is a place in a contest's groups.
type hit struct{ group, at int32 }

// leader has a place in a contest's hits.
type leader struct {
	score int64
	hit   int
}

func betterFirst(a, b leader) int { return cmp.Or(cmp.Compare(b.score, a.score), a.hit-b.hit) }

func (c *contest) gather(ctx context.Context, r *Reader) error {
	ref, err := r.app(ctx)
	if err != nil {
		return err
	}
	shards := c.q.cluster.Shards()
	room := 512 << 10
	if pool := memory.Clients.Stats(); pool.Held < pool.Size/8 { // Hits that outgrow their room are sought again.
		room = max(room, mostHitBytes/4)
	}
	req := hitsRequest{c.rg, mostHitBytes / shards, min(room, 2*entryBytes*(c.rg.Limit+shards)) / shards}
	parts, err := c.q.calls.hits.callAlike(ctx, c.q.allShards, appRequest[hitsRequest]{ref, req})
	for _, part := range parts {
		if part.Lease != (leaseID{}) {
			c.groups, c.leases, c.next = append(c.groups, part.Hits), append(c.leases, part.Lease), earlier(c.rg, c.next, part.Hits.Next)
		}
	}
	return err
}

func (c *contest) run(ctx context.Context) error {
	defer func() { c.q.leases.giveBack(c.leases) }()
	if err := c.q.inTurns(ctx, 1, func(ctx context.Context, _ int) error { return c.merge(ctx) }); err != nil {
		return err
	}
	began := time.Now()
	for done, batch := 0, firstScored; done < len(c.hits); {
		if left := len(c.hits) - done; 2*batch >= left && done == 0 || batch >= left {
			batch = left
		}
		at := time.Now()
		scored, err := c.score(ctx, done, batch)
		if err != nil {
			return err
		}
		done += scored
		if batch = int(min(int64(scored)*int64(mostWalk-time.Since(began))/int64(time.Since(at)+1), mostHits)); batch < firstScored && done < len(c.hits) {
			c.hits, c.next = c.hits[:done], c.cursor(c.hits[done-1])
		}
	}
	return nil
}

func (c *contest) rest(h hit) []byte   { return c.groups[h.group].Rests.At(int(h.at)) }
func (c *contest) cursor(h hit) []byte { return c.rg.Cursor(c.rest(h)) }

// merge lists the groups' hits as far as all have read, up to the range's Limit.
func (c *contest) merge(ctx context.Context) error {
	order, count := orderOf(c.rg), 0
	var heads []hit
	for g := range c.groups {
		if n := len(c.groups[g].Owners); n > 0 {
			heads, count = append(heads, hit{int32(g), 0}), count+n
		}
	}
	var end []byte
	if c.next != nil {
		end = c.rg.Rest(c.next)
	}
	c.hits = make([]hit, 0, min(count, c.rg.Limit))
	for n := 0; len(heads) > 0; n++ {
		if err := stepAt(ctx, n); err != nil {
			return err
		}
		first := 0
		for i := 1; i < len(heads); i++ {
			if order(c.rest(heads[i]), c.rest(heads[first])) < 0 {
				first = i
			}
		}
		h, g := heads[first], &c.groups[heads[first].group]
		if end != nil && order(c.rest(h), end) > 0 {
			break
		} else if len(c.hits) == c.rg.Limit {
			c.next = c.cursor(c.hits[len(c.hits)-1])
			break
		} else if g.DIDs[g.Owners[h.at]] != "" {
			c.hits = append(c.hits, h)
		}
		if heads[first].at++; int(h.at)+1 == len(g.Owners) {
			heads = slices.Delete(heads, first, first+1)
		}
	}
	return nil
}

// entry appends the entry's key to dst.
func (c *contest) entry(dst []byte, h hit) IndexEntry {
	g, at := &c.groups[h.group], int(h.at)
	return IndexEntry{Key: slices.Clip(g.AppendKey(append(dst, c.rg.Prefix...), at)), Value: g.Values.At(at), DID: g.DIDs[g.Owners[at]]}
}

// score ranks some hits from a place on, or fewer if their counters' names are long. It returns how many.
func (c *contest) score(ctx context.Context, from, count int) (int, error) {
	parts, err := c.name(ctx, c.hits[from:][:count])
	if err != nil {
		return 0, err
	}
	var r leasedSums
	var places []uint32
	err = c.q.inTurns(ctx, 1, func(ctx context.Context, _ int) (err error) {
		r.Names, places, err = sortNames(ctx, parts)
		return err
	})
	if err != nil {
		return 0, err
	}
	claim, size := memory.ClaimOf(ctx), int64(2*len(r.Names.Bytes)+8*len(r.Names.Ends)*len(c.leases))
	if err := claim.Take(ctx, size); err != nil {
		return 0, err
	}
	defer claim.Add(-size)
	r.More = from+len(places) < len(c.hits)
	sums := make([]atomic.Int64, len(r.Names.Ends))
	errs := syncx.Together(c.leases, func(id leaseID) error {
		shares := c.q.leases.ask(ctx, id, r)
		for i, share := range shares.Resp {
			if share != 0 {
				sums[i].Add(share)
			}
		}
		return shares.Err
	})
	if err := cmp.Or(errs...); err != nil {
		return 0, err
	} else if !r.More {
		c.leases = nil
	}
	for i, place := range places {
		if l := (leader{sums[place].Load(), from + i}); c.least == nil || l.score > c.least.score {
			if c.leads = append(c.leads, l); len(c.leads) == 2*c.size+64 {
				c.cull()
			}
		}
	}
	return len(places), nil
}

func (c *contest) cull() {
	if slices.SortFunc(c.leads, betterFirst); len(c.leads) >= c.size {
		c.leads, c.least = c.leads[:c.size], new(c.leads[c.size-1])
	}
}

// name returns the keys of the hits' counters, in parts of partHits. It stops once they take mostHitBytes.
func (c *contest) name(ctx context.Context, hits []hit) ([]layers.Packed, error) {
	parts := make([]layers.Packed, (len(hits)+partHits-1)/partHits)
	var size atomic.Int64
	var panicked atomic.Pointer[any]
	err := c.q.inTurns(ctx, len(parts), func(ctx context.Context, n int) error {
		defer func() { // The app's panic belongs to its caller's goroutine.
			if v := recover(); v != nil {
				panicked.Store(&v)
			}
		}()
		if n > 0 && size.Load() > int64(mostHitBytes) || panicked.Load() != nil {
			return nil
		}
		own := hits[n*partHits:][:min(partHits, len(hits)-n*partHits)]
		names, key, name := layers.NewPacked(len(own), 16*len(own)), make([]byte, 0, 256), make([]byte, 0, 256)
		for i, h := range own {
			if err := sched.StepAt(ctx, i); err != nil {
				return err
			}
			its := c.counter(name, c.entry(key, h))
			names.Add(its[:min(len(its), app.MaxKeyBytes+1)]) // No counter has a longer one.
		}
		parts[n] = names
		size.Add(int64(len(names.Bytes)))
		return nil
	})
	if v := panicked.Load(); v != nil {
		panic(*v)
	} else if unnamed := slices.IndexFunc(parts, func(p layers.Packed) bool { return p.Ends == nil }); unnamed >= 0 {
		parts = parts[:unnamed]
	}
	return parts, err
}

func (c *contest) result() []Scored {
	c.cull()
	best := make([]Scored, len(c.leads))
	for i, l := range c.leads {
		e := c.entry(nil, c.hits[l.hit])
		e.Value, e.Cursor = append([]byte{}, e.Value...), c.cursor(c.hits[l.hit])
		best[i] = Scored{e, l.score}
	}
	return best
}
