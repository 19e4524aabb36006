package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/store"
)

// Reasons why a repo's data is not served.
var (
	ErrUnknownRepo = errors.New("the mirror does not know this repo")
	ErrInactive    = errors.New("the account is not active")
	ErrNotLoaded   = errors.New("the mirror has no verified copy of this repo yet")
	ErrPartial     = errors.New("the mirror keeps only some collections, so it has no exports")
	ErrNotKept     = errors.New("the mirror does not keep this collection")
	ErrNotFetched  = errors.New("the mirror has begun to keep more collections, and has yet to fetch this repo's records of them")
)

// Inactive returns the ErrInactive of an account that has this status.
func Inactive(status string) error { return fmt.Errorf("%w: %w", ErrInactive, rpc.Detail(status)) }

// InactiveStatus returns the account's status, if err is an ErrInactive.
func InactiveStatus(err error) (status string, ok bool) {
	detail, ok := errors.AsType[rpc.Detail](err)
	return string(detail), ok && errors.Is(err, ErrInactive)
}

const (
	// maxPageBytes roughly bounds a page of a log.
	maxPageBytes = 16 << 20
	// usualPage is the size of a page for which no limit is given.
	usualPage = 100
	// usualRecordBytes is more than most records take.
	usualRecordBytes = 1 << 10
	// batchBytes is how much of large records a listing's page, or a batch of EachRecord, holds.
	batchBytes = 4 << 20
	// batchRecords is the most records that room is reserved for before their size is known.
	batchRecords = 1000
)

// mirrorReads read the repos themselves.
type mirrorReads struct {
	record        sizedMethod[RecordRef, atp.Entry]
	records       sizedMethod[[]RecordRef, []atp.Entry]
	listRecords   sizedMethod[listRecordsRequest, []atp.Entry]
	describe      sizedMethod[string, Description]
	listRepos     *rpc.Method[listReposRequest, []RepoInfo]
	byCollection  *rpc.Method[byCollectionRequest, byCollectionAnswer]
	export        *rpc.Stream[exportRequest]
	censuses      *censuses
	recentRecords recentRecords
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

func (q *Service) registerMirrorReads() mirrorReads {
	records := onRecords(q, "repo.records", costly, func(refs []RecordRef) int { return len(refs) }, q.readRecords)
	records.marks = q // It has no error for a repo that is not loaded.
	return mirrorReads{
		record: onRecords(q, "repo.record", slight, func(RecordRef) int { return 1 }, func(v store.View, ref RecordRef, room *room) (atp.Entry, error) {
			e, err := q.readServedRecord(v, ref, readStored, keptCheck(v))
			return e, cmp.Or(err, room.use(len(e.Record)))
		}),
		records:     records,
		listRecords: onRecords(q, "repo.listRecords", costly, func(r listRecordsRequest) int { return min(r.Limit, batchRecords) }, q.listRecords),
		describe:    onRecords(q, "repo.describe", costly, func(string) int { return 16 }, q.readDescription),
		listRepos: OnReplica(q.views, "repo.list", func(v store.View, r listReposRequest) (repos []RepoInfo, err error) {
			err = v.States(r.After, func(did string, s *actor.State) bool {
				if s.Loaded() {
					repos = append(repos, describeRepo(did, s))
				}
				return len(repos) < r.Limit
			})
			return repos, cmp.Or(q.lost(int(v.Shard)), err)
		}),
		byCollection:  OnReplica(q.views, "repo.byCollection", q.findByCollection),
		export:        rpc.RegisterStream(q.cluster.Calls(), "repo.export", rpc.AnyReplica, q.serveExport),
		censuses:      new(censuses),
		recentRecords: newRecentRecords(),
	}
}

// onRecords registers a linearizable read of about count records.
func onRecords[Req, Resp any](q *Service, name string, e effort, count func(Req) int, fn func(store.View, Req, *room) (Resp, error)) sizedMethod[Req, Resp] {
	usual := func(req Req) int { return (4 + count(req)) * usualRecordBytes }
	return registerSized(q, name, e, usual, fn)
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
		return s, Inactive(s.Status)
	case !s.Loaded():
		return s, ErrNotLoaded
	case s.Damaged:
		return s, scrub.ErrRepairing
	case returning(&s):
		return s, errReturning
	}
	return s, nil
}

// readCopy runs a read of the records of a repo that is served.
func (q *Service) readCopy(v store.View, did string, read func(*actor.State) error) error {
	s, err := served(v, did)
	if err != nil {
		return q.unlessLost(int(v.Shard), err)
	}
	return q.scrub.ReadCopy(int(v.Shard), did, func() error { return read(&s) })
}

func known(s *actor.State) bool { return s.Known || s.Rev != 0 || s.Hidden || s.Status == actor.Erased }

// absent reports whether err only says that there is nothing to show.
func absent(err error) bool {
	return errors.Is(err, ErrUnknownRepo) || errors.Is(err, ErrInactive) || errors.Is(err, ErrNotLoaded)
}

func (q *Service) readServedRecord(v store.View, ref RecordRef, read func(store.View, *actor.State, string) (atp.Entry, error), checkKept func(collection string) error) (e atp.Entry, err error) {
	err = q.readCopy(v, ref.DID, func(s *actor.State) (err error) {
		e, err = read(v, s, ref.Path)
		return err
	})
	if err == nil && e.Record == nil && !e.CID.IsZero() {
		err = ErrNotFetched
	}
	if err != nil || e.Record == nil || !atp.ValidPath(ref.Path) {
		collection, _ := atp.SplitPath(ref.Path)
		return atp.Entry{}, cmp.Or(checkKept(collection), err)
	}
	return e, nil
}

