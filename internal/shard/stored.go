package shard

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// storedWords is 256 KB. It rules out 99% of new DIDs at 100,000 repos a shard, and 80% at 600,000.
	storedWords = 1 << 15
	// fewRepos can be scanned in a few milliseconds.
	fewRepos = 4096
	// stateCacheBytes is for all shards. A first load reads and writes each state four times, up to hours apart.
	stateCacheBytes = 8 << 30
)

// stored is a Bloom filter of the DIDs that have a state. In a first load half
// of all reads are for a repo that has none yet, and such a read is the dearest,
// since it searches every level of the store.
//
// Only a leader that finds its shard nearly empty has one. A nil one rules nothing out.
type stored [storedWords]atomic.Uint64

var storedSeed = maphash.MakeSeed()

func (s *stored) place(did string) (word *atomic.Uint64, bits uint64) {
	h := maphash.String(storedSeed, did)
	return &s[h>>32%storedWords], 1<<(h%64) | 1<<(h>>6%64) | 1<<(h>>12%64)
}

// add must precede the write of the DID's state.
func (s *stored) add(did string) {
	if s != nil {
		word, bits := s.place(did)
		word.Or(bits)
	}
}

func (s *stored) lacks(did string) bool {
	if s == nil {
		return false
	}
	word, bits := s.place(did)
	return word.Load()&bits != bits
}

// scanStored gives the leader its filter, if the shard has so few repos.
func (l *Leader) scanStored(repos uint32) error {
	if repos > fewRepos {
		return nil
	}
	l.stored = new(stored)
	return l.view.StateDIDs(l.stored.add)
}

// state returns a repo's state as the log has it or, if the repo is busy, as it was a moment ago.
func (l *Leader) state(did string) (actor.State, error) {
	if l.stored.lacks(did) {
		return store.NewState(), nil
	}
	if s, ok := l.states.Get(did); ok {
		return s, nil
	}
	return l.view.State(did)
}

// expectStates comes before work on many repos. Left to their queues, each read would
// take a goroutine, and thousands of those would queue for the same blocks of the store.
func (l *Leader) expectStates(dids []string) {
	if len(dids) > 1 {
		// After a failure each is read by itself, and reports its own.
		_ = l.states.Fill(l.view, dids, func(did string) bool { return !l.stored.lacks(did) && !l.isBusy(did) })
	}
}
