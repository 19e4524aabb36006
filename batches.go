package atmirror

import (
	"context"

	"github.com/larkfeed/atmirror/internal/query"
)

// Result is one item of a batch's answer. Err is what a call for that item alone would have returned, or [ErrTooLarge].
//
// A batch has up to 10,000 items, and gives their results in order. It fails as a whole only if a shard gives no answer.
// Its items share 32 MB: each has an equal part, and those that need more are read again, to divide what is left.
type Result[T any] struct {
	Value T
	Err   error
}

func resultsOf[From, To any](found []query.Result[From], fn func(From) To) []Result[To] {
	return convert(found, func(r query.Result[From]) Result[To] { return Result[To]{fn(r.Value), r.Err} })
}

// Repos is [Reader.Repo] for a batch.
func (r *Reader) Repos(ctx context.Context, dids []string) ([]Result[RepoInfo], error) {
	found, err := r.inner.Repos(ctx, dids)
	return resultsOf(found, repoInfoOf), err
}

// GetRecords is [Reader.Records] as a batch. It gives the zero entry with no error only if the account is served and lacks the record.
func (r *Reader) GetRecords(ctx context.Context, refs []RecordRef) ([]Result[Entry], error) {
	found, err := r.inner.GetRecords(ctx, convert(refs, RecordRef.inner))
	return resultsOf(found, entryOf), err
}

// RecordList selects some of a repo's records of one collection.
type RecordList struct {
	// After, if set, is the record key that they follow.
	DID, Collection, After string
	// Limit is the size of the page. Zero means 100.
	Limit int
	// Reverse reads from the highest key down.
	Reverse bool
}

// RecordPage is the first records of a [RecordList]. It is short if they are large.
type RecordPage struct {
	Entries []Entry
	// More says that others may follow the last.
	More bool
}

// RecordLists is [Reader.ListRecords] for a batch.
func (r *Reader) RecordLists(ctx context.Context, lists []RecordList) ([]Result[RecordPage], error) {
	found, err := r.inner.RecordLists(ctx, convert(lists, func(l RecordList) query.RecordList { return query.RecordList(l) }))
	return resultsOf(found, func(p query.RecordPage) RecordPage { return RecordPage{convert(p.Entries, entryOf), p.More} }), err
}

// IndexPage is a page of one prefix's entries. It can be short or empty, as that of [Reader.ScanPage] can.
type IndexPage struct {
	Entries []IndexEntry
	// Next is the After with which [Reader.ScanMany] goes on for this prefix alone. It is nil after the last page.
	Next []byte
}

// ScanEach is [Reader.ScanMany] with the Limit for each prefix, and a page for each, in order. The limits may add up to 100,000.
func (r *Reader) ScanEach(ctx context.Context, prefixes []Key, rg Range) ([]IndexPage, error) {
	found, err := r.inner.ScanEach(ctx, convert(prefixes, Key.inner), query.Range(rg))
	return convert(found, func(p query.IndexPage) IndexPage { return IndexPage{convert(p.Entries, indexEntryOf), p.Next} }), err
}
