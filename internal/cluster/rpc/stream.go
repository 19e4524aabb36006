package rpc

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Stream is a call whose answer is a stream of bytes, of any length. It is
// routed like a [Method] until the handler's first Write; after that a failure
// goes to the reader, who never mistakes a broken stream for a finished one.
//
// Between nodes a stream is the request, then a verdict (a failure or null),
// then the bytes, and then an empty message and the final verdict.
type Stream[Req any] struct {
	c       *Endpoint
	name    string
	target  Target
	handler func(context.Context, int, Req, io.Writer) error
}

type streamRequest[Req any] struct {
	_    struct{} `cbor:",toarray"`
	Slot int
	Req  Req
}

// RegisterStream adds a stream. Call it before the node starts. Each Write is sent at
// once, so a handler that makes many small ones buffers them. The handler's
// context ends when the reader closes.
func RegisterStream[Req any](c *Endpoint, name string, target Target, handler func(ctx context.Context, shard int, req Req, w io.Writer) error) *Stream[Req] {
	s := &Stream[Req]{c, name, target, handler}
	c.HandleStream(name, s.serve)
	return s
}

// Open returns at the handler's first Write (an empty one counts) or at its
// end. The stream lasts until ctx ends or it is closed, as it must be.
func (s *Stream[Req]) Open(ctx context.Context, shard int, req Req) (io.ReadCloser, error) {
	c := s.c
	if err := c.cluster.Await(ctx); err != nil {
		return nil, err
	}
	if err := c.cluster.CheckSlot(shard, s.target); err != nil {
		return nil, err
	}
	for r := (route{slot: shard, lot: rand.Uint64()}); ; {
		body, err := s.OpenOn(ctx, r.next(c, s.target), shard, req)
		if !r.retry(c, s.target, err) {
			return body, err
		}
		if err := r.wait(ctx, c, s.name); err != nil {
			return nil, err
		}
	}
}

// run calls verdict exactly once: with nil before the first byte, or else with
// the handler's outcome. It returns the handler's outcome.
func (s *Stream[Req]) run(ctx context.Context, shard int, req Req, w io.Writer, verdict func(error)) error {
	out := &firstWrite{w: w, verdict: verdict}
	err := s.c.runHere(ctx, shard, s.target, func() error { return s.handler(ctx, shard, req, out) })
	if out.verdict != nil {
		verdict(err)
	}
	return err
}

type firstWrite struct {
	w       io.Writer
	verdict func(error)
}

func (f *firstWrite) Write(p []byte) (int, error) {
	if f.verdict != nil {
		f.verdict(nil)
		f.verdict = nil
	}
	if len(p) == 0 {
		return 0, nil
	}
	return f.w.Write(p)
}

func (s *Stream[Req]) openHere(ctx context.Context, shard int, req Req) (io.ReadCloser, error) {
	ctx, cancel := syncx.Within(ctx, s.c.ctx)
	r, w := io.Pipe()
	verdict := make(chan error, 1)
	if !s.c.busy.Go(func() {
		defer cancel()
		defer context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })()
		w.CloseWithError(s.run(ctx, shard, req, w, func(err error) { verdict <- err }))
	}) {
		cancel()
		return nil, context.Cause(s.c.ctx)
	}
	if err := <-verdict; err != nil {
		return nil, err
	}
	return localBody{r, cancel}, nil
}

type localBody struct {
	*io.PipeReader
	cancel func()
}

func (b localBody) Close() error {
	b.cancel()
	return b.PipeReader.Close()
}

func (s *Stream[Req]) serve(ctx context.Context, _ NodeID, conn *peer.Stream) error {
	var request streamRequest[Req]
	if err := Receive(conn, &request); err != nil {
		return err
	}
	err := s.run(ctx, request.Slot, request.Req, conn, func(err error) { s.c.SendVerdict(conn, err) })
	_ = conn.EndWrite()
	s.c.SendVerdict(conn, err)
	return nil
}

// OpenOn is Open for one try at one node.
func (s *Stream[Req]) OpenOn(ctx context.Context, node NodeID, shard int, req Req) (io.ReadCloser, error) {
	if node == s.c.cluster.Node() {
		return s.openHere(ctx, shard, req)
	}
	conn, err := s.c.Offer(ctx, node, s.name, streamRequest[Req]{Slot: shard, Req: req})
	if err != nil {
		return nil, err
	}
	return &remoteBody{c: s.c, conn: conn}, nil
}

// Offer opens a bulk stream with a request, and waits for the first verdict.
func (c *Endpoint) Offer(ctx context.Context, node NodeID, name string, request any) (*peer.Stream, error) {
	data, err := encoder.Marshal(request)
	if err != nil {
		return nil, err
	}
	conn, err := c.Open(ctx, node, peer.Bulk, name, data)
	if err != nil {
		return nil, err
	}
	if err := c.AwaitVerdict(conn); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

type remoteBody struct {
	c    *Endpoint
	conn *peer.Stream
	end  error
}

func (b *remoteBody) Read(p []byte) (n int, err error) {
	if b.end != nil {
		return 0, b.end
	}
	if n, b.end = b.conn.Read(p); errors.Is(b.end, io.EOF) {
		b.end = cmp.Or(b.c.AwaitVerdict(b.conn), io.EOF)
	}
	return n, b.end
}

func (b *remoteBody) Close() error { return b.conn.Close() }

// SendVerdict fails only when the other end has gone, which also ends the handler's context.
func (c *Endpoint) SendVerdict(conn *peer.Stream, err error) {
	_ = conn.Send(must(encoder.Marshal(c.pack(err))))
}

// AwaitVerdict returns the error that the other end has sent, if any.
func (c *Endpoint) AwaitVerdict(conn *peer.Stream) error {
	var f *failure
	if err := Receive(conn, &f); err != nil {
		return err
	}
	return c.unpack(f)
}

// Receive decodes the next message of a stream.
func Receive(conn *peer.Stream, v any) error {
	data, err := conn.Recv()
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	return decoder.Unmarshal(data, v)
}
