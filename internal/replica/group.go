package replica

import (
	"context"
	"io"
	"log"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Raft's own log lines are many and name no group. Its panics still carry their text.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// group is one local replica.
type group struct {
	host    *Host
	id      uint16
	log     *raftlog.Group
	logger  *slog.Logger
	changed *syncx.Broadcast
	applier applier
	found   struct{ commit, last uint64 } // in the log, when the replica was added

	ctx     context.Context // ends when the replica is dropped or the Host closes
	cancel  context.CancelFunc
	stopped chan struct{}
	wake    syncx.Signal

	// For other goroutines to read.
	idle       atomic.Bool // nothing needs timing, so most ticks can pass it by
	status     atomic.Pointer[published]
	handedOut  atomic.Pointer[Lead]
	appliedTo  atomic.Uint64 // as far as Raft has been told
	replicated atomic.Uint64 // the last entry that every replica has
	term       atomic.Uint64 // 0 while hearing. It and committed are stored before any message reveals them
	committed  atomic.Uint64
	strained   atomic.Bool          // another replica asks backfill to yield
	need       atomic.Pointer[need] // set from the start of a snapshot until the replica has caught up

	damagedEntry atomic.Pointer[damagedEntry] // the latest that a follower has asked for

	flushed uint64 // the last entry that is on disk in the data store; it belongs to tidy

	viewMu sync.RWMutex
	ready  bool // written by the group's goroutine only

	mu      sync.Mutex
	mailbox mailbox

	// The rest belongs to the group's goroutine.
	node          *raft.RawNode
	hard          raftlog.HardState
	written       raftlog.HardState // the last hard state given to the log
	writes        uint64            // given to the log so far
	writing       int               // writes that the log has not finished
	lastWrite     *pb.Message       // the newest of those
	last          raftlog.Position  // the end of the log, written or not
	role          raft.StateType
	leader        uint64
	members       members
	applying      uint64            // the last entry handed to the applier
	applied       raftlog.Position  // the last entry that it finished
	changingAt    uint64            // the last change of members that this replica proposed
	membersDue    uint64            // the commit index when a change of members last entered the log
	appliedBy     map[uint64]uint64 // each follower's applied, as of its last answer to a heartbeat
	hollow        bool
	fetch         *fetch
	fetchFailures int  // in a row; it belongs to fetch
	restartFetch  bool // the unfinished snapshot is of no use; it belongs to fetch
	lead          *Lead
	leadDone      <-chan struct{} // closed when the last OnLead call has returned
	held          []proposal      // of lead, not yet given to Raft
	waits         []func() bool   // each is called after every step, until it returns true
	stale         bool            // the published status is out of date
	skimming      bool            // Raft is reading the log for a probe
	arrivals      arrivals
	committedTo   raftlog.Position // see needless
	doubt         doubt
	rounds        rounds
	timers
}

// mailbox is what other goroutines have left for the group's.
type mailbox struct {
	messages  []*pb.Message // from peers
	results   []*pb.Message // finished storage work
	proposals []proposal
	calls     []func()
	round     *round // the barrier that callers are joining
}

func newGroup(h *Host, id uint16) (*group, error) {
	g := &group{
		host: h, id: id, log: h.log.Group(id), logger: h.cfg.Logger.With("group", id), changed: h.broadcast(id),
		stopped: make(chan struct{}), wake: syncx.NewSignal(), appliedBy: map[uint64]uint64{},
	}
	g.applier.group = g
	if err := g.load(); err != nil {
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancel(h.ctx)
	g.found.commit, g.found.last = g.hard.Commit, g.last.Index
	g.doubt.begin(g.hard.Commit, h.Incarnation(h.id))
	g.publish()
	return g, nil
}

// storage presents a group's log to Raft.
type storage struct {
	*raftlog.Group
	g *group
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := s.g.hard
	return &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit}, s.g.members.confState(), nil
}

// Snapshot only names the entry before the log's first. The follower pulls the data itself.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	_, base, _ := s.State()
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}, nil
}

