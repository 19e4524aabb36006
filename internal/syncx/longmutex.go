package syncx

import "sync"

// LongMutex is a mutex that may be held across a wait, such as for a proposal to
// commit. A goroutine that waits for a sync.Mutex stops the virtual clock of
// package testing/synctest, and with it the holder. The zero value is unlocked.
type LongMutex struct {
	once sync.Once
	held chan struct{}
}

func (m *LongMutex) slot() chan struct{} {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Lock waits until the mutex is free, and takes it.
func (m *LongMutex) Lock() { m.slot() <- struct{}{} }

// TryLock takes the mutex if it is free, and reports whether it was.
func (m *LongMutex) TryLock() bool {
	select {
	case m.slot() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock frees the mutex.
func (m *LongMutex) Unlock() { <-m.held }
