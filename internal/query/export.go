package query

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// exportBytes is what an export holds while it waits for its reader: the records
	// that were read ahead, and buffers. downloadBytes is the reader's own part.
	exportBytes   = 2 << 20
	downloadBytes = 320 << 10
	copyBytes     = 64 << 10
)

var (
	// ErrIncomplete refuses an export that would not verify.
	ErrIncomplete = errors.New("the mirror has refused the content of one of this repo's records, so only its host can export it")

	errRecalled = errors.New("an erasure needs the export's view of the store")
	errMovedOn  = errors.New("the repo has changed, and an erasure has taken the old revision away")
)

type exportRequest struct {
	DID string
	// Stranger says that the node which serves it charges a client without a password.
	Stranger bool
}

// Export streams a repo as a CAR file, at one revision. A read fails rather
// than end an export whose records do not give the signed root.
func (q *Service) Export(ctx context.Context, did string) (io.ReadCloser, error) {
	// Another node sends ahead as soon as it is asked.
	claim, shard := memory.ClaimOf(ctx), q.cluster.ShardOf(did)
	if err := q.gate.reserve(ctx, downloadBytes+rpc.MaxUnread, oneShard(shard)); err != nil {
		return nil, err
	}
	streaming, end := context.WithCancel(ctx)
	car, err := watched(ctx, q.gate, oneShard(shard), func(opening context.Context) (io.ReadCloser, error) {
		defer context.AfterFunc(opening, end)()
		return q.calls.export.Open(streaming, shard, exportRequest{did, claim.Stranger()})
	})
	if err != nil {
		end()
		claim.Add(-downloadBytes - rpc.MaxUnread)
		return nil, err
	}
	held := int64(downloadBytes + rpc.MaxUnread)
	if rpc.IsLocal(car) {
		claim.Add(-rpc.MaxUnread)
		held = downloadBytes
	}
	return chargedExport{car, sync.OnceFunc(func() { end(); claim.Add(-held) })}, nil
}

// chargedExport gives its memory back when it is closed.
type chargedExport struct {
	io.ReadCloser
	release func()
}

func (e chargedExport) Close() error {
	e.release()
	return e.ReadCloser.Close()
}

// serveExport keeps no view that has been recalled, however slow its reader. One revision
// always gives the same bytes, so it goes on in a new view if that has the same revision.
func (q *Service) serveExport(ctx context.Context, s int, req exportRequest, w io.Writer) error {
	open := memory.Clients.Open
	if req.Stranger {
		open = memory.Clients.OpenForStranger
	}
	claim := open()
	defer claim.Close()
	if err := claim.Take(ctx, exportBytes); err != nil {
		return err
	}
	var commit string
	for sent := int64(0); ; {
		n, err := copyUntil(q.views.recall.Wait(), w, sent, func(pipe io.Writer) error { return q.writeExport(ctx, s, req.DID, &commit, pipe) })
		if sent += n; !errors.Is(err, errRecalled) {
			return err
		}
	}
}

// copyUntil copies what write produces to w, after skipping some. A recall ends write at once, even while w is blocked.
func copyUntil(recall <-chan struct{}, w io.Writer, skip int64, write func(io.Writer) error) (int64, error) {
	from, to := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		to.CloseWithError(write(to))
	}()
	go func() {
		select {
		case <-recall:
			to.CloseWithError(errRecalled)
		case <-written:
		}
	}()
	defer func() { from.Close(); <-written }()
	if _, err := io.CopyN(io.Discard, from, skip); err != nil {
		return 0, err
	}
	return io.CopyBuffer(w, from, make([]byte, copyBytes))
}

// writeExport sets commit, or fails if that is set to another.
func (q *Service) writeExport(ctx context.Context, s int, did string, commit *string, w io.Writer) error {
	return q.views.Current(ctx, s, func(v store.View) error {
		header, err := v.Header()
		if err != nil {
			return err
		} else if len(header.Collections) > 0 {
			return ErrPartial
		}
		return q.readCopy(v, did, func(s *actor.State) error {
			if s.Filters != actor.Only(header.FilterChange.Filter) {
				return ErrNotFetched
			} else if s.RefusedRecords > 0 {
				return ErrIncomplete
			} else if *commit = cmp.Or(*commit, s.Commit); *commit != s.Commit {
				return errMovedOn
			}
			return v.Export(steppingWriter{q.cfg.Sched.For(ctx, sched.Read), w}, did, s)
		})
	})
}

// steppingWriter makes the work between two writes yield to the stream.
type steppingWriter struct {
	ctx context.Context
	w   io.Writer
}

func (s steppingWriter) Write(b []byte) (int, error) {
	began := time.Now()
	n, err := s.w.Write(b)
	sched.Idled(s.ctx, began)
	return n, cmp.Or(err, sched.Step(s.ctx))
}
