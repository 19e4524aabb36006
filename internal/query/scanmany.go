package query

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// MaxPrefixes bounds one call of ScanMany.
const MaxPrefixes = 10_000

// leastHiddenPerList keeps a page moving when very many lists share a shard's bound.
const leastHiddenPerList = 32

// list is one prefix of ScanMany. Number orders entries that differ in nothing else.
type list struct {
	Key
	Number uint16
}

// ScanMany is ScanPage over many prefixes, each of which follows the range's own. Their entries come as one
// list, in the order of what follows the prefix. A prefix with a DID gives only that repo's entries.
func (r *Reader) ScanMany(ctx context.Context, prefixes []Key, rg Range) (entries []IndexEntry, next []byte, err error) {
	if len(prefixes) > MaxPrefixes {
		return nil, nil, fmt.Errorf("%w scan: give at most %d prefixes, not %d", ErrInvalid, MaxPrefixes, len(prefixes))
	}
	// Sorted, their numbers do not depend on the caller's order.
	order := func(a, b Key) int { return cmp.Or(bytes.Compare(a.Key, b.Key), strings.Compare(a.DID, b.DID)) }
	prefixes = slices.CompactFunc(slices.SortedFunc(slices.Values(prefixes), order), func(a, b Key) bool { return order(a, b) == 0 })
	var shared []list
	own := map[int][]list{}
	for i, prefix := range prefixes {
		if l := (list{prefix, uint16(i)}); l.DID == "" {
			shared = append(shared, l)
		} else {
			s := r.q.cluster.ShardOf(l.DID)
			own[s] = append(own[s], l)
		}
	}
	for s := range r.q.cluster.Shards() {
		if own[s] == nil {
			own[s] = shared
		} else {
			own[s] = append(own[s], shared...)
		}
	}
	return r.scan(ctx, rg, r.hiddenBound(rg), own)
}

// scanLists reads one list at a time, and only as far as it can still change the page. So
// it holds two pages and one list's cursors, however many lists there are.
func scanLists(v store.View, a store.App, r scanRequest, room *room) (page scanPage, err error) {
	index, err := layers.OpenIndex(v, a.ID)
	if err != nil {
		return page, err
	}
	defer index.Close() // Each scan returns its errors.
	order, prefix := orderOf(r.Range), slices.Clip(r.Prefix)
	r.MaxHidden = max(r.MaxHidden/len(r.Lists), leastHiddenPerList)
	var end []byte // of the page so far
	for _, l := range r.Lists {
		var repo uint32
		if l.DID != "" {
			s, err := v.State(l.DID)
			if err != nil {
				return page, err
			} else if repo = s.ID; !s.Served() {
				continue
			}
		}
		r.Prefix = append(prefix, l.Key.Key...)
		more, err := fillPage(r, room, func(fn func(IndexEntry) bool) error {
			return index.ScanList(r.Range, l.Number, repo, func(e IndexEntry) bool { return (end == nil || order(e.Cursor, end) < 0) && fn(e) })
		})
		if err = cmp.Or(err, room.ctx.Err()); err != nil {
			return page, err
		} else if len(more.Entries) == 0 && more.Stopped == nil {
			continue
		}
		if page.Entries, end = mergePages(map[int]scanPage{0: page, 1: more}, r.Limit, order); len(page.Entries) < r.Limit {
			page.Stopped = end
		} else {
			page.Stopped = nil
		}
		room.used = 0
		for _, e := range page.Entries {
			room.used += bytesOf(e) + entryBytes
		}
	}
	return page, nil
}
