package sched

import (
	"context"
	"time"
)

// Files go to the disk in pieces, and only so many bytes of all files are on their way at once. That, and a
// piece of the running flush, is all that a sync of the log can find in front of it.
const (
	PieceBytes = 1 << 20
	// With no commits to yield to, diskBytes keep a disk busy, and still leave Raft its syncs.
	diskBytes = 8 << 20
	// While commits come it is liveBytes.
	liveBytes = 2 << 20
	// That lasts so long after a commit. A small mirror's come seconds apart, and each would find diskBytes in front of it.
	nextCommitWithin = time.Minute
	// A disk that is short of operations takes as long for a smaller piece.
	leastPieceBytes = 64 << 10
)

// WriteBack calls write in a class's turn. Write sends up to PieceBytes of a file to the disk, and returns once they have arrived.
func (s *Scheduler) WriteBack(c Class, bytes int64, write func() error) error {
	if s != nil {
		release, _ := s.disk.draw(context.Background(), c, max(bytes, leastPieceBytes)) // It fails only with its context.
		defer release()
	}
	return write()
}

// diskRoom is the size of the disk's budget.
func (s *Scheduler) diskRoom() int64 {
	if s.link.arrivedWithin(nextCommitWithin, time.Now()) {
		return liveBytes
	}
	return diskBytes
}
