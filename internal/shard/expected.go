package shard

import (
	"hash/maphash"
	"sync"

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
}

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
	e.saves++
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
	if e.saves == mark {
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
