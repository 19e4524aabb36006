package sched

import "context"

// A file goes to the disk in pieces of PieceBytes, and only diskTurns pieces of all files are on their way at once.
// That is all that a sync of the log can find in front of it. Each file has one piece in line, so they take equal turns.
const PieceBytes, diskTurns = 1 << 20, 2

// WriteBack waits for a turn at the disk. Write sends one piece there, and returns once it has arrived.
func (s *Scheduler) WriteBack(write func()) {
	if s != nil {
		_ = s.disk.Acquire(context.Background(), 1) // It fails only with its context.
		defer s.disk.Release(1)
	}
	write()
}
