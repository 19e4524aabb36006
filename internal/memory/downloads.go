package memory

import "sync/atomic"

// Budget is memory that many holders share.
type Budget struct {
	Size int64
	held atomic.Int64
}

// Downloads is for the exports that are being fetched or wait to be stored. Nothing
// else bounds them together: a slow download gives up its place to another, and
// a process that is short of memory makes them all slow.
var Downloads = Budget{Size: Share(1<<30, 8)}

// Has reports whether n more bytes fit.
func (b *Budget) Has(n int64) bool { return b.held.Load()+n <= b.Size }

// Add takes n bytes whether or not they fit, or gives them back if n is negative.
func (b *Budget) Add(n int64) { b.held.Add(n) }

// Pressing reports whether the process is near its limit and this budget's holders
// are a cause, so that it would help to wait for them.
func (b *Budget) Pressing() bool { return short.Load() && b.held.Load() > b.Size/4 }
