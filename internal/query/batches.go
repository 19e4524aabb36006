package query

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// A batch reads something of many repos with one message to each node. What is wrong with one repo, its size
// included, is the error of its item alone, so no account can spoil a page that it is on. See journal/batches.md.

const (
	// MaxBatchItems and MaxBatchBytes bound a batch. Each item has an equal share of the bytes, and then of what the others have left.
	MaxBatchItems, MaxBatchBytes = 10_000, 32 << 20
	// aloneAtOnce is how many of a batch's items are read at a time, in a cluster whose version has no batches.
	aloneAtOnce = 16
	// batchRounds is how often an item may be read, each time with a larger share.
	batchRounds = 6
)

var errOverShare = fmt.Errorf("the item is too large for its batch; ask for fewer at once%.0w", memory.ErrTooLarge)

// itemErrors are those that say something of one item. Any other is the shard's.
var itemErrors = []error{ErrUnknownRepo, ErrInactive, ErrNotLoaded, ErrNotKept, ErrNotFetched, ErrLoading, errReturning, errOverShare, scrub.ErrRepairing}

func isItemError(err error) bool {
	return slices.ContainsFunc(itemErrors, func(e error) bool { return errors.Is(err, e) })
}

// Result is one item of a batch's answer.
type Result[T any] struct {
	Value T
	Err   error
}

type batchRequest[T any] struct{ Items []batchItem[T] }

type batchItem[T any] struct {
	_ struct{} `cbor:",toarray"`

	Item  T
	Share int // the bytes that it may have
	place int // in the caller's batch
}

// batchKind says how to read items of type T.
type batchKind[T, A any] struct {
	did   func(T) string
	usual func(T) int // the bytes that an answer seldom exceeds
	bytes func(A) int
	// inShard returns the read of one shard's items. alone reads one by a call that version 7 has.
	inShard func(store.View) func(item T, share int) (A, error)
	alone   func(ctx context.Context, item T, share int) (A, error)
}

type batchRead[T, A any] struct {
	batchKind[T, A]
	q      *Service
	method sizedMethod[batchRequest[T], []rpc.Outcome[A]]
}

func registerBatch[T, A any](q *Service, name string, kind batchKind[T, A]) batchRead[T, A] {
	usual := func(r batchRequest[T]) (size int) {
		for _, a := range r.Items {
			size += min(kind.usual(a.Item), a.Share) + entryBytes
		}
		return size + 4*usualRecordBytes
	}
	return batchRead[T, A]{kind, q, registerSized(q, name, costly, usual, func(v store.View, r batchRequest[T], room *room) ([]rpc.Outcome[A], error) {
		read := kind.inShard(v)
		return mapErr(r.Items, func(a batchItem[T]) (rpc.Outcome[A], error) {
			answer, err := read(a.Item, a.Share)
			if answer, err = kind.within(a.Share, answer, err); err != nil && !isItemError(err) {
				return rpc.Outcome[A]{}, err
			}
			return rpc.OutcomeOf(q.cluster.Calls(), answer, err), room.use(kind.bytes(answer))
		})
	})}
}

// within drops an answer that has an error, or is over its share.
func (k batchKind[T, A]) within(share int, answer A, err error) (nothing A, _ error) {
	if err != nil {
		return nothing, err
	} else if k.bytes(answer) > share {
		return nothing, errOverShare
	}
	return answer, nil
}

func checkBatch(items int) error {
	if items > MaxBatchItems {
		return fmt.Errorf("%w batch: give at most %d items, not %d", ErrInvalid, MaxBatchItems, items)
	}
	return nil
}

