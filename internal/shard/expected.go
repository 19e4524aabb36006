package shard

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
)

// expected remembers which row of a listing would change nothing for each repo.
// Every repo is listed every few minutes, nearly always unchanged, and a read of
// its state costs tens of microseconds, or a seek once the states outgrow memory.
//
// It takes about 35 bytes a repo and dies with the leader. Its word counts only
// for a repo that is not busy, since a write is noted before it is applied.
type expected struct {
	mu    sync.Mutex
	rows  map[uint32]expectedRow // by a hash of the DID; a collision only costs a read
	saves uint64
	reads int // states that were learnt one by one
	// written has, during a scan, the slots whose stored states may be out of date.
	written map[uint32]bool
	scan    sync.Once
}

const (
	// A scan takes a twentieth of the time for each state that single reads do. It begins once listings
	// have needed this part of the shard, so a leader that is sent few rows never makes one.
	scanAfterShare, scanAfterLeast = 128, 256
	// The whole cluster scans scanRate states a second, scanStep at a time.
	scanRate, scanStep = 1_000_000, 500
)

type expectedRow struct {
	repo   uint32
	head   uint32    // 0 if none is held
	digest [2]uint32 // a uint64 would pad the map's slots
}

// expectedSeed is secret, so that no host can make two rows collide.
var expectedSeed = maphash.MakeSeed()

func slotOf(did string) uint32 { return uint32(maphash.String(expectedSeed, did)) }

func digestOf(did, host string, rev atp.Rev) [2]uint32 {
	type row struct {
		did, host string
		rev       atp.Rev
	}
	sum := maphash.Comparable(expectedSeed, row{did, host, rev})
	return [2]uint32{uint32(sum), uint32(sum >> 32)}
}

// match returns the repo's ID if the row is known to change nothing.
func (e *expected) match(did, host string, c actor.Claim) (repo uint32, ok bool) {
	e.mu.Lock()
	row, ok := e.rows[slotOf(did)]
	e.mu.Unlock()
	sameHead := row.head == 0 || c.Head == 0 || row.head == uint32(c.Head)
	return row.repo, ok && c.Active && sameHead && (row.digest == digestOf(did, host, c.Rev) || row.digest == digestOf(did, host, 0))
}

// saved takes every state that is written.
func (e *expected) saved(r *actor.Repo) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.saves++; e.written != nil {
		e.written[slotOf(r.DID)] = true
	}
	e.putLocked(r)
}

// mark precedes the read of a state that is to be passed to learn.
func (e *expected) mark() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.saves
}

// learn takes a stored state, unless a write since mark may have replaced it.
func (e *expected) learn(r *actor.Repo, mark uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if before := len(e.rows); e.saves == mark {
		e.putLocked(r)
		e.reads += len(e.rows) - before
	}
}

// scanIfCheaper starts the leader's one scan, once single reads have shown the need.
func (l *Leader) scanIfCheaper(repos uint32) {
	e := &l.expected
	e.mu.Lock()
	due := e.reads >= max(scanAfterLeast, int(repos/scanAfterShare))
	e.mu.Unlock()
	if due {
		e.scan.Do(func() { l.spawn(l.scanExpected) })
	}
}

// scanExpected learns every stored state, in order. It yields to the stream.
func (l *Leader) scanExpected() error {
	e := &l.expected
	e.watch(map[uint32]bool{})
	defer e.watch(nil)
	l.mu.Lock()
	busy := slices.Collect(maps.Keys(l.repos)) // The store may lack writes of these that were noted before.
	l.mu.Unlock()
	e.mu.Lock()
	for _, did := range busy {
		e.written[slotOf(did)] = true
	}
	e.mu.Unlock()

	pace := rate.NewLimiter(rate.Limit(scanRate/l.env.Shards), scanStep)
	for after, read := "", scanStep; read == scanStep && pace.WaitN(l.ctx, scanStep) == nil && l.visits.GiveWay() == nil; {
		read = 0
		err := l.view.States(after, func(did string, s *actor.State) bool {
			e.scanned(&actor.Repo{DID: did, State: *s})
			after, read = did, read+1
			return read < scanStep
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *expected) watch(written map[uint32]bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.written = written
}

func (e *expected) scanned(r *actor.Repo) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.written[slotOf(r.DID)] {
		e.putLocked(r)
	}
}

func (e *expected) putLocked(r *actor.Repo) {
	if !r.Settled() {
		delete(e.rows, slotOf(r.DID))
		return
	}
	if e.rows == nil {
		e.rows = map[uint32]expectedRow{}
	}
	row := expectedRow{repo: r.ID, digest: digestOf(r.DID, r.Host, r.Rev)}
	if r.Loaded() {
		row.head = uint32(r.Head())
	}
	e.rows[slotOf(r.DID)] = row
}
