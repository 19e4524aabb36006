package query

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// MaxHidden is how many hidden entries one shard passes over for a page of ScanPage.
const MaxHidden = 2000

// unmatchedInAll replaces it with other lists, which leave out entries evenly in all shards. Each has leastUnmatched or more.
const unmatchedInAll, leastUnmatched = 16_000, 64

type scanRequest struct {
	Range
	MaxHidden int // 0 for no bound
	// Lists, if any, are read in the place of the range's one list.
	Lists []list
	// Bytes is what each list of ScanEach may have.
	Bytes int `cbor:",omitempty"`
}

// scanPage is the entries of one shard, and of any Others. Stopped is its place if it gave up among hidden ones.
type scanPage struct {
	Entries []IndexEntry
	Stopped []byte
	Others  []int `cbor:",omitempty"`
}

func usualScanBytes(r scanRequest) int { return min(r.Limit, batchRecords) * 2 * entryBytes }

func bytesOf(e IndexEntry) int { return len(e.Key) + len(e.Value) + len(e.Cursor) }

func scanGroup(g groupRead[scanRequest]) (page scanPage, err error) {
	r, rows := g.args[0], layers.Read(g.views, g.app)
	if r.Limit = g.limit(r.Limit); len(r.Lists) > 0 {
		page, err = scanLists(g, r, rows.Scanner())
	} else {
		page, err = fillPage(r, g.room, func(fn layers.Visit) { rows.Scanner().Scan(r.Range, fn) })
	}
	page.Others = g.others()
	return page, cmp.Or(rows.Close(), err)
}

// fillPage takes entries from scan until it has enough, or has passed over too many of one shard.
func fillPage(r scanRequest, room *room, scan func(layers.Visit)) (page scanPage, stop error) {
	hidden := map[store.Shard]int{}
	scan(func(e IndexEntry, s store.Shard) bool {
		if e.DID != "" {
			page.Entries, stop = append(page.Entries, e), room.use(bytesOf(e))
		} else if hidden[s], stop = hidden[s]+1, room.pass(); hidden[s] == r.MaxHidden {
			page.Stopped = e.Cursor
		}
		return stop == nil && page.Stopped == nil && len(page.Entries) < r.Limit
	})
	return page, stop
}

// orderOf compares cursors in a range's direction.
func orderOf(r Range) func(a, b []byte) int {
	if r.Reverse {
		return func(a, b []byte) int { return bytes.Compare(b, a) }
	}
	return bytes.Compare
}

// Scan returns a page of index entries: as many as the Limit, or 100 without one. A shorter
// page is the last. It passes over the entries of hidden accounts for as long as ctx lasts.
func (r *Reader) Scan(ctx context.Context, rg Range) ([]IndexEntry, error) {
	entries, _, err := r.scan(ctx, rg, 0, nil)
	return entries, err
}

// ScanPage is Scan with bounded work: among many entries of hidden accounts, or that other lists leave out, it returns
// a short or empty page. Give next as After to go on; it is nil after the last page.
func (r *Reader) ScanPage(ctx context.Context, rg Range) (entries []IndexEntry, next []byte, err error) {
	return r.scan(ctx, rg, r.hiddenBound(rg), nil)
}

func (r *Reader) hiddenBound(rg Range) int {
	if rg.Lists() > 1 {
		return max(leastUnmatched, unmatchedInAll/r.q.cluster.Shards())
	}
	return MaxHidden
}

// scan reads the shards that have lists, or with nil the range's one list in all shards.
func (r *Reader) scan(ctx context.Context, rg Range, maxHidden int, lists map[int][]list) (entries []IndexEntry, next []byte, err error) {
	done, err := r.q.turns.admit(ctx) // A refusal should not cost a request for each shard.
	if err != nil {
		return nil, nil, err
	}
	defer done()
	ref, err := r.app(ctx)
	if err != nil {
		return nil, nil, err
	}
	if len(rg.Without) > 0 {
		if err := r.q.checkRanges(rg); err != nil {
			return nil, nil, err
		}
	}
	limit, order := pageSize(rg.Limit), orderOf(rg)
	request := func(s, limit int) appRequest[scanRequest] {
		req := scanRequest{Range: rg, MaxHidden: maxHidden, Lists: lists[s]}
		req.Limit = limit
		return appRequest[scanRequest]{ref, req}
	}
	// Entries are spread evenly as a rule, so first ask each shard for a little
	// more than its share. Those that may have more for this page are asked again.
	share := limit
	if shards := r.q.cluster.Shards(); shards > 2 {
		share = min(limit, limit/shards*2+4)
	}
	reqs := map[int]appRequest[scanRequest]{}
	for s := range r.q.cluster.Shards() {
		if lists == nil || lists[s] != nil {
			reqs[s] = request(s, share)
		}
	}
	pages, again := map[int]scanPage{}, map[int]bool{}
	for len(reqs) > 0 {
		answers, err := r.q.calls.scan.jointly(limit).CallEach(ctx, reqs)
		if err != nil {
			return nil, nil, err
		}
		maps.Copy(pages, answers) // A second page replaces the first, so that one repo is read at one moment.
		entries, next = mergePages(pages, limit, order)
		clear(reqs)
		for s, page := range pages {
			if most := share * (1 + len(page.Others)); !again[s] && most < limit && len(page.Entries) == most && (next == nil || order(page.Entries[most-1].Cursor, next) < 0) {
				for _, s := range append(page.Others, s) {
					reqs[s], again[s] = request(s, limit), true
				}
			}
		}
	}
	return entries, next, nil
}

// mergePages returns the first entries, and where they end: at the limit, or where
// the first shard gave up. It is nil if neither happened.
func mergePages(pages map[int]scanPage, limit int, order func(a, b []byte) int) (entries []IndexEntry, end []byte) {
	var runs [][]IndexEntry
	for _, page := range pages {
		runs = append(runs, page.Entries)
		if page.Stopped != nil && (end == nil || order(page.Stopped, end) < 0) {
			end = page.Stopped
		}
	}
	entries = mergeFirst(runs, limit, func(a, b IndexEntry) int { return order(a.Cursor, b.Cursor) })
	if end != nil {
		entries = slices.DeleteFunc(entries, func(e IndexEntry) bool { return order(e.Cursor, end) > 0 })
	}
	if len(entries) == limit {
		end = entries[limit-1].Cursor
	}
	return entries, end
}

// mergeFirst returns the first items of sorted runs. It reorders runs, but not their items.
func mergeFirst[T any](runs [][]T, limit int, order func(a, b T) int) (merged []T) {
	byHead := func(a, b []T) int { return order(a[0], b[0]) }
	runs = slices.DeleteFunc(runs, func(run []T) bool { return len(run) == 0 })
	slices.SortFunc(runs, byHead)
	for len(runs) > 0 && len(merged) < limit {
		first, rest := runs[0], runs[1:]
		if merged, first = append(merged, first[0]), first[1:]; len(first) == 0 {
			runs = rest
			continue
		}
		at, _ := slices.BinarySearchFunc(rest, first, byHead)
		copy(runs, rest[:at])
		runs[at] = first
	}
	return merged
}