// call asks again for the items that were over their share, as long as that makes it larger.
// The other items of their repos go with them, so that the answer shows each repo at one revision.
func (b batchRead[T, A]) call(ctx context.Context, items []T) ([]Result[A], error) {
	if err := checkBatch(len(items)); err != nil {
		return nil, err
	}
	results, asks := make([]Result[A], len(items)), make([]batchItem[T], len(items))
	for i, item := range items {
		asks[i] = batchItem[T]{Item: item, Share: MaxBatchBytes / len(items), place: i}
	}
	for left, round := MaxBatchBytes, 0; len(asks) > 0 && round < batchRounds; round++ {
		found, err := b.round(ctx, asks)
		if err != nil {
			return nil, err
		}
		for i, r := range found {
			results[asks[i].place] = r
		}
		asks, left = b.again(asks, results, left)
	}
	return results, nil
}

// again returns the next round's items, and what the finished ones have left of so many bytes.
func (b batchRead[T, A]) again(asked []batchItem[T], results []Result[A], left int) (asks []batchItem[T], _ int) {
	isOver := func(a batchItem[T]) bool { return errors.Is(results[a.place].Err, memory.ErrTooLarge) }
	repos, over, leastShare, reserved := map[string]bool{}, 0, MaxBatchBytes, 0
	for _, a := range asked {
		if isOver(a) {
			repos[b.did(a.Item)], over, leastShare = true, over+1, min(leastShare, a.Share)
		}
	}
	for _, a := range asked {
		size := b.bytes(results[a.place].Value)
		if !repos[b.did(a.Item)] {
			left -= size
			continue
		} else if !isOver(a) {
			a.Share = min(a.Share, 2*size) // It may change meanwhile.
			reserved += a.Share
		}
		asks = append(asks, a)
	}
	if over == 0 || (left-reserved)/over <= leastShare {
		return nil, left
	}
	for i, a := range asks {
		if isOver(a) {
			asks[i].Share = (left - reserved) / over
		}
	}
	return asks, left
}

func (b batchRead[T, A]) round(ctx context.Context, asks []batchItem[T]) ([]Result[A], error) {
	if b.q.cluster.ActiveVersion() < version.Eighth {
		return oneByOne(ctx, asks, func(ctx context.Context, a batchItem[T]) (r Result[A], _ error) {
			answer, err := b.alone(ctx, a.Item, a.Share)
			if r.Value, r.Err = b.within(a.Share, answer, err); r.Err != nil && !isItemError(r.Err) && !errors.Is(r.Err, store.ErrCorrupt) {
				return r, r.Err
			}
			return r, nil
		})
	}
	did := func(a batchItem[T]) string { return b.did(a.Item) }
	outcomes, err := gather(ctx, b.q, b.method.CallEach, asks, did, func(part []batchItem[T]) batchRequest[T] { return batchRequest[T]{part} })
	if err != nil {
		return nil, err
	}
	return mapErr(outcomes, func(o rpc.Outcome[A]) (r Result[A], _ error) {
		r.Value, r.Err = o.Open(b.q.cluster.Calls())
		return r, nil
	})
}

