package sim

import (
	"sort"
	"sync"
	"time"
)

// frameLog is the replay window of a host, or of a relay and its spare. Adding to it never waits for a reader.
// A position counts frames from the first ever added.
type frameLog struct {
	limit int64 // bytes
	timed bool  // numbers are times, in microseconds

	mu         sync.Mutex
	chunks     [][]frame // of logChunk positions each. One slice would take a tenth of a second to grow.
	first, end int64     // positions
	bytes      int64
	number     int64         // the last one used
	gone       int64         // the number of the last frame dropped
	grown      chan struct{} // if not nil, closed by the next add
}

func (r *relay) publish(f frame) {
	r.net.stats.frames.Add(1)
	r.net.stats.frameBytes.Add(int64(len(f.data)))
	r.log.add(f)
}

func (l *frameLog) add(f frame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !f.unnumbered {
		l.number++
		l.keepTimeLocked()
	}
	f.number, f.at = l.number, time.Now()
	if l.end%logChunk == 0 {
		l.chunks = append(l.chunks, nil)
	}
	last := &l.chunks[len(l.chunks)-1]
	*last, l.end = append(*last, f), l.end+1
	for l.bytes += int64(len(f.data)); l.bytes > l.limit && l.end-l.first > 1; {
		l.dropOldestLocked()
	}
	if l.grown != nil {
		close(l.grown)
		l.grown = nil
	}
}

func (l *frameLog) atLocked(pos int64) *frame {
	return &l.chunks[pos/logChunk-l.first/logChunk][pos%logChunk]
}

// copyLocked fills buf from a position on, as far as there are frames.
func (l *frameLog) copyLocked(buf []frame, pos int64) []frame {
	buf = buf[:min(int64(len(buf)), l.end-pos)]
	for i := range buf {
		buf[i] = *l.atLocked(pos + int64(i))
	}
	return buf
}

func (l *frameLog) keepTimeLocked() {
	if l.timed {
		l.number = max(l.number, time.Now().UnixMicro())
	}
}

// reached returns the highest number that is behind a consumer at pos, if that is the end.
func (l *frameLog) reached(pos int64) (number int64, atEnd bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keepTimeLocked()
	return l.number, pos == l.end
}

// dropOldest returns the size of the frame that it has dropped.
func (l *frameLog) dropOldest() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dropOldestLocked()
}

func (l *frameLog) dropOldestLocked() int64 {
	oldest := l.atLocked(l.first)
	size := int64(len(oldest.data))
	l.gone, *oldest = oldest.number, frame{}
	if l.first, l.bytes = l.first+1, l.bytes-size; l.first%logChunk == 0 {
		l.chunks[0], l.chunks = nil, l.chunks[1:]
	}
	return size
}

// skip leaves some numbers unused.
func (l *frameLog) skip(count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.number += int64(count)
}

// tail returns the last frames.
func (l *frameLog) tail(count int) []frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.copyLocked(make([]frame, count), max(l.first, l.end-int64(count)))
}

// window is the state of the log at one moment.
type window struct {
	first, end int64 // positions
	number     int64 // the last one used
}

func (l *frameLog) windowLocked() window {
	return window{first: l.first, end: l.end, number: l.number}
}

// seek returns the position of the first frame kept whose number is above after, and whether older ones
// above it may have been dropped.
func (l *frameLog) seek(after int64) (pos int64, dropped bool, w window) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := sort.Search(int(l.end-l.first), func(i int) bool { return l.atLocked(l.first+int64(i)).number > after })
	l.keepTimeLocked()
	return l.first + int64(i), l.first > 0 && l.gone > after, l.windowLocked()
}

// read fills buf with the frames from a position. If there are none yet, it returns a channel to wait on.
func (l *frameLog) read(pos int64, buf []frame) (frames []frame, w window, grown <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w = l.windowLocked(); pos >= w.first {
		frames = l.copyLocked(buf, pos)
	}
	if pos == w.end && l.grown == nil {
		l.grown = make(chan struct{})
	}
	return frames, w, l.grown
}
