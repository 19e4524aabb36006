package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/verify"
)

// How far a shard has come in a stream, told as a moment on the shard's clock. Up to the node's socket that is exact:
// a batch that leaves nothing unread has brought all that had arrived. What waits in the relay or
// on the way shows only in the dates of the commits that do arrive, so there it is an estimate.

const (
	// A source is quiet after quietAfter with no commit, which outlasts a reconnect.
	quietAfter = 15 * time.Second
	// A place that jumps by over absence shows that the stream, or the process, has been away.
	absence = 2 * time.Second
)

// sourceSet has a bit for each source. From the 65th on they share bits, which may cost a fetch or a wait.
type sourceSet uint64

const allSources = ^sourceSet(0)

// place is a stream as it was when some frames had arrived.
type place struct {
	taken actor.Time // all that had arrived by then has been handled
	flow
	// A stream that was not read has not been quiet, so it does not count as that before resumesBy.
	resumesBy actor.Time
	// leftAt is taken or, until there is one, the start of the lead.
	leftAt actor.Time
}

// flow is what a source's latest commits show.
type flow struct {
	flowing bool
	late    time.Duration // as they arrived
	reached actor.Time    // when they were made
}

// hasPassed reports whether the stream has brought what was made before since. made is when the commit in question says that it was.
// Only a later one shows that the stream has not just stalled before it, and nobody waits for that if another stream has shown a gap.
func (p place) hasPassed(since, made actor.Time, gapIsShown bool) bool {
	quiet := !p.flowing && p.resumesBy <= p.taken
	return since.Add(p.late) <= p.taken && (quiet || gapIsShown || made.Add(time.Second) <= p.reached)
}

func (p *place) moveTo(next place) {
	if next.taken < p.taken || next.taken == 0 {
		p.flowing = p.flowing || next.flowing
		return
	}
	if next.resumesBy, next.leftAt = p.resumesBy, next.taken; p.taken.Add(absence) < next.taken {
		wait := actor.HintGrace
		if p.flowing {
			wait = quietAfter
		}
		next.resumesBy = max(p.resumesBy, next.taken.Add(wait))
	}
	*p = next
}

// placeOf returns where the shard will be after a batch that it has just been given.
func (s *stream) placeOf(batch firehose.Batch, behind bool) place {
	l, frames := s.l, batch.Frames
	p := place{taken: l.clock.now()}
	switch {
	case !behind:
		if p.flow = s.readFlow(); len(frames) > 0 {
			p.taken = p.taken.Add(-time.Since(frames[len(frames)-1].At))
		}
	case len(frames) < runFrames:
		p = place{flow: flow{flowing: len(frames) > 0}}
	default: // A backlog may never end, and a replay's frames arrive long after their time. It takes three fast clocks to mislead this.
		for _, i := range []int{0, len(frames) / 2, len(frames) - 1} {
			p.taken = min(p.taken, l.momentOf(madeAtOf(frames[i])).Add(-time.Second))
		}
		p.flow = flow{flowing: true, reached: p.taken}
	}
	return p
}

// streamView is a stream at one moment.
type streamView struct {
	place
	at     actor.Time
	behind bool // see [firehose.Tail.Behind]
	busy   bool // the shard has frames in hand
	// workedAt is when it last had a connection, and awayAt when it last had been without one for more than a reconnect.
	workedAt, awayAt actor.Time
}

// look is called every second, and for each repo that waits. Those of one moment share a view, to spare the source's locks.
func (s *stream) look() streamView {
	const moment = 10 * time.Millisecond
	now := s.l.clock.now()
	v := streamView{workedAt: s.l.clock.start, awayAt: s.l.clock.start}
	if last := s.view.Load(); last != nil {
		if v = *last; now < v.at.Add(moment) {
			return v
		}
	}
	sub, wasIdle := s.sub.Load(), s.idle.Load()
	current := sub != nil && (*sub).Current()
	v.at, v.behind = now, sub == nil || !current && (*sub).Behind()
	if current || sub != nil && (*sub).Works() {
		v.workedAt = now
	} else if v.workedAt.Add(absence) < now {
		v.awayAt = now
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if v.busy = !wasIdle || !s.idle.Load() || len(s.batches) > 0; current && !v.busy {
		s.place.moveTo(place{taken: now, flow: s.readFlow()})
	}
	v.place = s.place
	s.view.Store(&v)
	return v
}

// momentOf puts a date on the shard's clock. The zero time gives none.
func (l *Leader) momentOf(date time.Time) actor.Time {
	if date.IsZero() {
		return 0
	}
	return max(0, l.clock.now().Add(date.Sub(l.env.Wall.Fine())))
}

// madeAtOf returns the date of a frame's revision or, for want of one, the frame's own.
func madeAtOf(f firehose.Frame) time.Time {
	if ev, err := verify.ParseEvent(f.Data); err == nil && !atp.IsCounter(ev.Rev) {
		return ev.Rev.Time()
	}
	h, _ := verify.Peek(f.Data) // An unreadable frame has no date.
	return h.Time()
}

// lateness has the last commits of three hosts that a source has brought this node, newest first. Two outvote a wrong clock.
type lateness struct {
	mu   sync.Mutex
	last [3]sighting
}

type sighting struct {
	host    string
	arrived time.Time
	age     time.Duration
}

func (s *stream) noteLateness(host string, ev *verify.Event, f firehose.Frame) {
	if ev.Kind != verify.KindCommit && ev.Kind != verify.KindSync {
		return
	}
	made := ev.Rev.Time()
	if atp.IsCounter(ev.Rev) {
		made = madeAtOf(f)
	}
	if !made.IsZero() {
		s.lateness.note(sighting{host, f.At, max(0, s.l.env.Wall.Fine().Sub(made)-time.Since(f.At))})
	}
}

func (a *lateness) note(s sighting) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.arrived.Before(a.last[0].arrived) {
		return
	}
	i := slices.IndexFunc(a.last[:2], func(other sighting) bool { return other.host == s.host })
	if i < 0 {
		i = 2
	}
	copy(a.last[1:i+1], a.last[:i])
	a.last[0] = s
}

func (s *stream) readFlow() flow { return s.lateness.flow(s.l.clock.now()) }

func (a *lateness) flow(now actor.Time) flow {
	a.mu.Lock()
	last := a.last
	a.mu.Unlock()
	ages := make([]time.Duration, 0, len(last))
	for _, s := range last {
		if time.Since(s.arrived) < quietAfter {
			ages = append(ages, s.age)
		}
	}
	// Unless two hosts agree, one that is too late to be awaited more likely has a slow clock.
	if slices.Sort(ages); len(ages) == 1 && ages[0] > streamPatience || len(ages) == 2 && ages[0] <= streamPatience && ages[1] > streamPatience {
		ages = ages[:len(ages)-1]
	}
	if len(ages) == 0 {
		return flow{}
	}
	late := ages[len(ages)/2] // Of two the later counts: a slow clock then costs a wait, where a fast one would cost commits.
	return flow{true, late, now.Add(-time.Since(last[0].arrived) - late)}
}
