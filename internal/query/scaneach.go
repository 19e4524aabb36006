package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/version"
)

// MaxEachEntries bounds the limits of all the prefixes of one ScanEach.
const MaxEachEntries = 100_000

// IndexPage is a page of one prefix's entries. Next is nil if it is the last.
type IndexPage struct {
	Entries []IndexEntry
	Next    []byte
}

// ScanEach gives each prefix a page of its own. They share the bound on hidden entries, so one can be shorter than ScanMany's.
func (r *Reader) ScanEach(ctx context.Context, prefixes []Key, rg Range) ([]IndexPage, error) {
	rg.Limit = pageSize(rg.Limit)
	if len(prefixes) > MaxPrefixes || len(prefixes) > MaxEachEntries/rg.Limit {
		return nil, fmt.Errorf("%w scan: give at most %d prefixes and %d entries in all, not %d of %d each", ErrInvalid, MaxPrefixes, MaxEachEntries, len(prefixes), rg.Limit)
	} else if r.q.cluster.ActiveVersion() < version.Eighth {
		return oneByOne(ctx, prefixes, func(ctx context.Context, prefix Key) (page IndexPage, err error) {
			page.Entries, page.Next, err = r.ScanMany(ctx, []Key{prefix}, rg)
			return page, err
		})
	}
	ref, err := r.app(ctx)
	if err == nil && len(rg.Without) > 0 {
		err = r.q.checkRanges(rg)
	}
	if err != nil {
		return nil, err
	}
	reqs := map[int]appRequest[scanRequest]{}
	for s, lists := range r.listsByShard(prefixes) {
		if lists != nil {
			reqs[s] = appRequest[scanRequest]{ref, scanRequest{Range: rg, MaxHidden: r.hiddenBound(rg), Lists: lists, Bytes: MaxBatchBytes / len(prefixes)}}
		}
	}
	answers, err := r.q.calls.scanEach.jointly(rg.Limit).CallEach(ctx, reqs)
	if err != nil {
		return nil, err
	}
	parts := make([]map[int]scanPage, len(prefixes))
	for s, answer := range answers {
		for number, part := range answer {
			if parts[number] == nil {
				parts[number] = map[int]scanPage{}
			}
			parts[number][s] = part
		}
	}
	return mapErr(parts, func(parts map[int]scanPage) (page IndexPage, _ error) {
		page.Entries, page.Next = mergePages(parts, rg.Limit, orderOf(rg))
		return page, nil
	})
}

// usualScanEachBytes gives a shard its part of the lists that all shards have.
func (q *Service) usualScanEachBytes(r scanRequest) int {
	own := slices.IndexFunc(r.Lists, func(l list) bool { return l.DID == "" })
	if own < 0 {
		own = len(r.Lists)
	}
	return (4 + own*r.Limit + (len(r.Lists)-own)*r.Limit/q.cluster.Shards()) * 2 * entryBytes
}

// scanEachOfGroup returns the lists that are not empty, by their numbers. Each ends once it has its share of a batch's bytes.
func scanEachOfGroup(g groupRead[scanRequest]) (map[uint16]scanPage, error) {
	pages, rows, room := map[uint16]scanPage{}, layers.Read(g.views, g.app), g.room
	err := eachList(g, rows.Scanner(), func(r scanRequest, rows *layers.Scanner, l list, repo uint32) error {
		var last []byte
		full := room.used + r.Bytes
		page, err := fillPage(r, room, func(fn layers.Visit) {
			rows.ScanList(r.Range, 0, repo, func(e IndexEntry, s store.Shard) bool {
				goOn := fn(e, s)
				if goOn && room.used > full {
					goOn, last = false, e.Cursor
				}
				return goOn
			})
		})
		if last != nil {
			page.Stopped = last
		}
		if len(page.Entries) > 0 || page.Stopped != nil {
			pages[l.Number] = page
		}
		return cmp.Or(err, sched.Step(room.ctx))
	})
	return pages, cmp.Or(rows.Close(), err)
}
