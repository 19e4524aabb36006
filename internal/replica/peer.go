package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// queueBytes bounds what waits for one peer on one lane. Raft sends again what is dropped.
	queueBytes = 512 << 20
	// batchBytes is where a batch is cut, if it has a message at all.
	batchBytes = 1 << 20
	// pingTicks is how long a peer is pinged after a group last wrote to it.
	pingTicks = 100
	// AwayTicks is the silence after which a node counts as away: longer than most restarts and hiccups.
	AwayTicks = 100
)

// peer is another node: how it is doing, and the messages that wait for it.
type peer struct {
	host *Host
	id   uint64

	heardAt  atomic.Int64  // the tick of its last control batch, or of our first interest in it
	usedAt   atomic.Int64  // the tick at which a group last had business with it
	boot     atomic.Uint64 // 0 until it is heard
	deaf     atomic.Int64  // how many ticks it had not heard us for, when it last spoke
	refusing atomic.Bool   // its machine turned our last connection away, so its process has ended
	away     atomic.Bool   // as of the last tick
	flags    atomic.Uint64
	digest   atomic.Uint64 // of its pins

	// These belong to tick.
	lastSilence int64
	silentSince time.Time

	lanes  [NumLanes]outbox
	pulls  pulls
	probes probes
	timer  linkTimer
}

type outbox struct {
	wake syncx.Signal

	mu       sync.Mutex
	messages []message
	bytes    int
}

// peer returns a node's entry, and starts watching the node if it is new.
func (h *Host) peer(id uint64) *peer {
	if p, ok := h.peers.Load(id); ok {
		return p.(*peer)
	}
	p := &peer{host: h, id: id, silentSince: time.Now()}
	p.heardAt.Store(h.now())
	p.usedAt.Store(h.now())
	for lane := range p.lanes {
		p.lanes[lane].wake = syncx.NewSignal()
	}
	if known, loaded := h.peers.LoadOrStore(id, p); loaded {
		return known.(*peer)
	}
	if h.cfg.Transport != nil {
		for lane := range NumLanes {
			h.workers.Go(func() { p.run(lane) })
		}
	}
	return p
}

// silence is how many ticks ago the two nodes last both heard each other. A node that refuses
// connections is not waited for.
func (p *peer) silence() int64 {
	silence := max(p.host.now()-p.heardAt.Load(), p.deaf.Load())
	if p.refusing.Load() {
		return max(silence, silentTicks)
	}
	return silence
}

// noteRefusal starts the elections that a node's end calls for, without waiting for a tick.
func (p *peer) noteRefusal(refused bool) {
	if p.refusing.Swap(refused) || !refused {
		return
	}
	for _, g := range p.host.allGroups() {
		g.call(g.heedRefusal)
	}
}

// Ping has a node contacted at once. Call it when a connection from that node has broken.
func (h *Host) Ping(node uint64) {
	if p, known := h.peers.Load(node); known {
		p.(*peer).lanes[LaneControl].wake.Raise()
	}
}

func (p *peer) live() bool { return p.boot.Load() != 0 && p.silence() < silentTicks }

// Live reports whether a node, which may be this one, is in reach.
func (h *Host) Live(node uint64) bool { return node == h.id || h.peer(node).live() }

// Away reports whether a node that shares a group with this one has been out of reach for AwayTicks.
func (h *Host) Away(node uint64) bool {
	return node != h.id && h.peer(node).away.Load() && !h.Live(node)
}

// noteSilence runs at each tick. Ticks stretch on a busy node, so an absence is timed by the clock.
func (p *peer) noteSilence(ticks int64) {
	h := p.host
	if ticks <= p.lastSilence && ticks < silentTicks {
		p.silentSince = time.Now()
	}
	p.lastSilence = ticks
	if away := ticks >= silentTicks && time.Since(p.silentSince) >= AwayTicks*h.cfg.Tick; p.away.Swap(away) != away {
		h.awayChanged.Fire()
	}
}

// AwayChanged returns a channel that is closed when a node next goes away or comes back.
func (h *Host) AwayChanged() <-chan struct{} { return h.awayChanged.Wait() }

// send queues a message of a group for the node in its To field.
func (h *Host) send(group uint16, m *pb.Message) {
	p := h.peer(m.GetTo())
	p.use()
	if m.GetType() != pb.MsgApp {
		p.lanes[LaneControl].put(message{group, m})
		return
	}
	p.lanes[LaneEntries].put(message{group, m})
	p.sendMark(nil)
}

func (box *outbox) put(m message) {
	box.mu.Lock()
	if box.bytes < queueBytes {
		box.messages = append(box.messages, m)
		box.bytes += m.size()
	}
	box.mu.Unlock()
	box.wake.Raise()
}

// keepInTouch has nodes pinged for a while.
func (h *Host) keepInTouch(nodes []uint64) {
	for _, node := range nodes {
		if node != h.id {
			h.peer(node).use()
		}
	}
}

func (p *peer) use() {
	if now := p.host.now(); p.usedAt.Load() != now {
		p.usedAt.Store(now)
	}
}

