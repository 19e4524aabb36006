package hoststream

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

const (
	// outageAfter is for how long every relay must be down. A node that alone is cut off has another's frames by then.
	outageAfter = 8 * time.Second
	// opensPerTick paces a node's new connections: 3,000 take 15 s.
	opensPerTick = 50

	// The relays are late if their commits are lateAfter old, and carry a host if its commits are within closeBehind of its own stream's.
	lateAfter, closeBehind = 5 * time.Second, 2 * time.Second
	// A stream ends once nothing has called for it for endAfter.
	endAfter = 5 * time.Second
	// A stream that was never ahead of the relays for leastLead was opened for a host that had only paused.
	leastLead = 3 * tick
	// A host that shows nothing that the relays lack for quietAfter is quiet. Its listing then starts no stream for retryAfter.
	quietAfter, retryAfter = 30 * time.Second, 2 * time.Minute
	// A host counts as dropped from droppedAfter a commit that no relay has brought, for droppedFor. Its stream stays open for forgetAfter.
	droppedAfter, droppedFor, forgetAfter = 3 * time.Second, 10 * time.Minute, 24 * time.Hour

	// manyMisses listed commits that no stream brings are no accident.
	manyMisses = 3

	// replayMargin allows for commits that a host has sent in another order than that of their dates.
	replayMargin = time.Second
	// blindReplay is how far back a host is read that this node has never heard. A sweep has covered the time before.
	blindReplay = 15 * time.Minute
)

// size orders hosts, by commits a second and then by repos.
type size struct {
	usual float64
	repos int64
}

func (a size) compare(b size) int {
	return cmp.Or(cmp.Compare(a.usual, b.usual), cmp.Compare(a.repos, b.repos))
}

// host is what every node knows of a host.
type host struct {
	flow
	shard    int
	missed   Missed
	missedAt time.Time
	misses   int // since any stream last brought a commit
	thinning
	late     lateness
	isSeldom bool      // its last report came long after the one before
	endedAt  time.Time // when its stream last did
	wasQuiet bool      // and whether it had shown nothing
}

// decider opens and ends streams. It belongs to Run.
type decider struct {
	*Service
	hosts map[string]*host
	all   flow
	// These say when each was last so.
	workedAt, stalledAt, lateAt, outageAt, listedAt, decidedAt time.Time
}

func newDecider(s *Service) *decider {
	return &decider{Service: s, hosts: map[string]*host{}, workedAt: time.Now(), decidedAt: time.Now()}
}

func (d *decider) host(name string) *host {
	h := d.hosts[name]
	if h == nil {
		h = &host{shard: d.ShardOf(name)}
		put(&d.hosts, name, h)
	}
	return h
}

func (d *decider) hear(r Report, now time.Time) {
	var dated []atp.Rev
	for name, c := range r.Relayed {
		h := d.host(name)
		h.isSeldom = now.Sub(h.heardAt) >= seldom
		h.add(c, now)
		h.misses, h.relayed = 0, h.relayed+c.Commits
		if d.all.add(c, now); !atp.IsCounter(c.Newest) {
			dated = append(dated, c.Newest)
		}
	}
	// A few wrong clocks must not count, and neither must one late relay beside a timely one.
	if slices.Sort(dated); r.Behind {
		d.stalledAt = now
	} else if len(dated) > 0 {
		d.noteAges(r.Relayed, dated[len(dated)*3/4], now)
	}
	for name, m := range r.Missed {
		// A relay that has brought later commits of the host has only lost this one.
		if h := d.host(name); now.Sub(h.heardAt) >= leastSilence && (m.Named == 0 || h.newest < m.Named || atp.IsCounter(m.Named)) {
			h.missed, h.missedAt, h.misses = m, now, h.misses+1
			if st := d.streams[name]; st != nil {
				st.missed.Store(true)
			}
		} else {
			h.lose(m, d.Date())
		}
	}
	for _, name := range r.Replaying {
		d.Sightings.await(name, now)
	}
}

// noteAges takes a report's commits, and one that is typical of them.
func (d *decider) noteAges(relayed map[string]Count, typical atp.Rev, now time.Time) {
	date := d.Date()
	if date.Sub(typical.Time()) > lateAfter {
		d.lateAt = now
	}
	for name, c := range relayed {
		if h := d.host(name); !atp.IsCounter(c.Newest) {
			alone := h.isSeldom && len(relayed) == 1 // A mirror that was behind would have had more.
			h.late.note(date.Sub(c.Newest.Time()), alone || date.Sub(typical.Time()) < closeBehind, now)
		}
	}
}

