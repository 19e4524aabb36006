// Package raftlog keeps the Raft logs of all of a node's groups in one series of append-only files.
//
// One goroutine writes whatever all groups have queued and syncs once. An entry is written once and
// never compacted; memory holds its term and place. Space comes back a whole segment at a time.
//
// A segment begins with a link to the one before it. An entry record replaces the group's entries from its index on,
// unless the same entry is there already. A state record gives the group's term, vote and commit
// index and the bounds of its log, and overrules all that came before it. So a segment can be deleted
// once every group has a later state record whose bounds exclude that segment's entries.
//
// A crash can tear only the last write, of which nothing was acknowledged. Reading a segment stops at
// the first record with a bad checksum, and writing resumes in a new segment. If that is short of what
// was synced (extent.go), it is no tear but damage.
package raftlog

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var (
	// The records are written but not synced: they may or may not survive, and were not acknowledged.
	beforeSync = crashpoint.New("log-before-sync")
	// The records are on disk but unacknowledged: they may commit, once.
	afterSync = crashpoint.New("log-after-sync")
)

// bufferBytes is how much is gathered for one write call; it stays in the processor's cache.
const bufferBytes = 1 << 20

// Options configures a Log.
type Options struct {
	FS  vfs.FS
	Dir string
	// SegmentBytes is the size at which a file is sealed and the next begun.
	SegmentBytes int64
	// MaxEntries, if not 0, is a second limit beside Limits.Kept. It bounds memory and start-up when entries are small.
	MaxEntries int
	// Pause is how long a small write waits for others, while many groups write at the same moments.
	Pause time.Duration
	// HasExtent says that Open has succeeded here since format 2, so that a missing extent is damage.
	HasExtent bool
	// StaleExtent says that format 1, which keeps no extent, may have used the log since. The extent is then made anew.
	StaleExtent bool
	// OnDamage is told if Open finds that acknowledged records are gone. If it returns nil, the log
	// goes back to the time before the first of them. Otherwise, or if it is nil, Open fails.
	OnDamage func(error) error
	// OnSync, if set, is told each new count of [Syncs], before the writes that it covers are reported done.
	OnSync func(count uint64)
	// Bodies is needed to write or to check a side-loaded entry.
	Bodies Bodies
}

// HardState is what Raft needs to remember besides entries.
type HardState struct{ Term, Vote, Commit uint64 }

// Position names an entry.
type Position struct{ Term, Index uint64 }

// Before reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// write is one queued change to a group.
type write struct {
	group   *Group
	hard    HardState
	entries []*pb.Entry
	reset   *Position // drop all entries, and go on after this one
	forget  uint64    // if not 0, drop the entries from this one on
	led     bool      // see AppendLed
	done    func()
}

// Log is the shared log. A failed write or sync panics: what is on disk is then unknown.
type Log struct {
	opts   Options
	dir    vfs.File
	wake   syncx.Signal
	hurry  syncx.Signal // raised as needed is set
	closed chan struct{}

	bytes   atomic.Int64 // in all segments
	backlog atomic.Int64 // entry bytes queued and not yet synced
	busy    atomic.Int64 // since when the current round of writing has been waited for, in Unix nanoseconds; 0 between rounds
	tidied  int64        // when the last chore ended, likewise
	backed  atomic.Bool  // see SetBackedUp

	mu      sync.Mutex
	groups  map[uint16]*Group
	queue   []write
	queued  time.Time  // when the first of them came
	needed  time.Time  // when the first came that is not led, or zero
	trimTo  *Limits    // of a requested trim
	toShred *shredding // requested
	closing bool

	// filesMu is held to read from a segment, so that its file is not reused meanwhile.
	filesMu sync.RWMutex

	// The rest belongs to the writer.
	sealed  []*segment // oldest first
	active  *segment
	out     vfs.File
	buf     []byte
	spares  []string
	remover *remover
	extent  extentFile
	shred   shredding // the last one begun
}

// Open reads the log in a directory that exists.
func Open(opts Options) (*Log, error) {
	l := &Log{
		opts:   opts,
		wake:   syncx.NewSignal(),
		hurry:  syncx.NewSignal(),
		closed: make(chan struct{}),
		groups: map[uint16]*Group{},
	}
	var err error
	if l.dir, err = opts.FS.OpenDir(opts.Dir); err != nil {
		return nil, err
	}
	if err := l.load(); err != nil {
		l.closeFiles()
		return nil, fmt.Errorf("reading the Raft log in %s: %w", opts.Dir, err)
	}
	l.remover = startRemover(opts.FS)
	go l.run()
	return l, nil
}

// Close finishes the queued writes.
func (l *Log) Close() {
	l.mu.Lock()
	l.closing = true
	l.mu.Unlock()
	l.wake.Raise()
	<-l.closed
	// With a summary, damage costs the next start only the entries that the data store lacks.
	// Without one it reads the segment, so a failure here loses nothing.
	_ = l.seal(l.active)
	l.closeFiles()
}

func (l *Log) closeFiles() {
	if l.out != nil {
		l.out.Close()
	}
	l.extent.close()
	l.dir.Close()
}

// Group returns a group's log, which is empty if it was never written.
func (l *Log) Group(id uint16) *Group {
	l.mu.Lock()
	defer l.mu.Unlock()
	g := l.groups[id]
	if g == nil {
		g = &Group{log: l, id: id}
		l.groups[id] = g
	}
	return g
}

// Groups lists the groups in the log, in order.
func (l *Log) Groups() []uint16 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.groups))
}

