package atmirror

import (
	"context"
	"iter"
	"time"

	"github.com/larkfeed/atmirror/internal/query"
)

// RecordRef names a record.
type RecordRef struct {
	DID  string
	Path string // "collection/key"
}

func (r RecordRef) inner() query.RecordRef { return query.RecordRef(r) }

// Records returns an entry for each reference: the zero one where the record does
// not exist or is hidden. One that is not kept or not fetched fails the call, unlike in [Reader.GetRecords].
func (r *Reader) Records(ctx context.Context, refs []RecordRef) ([]Entry, error) {
	found, err := r.inner.Records(ctx, convert(refs, RecordRef.inner))
	return convert(found, entryOf), err
}

// EachRecord yields what Records would return, but reads a few megabytes at a time, however
// large the records are. So one repo's may be of different revisions. It ends after an error.
func (r *Reader) EachRecord(ctx context.Context, refs []RecordRef) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for e, err := range r.inner.EachRecord(ctx, convert(refs, RecordRef.inner)) {
			if !yield(entryOf(e), err) {
				return
			}
		}
	}
}

// ListRecords returns a collection's records after a record key, in ascending
// order of keys unless reverse is set. Only an empty page is the end.
func (r *Reader) ListRecords(ctx context.Context, did, collection, afterRKey string, limit int, reverse bool) ([]Entry, error) {
	found, err := r.inner.ListRecords(ctx, did, collection, afterRKey, limit, reverse)
	return convert(found, entryOf), err
}

// RepoInfo describes a repo, and says why it is behind if it is.
type RepoInfo struct {
	DID string `json:"did"`
	// Rev is the held revision, Head its commit and Root its tree. A purged repo keeps only Rev.
	Rev  Rev `json:"rev,omitzero"`
	Head CID `json:"head,omitzero"`
	Root CID `json:"root,omitzero"`
	// Loaded says whether the mirror has a verified copy, and Records counts the records that it keeps of it.
	Loaded  bool  `json:"loaded"`
	Records int64 `json:"records"`
	// Refused counts those of them that have only their CID.
	Refused int64 `json:"refused,omitempty"`

	// Active says whether the account may be shown, and Status why not.
	Active bool   `json:"active"`
	Status string `json:"status,omitempty"`
	// Hidden is set if the operator has hidden the account itself, and not just its host.
	Hidden bool `json:"hidden,omitempty"`
	// Handle is what the DID document claims. [Engine.Handle] checks it.
	Handle string `json:"handle,omitempty"`
	Host   string `json:"host,omitempty"`

	// State is "pending", "synchronized", "desynchronized", "parked", "damaged" or "inactive".
	State string `json:"state"`
	// Why explains any state but synchronized, and Next what will be done.
	Why  string `json:"why,omitempty"`
	Next string `json:"next,omitempty"`
	// NextAt is when, unless it only waits for its turn.
	NextAt time.Time `json:"next_at,omitzero"`
	// Newest is the highest revision known of, if above Rev.
	Newest Rev `json:"newest,omitzero"`
	// Buffered counts the commits that wait, and Retries the attempts that have failed in a row.
	Buffered int64 `json:"buffered"`
	Retries  int   `json:"retries"`
	// Resyncing is set from an operator's order until the host has answered or failed to.
	Resyncing bool `json:"resyncing,omitempty"`
	// VerifiedAt is a time since which the answering replica's records have been shown to give the signed root.
	VerifiedAt time.Time `json:"verified_at,omitzero"`
}

// Repo describes a repo, or returns [ErrUnknownRepo].
func (r *Reader) Repo(ctx context.Context, did string) (RepoInfo, error) {
	info, err := r.inner.Repo(ctx, did)
	return repoInfoOf(info), err
}

func repoInfoOf(i query.RepoInfo) RepoInfo {
	return RepoInfo{
		i.DID, Rev(i.Rev), CID(i.Head), CID(i.Root), i.Loaded, i.Records, i.Refused, i.Active, i.Status, i.Hidden, i.Handle, i.Host,
		i.State, i.Why, i.Next, i.NextAt, Rev(i.Newest), i.Buffered, i.Retries, i.Resyncing, i.VerifiedAt,
	}
}
