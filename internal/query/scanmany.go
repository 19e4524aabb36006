package query

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/sched"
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
	return r.scan(ctx, rg, r.hiddenBound(rg), r.listsByShard(prefixes))
}

// listsByShard numbers the prefixes in their order. A shard's own lists come before those without a DID.
func (r *Reader) listsByShard(prefixes []Key) map[int][]list {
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
	return own
}

// scanLists reads one list at a time, and only as far as it can still change the page. So it holds two pages and
// one list's cursors, however many lists there are.
func scanLists(g groupRead[scanRequest], r scanRequest, all *layers.Scanner) (page scanPage, err error) {
	order, limit, room := orderOf(r.Range), r.Limit, g.room
	var end []byte // of the page so far
	err = eachList(g, all, func(r scanRequest, rows *layers.Scanner, l list, repo uint32) error {
		r.Limit = limit
		more, err := fillPage(r, room, func(fn layers.Visit) {
			rows.ScanList(r.Range, l.Number, repo, func(e IndexEntry, s store.Shard) bool { return (end == nil || order(e.Cursor, end) < 0) && fn(e, s) })
		})
		if err = cmp.Or(err, sched.Step(room.ctx)); err != nil || len(more.Entries) == 0 && more.Stopped == nil {
			return err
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
		return nil
	})
	return page, err
}

// eachList shows fn each of a group's lists once, with its own Prefix and MaxHidden. Those without a DID are the same in all the group's requests.
//
// Thousands of lists can take seconds, so a lone group gives way between them. Once its time is up, the rest stop at the first entry that they leave out.
func eachList(g groupRead[scanRequest], all *layers.Scanner, fn func(r scanRequest, rows *layers.Scanner, l list, repo uint32) error) (err error) {
	r := g.args[0]
	prefix, maxHidden := slices.Clip(r.Prefix), r.MaxHidden
	add := func(rows *layers.Scanner, l list, repo uint32) error {
		if g.alone {
			holds := walkBytes
			if g.room.size != anyRoom { // What is left of a client's room is reserved already.
				holds -= g.room.size - g.room.used
			}
			if _, err := g.pass.giveWay(int64(holds)); err != nil {
				return err
			} else if time.Since(g.pass.began) > mostWalk {
				r.MaxHidden = 1
			}
		}
		r.Prefix = append(prefix, l.Key.Key...)
		return fn(r, rows, l, repo)
	}
	for n, v := range g.views {
		lists := g.args[n].Lists
		r.MaxHidden = max(maxHidden/max(len(lists), 1), leastHiddenPerList)
		for i := 0; i < len(lists) && err == nil; i++ {
			if l := lists[i]; l.DID != "" {
				err = layers.ReadRepo(v, g.app, l.DID, func(rows *layers.Scanner, repo uint32) error { return add(rows, l, repo) })
			} else if n == 0 {
				err = add(all, l, 0)
			} else {
				break // A shard's own lists come first.
			}
		}
	}
	return err
}
