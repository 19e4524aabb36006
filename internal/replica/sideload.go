package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/store/bulk"
)

// A side-loaded entry has refs in place of its large values. Those, its bodies, lie in files that the data store
// then keeps, so they are written once. Each node has its own files and its own refs.
//
// An entry travels with its sender's refs. The follower pulls the bodies, syncs them and puts in its own refs
// before Raft sees the message (arrivals.go). To Raft that is a slow link, so safety rests on nothing new.
//
// The rest is for speed alone. A leader announces bodies before it proposes their entry. So they cross another connection
// and have syncs of their own, and the entry then delays those behind it no more than any small one.

// The bodies are in their files, and no entry names them: they must be freed.
var afterBodies = crashpoint.New("bodies-before-entry")

// announceTicks is how often a leader announces bodies until a quorum has them. It must not give up: on a slow link, the
// load would then run ahead of its bodies, and live entries would wait behind them all.
const announceTicks = 10

// announcement is a leader's account of who has some bodies. All but its channels belong to the group's goroutine.
type announcement struct {
	awaited, holders []uint64
	quorum, all      chan struct{}
	reachQuorum      func()
}

// SideLoad moves a batch's large values to this node's files, and has the followers copy them. It returns the batch
// with refs in their place, or repr itself if nothing was moved.
//
// spread is called once the refs may be proposed, and must not block. The values stay until release is called,
// which may be as soon as the refs have been proposed.
func (l *Lead) SideLoad(repr []byte, spread func()) (lean []byte, release func()) {
	g, h := l.group, l.group.host
	if g.diskFull() || l.WaitsForRoom() || !h.workers.Enter() { // A whole batch waits for room in memory, where it is bounded.
		spread()
		return repr, func() {}
	}
	pins := new(bulk.Pins)
	lean, err := h.files.Put(g.id, repr, pins)
	if must(err); len(lean) == len(repr) {
		h.workers.Leave()
		spread()
		return repr, func() {}
	}
	a := &announcement{quorum: make(chan struct{}), all: make(chan struct{})}
	a.reachQuorum = sync.OnceFunc(func() { close(a.quorum) })
	name, rows := l.announcements.Add(1), movedRows(repr, lean)
	g.call(func() {
		l.announced[name] = a
		g.announce(l, name, rows)
	})
	go func() {
		defer h.workers.Leave()
		defer spread()
		must(h.files.Sync(g.id))
		afterBodies.Hit()
		for !l.awaitFor(a.quorum, announceTicks*h.cfg.Tick) && l.ctx.Err() == nil {
			g.call(func() { g.announce(l, name, rows) })
		}
		// The others get a moment too, since their consumers would wait behind the entry.
		if !l.awaitFor(a.all, h.cfg.Tick/4) {
			g.call(func() { delete(l.announced, name) })
		}
	}()
	return lean, g.keep(pins)
}

func (l *Lead) awaitFor(event <-chan struct{}, limit time.Duration) bool {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-event:
		return true
	case <-timer.C:
	case <-l.ctx.Done():
	}
	return false
}

// announce leaves out followers that are behind. They pull an entry's bodies when they come to it.
func (g *group) announce(l *Lead, name uint64, rows []byte) {
	a := l.announced[name]
	if g.lead != l || a == nil {
		return
	}
	a.awaited = nil
	for node, pr := range g.followers() {
		if g.caughtUp(node, pr) && !g.full(g.host.peer(node).flags.Load()) && !slices.Contains(a.holders, node) {
			a.awaited = append(a.awaited, node)
			g.host.send(g.id, &pb.Message{Type: msgBodies.Enum(), To: &node, Term: &l.term, Index: &name, Context: rows})
		}
	}
	g.countHolders(name, a)
}

func (g *group) heardOfBodies(m *pb.Message) {
	if g.lead == nil || g.lead.term != m.GetTerm() {
		return
	}
	if a := g.lead.announced[m.GetIndex()]; a != nil {
		a.awaited = slices.DeleteFunc(a.awaited, func(node uint64) bool { return node == m.GetFrom() })
		if !m.GetReject() {
			a.holders = append(a.holders, m.GetFrom())
		}
		g.countHolders(m.GetIndex(), a)
	}
}

func (g *group) countHolders(name uint64, a *announcement) {
	if len(a.awaited) == 0 {
		a.reachQuorum()
		close(a.all)
		delete(g.lead.announced, name)
	} else if g.members.quorum(func(node uint64) bool { return node == g.host.id || slices.Contains(a.holders, node) }) {
		a.reachQuorum()
	}
}

// keep takes over pins. They last until release has been called and the log has all that the group was given
// before that, since the log then pins what it needs. They end with the replica at the latest.
func (g *group) keep(pins *bulk.Pins) (release func()) {
	stop := context.AfterFunc(g.ctx, func() {
		<-g.stopped
		pins.Release()
	})
	return func() {
		g.call(func() {
			g.onceLogged(func() {
				if stop() {
					pins.Release()
				}
			})
		})
	}
}

// onceLogged calls fn when every proposal and message so far has been written, or never will be.
func (g *group) onceLogged(fn func()) {
	var writes uint64
	counted := false
	g.waits = append(g.waits, func() bool {
		if !counted && len(g.held) == 0 {
			g.advance()
			writes, counted = g.writes, true
		}
		done := counted && g.writes-uint64(g.writing) >= writes
		if done {
			fn()
		}
		return done
	})
}
