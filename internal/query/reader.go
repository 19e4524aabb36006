package query

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// ErrLoading means that an app has not yet been given all that the mirror held
// when it was added, so its answers would be short.
var ErrLoading = errors.New("the app is still being given the mirror's existing data")

// Range selects index entries, and IndexEntry is one.
type (
	Range      = layers.Range
	IndexEntry = layers.IndexEntry
)

// Key names a repo's private key or index entry.
type Key struct {
	DID string
	Key []byte
}

// Reader reads an app's state, and the mirror, from any node. Each shard's part
// of an answer includes every change that was visible anywhere before the call,
// and shows each repo at one revision. Different shards are read at slightly
// different moments. The data of hidden accounts is left out, except from sums.
type Reader struct {
	q    *Service
	name string
}

// Reader returns the reader for one of this node's apps.
func (q *Service) Reader(app string) *Reader { return &Reader{q, app} }

// Version returns the version of the app that reads go to now.
func (r *Reader) Version(ctx context.Context) (int, error) {
	ref, err := r.app(ctx)
	return ref.Version, err
}

// Now returns the agreed date.
func (r *Reader) Now() time.Time { return r.q.cfg.Date() }

// Sum returns the value of each counter.
func (r *Reader) Sum(ctx context.Context, keys [][]byte) ([]int64, error) {
	done, err := r.q.turns.admit(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	ref, err := r.app(ctx)
	if err != nil {
		return nil, err
	}
	ask := r.q.askGaps(ctx, true)
	claim, size := memory.ClaimOf(ctx), int64(8*len(keys)*r.q.cluster.Shards())
	if err := r.q.gate.reserve(ctx, size, r.q.allShards); err != nil {
		return nil, err
	}
	defer claim.Add(-size)
	shares, err := watched(ctx, r.q.gate, r.q.allShards, func(ctx context.Context) ([][]int64, error) {
		return r.q.shares(ctx, countRequest{ref, keys, ask})
	})
	if err != nil {
		return nil, err
	}
	r.q.noteLosses(ctx, r.q.allShards)
	sums := make([]int64, len(keys))
	var told []Gaps
	for _, share := range shares {
		if len(share) > len(keys) {
			share, told = share[:len(keys)], append(told, Gaps(share[len(keys)]))
		} else if len(share) > 0 {
			told = append(told, 0)
		}
		for i, n := range share {
			sums[i] += n
		}
	}
	r.q.noteTold(ctx, ask, told)
	return sums, nil
}

// Get returns the value of each private key, or nil.
func (r *Reader) Get(ctx context.Context, keys []Key) ([][]byte, error) {
	return r.values(ctx, r.q.calls.get, keys)
}

// Lookup returns the value of each repo's index entry under a key, or nil if it has none.
func (r *Reader) Lookup(ctx context.Context, keys []Key) ([][]byte, error) {
	return r.values(ctx, r.q.calls.lookup, keys)
}

func (r *Reader) values(ctx context.Context, m sizedMethod[appRequest[[]Key], [][]byte], keys []Key) ([][]byte, error) {
	ref, err := r.app(ctx)
	if err != nil {
		return nil, err
	}
	return gather(ctx, r.q, m.CallEach, keys, func(k Key) string { return k.DID },
		func(part []Key) appRequest[[]Key] { return appRequest[[]Key]{ref, part} })
}

// Recent returns the newest items of the app's log, up to about bytesPerShard
// from each shard. The items of one shard are in order.
func (r *Reader) Recent(ctx context.Context, bytesPerShard int) ([][]byte, error) {
	ref, err := r.app(ctx)
	if err != nil {
		return nil, err
	}
	reqs := map[int]appRequest[int]{}
	for s := range r.q.cluster.Shards() {
		reqs[s] = appRequest[int]{ref, max(bytesPerShard, 1)}
	}
	shards, err := r.q.calls.recent.CallEach(ctx, reqs)
	var items [][]byte
	for s := range r.q.cluster.Shards() {
		items = append(items, shards[s]...)
	}
	return items, err
}

// Records returns an entry for each reference: the zero one where the record
// does not exist or is hidden. It refuses a collection that is not kept with ErrNotKept.
func (r *Reader) Records(ctx context.Context, refs []RecordRef) ([]atp.Entry, error) {
	return r.q.Records(ctx, refs)
}

// ListRecords returns a collection's records after a record key, in ascending
// order of keys unless reverse is set. Only an empty page is the end.
func (r *Reader) ListRecords(ctx context.Context, did, collection, afterRKey string, limit int, reverse bool) ([]atp.Entry, error) {
	return r.q.ListRecords(ctx, did, collection, afterRKey, limit, reverse)
}

// Repo describes a repo.
func (r *Reader) Repo(ctx context.Context, did string) (RepoInfo, error) {
	return r.q.ShownRepo(ctx, did)
}