// load builds the Raft state machine from the log and the data store, which either may be ahead of
// the other. No storage work is in progress.
func (g *group) load() error {
	state, err := g.host.loadApplied(g.id)
	if err != nil {
		return err
	}
	hard, base, _ := g.log.State()
	// A replica that was dropped needs a snapshot, unless its log leads from the start to its last
	// members. Part of a log would take it back to earlier ones, perhaps to being the only voter.
	if state.Condition == dropped && base.Index == 0 && hard.Commit >= state.Members.Since {
		state = applied{}
	}
	g.hollow = state.Condition != whole || state.Index < base.Index
	if !g.hollow && !g.log.Has(state.position()) {
		// A snapshot was installed, or the log is an older copy than the data.
		if state.Term > hard.Term {
			hard.Term, hard.Vote = state.Term, 0
		}
		hard.Commit = state.Index
		g.log.Reset(hard, state.position())
	}
	g.hard, base, g.last = g.log.State()
	g.written, g.members, g.applied = g.hard, state.Members, state.position()
	// The commit index is written only along with entries, so the data store often knows a later one.
	g.hard.Commit = min(max(g.hard.Commit, base.Index), g.last.Index)
	if g.hollow {
		g.applied = g.lastCommitted() // Raft must not hand out any entry.
	}
	g.hard.Commit = max(g.hard.Commit, g.applied.Index)
	g.applying, g.applier.state = g.applied.Index, state
	g.appliedTo.Store(g.applied.Index)
	g.applier.index.Store(state.Index)
	g.role, g.leader, g.stale = raft.StateFollower, 0, true
	g.node, err = raft.NewRawNode(&raft.Config{
		ID: g.host.id, Storage: storage{g.log, g}, Applied: g.applied.Index, Logger: raftLogger,
		ElectionTick: quorumTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: appendBytes, MaxInflightBytes: inflightBytes, MaxInflightMsgs: inflightCount,
		MaxCommittedSizePerReady: applyingBytes,
	})
	return err
}

// reload waits for storage work to end, lets change alter what is stored, and starts afresh from that.
func (g *group) reload(change func()) {
	g.advance()
	g.setReady(false)
	g.endLead()
	g.dropArrivals()
	g.applier.wait()
	g.log.Write(g.hard)
	g.mu.Lock()
	g.mailbox.results = nil
	g.mu.Unlock()
	g.writing, g.lastWrite = 0, nil
	change()
	must(g.load())
}

func (g *group) start() {
	if !g.host.workers.Go(g.run) {
		close(g.stopped)
	}
}

func (g *group) run() {
	defer close(g.stopped)
	g.tickedAt = g.host.now()
	g.advance()
	g.ask()
	for {
		g.settle()
		select {
		case <-g.wake:
			g.readMail()
		case <-g.ctx.Done():
			g.endLead()
			g.setReady(false)
			g.applier.wait()
			if g.fetch.wait(); g.writing > 0 {
				g.log.Write(g.written) // The log must pin its entries' bodies before the group lets go of them.
			}
			return
		}
	}
}

// leave changes the mailbox and wakes the group.
func (g *group) leave(put func(*mailbox)) {
	g.mu.Lock()
	put(&g.mailbox)
	g.mu.Unlock()
	g.wake.Raise()
}

func (g *group) post(m *pb.Message) {
	g.leave(func(box *mailbox) { box.messages = append(box.messages, m) })
}

// finished reports that the log or the applier has done what a storage message asked.
func (g *group) finished(m *pb.Message) {
	g.leave(func(box *mailbox) { box.results = append(box.results, m) })
}

// call runs fn on the group's goroutine, soon.
func (g *group) call(fn func()) {
	g.leave(func(box *mailbox) { box.calls = append(box.calls, fn) })
}

