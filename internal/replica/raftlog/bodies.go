package raftlog

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// SideLoaded is the type of an entry that refers to bodies in other files. They must be durable before it is appended.
// To Raft it is a normal entry.
const SideLoaded pb.EntryType = 16

const (
	// A segment ends once its entries' bodies are so many times SegmentBytes.
	bodySegments = 8
	// bodiesStay is how long a segment with bodies stays open. On a quiet node it would hold their files for days.
	bodiesStay = 20 * time.Second
)

// Bodies is where the bodies of side-loaded entries lie.
type Bodies interface {
	// Files says how many bytes an entry has in each file.
	Files(entry []byte) map[uint64]int64
	// Hold keeps a file from being deleted.
	Hold(file uint64) (release func())
	// Check reads an entry's bodies.
	Check(entry []byte) error
}

// bodies is what a segment's entries refer to, whether or not they have been overwritten since.
type bodies struct {
	holds map[uint64]func() // by file
	bytes int64
	since time.Time
}

// putBodies goes before an entry, and into the summary, so that a start knows what to hold without reading any entry.
func (l *Log) putBodies(e *pb.Entry) {
	for file, bytes := range l.opts.Bodies.Files(e.Data) {
		h := header{kind: kindBodies, Position: Position{Term: file, Index: uint64(bytes)}}
		l.active.entries = h.append(l.active.entries, 0)
		l.holdBodies(l.active, h)
		l.putRecord(h, nil)
	}
}

func (l *Log) holdBodies(s *segment, h header) {
	b, file := &s.bodies, h.Term
	if b.holds == nil {
		b.holds, b.since = map[uint64]func(){}, time.Now()
	}
	if b.holds[file] == nil && l.opts.Bodies != nil {
		b.holds[file] = l.opts.Bodies.Hold(file)
	}
	b.bytes += int64(h.Index)
	l.bytes.Add(int64(h.Index))
}

func (b *bodies) release() {
	for _, release := range b.holds {
		release()
	}
}

// weight is what the segment counts towards the log's limits.
func (s *segment) weight() int64 { return s.size + s.bodies.bytes }

// fill is what it counts towards its own end.
func (s *segment) fill() int64 { return max(s.size, s.bodies.bytes/bodySegments) }

func (l *Log) sealOldBodies() {
	if b := l.active.bodies; b.bytes > 0 && time.Since(b.since) >= bodiesStay {
		must(l.rotate())
		l.sync()
	}
}

// CheckBodies reads an entry's bodies. If the data store no longer needs a damaged one, it is forgotten, as by Entries.
func (g *Group) CheckBodies(e *pb.Entry) error {
	if e.GetType() != SideLoaded {
		return nil
	} else if err := g.log.opts.Bodies.Check(e.Data); err != nil {
		return g.damaged(e.GetIndex(), err)
	}
	return nil
}
