package syncx

import "sync"

// LongMutex is a mutex that may be held across a wait, such as for a proposal to
// commit. A goroutine that waits for a sync.Mutex stops the virtual clock of
// package testing/synctest, and with it the holder. The zero value is unlocked.
type LongMutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits until the mutex is free, and takes it.
func (m *LongMutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock frees the mutex.
func (m *LongMutex) Unlock() { <-m.held }
