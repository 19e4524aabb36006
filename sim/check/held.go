package check

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// held is the consumer's view of one repo.
type held struct {
	rev      sim.Rev // zero before the first change and after a purge
	top      sim.Rev // the highest ever, which outlives a purge
	status   string
	since    time.Time // when the account was last hidden or shown, or first heard of
	wrong    bool      // a violation was reported; one a repo is enough
	arrivals []arrival // only ever appended to
}

// arrival is a change that moved a repo. Revisions never fall along a repo's arrivals: a purge
// keeps the one that it erased. There is one for every commit, so it holds no pointer.
type arrival struct {
	since, rev sim.Rev
	unixNano   int64
	kindIndex  uint8
}

var arrivalKinds = []string{"", KindCommit, KindSnapshot, KindPurge}

func arrived(kind string, since, rev sim.Rev, at time.Time) arrival {
	return arrival{since, rev, at.UnixNano(), uint8(slices.Index(arrivalKinds, kind))}
}

func (a arrival) kind() string  { return arrivalKinds[a.kindIndex] }
func (a arrival) at() time.Time { return time.Unix(0, a.unixNano) }

// arrivalOf returns the change that first brought the repo to rev or beyond.
func (h held) arrivalOf(rev sim.Rev) (arrival, bool) {
	i := sort.Search(len(h.arrivals), func(i int) bool { return h.arrivals[i].rev >= rev })
	if i == len(h.arrivals) {
		return arrival{}, false
	}
	return h.arrivals[i], true
}

// latestAt returns the last change that had arrived by t, or a zero one.
func (h held) latestAt(t time.Time) arrival {
	i := sort.Search(len(h.arrivals), func(i int) bool { return h.arrivals[i].at().After(t) })
	if i == 0 {
		return arrival{}
	}
	return h.arrivals[i-1]
}

// holdings keeps a held for each number. Nearly all repos are loaded once and never change, and take 16 bytes.
type holdings struct {
	mu     sync.Mutex
	loads  []load // by number, for those that are not in others
	others map[int]*held
}

// load is a held that is active, and has had nothing but its first snapshot. The zero load has had nothing.
type load struct {
	rev      sim.Rev
	unixNano int64
}

func (s *holdings) get(i int) held {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i < len(s.loads) && s.loads[i].rev != 0 {
		rev, at := s.loads[i].rev, time.Unix(0, s.loads[i].unixNano)
		return held{rev: rev, top: rev, status: sim.StatusActive, since: at, arrivals: []arrival{arrived(KindSnapshot, 0, rev, at)}}
	}
	if h := s.others[i]; h != nil {
		return *h
	}
	return held{}
}

func (s *holdings) put(i int, h held) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.others[i]; old != nil {
		*old = h
		return
	}
	if i < len(s.loads) {
		plain := h.rev != 0 && h.status == sim.StatusActive && !h.wrong
		if plain && len(h.arrivals) == 1 && h.arrivals[0] == arrived(KindSnapshot, 0, h.rev, h.since) {
			s.loads[i] = load{h.rev, h.since.UnixNano()}
			return
		}
		s.loads[i] = load{}
	}
	s.others[i] = new(h)
}
