package rpc

import (
	"iter"
	"sync/atomic"
	"time"
)

// Usage is what this node's calls of one [Method] have cost.
type Usage struct {
	Calls atomic.Int64
	// Shards counts those that were asked, and Messages the tries at a node, this one included.
	Shards, Messages atomic.Int64
	// Micros is the time that callers have waited.
	Micros atomic.Int64
}

func (u *Usage) count(shards int, began time.Time) {
	u.Calls.Add(1)
	u.Shards.Add(int64(shards))
	u.Micros.Add(time.Since(began).Microseconds())
}

// Usages yields each method's, by its name.
func (c *Endpoint) Usages() iter.Seq2[string, *Usage] {
	return func(yield func(string, *Usage) bool) {
		c.usages.Range(func(name, usage any) bool { return yield(name.(string), usage.(*Usage)) })
	}
}
