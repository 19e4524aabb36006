package sched

import (
	"context"
	"time"
)

// Files go to the disk in pieces, and only so many bytes of all files are on their way at once. That is all that
// a sync of the log can find in front of it. Each file has one piece in line, so they take equal turns.
const (
	PieceBytes = 1 << 20
	// With no commits to yield to, diskBytes keep a disk busy, and still leave Raft its syncs.
	diskBytes = 8 << 20
	// While commits come it is liveBytes, and down to an eighth of that as the log's syncs grow slow.
	liveBytes = 2 << 20
	// That lasts so long after a commit. A small mirror's come seconds apart, and each would find diskBytes in front of it.
	nextCommitWithin = time.Minute
	// A disk that is short of operations takes as long for a smaller piece.
	leastPieceBytes = 64 << 10
)

// WriteBack has write send a piece of a file to the disk, in turns. Write returns once its bytes have arrived.
func (s *Scheduler) WriteBack(from, bytes int64, write func(from, bytes int64) error) (err error) {
	if s == nil {
		return write(from, bytes)
	}
	for end := from + bytes; from < end && err == nil; from += bytes {
		room := s.diskRoom()
		bytes = min(end-from, room)
		share := max(bytes, leastPieceBytes) * diskBytes / room
		_ = s.disk.Acquire(context.Background(), share) // It fails only with its context.
		err = write(from, bytes)
		s.disk.Release(share)
	}
	return err
}

// diskRoom is how many bytes may be on their way now, in whole pages.
func (s *Scheduler) diskRoom() int64 {
	if !s.link.arrivedWithin(nextCommitWithin, time.Now()) {
		return diskBytes
	}
	return int64(liveBytes*leastMarkup/s.log.markupNow()) / leastPieceBytes * leastPieceBytes
}
