package syncx

// Window runs steps side by side, and concludes them in the order in which they began.
// It belongs to one goroutine, which must call Discard in the end. The zero value is empty.
type Window struct{ open []chan func() error }

// Go begins a step. What it returns is its conclusion, which Conclude runs.
func (w *Window) Go(step func() (conclusion func() error)) {
	done := make(chan func() error, 1)
	w.open = append(w.open, done)
	go func() { done <- step() }()
}

// Conclude concludes the oldest steps that have ended, and waits until at most keep are open. It stops at the first error.
func (w *Window) Conclude(keep int) error {
	for len(w.open) > keep || len(w.open) > 0 && len(w.open[0]) > 0 {
		conclusion := <-w.open[0]
		w.open = w.open[1:]
		if err := conclusion(); err != nil {
			return err
		}
	}
	return nil
}

// Discard waits for the open steps, and concludes none.
func (w *Window) Discard() {
	for _, done := range w.open {
		<-done
	}
	w.open = nil
}