// await calls try on the group's goroutine after every step, until it is done or fails.
func (g *group) await(ctx context.Context, try func() (done bool, err error)) error {
	result := make(chan error, 1)
	g.call(func() {
		g.waits = append(g.waits, func() bool {
			if ctx.Err() != nil {
				return true
			}
			done, err := try()
			if done = done || err != nil; done {
				g.publish()
				result <- err
			}
			return done
		})
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-g.ctx.Done():
		return g.gone()
	}
}

func (g *group) gone() error {
	if g.host.ctx.Err() != nil {
		return ErrClosed
	}
	return ErrNoReplica
}

func (g *group) readMail() {
	g.mu.Lock()
	box := g.mailbox
	g.mailbox = mailbox{round: box.round}
	g.mu.Unlock()
	for _, m := range box.results {
		if m.GetType() == pb.MsgStorageAppend {
			if g.writing--; g.writing == 0 {
				g.lastWrite = nil
			}
		} else {
			g.noteApplied(m.Entries[len(m.Entries)-1])
		}
		g.deliver(m.Responses)
	}
	for _, m := range box.messages {
		g.receive(m)
	}
	for _, p := range box.proposals {
		if p.lead == g.lead {
			g.held = append(g.held, p)
		}
	}
	for _, fn := range box.calls {
		fn()
	}
}

// settle does all that the group's state calls for.
func (g *group) settle() {
	g.advance()
	g.resolveDoubt()
	if now := g.host.now(); now != g.tickedAt {
		g.tick(now)
		g.expireArrivals(now)
		g.advance()
	}
	g.maybeCampaign()
	g.beginFetch()
	g.beginLead()
	g.propose()
	g.beginRound()
	g.advance()
	g.finishRounds()
	g.endDoubt()
	waiting := g.waits[:0]
	for _, done := range g.waits {
		if !done() {
			waiting = append(waiting, done)
		}
	}
	g.waits = waiting
	g.advance()
	if g.stale {
		g.publish()
	}
}

// advance passes on all that Raft wants written, applied and sent.
func (g *group) advance() {
	for g.node.HasReady() {
		rd := g.node.Ready()
		term := g.hard.Term
		if !raft.IsEmptyHardState(rd.HardState) {
			g.hard = raftlog.HardState{Term: rd.GetTerm(), Vote: rd.GetVote(), Commit: rd.GetCommit()}
			g.publishHardState()
		}
		if n := len(rd.Entries); n > 0 {
			g.last = positionOf(rd.Entries[n-1])
		}
		if slices.ContainsFunc(rd.Entries, changesMembers) {
			g.membersDue = g.hard.Commit
		}
		if rd.SoftState != nil {
			g.role, g.leader = rd.RaftState, rd.Lead
		}
		if rd.SoftState != nil || g.hard.Term != term {
			g.leaderChanged()
		}
		for _, rs := range rd.ReadStates {
			g.rounds.confirmed(rs, g.hard.Term)
		}
		for _, m := range rd.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				g.write(m)
			case raft.LocalApplyThread:
				g.apply(m)
			default:
				g.send(m)
			}
		}
	}
}

func (g *group) publishHardState() {
	g.committed.Store(g.hard.Commit)
	if !g.doubt.hearing {
		g.term.Store(g.hard.Term)
	}
}

func positionOf(e *pb.Entry) raftlog.Position {
	return raftlog.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

// write has the log store what m asks for. The responses in m wait for it, and for all earlier writes.
func (g *group) write(m *pb.Message) {
	g.touch()
	if len(m.Entries) == 0 && g.hard.Term == g.written.Term && g.hard.Vote == g.written.Vote {
		// A new commit index alone is not worth a sync.
		if g.writing == 0 {
			g.deliver(m.Responses)
		} else {
			g.lastWrite.Responses = append(g.lastWrite.Responses, m.Responses...)
		}
		return
	}
	g.writes++
	g.writing++
	g.written, g.lastWrite = g.hard, m
	if done := func() { g.finished(m) }; g.leading() && len(g.members.Voters) > 1 {
		g.log.AppendLed(g.hard, m.Entries, done)
	} else {
		g.log.Append(g.hard, m.Entries, done)
	}
}

func (g *group) deliver(responses []*pb.Message) {
	for _, m := range responses {
		if m.GetTo() == g.host.id {
			g.step(m)
		} else {
			g.send(m)
		}
	}
}

// step ignores Raft's only refusal that can happen here: a response from a node that is no longer a member.
func (g *group) step(m *pb.Message) { _ = g.node.Step(m) }

// local makes a message that Raft takes as coming from this node's own machinery.
func local(kind pb.MessageType, term uint64) *pb.Message {
	return &pb.Message{Type: &kind, From: new(raft.LocalAppendThread), Term: &term}
}

func (g *group) send(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp:
		if !g.lighten(m) {
			return
		}
	case pb.MsgHeartbeat:
		m.Index = new(g.replicated.Load())
	case pb.MsgHeartbeatResp:
		if g.hollow {
			m.LogTerm, m.Index = new(g.applied.Term), new(g.applied.Index)
		} else {
			m.Commit = new(g.applied.Index)
		}
	case pb.MsgSnap:
		m.Index, m.LogTerm = m.Snapshot.Metadata.Index, m.Snapshot.Metadata.Term
	case pb.MsgAppResp:
		if !m.GetReject() {
			if g.needless(m) {
				return
			}
			g.doubt.noteAck(m)
		}
	}
	g.host.send(g.id, m)
}

func (g *group) setReady(ready bool) {
	g.host.serving(g.id, ready)
	g.viewMu.Lock()
	g.ready = ready
	g.viewMu.Unlock()
	g.publish()
	g.changed.Fire()
}
