package replica

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Bodies are pulled in rounds: one stream for all that any group wants from a peer. Its answer has a frame for each
// piece, which is empty if the piece cannot be read.
const (
	roundBytes = 8 << 20
	// maxSyncing bounds the pieces from one peer that are written and not yet durable.
	maxSyncing = 32
)

// bodyRequest asks a leader for the values to which some rows refer. They lie side by side.
type bodyRequest struct {
	_     struct{} `cbor:",toarray"`
	Group uint16
	Term  uint64
	Index uint64 // of their entry, or 0 if they were announced
	Rows  []byte
}

// pulls is what waits to be pulled from one peer.
type pulls struct {
	start sync.Once
	wake  syncx.Signal

	mu     sync.Mutex
	pieces []*piece
}

func (p *peer) pull(wanted *piece) {
	q := &p.pulls
	q.start.Do(func() {
		q.wake = syncx.NewSignal()
		p.host.workers.Go(p.pullRounds)
	})
	p.host.pulling.Add(int64(wanted.theirs.Len))
	q.mu.Lock()
	q.pieces = append(q.pieces, wanted)
	q.mu.Unlock()
	q.wake.Raise()
}

func (q *pulls) nextRound() (round []*piece) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for size := 0; len(q.pieces) > 0 && size < roundBytes; q.pieces = q.pieces[1:] {
		round, size, q.pieces[0] = append(round, q.pieces[0]), size+int(q.pieces[0].theirs.Len), nil
	}
	return round
}

func (p *peer) pullRounds() {
	h, syncing := p.host, make(chan struct{}, maxSyncing)
	var frames frameReader
	for {
		select {
		case <-p.pulls.wake:
		case <-h.ctx.Done():
			return
		}
		for round := p.pulls.nextRound(); len(round) > 0; round = p.pulls.nextRound() {
			for _, lost := range p.pullRound(round, &frames, syncing) {
				p.handOver(lost, nil)
			}
		}
	}
}

// pullRound returns the pieces that it has not come to.
func (p *peer) pullRound(round []*piece, frames *frameReader, syncing chan struct{}) (rest []*piece) {
	h := p.host
	var req fetchRequest
	for _, wanted := range round {
		req.Bodies = append(req.Bodies, wanted.bodyRequest)
	}
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	fed := h.watch(ctx, cancel, p.id)
	stream, err := h.cfg.Transport.Stream(ctx, p.id, encode(req))
	if err != nil {
		return round
	}
	defer stream.Close()
	frames.r, frames.sum = stream, 0
	for i, wanted := range round {
		g := wanted.group
		values, err := frames.frame()
		if err != nil {
			return round[i:]
		}
		into, sound := wanted.check(values)
		if !sound || g.ctx.Err() != nil || g.brimming(h.flags.Load()) {
			p.handOver(wanted, nil)
			continue
		}
		pins := new(bulk.Pins)
		file, offset, err := h.files.Append(into, values, pins)
		must(err)
		own := &ownPiece{file, offset, g.keep(pins)}
		syncing <- struct{}{}
		h.workers.Go(func() {
			must(h.files.Sync(g.id))
			afterBodies.Hit()
			p.handOver(wanted, own)
			<-syncing
		})
		if fed(); h.ctx.Err() != nil {
			return nil
		}
	}
	return nil
}

func (p *peer) handOver(pulled *piece, own *ownPiece) {
	p.host.pulling.Add(-int64(pulled.theirs.Len))
	pulled.group.call(func() { pulled.group.arrived(pulled, p.id, own) })
}

var spareFrames = sync.Pool{New: func() any { return new(frameWriter) }}

func (h *Host) serveBodies(requests []bodyRequest, w io.Writer) error {
	frames := spareFrames.Get().(*frameWriter)
	defer spareFrames.Put(frames)
	frames.w, frames.sum = w, 0
	defer func() { frames.w = nil }()
	for _, req := range requests {
		if err := frames.build(func(b []byte) []byte { return h.appendBodies(b, req) }); err != nil {
			return err
		}
	}
	return nil
}

// appendBodies appends nothing if it cannot read them all.
func (h *Host) appendBodies(dst []byte, req bodyRequest) []byte {
	g := h.group(req.Group)
	// An earlier run's refs may name bytes that a power cut has taken, which would pass for damage.
	if g == nil || g.status.Load().Leader != h.id || g.status.Load().Term != req.Term || checkBatch(req.Group, req.Rows) != nil {
		return dst
	}
	var span bulk.Ref
	for row := range refRows(req.Rows) {
		if span.Len == 0 {
			span = row.Ref
		} else if span.Len += row.Len; span.Len > MaxEntryBytes {
			return dst
		}
	}
	out := slices.Grow(dst, int(span.Len))[:len(dst)+int(span.Len)]
	if h.files.ReadAt(span.File, span.Offset, out[len(dst):]) == nil {
		if _, sound := req.check(out[len(dst):]); sound {
			return out
		}
	}
	must(g.checkBodies(req.Index))
	return dst
}

// check reports whether values are those that were asked for, and where they belong.
func (req bodyRequest) check(values []byte) (s bulk.Stream, sound bool) {
	for row := range refRows(req.Rows) {
		if len(values) < int(row.Len) || !row.Holds(row.key, values[:row.Len]) {
			return s, false
		}
		s, sound = bulk.StreamOf(row.key)
		values = values[row.Len:]
	}
	return s, sound && len(values) == 0
}
