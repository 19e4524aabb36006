package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/store"
)

// Reasons why a repo's data is not served.
var (
	ErrUnknownRepo = errors.New("the mirror does not know this repo")
	ErrInactive    = errors.New("the account is not active")
	ErrNotLoaded   = errors.New("the mirror has no verified copy of this repo yet")
	ErrPartial     = errors.New("the mirror keeps only some collections, so it has no exports")
)

// InactiveStatus returns the account's status, if err is an ErrInactive.
func InactiveStatus(err error) (status string, ok bool) {
	detail, ok := errors.AsType[cluster.Detail](err)
	return string(detail), ok && errors.Is(err, ErrInactive)
}

// maxPage bounds the entries of any one listing or scan, and maxPageBytes
// roughly their size.
const maxPage, maxPageBytes = 1000, 16 << 20

// mirrorReads read the repos themselves.
type mirrorReads struct {
	record      *cluster.Method[RecordRef, atp.Entry]
	records     *cluster.Method[[]RecordRef, []atp.Entry]
	listRecords *cluster.Method[listRecordsRequest, []atp.Entry]
	listRepos   *cluster.Method[listReposRequest, []RepoInfo]
	export      *cluster.Stream[string]
}

// RecordRef names a record.
type RecordRef struct {
	DID  string
	Path string // "collection/key"
}

type listRecordsRequest struct {
	DID, Collection, After string
	Limit                  int
	Reverse                bool
}

type listReposRequest struct {
	After string
	Limit int
}

func (n *Node) registerMirrorReads() mirrorReads {
	return mirrorReads{
		record: onReplica(n, "repo.record", n.readServedRecord),
		records: onReplica(n, "repo.records", func(v store.View, refs []RecordRef) ([]atp.Entry, error) {
			return mapErr(refs, func(ref RecordRef) (atp.Entry, error) { return n.readRecord(v, ref) })
		}),
		listRecords: onReplica(n, "repo.listRecords", func(v store.View, r listRecordsRequest) (entries []atp.Entry, err error) {
			err = n.readCopy(v, r.DID, func(s *actor.State) (err error) {
				entries, err = listRecords(v, s, r)
				return err
			})
			return entries, err
		}),
		listRepos: onReplica(n, "repo.list", func(v store.View, r listReposRequest) (repos []RepoInfo, err error) {
			err = v.States(r.After, func(did string, s *actor.State) bool {
				if s.Loaded() {
					repos = append(repos, describeRepo(did, s))
				}
				return len(repos) < r.Limit
			})
			return repos, err
		}),
		export: cluster.RegisterStream(n.cluster, "repo.export", cluster.AnyReplica, func(ctx context.Context, s int, did string, w io.Writer) error {
			return n.current(ctx, s, func(v store.View) error {
				return n.readCopy(v, did, func(s *actor.State) error { return n.writeExport(v, did, s, w) })
			})
		}),
	}
}

// served returns the state of a repo whose data may be read.
func served(v store.View, did string) (actor.State, error) {
	s, err := v.State(did)
	switch {
	case err != nil:
		return s, err
	case !known(&s):
		return s, ErrUnknownRepo
	case !s.Active():
		return s, fmt.Errorf("%w: %w", ErrInactive, cluster.Detail(s.Status))
	case !s.Loaded():
		return s, ErrNotLoaded
	case s.Damaged:
		return s, errRepairing
	}
	return s, nil
}

func known(s *actor.State) bool { return s.Known || s.Rev != 0 }

// absent reports whether err only says that there is nothing to show.
func absent(err error) bool {
	return errors.Is(err, ErrUnknownRepo) || errors.Is(err, ErrInactive) || errors.Is(err, ErrNotLoaded)
}

func (n *Node) readServedRecord(v store.View, ref RecordRef) (e atp.Entry, err error) {
	err = n.readCopy(v, ref.DID, func(s *actor.State) (err error) {
		e, err = v.Record(s.Copy, ref.Path, nil)
		return err
	})
	if e.Record == nil {
		return atp.Entry{}, err
	}
	return e, err
}

func (n *Node) readRecord(v store.View, ref RecordRef) (e atp.Entry, err error) {
	if ref.Path == "" {
		return e, nil
	}
	if e, err = n.readServedRecord(v, ref); absent(err) {
		return atp.Entry{}, nil
	}
	return e, err
}

// Record returns the zero entry only if the account is served and lacks the
// record, at one and the same moment.
func (n *Node) Record(ctx context.Context, ref RecordRef) (atp.Entry, error) {
	return n.calls.record.Call(ctx, n.cluster.ShardOf(ref.DID), ref)
}

// Records returns an entry for each reference: the zero one where the record
// does not exist or is hidden.
func (n *Node) Records(ctx context.Context, refs []RecordRef) ([]atp.Entry, error) {
	return gather(ctx, n, n.calls.records, refs, func(r RecordRef) string { return r.DID }, same)
}

func listRecords(v store.View, s *actor.State, r listRecordsRequest) (entries []atp.Entry, err error) {
	lo, hi := r.Collection+"/", r.Collection+"0" // '0' follows '/'
	if r.After != "" && r.Reverse {
		hi = lo + r.After
	} else if r.After != "" {
		lo += r.After + "\x00"
	}
	size := 0
	for e, err := range v.Records(s.Copy, lo, hi, r.Reverse) {
		if err != nil || e.Record == nil {
			return nil, err
		}
		if entries, size = append(entries, e), size+len(e.Record); len(entries) == r.Limit || size > maxPageBytes {
			break
		}
	}
	return entries, nil
}

// ListRecords returns a collection's records after a record key, in ascending
// order of keys unless reverse is set. Only an empty page is the end.
func (n *Node) ListRecords(ctx context.Context, did, collection, afterRKey string, limit int, reverse bool) ([]atp.Entry, error) {
	return n.calls.listRecords.Call(ctx, n.cluster.ShardOf(did), listRecordsRequest{did, collection, afterRKey, pageSize(limit), reverse})
}

func pageSize(limit int) int { return min(cmp.Or(max(limit, 0), 100), maxPage) }

// ListRepos returns the loaded repos after a cursor, hidden ones included, and
// the next cursor, which is "" at the end.
func (n *Node) ListRepos(ctx context.Context, cursor string, limit int) (repos []RepoInfo, next string, err error) {
	s := 0
	if cursor != "" {
		if !strings.HasPrefix(cursor, "did:") {
			return nil, "", fmt.Errorf("%w cursor", ErrInvalid)
		}
		s = n.cluster.ShardOf(cursor)
	}
	for limit = pageSize(limit); s < n.Shards(); s, cursor = s+1, "" {
		page, err := n.calls.listRepos.Call(ctx, s, listReposRequest{cursor, limit - len(repos)})
		if err != nil {
			return nil, "", err
		}
		if repos = append(repos, page...); len(repos) == limit {
			return repos, repos[limit-1].DID, nil
		}
	}
	return repos, "", nil
}

// Export streams a repo as a CAR file, at one revision. A read fails rather
// than end an export whose records do not give the signed root.
func (n *Node) Export(ctx context.Context, did string) (io.ReadCloser, error) {
	return n.calls.export.Open(ctx, n.cluster.ShardOf(did), did)
}

func (n *Node) writeExport(v store.View, did string, s *actor.State, w io.Writer) error {
	if len(n.env.Collections) > 0 {
		return ErrPartial
	}
	return v.Export(w, did, s)
}
