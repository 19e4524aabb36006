package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var (
	// The entries are committed and not applied: replay must apply them.
	beforeApply = crashpoint.New("apply-before")
	// The entries are applied in memory alone: replay must apply them again, and count them once.
	afterApply = crashpoint.New("apply-after")
)

// applyBatchBytes is where entries stop sharing a batch. Pebble publishes batches in order, so a
// large one holds up every group's.
const applyBatchBytes = 256 << 10

// reusedBatchBytes lets the buffer of a full entry, which has grown by doubling, serve the next.
const reusedBatchBytes = 2 << 20

// applier writes one group's committed entries to the data store, on a goroutine of its own.
type applier struct {
	group *group
	state applied       // the goroutine's while it runs
	index atomic.Uint64 // the last entry that it applied
	wake  syncx.Signal  // nil while there is no goroutine
	done  chan struct{}

	mu    sync.Mutex
	tasks []applyTask
}

type applyTask struct {
	request *pb.Message
	members map[uint64]members // what the entries that change members led to, by index
	lead    *Lead              // whose proposals these may be
	at      time.Time
}

// apply hands committed entries to the applier. Changes of members take effect here.
func (g *group) apply(m *pb.Message) {
	g.touch()
	task := applyTask{request: m, lead: g.lead, at: time.Now()}
	for _, e := range m.Entries {
		if changesMembers(e) {
			g.changeMembers(e)
			if task.members == nil {
				task.members = map[uint64]members{}
			}
			task.members[e.GetIndex()] = g.members
		}
		g.applying = e.GetIndex()
	}
	a := &g.applier
	g.host.gauges.applyBacklog.Add(entryBytes(m.Entries))
	a.mu.Lock()
	a.tasks = append(a.tasks, task)
	a.mu.Unlock()
	if a.wake == nil {
		a.wake, a.done = syncx.NewSignal(), make(chan struct{})
		go a.run(a.wake, a.done)
	}
	a.wake.Raise()
}

func changesMembers(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChangeV2 }

func (g *group) changeMembers(e *pb.Entry) {
	cc := new(pb.ConfChangeV2)
	must(proto.Unmarshal(e.Data, cc))
	steps := []*pb.ConfChangeV2{cc}
	if e.GetIndex() == foundingIndex {
		// There are no old voters to be joint with.
		steps = nil
		for _, c := range cc.Changes {
			steps = append(steps, &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{c}})
		}
	}
	g.saveCommit(e.GetIndex()) // A restart must not go back to members that others have given up.
	for _, step := range steps {
		g.members = membersOf(g.node.ApplyConfChange(step), e.GetIndex())
	}
	g.publish()
}

// noteApplied runs on the group's goroutine when the applier has finished the entries up to e.
func (g *group) noteApplied(e *pb.Entry) {
	g.applied, g.stale = positionOf(e), g.stale || e.GetTerm() != g.applied.Term
	g.appliedTo.Store(e.GetIndex())
	g.log.Release(e.GetIndex())
}

// wait lets the applier finish its tasks, and ends its goroutine.
func (a *applier) wait() {
	if a.wake != nil {
		close(a.wake)
		<-a.done
		a.wake = nil
	}
}

func (a *applier) run(wake syncx.Signal, done chan<- struct{}) {
	defer close(done)
	var tasks []applyTask
	for range wake {
		a.mu.Lock()
		tasks, a.tasks = a.tasks, tasks[:0]
		a.mu.Unlock()
		for _, task := range tasks {
			for entries := task.request.Entries; len(entries) > 0; {
				entries = a.commit(task, entries)
			}
			a.group.host.gauges.applyBacklog.Add(-entryBytes(task.request.Entries))
			a.group.finished(task.request)
		}
		clear(tasks)
	}
}

// commit applies one batch of entries, and returns those that are left.
func (a *applier) commit(task applyTask, entries []*pb.Entry) []*pb.Entry {
	g := a.group
	b := g.host.cfg.DB.NewBatch(pebble.WithMaxRetainedSizeBytes(reusedBatchBytes))
	own := 0
	var pins bulk.Pins
	defer pins.Release()
	for ; len(entries) > 0 && b.Len() < applyBatchBytes; entries = entries[1:] {
		e := entries[0]
		a.state.Term, a.state.Index = e.GetTerm(), e.GetIndex()
		if m, ok := task.members[e.GetIndex()]; ok {
			a.state.Members = m
		}
		// A proposal was worked out on top of the one before it. Without that one, it is void.
		if !isProposal(e) || !stampOf(e.Data).follows(a.state.Stamp, e.GetTerm()) {
			continue
		}
		a.state.Stamp = stampOf(e.Data)
		g.host.gauges.bodies.Add(bodyBytes(e))
		g.host.addLean(b, g.id, e.Data, &pins)
		if task.lead != nil && task.lead.term == e.GetTerm() {
			own++
		}
	}
	beforeApply.Hit()
	g.host.store(b, g.id, a.state)
	afterApply.Hit()
	a.index.Store(a.state.Index)
	g.changed.Fire()
	if own > 0 {
		task.lead.committed = task.at
		task.lead.noteApplied(own)
	}
	return entries
}

func entryBytes(entries []*pb.Entry) (n int64) {
	for _, e := range entries {
		n += int64(len(e.Data))
	}
	return n
}
