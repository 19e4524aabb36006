package staleness

import (
	"math"
	"sync/atomic"
	"time"
)

// activeRepos counts distinct repos by linear counting: each sets one bit, and the share of bits that are set gives their number.
type activeRepos struct {
	words []atomic.Uint64
	set   atomic.Int64

	began  time.Time
	before int64 // the count of the stretch before, or the last leader's
}

// add is safe for concurrent use.
func (a *activeRepos) add(hash uint32) {
	word, bit := &a.words[int(hash/64)%len(a.words)], uint64(1)<<(hash%64)
	if word.Load()&bit == 0 && word.Or(bit)&bit == 0 {
		a.set.Add(1)
	}
}

// count returns the higher of the present stretch's count and the last one's.
func (a *activeRepos) count(now time.Time) int64 {
	bits := float64(64 * len(a.words))
	n := int64(math.Round(bits * math.Log(bits/max(bits-float64(a.set.Load()), 1))))
	if now.Sub(a.began) >= ActiveFor {
		for i := range a.words {
			a.words[i].Store(0)
		}
		a.set.Store(0)
		a.began, a.before = now, n
	}
	return max(n, a.before)
}
