package query

import (
	"context"
	"io"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// exportBytes is what an export holds while it waits for its reader: the records
	// that were read ahead, and buffers. downloadBytes is the reader's own part.
	exportBytes   = 2 << 20
	downloadBytes = 320 << 10
)

// Export streams a repo as a CAR file, at one revision. A read fails rather
// than end an export whose records do not give the signed root.
func (q *Service) Export(ctx context.Context, did string) (io.ReadCloser, error) {
	car, err := q.calls.export.Open(ctx, q.cluster.ShardOf(did), did)
	if err == nil {
		memory.ClaimOf(ctx).Add(downloadBytes)
	}
	return car, err
}

func (q *Service) serveExport(ctx context.Context, s int, did string, w io.Writer) error {
	claim := memory.Clients.Open()
	defer claim.Close()
	if err := claim.Take(ctx, exportBytes); err != nil {
		return err
	}
	return q.views.Current(ctx, s, func(v store.View) error {
		header, err := v.Header()
		if err != nil {
			return err
		} else if len(header.Collections) > 0 {
			return ErrPartial
		}
		return q.readCopy(v, did, func(s *actor.State) error {
			if s.Filters != actor.Only(header.Fitting.Filter) {
				return ErrNotFetched
			}
			out := &pacedWriter{ctx: ctx, admit: q.cfg.Admit, w: w, release: func() {}}
			defer func() { out.release() }()
			return v.Export(out, did, s)
		})
	})
}

// pacedWriter makes the work between two writes yield to the stream, as a query does.
type pacedWriter struct {
	ctx     context.Context
	admit   func(context.Context) (release func(), err error)
	w       io.Writer
	release func()
}

func (p *pacedWriter) Write(b []byte) (int, error) {
	p.release()
	n, err := p.w.Write(b)
	if err != nil {
		return n, err
	}
	release, err := p.admit(p.ctx)
	if err == nil {
		p.release = release
	}
	return n, err
}
