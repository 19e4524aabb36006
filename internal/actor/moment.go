package actor

import "sync/atomic"

// Moment is a Time that is safe for concurrent use.
type Moment struct{ ms atomic.Int64 }

// Load returns the time.
func (m *Moment) Load() Time { return Time(m.ms.Load()) }

// Store sets it.
func (m *Moment) Store(t Time) { m.ms.Store(int64(t)) }
