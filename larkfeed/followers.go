package larkfeed

import "encoding/binary"

// An account is one follower however many follow records it has of another. So the repo has a private key
// for each account that it follows, with the number of those records, and the shared counter moves only
// when that number leaves 0 or reaches it.

// maxGatheredFollows bounds the memory of one change.
const maxGatheredFollows = 50_000

// follow notes that the change adds (+1) or removes (-1) a follow record of the account in w.key.
func (w *writer) follow(delta int64) {
	if w.follows == nil {
		w.follows = map[string]int64{}
	}
	if w.follows[string(w.key)] += delta; len(w.follows) >= maxGatheredFollows {
		w.writeFollows()
	}
}

func (w *writer) writeFollows() {
	for account, delta := range w.follows {
		w.tally(append(w.key[:0], account...), delta, w.change.Since == 0 && !w.wroteFollows)
	}
	clear(w.follows)
	w.wroteFollows = true
}

// tally changes the number of records in a private key, and counts the repo once under that key. A first load has nothing to read.
func (w *writer) tally(key []byte, delta int64, isFirst bool) {
	before := int64(0)
	if !isFirst {
		before, _ = binary.Varint(w.batch.Get(key))
	}
	after := before + delta
	if after > 0 {
		w.batch.Put(key, binary.AppendVarint(key[len(key):], after))
	} else {
		w.batch.Delete(key)
	}
	w.countOnce(key, before, after)
}

// countOnce moves a counter if the number of the repo's records has left 0 or reached it.
func (w *writer) countOnce(counter []byte, before, after int64) {
	if gained := min(after, 1) - min(before, 1); gained != 0 {
		w.batch.Add(counter, gained)
	}
}
