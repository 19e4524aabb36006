package replica

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// sessionTicks is how long a snapshot whose stream broke can still be resumed.
	sessionTicks = 600
	// handoverTicks is how long its log is kept after it was sent whole, for the receiver to go on from.
	handoverTicks = 100
	// catchUpTicks bounds how long a receiver that is live but gets no further may prolong that.
	catchUpTicks = 6000
)

// snapshots is a Host's account of the snapshots that it sends and receives.
type snapshots struct {
	sending, receiving *rate.Limiter
	fetches            admission

	bytesIn, bytesOut, installed atomic.Int64

	mu       sync.Mutex
	sessions map[uint64]*session
}

// session is a snapshot being sent to one node. It outlives a broken stream.
type session struct {
	id    uint64
	group uint16
	node  uint64
	view  *pebble.Snapshot
	state applied

	// Guarded by snapshots.mu.
	streams   int
	needed    uint64 // the entry after which the receiver needs the log
	expiresAt int64
	catchUpBy int64 // 0 until it has been sent whole
}

// fetchRequest asks for the rest of a session, or for a new one if that has expired.
type fetchRequest struct {
	Group   uint16
	Session uint64
	After   []byte
}

func (s *snapshots) init(cfg Config) {
	burst := max(chunkBytes, cfg.SnapshotBytes/10) // A pause between runs or shards is made up.
	s.sending = rate.NewLimiter(rate.Limit(cfg.SnapshotBytes), burst)
	s.receiving = rate.NewLimiter(rate.Limit(cfg.SnapshotBytes), burst)
	s.sessions = map[uint64]*session{}
}

// ServeStream answers a peer's Transport.Stream. It does not keep what it passes to w.
func (h *Host) ServeStream(ctx context.Context, from uint64, request []byte, w io.Writer) error {
	var req fetchRequest
	if err := cbor.Unmarshal(request, &req); err != nil {
		return fmt.Errorf("replica: malformed request for a snapshot: %w", err)
	}
	return h.during(ctx, func(ctx context.Context) error {
		s, err := h.openSession(from, req)
		if err != nil {
			return err
		}
		if s.id != req.Session {
			req.After = nil
		}
		pace := pacer{host: h, limiter: h.snapshots.sending}
		err = writeDump(ctx, w, s.view, dumpHeader{Group: s.group, Session: s.id, State: s.state}, req.After, func(n int) error {
			h.snapshots.bytesOut.Add(int64(n))
			return pace.wait(ctx, n)
		})
		h.snapshots.mu.Lock()
		defer h.snapshots.mu.Unlock()
		s.streams--
		if s.expiresAt = h.now() + sessionTicks; err == nil {
			s.expiresAt, s.catchUpBy = h.now()+handoverTicks, h.now()+catchUpTicks
		}
		return err
	})
}

// during runs fn, which uses the data store, so that Close ends its context and waits for it.
func (h *Host) during(ctx context.Context, fn func(context.Context) error) error {
	if !h.workers.Enter() {
		return ErrClosed
	}
	defer h.workers.Leave()
	ctx, cancel := syncx.Within(ctx, h.ctx)
	defer cancel()
	return fn(ctx)
}

func (h *Host) openSession(node uint64, req fetchRequest) (*session, error) {
	h.snapshots.mu.Lock()
	defer h.snapshots.mu.Unlock()
	s := h.snapshots.sessions[req.Session]
	if s == nil || s.group != req.Group || s.node != node {
		view, state, err := h.viewWithState(req.Group)
		if err != nil {
			return nil, err
		}
		for _, old := range h.snapshots.sessions {
			if old.group == req.Group && old.node == node {
				old.expiresAt, old.catchUpBy = 0, 0
			}
		}
		s = &session{id: rand.Uint64() | 1, group: req.Group, node: node, view: view, state: state, needed: state.Index}
		h.snapshots.sessions[s.id] = s
	}
	s.streams++
	return s, nil
}

// viewWithState returns a replica's data if it is whole, however far behind.
func (h *Host) viewWithState(group uint16) (*pebble.Snapshot, applied, error) {
	if h.group(group) == nil {
		return nil, applied{}, ErrNoReplica
	}
	view := h.cfg.DB.NewSnapshot()
	state, err := readApplied(view, group)
	if err == nil && (state.Condition != whole || state.Index == 0) {
		err = ErrNotReady
	}
	if err != nil {
		view.Close()
		return nil, applied{}, err
	}
	return view, state, nil
}

// pins returns, for each group, the earliest entry from which a snapshot's receiver has to go on.
func (s *snapshots) pins() map[uint16]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	pins := map[uint16]uint64{}
	for _, session := range s.sessions {
		if pin, ok := pins[session.group]; !ok || session.needed < pin {
			pins[session.group] = session.needed
		}
	}
	return pins
}

// prolongHandovers keeps the log for receivers that are still storing their snapshot or
// reading the entries after it. Without it they would need another snapshot.
func (h *Host) prolongHandovers() {
	h.snapshots.mu.Lock()
	defer h.snapshots.mu.Unlock()
	for _, s := range h.snapshots.sessions {
		status, _ := h.Status(s.group)
		i := slices.IndexFunc(status.Peers, func(p Progress) bool { return p.Node == s.node && !p.CaughtUp })
		if i < 0 || s.catchUpBy == 0 {
			continue
		}
		if match := status.Peers[i].Match; match > s.needed {
			s.needed, s.catchUpBy = match, h.now()+catchUpTicks
		}
		if h.now() < s.catchUpBy && h.Live(s.node) {
			s.expiresAt = max(s.expiresAt, h.now()+handoverTicks)
		}
	}
}

// expire ends the sessions that are unused and were due before now.
func (s *snapshots) expire(now int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, session := range s.sessions {
		if session.streams == 0 && session.expiresAt < now {
			session.view.Close()
			delete(s.sessions, id)
		}
	}
}