// Bytes is the size of the log with its bodies, not counting a few spare files.
func (l *Log) Bytes() int64 { return l.bytes.Load() }

// Backlog is the size of the entries that wait to be synced.
func (l *Log) Backlog() int64 { return l.backlog.Load() }

// Stalled is how long the oldest write that is not synced has waited so far, since the last chore at most.
func (l *Log) Stalled() time.Duration {
	if since := l.busy.Load(); since != 0 {
		return clock.Steady(time.Now()).Sub(time.Unix(0, since))
	}
	return 0
}

// choreDone follows each step of starting or deleting a segment. Those take a dozen syncs in a row,
// which must not look like one wait for a slow disk.
func (l *Log) choreDone() {
	l.tidied = clock.Steady(time.Now()).UnixNano()
	l.busy.Store(l.tidied)
}

func (l *Log) enqueue(w write) {
	l.backlog.Add(dataBytes(w.entries))
	l.mu.Lock()
	if len(l.queue) == 0 {
		l.queued = time.Now()
	}
	if !w.led && l.needed.IsZero() {
		l.needed = time.Now()
		l.hurry.Raise()
	}
	l.queue = append(l.queue, w)
	l.mu.Unlock()
	l.wake.Raise()
}

func (l *Log) run() {
	defer close(l.closed)
	defer l.remover.close()
	var writes []write
	var crowd syncx.Crowd
	var last time.Time
	for range l.wake {
		if crowd.Expected() {
			l.gather()
		}
		l.mu.Lock()
		writes, l.queue = l.queue, writes[:0]
		trimTo, toShred, closing := l.trimTo, l.toShred, l.closing
		l.trimTo, l.toShred, l.needed = nil, nil, time.Time{}
		l.hurry.Lower()
		began, waited := time.Now(), l.queued
		l.mu.Unlock()

		if len(writes) == 0 {
			waited = began
		}
		l.busy.Store(max(clock.Steady(waited).UnixNano(), l.tidied))
		l.commit(writes)
		clear(writes)
		if closing {
			return
		}
		if toShred != nil {
			l.beginShredding(*toShred)
		}
		if trimTo != nil {
			l.sealOldBodies()
			l.trim(*trimTo)
			l.endShredding()
		}
		l.busy.Store(0)
		if len(writes) > 0 {
			crowd.Note(len(writes) > 1 || waited.Sub(last) < l.opts.Pause)
			last = began
		}
	}
}

// commit makes writes durable, then reports them done.
func (l *Log) commit(writes []write) {
	if len(writes) == 0 {
		return
	}
	if l.active.fill() >= l.opts.SegmentBytes {
		must(l.rotate())
	}
	for _, w := range writes {
		if l.active.fill() >= l.opts.SegmentBytes+l.opts.SegmentBytes/4 { // Within a round it takes one more sync.
			l.sync()
			must(l.rotate())
		}
		l.put(w)
	}
	l.sync()
	afterSync.Hit()
	for _, w := range writes {
		l.backlog.Add(-dataBytes(w.entries))
		if w.done != nil {
			w.done()
		}
	}
}

// put buffers one write. The group's index may run ahead of the disk: Raft serves entries from its
// own memory until it is told that they are stable.
func (l *Log) put(w write) {
	g := w.group
	slots := make([]slot, len(w.entries))
	for i, e := range w.entries {
		slots[i] = l.putEntry(g.id, e)
	}
	g.mu.Lock()
	if w.reset != nil {
		g.restartLocked(*w.reset)
	}
	if w.forget != 0 {
		g.cutLocked(w.forget)
	}
	g.extendLocked(w.entries, slots)
	g.hard = w.hard
	state := g.stateLocked()
	g.mu.Unlock()
	// The state goes last, so that a torn write never leaves a commit index over the wrong entries.
	l.putState(g.id, state)
}

func (l *Log) putEntry(group uint16, e *pb.Entry) slot {
	if e.GetType() == SideLoaded && l.opts.Bodies != nil {
		l.putBodies(e)
	}
	h := header{size: uint32(len(e.Data)), group: group, kind: byte(e.GetType()), Position: Position{e.GetTerm(), e.GetIndex()}}
	s := slot{term: h.Term, segment: l.active.number, offset: uint32(l.active.size), size: h.size}
	l.active.noteEntry(h, s.offset)
	l.putRecord(h, e.Data)
	return s
}

func (l *Log) putState(group uint16, s state) {
	l.active.states[group] = s
	l.putRecord(s.record(group))
}

func (l *Log) putRecord(h header, payload []byte) {
	l.buf = appendRecord(l.buf, l.active.number, h, payload)
	l.active.size += headerBytes + int64(len(payload))
	l.bytes.Add(headerBytes + int64(len(payload)))
	if len(l.buf) >= bufferBytes {
		l.flush()
	}
}

func (l *Log) flush() {
	_, err := l.out.Write(l.buf)
	must(err)
	l.buf = l.buf[:0]
}

func (l *Log) sync() {
	l.flush()
	beforeSync.Hit()
	must(l.out.SyncData())
	must(l.recordExtent(!l.backed.Load() || l.extent.last != l.active.number))
}

func must(err error) {
	if err != nil {
		panic(fmt.Errorf("the Raft log cannot be written: %w", err))
	}
}

func dataBytes(entries []*pb.Entry) (n int64) {
	for _, e := range entries {
		n += int64(len(e.Data))
	}
	return n
}
