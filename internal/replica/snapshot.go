package replica

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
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
	// handoverTicks is how long it can still be resumed after it was sent whole.
	handoverTicks = 100
)

// snapshots is a Host's account of the snapshots that it sends and receives.
type snapshots struct {
	sending, receiving *rate.Limiter
	fetches            admission

	bytesIn, bytesOut, installed atomic.Int64

	mu       sync.Mutex
	sessions map[uint64]*session
	needs    map[needer]pin
}

// session is a snapshot being sent to one node. It outlives a broken stream.
type session struct {
	id    uint64
	group uint16
	node  uint64
	view  *pebble.Snapshot
	state applied
	ended atomic.Bool // its view is damaged, so it is neither continued nor resumed

	// Guarded by snapshots.mu.
	streams   int
	expiresAt int64
}

// fetchRequest asks for the rest of a session, or for a new one if that has expired.
type fetchRequest struct {
	Group   uint16
	Session uint64
	After   []byte
	// Unled takes the source's copy however far behind, since the group has no leader.
	Unled bool `cbor:",omitempty"`
	// Bodies, from version 8 on, asks for those in place of a snapshot.
	Bodies []bodyRequest `cbor:",omitempty"`
}

func (s *snapshots) init(cfg Config) {
	burst := max(chunkBytes, cfg.SnapshotBytes/10) // A pause between runs or shards is made up.
	s.sending = rate.NewLimiter(rate.Limit(cfg.SnapshotBytes), burst)
	s.receiving = rate.NewLimiter(rate.Limit(cfg.SnapshotBytes), burst)
	s.sessions, s.needs = map[uint64]*session{}, map[needer]pin{}
}

// ServeStream answers a peer's Transport.Stream. It does not keep what it passes to w.
func (h *Host) ServeStream(ctx context.Context, from uint64, request []byte, w io.Writer) error {
	var req fetchRequest
	if err := cbor.Unmarshal(request, &req); err != nil {
		return fmt.Errorf("replica: malformed request for a snapshot: %w", err)
	}
	return h.during(ctx, func(ctx context.Context) error {
		if len(req.Bodies) > 0 {
			return h.serveBodies(req.Bodies, w)
		} else if err := h.catchUpToSend(ctx, req); err != nil {
			return err
		}
		s, err := h.openSession(from, req)
		if err != nil {
			return err
		}
		if s.id != req.Session {
			req.After = nil
		}
		pace := sendRate{host: h, limiter: h.snapshots.sending}.waiter(ctx)
		rows := h.sessionRows(ctx, s, req.After).paced(ctx, func(n int) error {
			h.snapshots.bytesOut.Add(int64(n))
			return pace(n)
		})
		err = writeDump(w, dumpHeader{Group: s.group, Session: s.id, State: s.state}, rows)
		h.snapshots.mu.Lock()
		defer h.snapshots.mu.Unlock()
		s.streams--
		if s.expiresAt = h.now() + sessionTicks; err == nil {
			s.expiresAt = h.now() + handoverTicks
		}
		return err
	})
}

// catchUpToSend keeps a follower from beginning a snapshot so old that the leader's log no longer follows it.
func (h *Host) catchUpToSend(ctx context.Context, req fetchRequest) error {
	h.snapshots.mu.Lock()
	_, begun := h.snapshots.sessions[req.Session]
	h.snapshots.mu.Unlock()
	if begun || req.Unled || h.Leader(req.Group) == h.id {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*silentTicks*h.cfg.Tick)
	defer cancel()
	return h.Confirm(ctx, req.Group)
}

// sessionRows ends the session if its rows cannot be read: another try would fail at the same place.
func (h *Host) sessionRows(ctx context.Context, s *session, after []byte) Rows {
	return func(write func([]byte) error) error {
		var unsent error
		err := rowsAfter(ctx, s.view, s.group, after)(func(batch []byte) error {
			if unsent = ErrNotReady; !s.ended.Load() {
				unsent = write(batch)
			}
			return unsent
		})
		if err != nil && unsent == nil && ctx.Err() == nil {
			s.ended.Store(true)
			if h.cfg.OnUnreadable != nil && s.group != MetaGroup {
				h.cfg.OnUnreadable(s.group, err)
			}
		}
		return err
	}
}

// end gives up the snapshots of a group that this node is sending.
func (s *snapshots) end(group uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, session := range s.sessions {
		if session.group == group {
			session.ended.Store(true)
		}
	}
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
	if s == nil || s.group != req.Group || s.node != node || s.ended.Load() {
		view, state, err := h.viewWithState(req.Group)
		if err != nil {
			return nil, err
		}
		for _, old := range h.snapshots.sessions {
			if old.group == req.Group && old.node == node {
				old.expiresAt = 0
			}
		}
		s = &session{id: rand.Uint64() | 1, group: req.Group, node: node, view: view, state: state}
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

// expire ends the pins and the unused sessions that were due before now.
func (s *snapshots) expire(now int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.needs, func(_ needer, p pin) bool { return p.expiresAt < now })
	for id, session := range s.sessions {
		if session.streams == 0 && (session.expiresAt < now || session.ended.Load()) {
			session.view.Close()
			delete(s.sessions, id)
		}
	}
}
