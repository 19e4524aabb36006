package engine

import (
	"context"
	"io"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/shard"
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
func (n *Node) Export(ctx context.Context, did string) (io.ReadCloser, error) {
	if len(n.env.Collections) > 0 {
		return nil, ErrPartial
	}
	car, err := n.calls.export.Open(ctx, n.cluster.ShardOf(did), did)
	if err == nil {
		memory.ClaimOf(ctx).Add(downloadBytes)
	}
	return car, err
}

func (n *Node) serveExport(ctx context.Context, s int, did string, w io.Writer) error {
	claim := memory.Clients.Open()
	defer claim.Close()
	if err := claim.Take(ctx, exportBytes); err != nil {
		return err
	}
	return n.current(ctx, s, func(v store.View) error {
		return n.readCopy(v, did, func(s *actor.State) error {
			out := &pacedWriter{ctx: ctx, pacer: n.env.Pacer, w: w, release: func() {}}
			defer func() { out.release() }()
			return v.Export(out, did, s)
		})
	})
}

// pacedWriter makes the work between two writes yield to the stream, as a query does.
type pacedWriter struct {
	ctx     context.Context
	pacer   *shard.Pacer
	w       io.Writer
	release func()
}

func (p *pacedWriter) Write(b []byte) (int, error) {
	p.release()
	n, err := p.w.Write(b)
	if err != nil {
		return n, err
	}
	release, err := p.pacer.Query(p.ctx)
	if err == nil {
		p.release = release
	}
	return n, err
}
