package sched

import (
	"context"
	"time"
)

// Files go to the disk in pieces, and only diskTurns pieces of all files are on their way at once. That is all that
// a sync of the log can find in front of it. Each file has one piece in line, so they take equal turns.
const PieceBytes, diskTurns = 1 << 20, 2

// For so long after a slow sync, only slowBytes are on their way. A disk that is at its limit needs no more to stay there.
const slowLasts, slowBytes = 30 * time.Second, 256 << 10

// WriteBack has write send a piece of a file to the disk, in turns. Write returns once its bytes have arrived.
func (s *Scheduler) WriteBack(from, bytes int64, write func(from, bytes int64) error) (err error) {
	if s == nil {
		return write(from, bytes)
	}
	for end := from + bytes; from < end && err == nil; from += bytes {
		turns := int64(1)
		if bytes = end - from; s.link.flowing(time.Now()) && s.log.wasSlow() {
			bytes, turns = min(bytes, slowBytes), diskTurns
		}
		_ = s.disk.Acquire(context.Background(), turns) // It fails only with its context.
		err = write(from, bytes)
		s.disk.Release(turns)
	}
	return err
}
