package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/datadir"
)

// load replays every segment, up to the first damage, and begins a new one.
func (l *Log) load() error {
	numbers, err := l.listSegments()
	if err := errors.Join(err, l.readExtent()); err != nil {
		return err
	}
	want := l.extent.extent
	var damage error
	var cut *segment // the one whose records end early
	next := want.first
	for len(numbers) > 0 && damage == nil && (numbers[0] <= next || next > want.last || want.writes == 0) {
		s, sealed, holed, err := l.loadSegment(numbers[0])
		if err != nil {
			return err
		}
		numbers, next = numbers[1:], max(next, s.number+1)
		if holed {
			damage = fmt.Errorf("%s has a bad record at offset %d, and sound ones after it: %w", l.path(s.number, segmentSuffix), s.size, ErrDamaged)
		} else if s.number == want.last && s.size < want.size {
			damage = fmt.Errorf("%s is readable for %d of the %d bytes that were synced: %w", l.path(s.number, segmentSuffix), s.size, want.size, ErrDamaged)
		} else if !sealed && want.first <= s.number && s.number < want.last && !l.linked(s) {
			damage = fmt.Errorf("%s has lost its summary, and may have lost what followed its first %d bytes: %w", l.path(s.number, segmentSuffix), s.size, ErrDamaged)
		}
		if sealed {
			l.sealed = append(l.sealed, s)
		} else if damage != nil {
			cut = s
		} else if err := l.syncAndSeal(s); err != nil {
			return err
		}
	}
	if damage == nil && next <= want.last && want.writes > 0 {
		damage = fmt.Errorf("%s is missing: %w", l.path(next, segmentSuffix), ErrDamaged)
	}
	if damage == nil && want.writes == 0 && l.opts.HasExtent && !l.opts.StaleExtent {
		damage = fmt.Errorf("%s is missing or unreadable, so the log's end cannot be checked: %w", l.extentPath(), ErrDamaged)
	}
	for _, id := range l.Groups() {
		damage = cmp.Or(damage, l.Group(id).finishReplay())
	}
	if damage != nil {
		if err := l.goBack(damage, cut, numbers); err != nil {
			return err
		}
	}
	if err := l.resume(max(next, 1)); err != nil {
		return err
	}
	for _, id := range l.Groups() {
		l.finishMove(l.Group(id))
	}
	return nil
}

// listSegments returns the segments' numbers in order, and deletes the files that are left over.
func (l *Log) listSegments() (numbers []uint32, err error) {
	names, err := l.opts.FS.List(l.opts.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		stem, _, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(stem, 10, 32)
		if err != nil || !datadir.Log.Owns(name) {
			continue
		}
		_, paired := slices.BinarySearch(names, stem+segmentSuffix)
		switch suffix := name[len(stem):]; {
		case suffix == segmentSuffix:
			numbers = append(numbers, uint32(number))
		case suffix == spareSuffix, suffix == summarySuffix && !paired:
			if err := l.opts.FS.Remove(l.opts.FS.PathJoin(l.opts.Dir, name)); err != nil {
				return nil, err
			}
		}
	}
	return numbers, nil
}

// loadSegment replays a segment, and reports whether it had a summary. Where no extent tells, it
// also reports whether sound records follow a bad one.
func (l *Log) loadSegment(number uint32) (s *segment, sealed, holed bool, err error) {
	f, err := l.opts.FS.Open(l.path(number, segmentSuffix))
	if err != nil {
		return nil, false, false, err
	}
	defer f.Close()
	s = newSegment(number)
	if l.replaySummary(s) {
		l.bytes.Add(s.size)
		return s, true, false, nil
	}
	b, err := readAll(f)
	if err != nil {
		return nil, false, false, err
	}
	for {
		h, payload, ok := parseRecord(b[s.size:], number)
		if !ok {
			l.bytes.Add(s.size)
			return s, false, l.extent.writes == 0 && holdsState(b[s.size:], number), nil
		}
		if h.kind == kindLink {
			s.size += headerBytes
			continue
		} else if h.kind == kindBodies {
			s.entries, s.size = h.append(s.entries, 0), s.size+headerBytes
			l.holdBodies(s, h)
			continue
		} else if h.kind == kindState {
			// It keeps its place in the summary: at the end it would undo the entries of a torn write.
			s.entries = append(h.append(s.entries, 0), payload...)
		} else {
			s.noteEntry(h, uint32(s.size))
		}
		l.Group(h.group).replay(h, payload, number, uint32(s.size))
		s.size += headerBytes + int64(h.size)
	}
}

// holdsState reports whether b has a sound state record anywhere, as each write ends with one. Without an
// extent that is the only sign of damage, though a power cut that reordered the last write looks the same.
func holdsState(b []byte, segment uint32) bool {
	for ; len(b) >= headerBytes+stateBytes; b = b[1:] {
		if h := parseHeader(b); h.kind == kindState && h.size == stateBytes {
			if _, _, ok := parseRecord(b, segment); ok {
				return true
			}
		}
	}
	return false
}

// syncAndSeal is for a segment of an earlier run. After a kill, its end may be in the page cache
// alone, and is about to be relied on.
func (l *Log) syncAndSeal(s *segment) error {
	w, err := l.opts.FS.OpenReadWrite(l.path(s.number, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(w.Sync(), w.Close()); err != nil {
		return err
	}
	return l.seal(s)
}

func (l *Log) reportDamage(damage error) error {
	if l.opts.OnDamage == nil {
		return damage
	}
	return l.opts.OnDamage(damage)
}

// goBack gives up all that follows the damage: a later record may rest on one that is lost.
// Until the extent is written again, a crash leaves the damage to be found once more.
func (l *Log) goBack(damage error, cut *segment, later []uint32) error {
	if err := l.reportDamage(damage); err != nil {
		return err
	}
	for _, number := range slices.Backward(later) {
		// RemoveAll does not mind that a summary may be missing.
		if err := errors.Join(l.opts.FS.RemoveAll(l.path(number, summarySuffix)), l.opts.FS.Remove(l.path(number, segmentSuffix))); err != nil {
			return err
		}
	}
	if err := l.dir.Sync(); err != nil || cut == nil {
		return err
	}
	return l.syncAndSeal(cut)
}

// resume begins the segment that this run writes, with the state that each group starts from.
func (l *Log) resume(number uint32) error {
	// Format 1 has no extent, and a power cut may have brought back some of the segments that were trimmed.
	if l.extent.writes == 0 {
		l.extent.first = number
		for _, s := range slices.Backward(l.sealed) {
			if s.number+1 == l.extent.first {
				l.extent.first = s.number
			}
		}
	}
	if err := l.openExtent(); err != nil {
		return err
	}
	if err := l.begin(number); err != nil {
		return err
	}
	l.putStates()
	if err := l.syncStart(); err != nil {
		return err
	}
	return l.supersedeExtent()
}