// silence leaves out the time in which some node would not have noticed a commit.
func (d *decider) silence(f *flow, now time.Time) time.Duration {
	return min(now.Sub(f.heardAt), now.Sub(d.stalledAt))
}

func (d *decider) decide(ctx context.Context, now time.Time) {
	wasStopped := now.Sub(d.decidedAt) >= leastSilence
	if d.decidedAt = now; !d.RelaysDown() || wasStopped {
		d.workedAt = now
	}
	if d.Stalled() || wasStopped {
		d.stalledAt = now
	}
	streams := d.open()
	// Relays that are silent while hosts commit are as good as down.
	if now.Sub(d.workedAt) >= outageAfter || d.all.stopped(d.silence(&d.all, now)) && slices.ContainsFunc(streams, func(st *stream) bool {
		state := st.look()
		return state.Newest > d.all.newest && state.liveAt.Sub(d.all.heardAt) >= droppedAfter && now.Sub(state.liveAt) < quietAfter && st.size.usual > 0
	}) {
		d.outageAt = now
	}
	for _, st := range streams {
		d.tend(st, now)
	}
	if d.outageAt.Equal(now) && now.Sub(d.listedAt) >= quietAfter {
		d.listedAt = now
		for _, name := range d.Hosts.StreamableHosts() {
			d.host(name)
		}
	}
	wanted := d.wanted(now)
	slices.SortFunc(wanted, func(a, b candidate) int { return b.size.compare(a.size) })
	// A failover must not take as long as an outage's start, and its streams need no search.
	for left := 8 * opensPerTick; left > 0 && len(wanted) > 0 && d.makeRoom(wanted[0].size, now); wanted = wanted[1:] {
		if left--; wanted[0].from.Seq == 0 {
			left -= 7
		}
		d.start(ctx, wanted[0], now)
	}
}

// candidate is a host that should have a stream, and has none.
type candidate struct {
	name  string
	owner *owner
	size  size
	from  Saved // if it is inherited
	// sure says that commits are missing or cannot come, and not only that none has been heard.
	sure bool
	// thin says that the relays bring some of its commits, and may be losing others.
	thin bool
}

func (d *decider) wanted(now time.Time) (wanted []candidate) {
	inherited := map[string]Saved{}
	d.mu.Lock()
	owners := maps.Clone(d.owners)
	for _, o := range owners {
		if now.Sub(o.since) > retryAfter {
			o.inherited = nil
		}
		maps.Copy(inherited, o.inherited)
	}
	d.mu.Unlock()
	for name := range inherited {
		d.host(name)
	}
	outage := d.outageAt.Equal(now)
	for name, h := range d.hosts {
		from, isInherited := inherited[name]
		stopped := h.heardAt.After(h.endedAt) && h.stopped(d.silence(&h.flow, now))
		sure := outage || isInherited || h.late.isLate() || h.isMissing(now) && (!h.wasQuiet || now.Sub(h.endedAt) >= retryAfter)
		if stopped && now.Sub(h.heardAt) < droppedAfter+leastSilence {
			d.Sightings.await(name, now) // Its owner is connecting.
		}
		if !stopped && !sure && now.Sub(h.heardAt) > forgetAfter && now.Sub(h.endedAt) > retryAfter && d.streams[name] == nil {
			delete(d.hosts, name)
		}
		thin := !stopped && !sure && h.lost >= manyMisses && now.Sub(h.endedAt) >= quietAfter
		if o := owners[h.shard]; (stopped || sure || thin) && o != nil && o.ctx.Err() == nil && d.streams[name] == nil {
			if repos, ok := d.Hosts.Streamable(name); ok {
				wanted = append(wanted, candidate{name, o, size{max(h.rate(), from.Usual), repos}, from, sure || thin, thin})
			}
		}
	}
	return wanted
}

func (h *host) isMissing(now time.Time) bool {
	return h.missedAt.After(h.heardAt) && now.Sub(h.missedAt) < quietAfter
}

// makeRoom ends the least busy stream if the node has no socket left for a busier one.
func (d *decider) makeRoom(newcomer size, now time.Time) bool {
	if len(d.streams) < d.Sockets {
		return true
	}
	least := slices.MinFunc(d.open(), func(a, b *stream) int { return a.size.compare(b.size) })
	if least.size.compare(newcomer) >= 0 {
		return false
	}
	d.end(least, now)
	return true
}