func (q *Service) readRecords(v store.View, refs []RecordRef, room *room) ([]atp.Entry, error) {
	checkKept := keptCheck(v)
	return mapErr(refs, func(ref RecordRef) (e atp.Entry, err error) {
		if ref.Path == "" {
			return e, nil
		}
		if e, err = q.readServedRecord(v, ref, q.calls.recentRecords.read, checkKept); absent(err) || err == nil && e.Record == nil {
			return atp.Entry{}, nil
		}
		return e, cmp.Or(err, room.use(len(e.Record)))
	})
}

// Record returns the zero entry only if the account is served and lacks the
// record, at one and the same moment.
func (q *Service) Record(ctx context.Context, ref RecordRef) (atp.Entry, error) {
	return q.calls.record.Call(ctx, q.cluster.ShardOf(ref.DID), ref)
}

// Records returns an entry for each reference: the zero one where the record
// does not exist or is hidden.
func (q *Service) Records(ctx context.Context, refs []RecordRef) ([]atp.Entry, error) {
	return q.recordsWithin(ctx, refs, anyRoom)
}

func (q *Service) recordsWithin(ctx context.Context, refs []RecordRef, most int) ([]atp.Entry, error) {
	callEach := func(ctx context.Context, reqs map[int][]RecordRef) (map[int][]atp.Entry, error) {
		return q.calls.records.callWithin(ctx, reqs, most)
	}
	return gather(ctx, q, callEach, refs, func(r RecordRef) string { return r.DID }, same)
}

// EachRecord yields what Records would return, but reads a few megabytes at a time, however
// large the records are. So one repo's may be of different revisions. It ends after an error.
func (r *Reader) EachRecord(ctx context.Context, refs []RecordRef) iter.Seq2[atp.Entry, error] {
	return func(yield func(atp.Entry, error) bool) {
		for rest, count := refs, batchRecords; len(rest) > 0; {
			count = min(count, len(rest))
			entries, err := r.q.recordsWithin(ctx, rest[:count], batchBytes)
			if errors.Is(err, memory.ErrTooLarge) && count > 1 {
				count = max(count/4, 1)
				continue
			} else if err != nil {
				yield(atp.Entry{}, err)
				return
			}
			size := 0
			for _, e := range entries {
				if size += len(e.Record); !yield(e, nil) {
					return
				}
			}
			if rest = rest[count:]; size < batchBytes/4 {
				count = min(2*count, batchRecords)
			}
		}
	}
}

// listRecords ends a page early only if its records are unusually large.
func (q *Service) listRecords(v store.View, r listRecordsRequest, room *room) (entries []atp.Entry, err error) {
	err = q.eachListed(v, r, keptCheck(v), func(e atp.Entry) (bool, error) {
		entries = append(entries, e)
		err := room.use(len(e.Record))
		return len(entries) != r.Limit && room.used <= batchBytes+len(entries)*4*usualRecordBytes, err
	})
	return entries, err
}

// eachListed shows fn a served repo's records of one collection, whatever the Limit.
func (q *Service) eachListed(v store.View, r listRecordsRequest, checkKept func(collection string) error, fn func(atp.Entry) (goOn bool, _ error)) error {
	if err := checkKept(r.Collection); err != nil {
		return err
	}
	lo, hi := r.Collection+"/", r.Collection+"0" // '0' follows '/'
	if r.After != "" && r.Reverse {
		hi = lo + r.After
	} else if r.After != "" {
		lo += r.After + "\x00"
	}
	return q.readCopy(v, r.DID, func(s *actor.State) error {
		for e, err := range v.Records(s.Copy, lo, hi, r.Reverse) {
			if err != nil {
				return err
			} else if !atp.ValidPath(e.Path) {
				continue
			} else if e.Record == nil {
				return ErrNotFetched
			} else if goOn, err := fn(e); err != nil || !goOn {
				return err
			}
		}
		return nil
	})
}

// ListRecords returns a collection's records after a record key, in ascending
// order of keys unless reverse is set. Only an empty page is the end.
func (q *Service) ListRecords(ctx context.Context, did, collection, afterRKey string, limit int, reverse bool) ([]atp.Entry, error) {
	return q.calls.listRecords.Call(ctx, q.cluster.ShardOf(did), listRecordsRequest{did, collection, afterRKey, pageSize(limit), reverse})
}

func pageSize(limit int) int { return cmp.Or(max(limit, 0), usualPage) }

// ListRepos returns the loaded repos after a cursor, hidden ones included, and
// the next cursor, which is "" at the end.
func (q *Service) ListRepos(ctx context.Context, cursor string, limit int) (repos []RepoInfo, next string, err error) {
	s, err := q.shardOfCursor(cursor)
	if err != nil {
		return nil, "", err
	}
	q.noteGaps(ctx)
	defer q.noteLosses(ctx, q.allShards)
	for limit = pageSize(limit); s < q.cluster.Shards(); s, cursor = s+1, "" {
		page, err := readShard(ctx, q.gate, q.calls.listRepos, s, listReposRequest{cursor, limit - len(repos)})
		if err != nil {
			return nil, "", err
		}
		if repos = append(repos, page...); len(repos) == limit {
			return repos, repos[limit-1].DID, nil
		}
	}
	return repos, "", nil
}
