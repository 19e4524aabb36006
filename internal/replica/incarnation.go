package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// maxHeldAnswers bounds the answers that wait for the disk. Their questions come again.
const maxHeldAnswers = 4096

// Incarnation is one run of a node. Runs are totally ordered, and each start outranks all before it.
type Incarnation struct {
	Rank uint64 `json:"rank"`
	Boot uint64 `json:"boot"` // random, and higher than that of a run which this one continues (seal.go)
}

// Before reports whether other outranks i.
func (i Incarnation) Before(other Incarnation) bool {
	return cmp.Or(cmp.Compare(i.Rank, other.Rank), cmp.Compare(i.Boot, other.Boot)) < 0
}

// roster keeps two runs of one node, as on a cloned disk, from both counting towards quorums.
//
// It pins the highest incarnation known of every node, and batches from any other are dropped. A
// restarted replica takes no part until enough voters have answered it (doubt.go), and they answer
// only once its pin is on their disks. So by then they have shut the other run out for good, and
// their answers cover all that it promised: to the later run, the earlier is just an old disk's past.
// Pins travel ahead of any message to a peer that may lack them, which repairs a peer's own old disk.
//
// A run that meets a higher pin of itself outranks it, as long as none of its replicas has finished
// hearing; they all start over. After that it is the one that was shut out, and it stops.
type roster struct {
	current atomic.Pointer[pins]
	changed syncx.Signal
	file    pinFile // belongs to saveRoster

	// mu is held for reading from the check of a batch's sender until its messages are in their
	// mailboxes, so that no message of an earlier run follows a question of a later one.
	mu       sync.RWMutex
	settled  atomic.Bool // a replica has finished hearing under this run's rank
	outdated atomic.Bool // this run was shut out

	savedMu sync.Mutex
	saved   *pins
	held    []message // answers that wait for the next save
}

// pins is never changed in place.
type pins struct {
	of      map[uint64]Incarnation // this node too
	encoded []byte
	digest  uint64
}

func newPins(of map[uint64]Incarnation) *pins {
	p := &pins{of: of}
	for _, node := range slices.Sorted(maps.Keys(of)) {
		p.encoded = appendVarints(p.encoded, node, of[node].Rank, of[node].Boot)
	}
	p.digest = xxhash.Sum64(p.encoded)
	return p
}

// loadRoster names this run. The disk has that before anything else is written, so that no earlier seal matches it afterwards.
func (h *Host) loadRoster(empty bool) error {
	of, err := h.roster.file.load(h.cfg)
	if err != nil {
		return err
	}
	// The clock only makes it likely that an old disk outranks its later runs at the first try.
	run := Incarnation{max(of[h.id].Rank+1, uint64(max(0, time.Now().UnixMilli()))), h.boot}
	if !empty {
		if continued, sealed := h.continueRun(of); sealed {
			run = continued
		}
	}
	h.boot, of[h.id] = run.Boot, run
	h.editSeal(func(s *seal) { s.Run = run })
	h.roster.changed = syncx.NewSignal()
	h.roster.current.Store(newPins(of))
	return h.roster.file.save(h.cfg, h.roster.current.Load())
}

// saveRoster writes each change of the pins, and then lets the answers go that waited for it.
func (h *Host) saveRoster() {
	r := &h.roster
	for {
		select {
		case <-r.changed:
		case <-h.ctx.Done():
			return
		}
		r.savedMu.Lock()
		p, held := r.current.Load(), r.held
		unsaved := r.saved != p
		r.held = nil
		r.savedMu.Unlock()
		if unsaved {
			must(r.file.save(h.cfg, p))
			h.countInSeal(&h.seal.pins, h.countPins(p.of))
		}
		r.savedMu.Lock()
		r.saved = p
		r.savedMu.Unlock()
		for _, m := range held {
			h.send(m.group, m.Message)
		}
	}
}

// tell answers a restarted replica's question, as soon as its pin is on disk.
func (h *Host) tell(group uint16, question *pb.Message, s standing) {
	r := &h.roster
	s.Run = h.Incarnation(h.id)
	answer := &pb.Message{Type: msgTell.Enum(), To: question.From, Index: question.Index, Context: encode(s)}
	if h.cfg.Sealing != nil && h.cfg.Sealing() {
		answer.RejectHint = new(s.marks())
	}
	r.savedMu.Lock()
	defer r.savedMu.Unlock()
	if asker := question.GetFrom(); r.saved != nil && r.saved.of[asker] == h.Incarnation(asker) {
		h.send(group, answer)
	} else if len(r.held) < maxHeldAnswers {
		r.held = append(r.held, message{group, answer})
		r.changed.Raise()
	}
}

// Incarnation returns the highest run known of a node, which may be this one, or zero.
func (h *Host) Incarnation(node uint64) Incarnation { return h.roster.current.Load().of[node] }

// Pin takes note that a node has had this run. If the node is this one, and the run another and
// higher, then this run either outranks it or is shut out.
func (h *Host) Pin(node uint64, run Incarnation) {
	if !h.Incarnation(node).Before(run) {
		return
	}
	r := &h.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !h.Incarnation(node).Before(run):
		return
	case node != h.id:
	case !r.settled.Load():
		run = Incarnation{run.Rank + 1, h.boot}
		h.breakSeal(run)
	case !r.outdated.Swap(true):
		h.editSeal(func(*seal) { h.removeSeal() })
		if h.cfg.OnOutdated != nil {
			h.workers.Go(h.cfg.OnOutdated)
		}
	}
	r.pin(node, run)
}

// pin is called with mu.
func (r *roster) pin(node uint64, run Incarnation) {
	of := maps.Clone(r.current.Load().of)
	of[node] = run
	r.current.Store(newPins(of))
	r.changed.Raise()
}

// settleAs fixes this run's rank, and fails if it is no longer the one given.
func (h *Host) settleAs(run Incarnation) bool {
	r := &h.roster
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.outdated.Load() || h.Incarnation(h.id) != run {
		return false
	}
	r.settled.Store(true)
	return true
}

// learn takes in the pins that came with a batch.
func (h *Host) learn(from uint64, e envelope) {
	h.Pin(from, Incarnation{e.rank, e.boot})
	h.Pin(h.id, e.yours)
	eachPin(e.pins, h.Pin)
}

func eachPin(encoded []byte, fn func(node uint64, run Incarnation)) {
	for r := (wireReader{rest: encoded}); len(r.rest) > 0; {
		if node, run := r.varint(), (Incarnation{r.varint(), r.varint()}); !r.failed {
			fn(node, run)
		}
	}
}