func (d *decider) start(ctx context.Context, c candidate, now time.Time) {
	from := c.from
	if from.Usual = c.size.usual; from.Date == 0 {
		from.Date = d.lostAt(c, now).Add(-replayMargin).UnixMilli()
	}
	st := newStream(d.Service, c, from)
	if c.thin {
		st.comparison = d.host(c.name).compare(d.Date(), now)
	}
	st.mayBeBanned = d.workedAt.Equal(now) && !d.outageAt.Equal(now) && c.from.Seq == 0
	d.mu.Lock()
	d.streams[c.name] = st
	delete(c.owner.inherited, c.name)
	d.mu.Unlock()
	st.start(ctx)
}

// lostAt returns the date up to which the relays are taken to have brought a host's commits.
func (d *decider) lostAt(c candidate, now time.Time) time.Time {
	h, date := d.host(c.name), d.Date()
	switch streamed := c.owner.StreamedTo(); {
	case c.thin:
		return date // Nothing tells when it began.
	case !h.heardAt.IsZero() && atp.IsCounter(h.newest):
		return date.Add(h.heardAt.Sub(now) - lateAfter)
	case !h.heardAt.IsZero():
		return slices.MinFunc([]time.Time{h.newest.Time(), date.Add(h.heardAt.Sub(now))}, time.Time.Compare)
	case d.outageAt.Equal(now) && !streamed.IsZero():
		return streamed.Add(-lateAfter)
	}
	return slices.MaxFunc([]time.Time{h.missed.Held.Time(), date.Add(-blindReplay)}, time.Time.Compare)
}

// tend compares a stream with the relays.
func (d *decider) tend(st *stream, now time.Time) {
	h, state, outage := d.host(st.host), st.look(), d.outageAt.Equal(now)
	if outage || h.isMissing(now) {
		st.sure.Store(true)
	}
	carried := h.heardAt.After(st.began)
	ahead := state.Newest > h.newest && (!carried || state.Newest.Time().Sub(h.newest.Time()) > closeBehind)
	if !ahead {
		st.evenAt = now
	} else if now.Sub(st.evenAt) >= leastLead {
		st.hasLed, st.ledAt = true, now
	}
	// Relays that are working off a backlog have yet to show what they do with the host's next commit.
	relaysFail := outage || now.Sub(d.lateAt) < endAfter && !state.listening
	if state.liveAt.After(h.missedAt) {
		h.misses = 0
	}
	unread := (h.misses >= manyMisses || h.misses > 0 && state.failure != "") && now.Sub(h.missedAt) < droppedFor
	comparing, thin := st.comparison.step(state.commits, h.relayed, now)
	// Only the host's next commit can show whether the relays are late with it, or still are.
	raced := carried && (!h.isSeldom || h.heardAt.Sub(st.began) > min(h.late.latest, retryAfter))
	mayBeLate := h.late.isLate() && (!raced || h.heardAt.Sub(st.ledAt) < closeBehind) && now.Sub(h.heardAt) < forgetAfter
	if relaysFail || unread || comparing || mayBeLate || state.replaying || ahead && now.Sub(state.newsAt) < forgetAfter || !carried && now.Sub(st.began) < quietAfter {
		st.neededAt = now
	}

	lacking := state.fresh && now.Sub(st.evenAt) >= droppedAfter && now.Sub(state.newsAt) < droppedFor || unread
	dropped := (thin || lacking && now.Sub(h.heardAt) >= droppedAfter) && !relaysFail && d.workedAt.Equal(now)
	if !st.dropped.Swap(dropped) && dropped {
		d.Logger.Warn("the relays do not bring a host's commits", "host", st.host, "reading_its_stream", state.connected)
	}

	// An old commit, as a slow link brings it, does not show that the relays have the newer ones.
	current := atp.IsCounter(h.newest) || d.Date().Sub(h.newest.Time()) < lateAfter
	needless := carried && current && !st.sure.Load() && (state.listening || !st.hasLed && !st.neededAt.Equal(now))
	if st.owner.ctx.Err() != nil || d.Hosts.Banned(st.host) {
		d.end(st, now)
		h.endedAt = time.Time{}
	} else if now.Sub(st.neededAt) >= endAfter || needless {
		d.end(st, now)
		h.late.compared(st.hasLed)
		if h.wasQuiet = !state.fresh && st.sure.Load() && st.comparison == nil && now.Sub(d.outageAt) > retryAfter; state.fresh {
			h.falseAlarms = 0
		} else if !st.sure.Load() {
			h.falseAlarms++
		}
	}
}

func (d *decider) end(st *stream, now time.Time) {
	st.stop()
	d.host(st.host).endedAt = now
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.streams, st.host)
}
