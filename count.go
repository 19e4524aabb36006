package atmirror

import (
	"context"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// ErrNotUpgraded is what [Reader.Count], [Reader.Best] and a range with Without give until the cluster's version is 7.
var ErrNotUpgraded = query.ErrNotUpgraded

// Count is the size of a [Range].
type Count struct {
	// Entries counts those that [Reader.Scan] would give, and Repos the distinct repos that wrote them.
	Entries, Repos int64
	// Next is nil unless the count stopped at a bound. It is then exact up to this cursor. Give it as After to go on.
	Next []byte
}

// Count returns the size of each of up to 1,000 ranges, all from one moment of each shard. A range can name 64 prefixes, and all together 8,000.
//
// It stops after 3 seconds, or some 30 million entries on a node, and fewer with other lists. On an overloaded node it stops sooner.
// The ranges then left count nothing. With a Limit, a count may also stop once it has reached that.
func (r *Reader) Count(ctx context.Context, ranges ...Range) ([]Count, error) {
	counts, err := r.inner.Count(ctx, convert(ranges, func(rg Range) query.Range { return query.Range(rg) }))
	return convert(counts, func(c query.Count) Count { return Count(c) }), err
}

// Scored is an index entry, and the value of its counter.
type Scored struct {
	IndexEntry
	Score int64
}

// Best returns the entries of a range whose counters are highest, highest first, up to a size of 1,000. Equal ones are in the range's order.
// Each shard's entries and its shares of their counters are from one moment.
//
// counter appends the key of an entry's counter to dst. It runs for every entry, on several cores at once, so keep it quick.
// Its entry has no Cursor, and must be neither kept nor changed.
//
// Best ranks up to 500,000 entries, or the range's Limit, and stops sooner at 32 MB of them, or after a few seconds.
// next is then the cursor up to which it has ranked them, and otherwise nil. Give it as After to go on.
func (r *Reader) Best(ctx context.Context, rg Range, size int, counter func(dst []byte, e IndexEntry) []byte) (best []Scored, next []byte, err error) {
	var inner query.CounterOf
	if counter != nil {
		inner = func(dst []byte, e query.IndexEntry) []byte { return counter(dst, IndexEntry(e)) }
	}
	found, next, err := r.inner.Best(ctx, query.Range(rg), size, inner)
	return convert(found, func(s query.Scored) Scored { return Scored{IndexEntry(s.IndexEntry), s.Score} }), next, err
}

// CursorKey returns the key at which a cursor stands, so as to say how far a read has got. It is not for those of ScanMany or Counters.
func CursorKey(cursor []byte) []byte { return layers.CursorKey(cursor) }