// oneByOne is mapErr with a call for each item.
func oneByOne[T, A any](ctx context.Context, items []T, call func(context.Context, T) (A, error)) ([]A, error) {
	answers := make([]A, len(items))
	g, calls := errgroup.WithContext(ctx)
	g.SetLimit(aloneAtOnce)
	for i := 0; i < len(items) && calls.Err() == nil; i++ {
		g.Go(func() (err error) {
			answers[i], err = call(calls, items[i])
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	return answers, ctx.Err()
}

// RecordList selects records as the arguments of ListRecords do.
type RecordList struct {
	DID, Collection, After string
	Limit                  int
	Reverse                bool
}

// RecordPage is the first records of a RecordList.
type RecordPage struct {
	Entries []atp.Entry
	// More says that others may follow.
	More bool
}

type batchReads struct {
	repos       batchRead[string, RepoInfo]
	getRecords  batchRead[RecordRef, atp.Entry]
	recordLists batchRead[RecordList, RecordPage]
	scanEach    sizedMethod[appRequest[scanRequest], map[uint16]scanPage]
}

func (q *Service) registerBatchReads() batchReads {
	return batchReads{
		repos: registerBatch(q, "repo.infos", batchKind[string, RepoInfo]{
			did: same[string], usual: func(string) int { return usualRecordBytes },
			bytes: func(i RepoInfo) int { return 3*entryBytes + len(i.DID) + len(i.Handle) + len(i.Host) + len(i.Why) },
			inShard: func(v store.View) func(string, int) (RepoInfo, error) {
				return func(did string, _ int) (RepoInfo, error) {
					info, err := readRepo(v, did)
					return info, q.checkShown(int(v.Shard), info, err)
				}
			},
			alone: func(ctx context.Context, did string, _ int) (RepoInfo, error) { return q.ShownRepo(ctx, did) },
		}),
		getRecords: registerBatch(q, "repo.getRecords", batchKind[RecordRef, atp.Entry]{
			did: func(r RecordRef) string { return r.DID }, usual: func(RecordRef) int { return usualRecordBytes }, bytes: bytesOfRecord,
			inShard: func(v store.View) func(RecordRef, int) (atp.Entry, error) {
				checkKept := keptCheck(v)
				return func(ref RecordRef, _ int) (atp.Entry, error) {
					return q.readServedRecord(v, ref, q.calls.recentRecords.read, checkKept)
				}
			},
			alone: func(ctx context.Context, ref RecordRef, _ int) (atp.Entry, error) { return q.Record(ctx, ref) },
		}),
		recordLists: registerBatch(q, "repo.recordLists", batchKind[RecordList, RecordPage]{
			did: func(l RecordList) string { return l.DID }, usual: func(l RecordList) int { return min(pageSize(l.Limit), batchRecords) * usualRecordBytes },
			bytes: RecordPage.bytes, inShard: q.recordListsOf, alone: q.recordListAlone,
		}),
		scanEach: onGroups(q, "app.scanEach", q.usualScanEachBytes, scanEachOfGroup),
	}
}

func bytesOfRecord(e atp.Entry) int { return len(e.Record) + len(e.Path) + entryBytes }

func (p RecordPage) bytes() (size int) {
	for _, e := range p.Entries {
		size += bytesOfRecord(e)
	}
	return size
}

// filler returns a function that adds a record to the page, or finds it full. The first may be over the share.
func (p *RecordPage) filler(limit, share int) func(atp.Entry) (added bool) {
	return func(e atp.Entry) bool {
		share -= bytesOfRecord(e)
		if p.More = len(p.Entries) == pageSize(limit) || len(p.Entries) > 0 && share < 0; !p.More {
			p.Entries = append(p.Entries, e)
		}
		return !p.More
	}
}

func (q *Service) recordListsOf(v store.View) func(RecordList, int) (RecordPage, error) {
	checkKept := keptCheck(v)
	return func(l RecordList, share int) (page RecordPage, _ error) {
		add := page.filler(l.Limit, share)
		err := q.eachListed(v, listRecordsRequest(l), checkKept, func(e atp.Entry) (bool, error) { return add(e), nil })
		return page, err
	}
}

func (q *Service) recordListAlone(ctx context.Context, l RecordList, share int) (page RecordPage, _ error) {
	most := min(pageSize(l.Limit), share/entryBytes)
	entries, err := q.ListRecords(ctx, l.DID, l.Collection, l.After, most+1, l.Reverse)
	add := page.filler(most, share)
	for i := 0; i < len(entries) && add(entries[i]); {
		i++
	}
	page.More = page.More || page.bytes() > batchBytes // ListRecords may have ended early.
	return page, err
}

// Repos is ShownRepo for a batch.
func (r *Reader) Repos(ctx context.Context, dids []string) ([]Result[RepoInfo], error) {
	return r.q.calls.repos.call(ctx, dids)
}

// GetRecords is Record for a batch.
func (r *Reader) GetRecords(ctx context.Context, refs []RecordRef) ([]Result[atp.Entry], error) {
	return r.q.calls.getRecords.call(ctx, refs)
}

// RecordLists is ListRecords for a batch.
func (r *Reader) RecordLists(ctx context.Context, lists []RecordList) ([]Result[RecordPage], error) {
	return r.q.calls.recordLists.call(ctx, lists)
}
