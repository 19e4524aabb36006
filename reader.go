package atmirror

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
)

// Errors of a [Reader] that are answers. After any other, try again.
var (
	ErrUnknownRepo = query.ErrUnknownRepo // the mirror has never heard of the DID
	ErrNotLoaded   = query.ErrNotLoaded   // it has no verified copy yet
	ErrInactive    = query.ErrInactive    // the account is hidden
	ErrLoading     = query.ErrLoading     // the app is still being given the existing data
	ErrNotKept     = query.ErrNotKept     // the mirror does not keep the collection
	ErrNotFetched  = query.ErrNotFetched  // it has begun to, and has yet to fetch this repo again
	ErrLogGone     = query.ErrLogGone     // an ErrInvalid: the log does not hold the position, so begin again at 0
	ErrInvalid     = query.ErrInvalid     // an argument could never be right
	ErrTooLarge    = memory.ErrTooLarge   // a route asked for more at once than the node gives to all its clients
)

// Reader reads what an app wrote, and the mirror itself, from any node. A call makes one request to each node,
// however many keys it has. Each shard's part of an answer includes every change that was visible anywhere before
// the call, and shows each repo at one revision. Different shards are read at slightly different moments.
// The data of hidden accounts is left out, but counters include it unless the app is ActiveOnly.
type Reader struct{ inner *query.Reader }

// Key names a repo's private key or index entry, or for [Reader.ScanMany] a prefix.
type Key struct {
	DID string
	Key []byte
}

func (k Key) inner() query.Key { return query.Key(k) }

// Range selects index entries or counters.
type Range struct {
	// Prefix is what their keys start with.
	Prefix []byte
	// From and To, if set, bound what follows the prefix in a key: it is at least From, and less than To.
	From, To []byte
	// With keeps only the entries whose repo also has the same key with each of these in
	// the place of the prefix. That intersects lists, such as those of a search's words.
	With [][]byte
	// Without keeps only those whose repo has it with none of these.
	Without [][]byte
	// After is where the previous page ended: the next that came with it, or its last entry's Cursor.
	After []byte
	// Reverse reads from the highest key down.
	Reverse bool
	// Limit is the size of the page. Zero means 100.
	Limit int
}

// IndexEntry is an entry of an app's index.
type IndexEntry struct {
	Key, Value []byte
	// DID is the repo that wrote it.
	DID string
	// Cursor is the entry's place in the scan, for [Range.After].
	Cursor []byte
}

func indexEntryOf(e query.IndexEntry) IndexEntry { return IndexEntry(e) }

// Counter is the sum of what all repos have added under a key.
type Counter struct {
	Key   []byte
	Value int64
}

func counterOf(c query.Counter) Counter { return Counter(c) }

// Version returns the version of the app that reads go to now. It is an older one while a new one is being built.
func (r *Reader) Version(ctx context.Context) (int, error) { return r.inner.Version(ctx) }

// Now returns the date. If the relays and the directory agree that this machine's clock is wrong, it is theirs.
func (r *Reader) Now() time.Time { return r.inner.Now() }

// Sum returns the value of each counter.
func (r *Reader) Sum(ctx context.Context, keys [][]byte) ([]int64, error) {
	return r.inner.Sum(ctx, keys)
}

// Counters lists the counters in a range that are not zero, in the order of their keys. It does bounded work,
// so a page can be short or empty. Give next as After to go on; it is nil after the last page.
func (r *Reader) Counters(ctx context.Context, rg Range) (counters []Counter, next []byte, err error) {
	found, next, err := r.inner.Counters(ctx, query.Range(rg))
	return convert(found, counterOf), next, err
}

// Get returns the value of each private key, or nil.
func (r *Reader) Get(ctx context.Context, keys []Key) ([][]byte, error) {
	return r.inner.Get(ctx, convert(keys, Key.inner))
}

// Lookup returns the value of each repo's index entry under a key, or nil if it has none.
func (r *Reader) Lookup(ctx context.Context, keys []Key) ([][]byte, error) {
	return r.inner.Lookup(ctx, convert(keys, Key.inner))
}

// Scan returns as many index entries as the range's Limit, so a shorter page is the
// last. It passes over the entries of hidden accounts for as long as ctx lasts.
func (r *Reader) Scan(ctx context.Context, rg Range) ([]IndexEntry, error) {
	found, err := r.inner.Scan(ctx, query.Range(rg))
	return convert(found, indexEntryOf), err
}

// ScanPage is Scan with bounded work: among many entries of hidden accounts, or that other lists leave out,
// it returns a short or empty page. Give next as After to go on; it is nil after the last page.
func (r *Reader) ScanPage(ctx context.Context, rg Range) (entries []IndexEntry, next []byte, err error) {
	found, next, err := r.inner.ScanPage(ctx, query.Range(rg))
	return convert(found, indexEntryOf), next, err
}

// ScanMany is ScanPage over up to 10,000 prefixes, each of which is appended to the range's Prefix. Their entries
// come as one list, in the order of what follows the prefix: if that is a time, the result is a timeline.
//
// A prefix without a DID is looked for in every shard. One with a DID gives only that repo's entries and
// is looked for in one shard, which is much cheaper as long as few other repos write under it.
func (r *Reader) ScanMany(ctx context.Context, prefixes []Key, rg Range) (entries []IndexEntry, next []byte, err error) {
	found, next, err := r.inner.ScanMany(ctx, convert(prefixes, Key.inner), query.Range(rg))
	return convert(found, indexEntryOf), next, err
}

// Recent returns the newest items of the app's log, up to about bytesPerShard
// from each shard. The items of one shard are in order.
func (r *Reader) Recent(ctx context.Context, bytesPerShard int) ([][]byte, error) {
	return r.inner.Recent(ctx, bytesPerShard)
}

// LogPage is a run of one shard's log.
type LogPage struct {
	Items []LogItem
	// After is the position before the first item, and Head the end of the log.
	After, Head uint64
	// Omitted has the DID of each hidden or deleted account whose items were passed over. Those of a withdrawal always
	// are. Forget these accounts before you use Items. "" stands for erased items, whose account is named at its purge.
	Omitted []string
}

// LogItem is one item of an app's log.
type LogItem struct {
	Data []byte
	End  uint64 // the position after it
	More bool   // the next item belongs to the same change
}

// Log returns the app's items after a position in one shard, waiting a while if
// there are none. Go on from the last item's End, or else from After. Position 0 stands for the oldest item that is kept.
// A position that has been trimmed, or is of another version of the app or from before a restore, gives [ErrLogGone].
func (r *Reader) Log(ctx context.Context, shard int, after uint64, maxBytes int, wait time.Duration) (LogPage, error) {
	page, err := r.inner.Log(ctx, shard, after, maxBytes, wait)
	items := convert(page.Items, func(item store.LogItem) LogItem { return LogItem{item.Data, item.End, item.More} })
	return LogPage{items, page.After, page.Head, page.Omitted}, err
}