// take removes the next batch's messages, and reports whether others remain.
func (box *outbox) take() (messages []message, more bool) {
	box.mu.Lock()
	defer box.mu.Unlock()
	n, size := 0, 0
	for ; n < len(box.messages) && size < batchBytes; n++ {
		size += box.messages[n].size()
	}
	messages, box.messages = box.messages[:n:n], box.messages[n:]
	box.bytes -= size
	return messages, len(box.messages) > 0
}

// mayWait reports whether the next batch is small, and has nothing that a read waits for.
func (box *outbox) mayWait() bool {
	box.mu.Lock()
	defer box.mu.Unlock()
	return 0 < box.bytes && box.bytes < batchBytes/4 && !slices.ContainsFunc(box.messages, func(m message) bool { return m.GetType() == msgTerms })
}

func (box *outbox) discard() {
	box.mu.Lock()
	defer box.mu.Unlock()
	box.messages, box.bytes = nil, 0
}

// run sends one lane's batches. On the control lane, a wake-up with nothing queued is a ping.
func (p *peer) run(lane Lane) {
	h, box := p.host, &p.lanes[lane]
	// While many groups speak at the same moments, the first message waits for the others.
	var crowd syncx.Crowd
	var sentAt time.Time
	for {
		select {
		case <-box.wake:
		case <-h.ctx.Done():
			return
		}
		if crowd.Expected() && box.mayWait() && (lane != LaneControl || !p.probes.wanted.Load()) {
			time.Sleep(h.pause())
			box.wake.Lower()
		}
		messages, more := box.take()
		if len(messages) > 0 {
			crowd.Note(len(messages) > 2 || time.Since(sentAt) < h.pause())
			sentAt = time.Now()
		}
		if lane == LaneControl {
			messages = p.withProbe(messages)
		} else if len(messages) == 0 {
			continue
		}
		batch := encodeBatch(p.envelope(lane), messages)
		if h.roster.outdated.Load() {
			return
		}
		clear(messages)
		err := h.cfg.Transport.Send(h.ctx, p.id, lane, batch)
		if lane == LaneControl {
			p.noteRefusal(errors.Is(err, syscall.ECONNREFUSED) && p.boot.Load() != 0)
		}
		switch {
		case err != nil:
			syncx.Sleep(h.ctx, h.cfg.Tick/2)
			box.discard()
		case more:
			box.wake.Raise()
		}
	}
}

func (p *peer) envelope(lane Lane) envelope {
	h := p.host
	pins := h.roster.current.Load()
	e := envelope{
		to: p.id, lane: lane, boot: h.boot, silence: uint64(max(0, h.now()-p.heardAt.Load())), flags: h.flags.Load(),
		rank: pins.of[h.id].Rank, yours: pins.of[p.id], digest: pins.digest,
	}
	if p.digest.Load() != pins.digest {
		e.pins = pins.encoded
	}
	if lane == LaneControl {
		e.timing = p.timer.timing(h)
	}
	return e
}

// Receive takes a batch that a peer sent, and keeps it. It never blocks.
func (h *Host) Receive(from uint64, batch []byte) error {
	e, messages, err := decodeBatch(from, batch)
	if err != nil {
		return err
	}
	// A batch for another id is for the node that had this address before.
	if e.to != h.id || from == h.id || !h.running() {
		return nil
	}
	h.learn(from, e)
	var claimFailed, rival bool
	defer func() {
		if claimFailed {
			h.giveUpClaim(rival)
		}
	}()
	h.roster.mu.RLock()
	defer h.roster.mu.RUnlock()
	p := h.peer(from)
	if h.roster.outdated.Load() || h.Incarnation(from) != (Incarnation{e.rank, e.boot}) {
		p.lanes[LaneControl].wake.Raise() // A ping tells the sender which of its runs is pinned.
		return nil
	}
	p.digest.Store(e.digest)
	if e.lane == LaneControl && p.timer.take(e, h) {
		p.heardAt.Store(h.now())
		p.deaf.Store(int64(e.silence))
		changed := p.flags.Swap(e.flags) != e.flags
		if p.boot.Swap(e.boot) != e.boot {
			changed = true
			p.use()
			p.lanes[LaneControl].wake.Raise()
		}
		if changed {
			h.alarm.Store(true)
		}
	}
	for _, m := range messages {
		if m.GetType() == msgProbe {
			h.answerProbe(m.Message)
		} else if m.GetType() == msgTerms {
			p.noteTerms(m.Message)
		} else if m.GetType() == msgMark {
			p.timer.noteMark(m.GetIndex())
		} else if m.GetType() == msgIntroduce {
			h.judge(m.Message, Incarnation{e.rank, e.boot})
		} else if m.GetType() == msgVerdict {
			failed, forked := h.hearVerdict(m.Message, Incarnation{e.rank, e.boot})
			claimFailed, rival = claimFailed || failed, rival || forked
		} else if m.GetType() == msgNeed {
			h.snapshots.noteNeed(needer{m.group, from}, m.GetIndex(), h.now())
		} else if g := h.group(m.group); g != nil {
			g.post(m.Message)
		} else if err := h.receiveForAbsent(m); err != nil {
			return fmt.Errorf("replica: group %d: %w", m.group, err)
		}
	}
	return nil
}
