package raftlog

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/crashpoint"
)

// A new segment exists and holds nothing of this life: it must read as empty.
var afterRotate = crashpoint.New("log-after-rotate")

// ErrDamaged means that the log has lost entries that it acknowledged.
var ErrDamaged = errors.New("the Raft log is damaged")

const (
	segmentSuffix = ".log"
	// A summary lists a sealed segment's entries and final states, so that start-up need not read the
	// segment. It is rebuilt when missing or torn.
	summarySuffix = ".sum"
	// A spare is a trimmed segment kept for reuse. Syncing a file that does not grow spares the file
	// system a journal commit.
	spareSuffix = ".spare"
	maxSpares   = 8
)

type segment struct {
	number uint32
	size   int64
	count  int               // entries
	tops   map[uint16]uint64 // each group's highest entry here
	passed bool              // only snapshots have needed it since some trim
	bodies bodies

	// Until the segment is sealed, the parts of its summary.
	entries []byte // headers, with the record's offset in place of the checksum
	states  map[uint16]state
}

func newSegment(number uint32) *segment {
	return &segment{number: number, tops: map[uint16]uint64{}, states: map[uint16]state{}}
}

func (s *segment) noteEntry(h header, offset uint32) {
	s.entries = h.append(s.entries, offset)
	s.countEntry(h)
}

func (s *segment) countEntry(h header) {
	s.count++
	s.tops[h.group] = max(s.tops[h.group], h.Index)
}

func (l *Log) path(number uint32, suffix string) string {
	return l.opts.FS.PathJoin(l.opts.Dir, fmt.Sprintf("%010d%s", number, suffix))
}

// rotate seals the active segment, which is synced, and begins the next. A sync must follow.
func (l *Log) rotate() error {
	l.choreDone()
	if err := l.out.Close(); err != nil {
		return err
	}
	if err := l.seal(l.active); err != nil {
		return err
	}
	defer l.choreDone()
	return l.begin(l.active.number + 1)
}

// syncStart makes the first records of a new segment durable.
func (l *Log) syncStart() error {
	if _, err := l.out.Write(l.buf); err != nil {
		return err
	}
	l.buf = l.buf[:0]
	return l.out.SyncData()
}

// link is the record that follows a sealed segment, at the start of the next. It says how long the
// segment is, which nothing else does once its summary is lost.
func (s *segment) link() header {
	return header{kind: kindLink, Position: Position{Term: uint64(s.number), Index: uint64(s.size)}}
}

// linked reports whether the next segment shows that all of s has been read.
func (l *Log) linked(s *segment) bool {
	f, err := l.opts.FS.Open(l.path(s.number+1, segmentSuffix))
	if err != nil {
		return false
	}
	defer f.Close()
	b := make([]byte, headerBytes)
	_, err = io.ReadFull(f, b)
	h, _, ok := parseRecord(b, s.number+1)
	return err == nil && ok && h == s.link()
}

func (l *Log) begin(number uint32) (err error) {
	name := l.path(number, segmentSuffix)
	if n := len(l.spares); n > 0 {
		l.out, err = l.opts.FS.ReuseForWrite(l.spares[n-1], name, vfs.WriteCategoryUnspecified)
		l.spares = l.spares[:n-1]
	} else {
		l.out, err = l.opts.FS.Create(name, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		l.out = nil
		return err
	}
	if err := l.dir.Sync(); err != nil {
		return err
	}
	afterRotate.Hit()
	l.active = newSegment(number)
	if n := len(l.sealed); n > 0 {
		l.putRecord(l.sealed[n-1].link(), nil)
	}
	return nil
}

// seal writes a segment's summary: its entries' headers, its states, its size and a checksum.
func (l *Log) seal(s *segment) error {
	b := s.entries
	for group, st := range s.states {
		h, payload := st.record(group)
		b = append(h.append(b, 0), payload...)
	}
	b = le.AppendUint64(b, uint64(s.size))
	b = le.AppendUint32(b, checksum(s.number, b))
	s.entries, s.states = nil, nil
	l.sealed = append(l.sealed, s)
	f, err := l.opts.FS.Create(l.path(s.number, summarySuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(b)
	return errors.Join(err, f.Sync(), f.Close())
}

// replaySummary reports whether the segment has a sound summary.
func (l *Log) replaySummary(s *segment) bool {
	f, err := l.opts.FS.Open(l.path(s.number, summarySuffix))
	if err != nil {
		return false
	}
	defer f.Close()
	b, err := readAll(f)
	n := len(b) - 4
	if err != nil || n < 8 || le.Uint32(b[n:]) != checksum(s.number, b[:n]) {
		return false
	}
	s.size = int64(le.Uint64(b[n-8:]))
	for b = b[:n-8]; len(b) > 0; {
		h := parseHeader(b)
		if h.kind == kindBodies {
			l.holdBodies(s, h)
			b = b[headerBytes:]
			continue
		}
		l.Group(h.group).replay(h, b[headerBytes:], s.number, le.Uint32(b))
		b = b[headerBytes:]
		if h.kind == kindState {
			b = b[stateBytes:]
		} else {
			s.countEntry(h)
		}
	}
	return true
}

func readAll(f vfs.File) ([]byte, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	b := make([]byte, info.Size())
	_, err = io.ReadFull(f, b)
	return b, err
}
