package firehose

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// ErrNotReader is returned by Serve on a node that is not reading the relay.
var ErrNotReader = errors.New("this node is not reading the relay")

// Request asks the reader for a shard's frames after a cursor, or for reports of its own state.
type Request struct {
	Reports bool
	Shard   int
	After   atp.Seq
	Mark    Mark
}

// report is the reader's heartbeat. Times between nodes are Unix microseconds.
type report struct {
	Status Status
	Now    int64
	Paused time.Duration // how much longer the relay wants to be left alone
}

// parcel is a batch on its way to a follower. With Through 0 it only says that the shard is behind.
type parcel struct {
	_            struct{} `cbor:",toarray"`
	Frames       []parcelFrame
	Through      atp.Seq
	Mark         Mark
	Lost, Behind bool
}

type parcelFrame struct {
	_    struct{} `cbor:",toarray"`
	Seq  atp.Seq
	At   int64
	Data []byte
}

// Serve answers a follower until ctx ends, w fails or this node stops reading.
// A follower that is slow holds up only its own shard.
func (r *Router) Serve(ctx context.Context, req Request, w io.Writer) error {
	if req.Shard < 0 || req.Shard >= r.cfg.Shards {
		return fmt.Errorf("there is no shard %d", req.Shard)
	}
	e := r.adjust()
	if e.src == nil {
		return ErrNotReader
	}
	ctx, cancel := syncx.Within(ctx, e.ctx)
	defer cancel()
	out := cbor.NewEncoder(w)
	if !req.Reports {
		return r.sendFrames(ctx, e.src, req, out)
	}
	for {
		if err := out.Encode(report{e.src.Status(), time.Now().UnixMicro(), r.pause.left()}); err != nil {
			return err
		}
		if !syncx.Sleep(ctx, r.time.report) {
			return ErrNotReader
		}
	}
}

func (r *Router) sendFrames(ctx context.Context, src *Source, req Request, out *cbor.Encoder) error {
	sub := src.Subscribe(req.Shard, req.After, req.Mark)
	defer sub.Close()
	src.served.Add(1)
	defer src.served.Add(-1)
	for first := true; ; first = false {
		wait, cancel := context.WithTimeout(ctx, r.time.report)
		b, err := sub.Next(wait)
		cancel()
		if err != nil && (ctx.Err() != nil || errors.Is(err, ErrClosed)) {
			return err
		}
		p := parcel{Frames: make([]parcelFrame, len(b.Frames)), Through: b.Through, Mark: b.Mark, Lost: b.Lost, Behind: sub.Behind()}
		for i, f := range b.Frames {
			p.Frames[i] = parcelFrame{Seq: f.Seq, At: f.At.UnixMicro(), Data: f.Data}
		}
		if err == nil || p.Behind || first {
			if err := out.Encode(&p); err != nil {
				return err
			}
		}
	}
}

// watchReader takes the reader's reports for as long as this node is a follower.
func (r *Router) watchReader() {
	for syncx.Sleep(r.ctx, r.time.retry) {
		if _, role := r.current(); role != Follower {
			continue
		}
		err := r.takeReports()
		r.mu.Lock()
		r.reader.Connected, r.reader.Error = false, "waiting for the node that reads it: "+err.Error()
		r.mu.Unlock()
	}
}

func (r *Router) takeReports() error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	silence := time.AfterFunc(r.time.unserved, cancel)
	defer silence.Stop()
	body, err := r.cfg.Open(ctx, Request{Reports: true})
	if err != nil {
		return err
	}
	defer body.Close()
	for in := cbor.NewDecoder(body); ; silence.Reset(r.time.unserved) {
		var rep report
		if err := in.Decode(&rep); err != nil {
			return err
		}
		if !r.note(rep) {
			return errAgain
		}
	}
}

// note reports whether this node is still a follower.
func (r *Router) note(rep report) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	// A node that has begun to read for itself takes no further pause, in case only the reader's address is refused.
	if r.era.src == nil {
		r.pause.extend(rep.Paused)
	}
	// An overloaded reader is dropped again and again, and more connections would not help it.
	working := rep.Status.Connected || rep.Status.Seq > r.reader.Seq
	r.reader, r.skew = rep.Status, time.Since(time.UnixMicro(rep.Now))
	if working {
		r.servedAt, r.heads = time.Now(), [2]atp.Seq{r.heads[1], rep.Status.Seq}
	}
	return r.role == Follower
}

// remote is a subscription on the reader.
type remote struct {
	router *Router
	req    Request
	ctx    context.Context
	cancel func()
	body   io.ReadCloser // nil until the first Next
	in     *cbor.Decoder

	begun    atomic.Bool
	behindAt atomic.Pointer[time.Time]
}

func newRemote(ctx context.Context, r *Router, req Request) *remote {
	m := &remote{router: r, req: req}
	m.ctx, m.cancel = context.WithCancel(ctx)
	return m
}

// Next fails for good if ctx ends.
func (m *remote) Next(ctx context.Context) (_ Batch, err error) {
	defer context.AfterFunc(ctx, m.cancel)()
	if m.body == nil {
		if m.body, err = m.router.cfg.Open(m.ctx, m.req); err != nil {
			return Batch{}, err
		}
		m.in = cbor.NewDecoder(m.body)
	}
	for {
		var p parcel
		if err := m.in.Decode(&p); err != nil {
			return Batch{}, err
		}
		now := time.Now()
		b := m.router.unpack(&p, now)
		// The reader does not know how long a batch has waited in the transport.
		if p.Behind || len(b.Frames) > 0 && now.Sub(b.Frames[0].At) > m.router.time.progress {
			m.behindAt.Store(&now)
		}
		if m.begun.Store(true); b.Through != 0 {
			return b, nil
		}
	}
}

// unpack puts a parcel's times on this node's clock.
func (r *Router) unpack(p *parcel, now time.Time) Batch {
	r.mu.Lock()
	readerNow := now.Add(-r.skew)
	r.mu.Unlock()
	b := Batch{Frames: make([]Frame, len(p.Frames)), Through: p.Through, Mark: p.Mark, Lost: p.Lost}
	for i, f := range p.Frames {
		b.Frames[i] = Frame{f.Seq, f.Data, now.Add(min(time.UnixMicro(f.At).Sub(readerNow), 0))}
	}
	return b
}

func (m *remote) Behind() bool {
	at := m.behindAt.Load()
	return !m.begun.Load() || at != nil && time.Since(*at) < m.router.time.progress
}

func (m *remote) Close() {
	if m.cancel(); m.body != nil {
		_ = m.body.Close()
	}
}
