// Package fitness decides whether a node is half broken: alive, but so slow at some of its work that others should do it.
//
// Each node times every [Kind] of its work, and tells its peers. It then judges itself: it has a flaw while one kind
// keeps it waiting far longer than it does most nodes. So a fault that all share is nobody's flaw, and no verdict
// has to reach a node whose links are the trouble. Being busy or behind is no flaw. journal/fitness.md has the reasons.
package fitness

import (
	"cmp"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Behind is the age of its waiting events from which a node counts as behind.
const Behind = time.Second

// Kind is a kind of work.
type Kind uint8

// The kinds, with causes ahead of their effects.
const (
	Disk      Kind = iota // the oldest write that is not synced
	CPU                   // see [Cores.Withheld]
	Links                 // entries on their way to or from half of its peers
	Delay                 // the round trip to half of its peers, beyond the best that it has had to each
	Relay                 // a connection that a peer can make; see [Reach]
	Directory             // likewise
	Hosts                 // likewise
	Commits               // events that half of its shards have in hand, while none gets further
	Distance              // the round trip to half of its peers
	Kinds
)

func (k Kind) isRoundTrip() bool { return k == Delay || k == Distance }

// factor is wide for queues, since those of nodes that share an overload differ a lot.
func (k Kind) factor() time.Duration {
	if k == Distance {
		return 2
	}
	return 3
}

// A wait is too long beyond that many times the usual, plus its kind's margin, and a flaw once it has been so for its patience.
var rules = [Kinds]struct {
	flaw             string
	margin, patience time.Duration
}{
	Disk:      {"its disk is slow", 400 * time.Millisecond, newsTime},
	CPU:       {"it is short of CPU", 400 * time.Millisecond, newsTime},
	Links:     {"its links to other nodes are slow, or lose large packets", 600 * time.Millisecond, newsTime},
	Delay:     {"it has become slow to reach the other nodes", 50 * time.Millisecond, 1500 * time.Millisecond},
	Relay:     {"it cannot reach a relay", 0, 0},
	Directory: {"it cannot reach the directory", 0, 0},
	Hosts:     {"it cannot reach the hosts", 0, 0},
	Commits:   {"it has stopped applying commits", time.Second, 500 * time.Millisecond},
	Distance:  {"it is far from the other nodes", 5 * time.Millisecond, 1500 * time.Millisecond}, // Zones of one region are 1 or 2 ms apart.
}

const (
	// When a fault hits all nodes at once, each sees its own wait before it hears of the others'.
	newsTime = 200 * time.Millisecond
	// Full cores delay every message, so they widen the margins of round trips by busyMargin.
	busyMargin = 50 * time.Millisecond
	// A node turns clients away once a flaw has shown over failingAfter, and until it has been gone for firstRest.
	failingAfter = 500 * time.Millisecond
	// Some flaws show only under work. So a node rests restGrowth times longer each time that work brings one back.
	firstRest, longestRest = 5 * time.Second, 10 * time.Minute
	restGrowth             = 4
	// A distant node seems near while a near one restarts, so its first rest is longer.
	nearAfter = 30 * time.Second
	// The growth is forgotten once it has worked for forgetAfter.
	forgetAfter = time.Minute
	// A wait rises and falls, so peers are told the longest of the last longestOf. Of round
	// trips, which jitter makes both longer and shorter than usual, they are told the median of the last medianOf.
	longestOf, medianOf = 20, 9
)

// Waits says how long each kind of work keeps a node waiting. Unknown means that it has none of that kind.
type Waits [Kinds]time.Duration

// Unknown is a wait that says nothing of a node.
const Unknown time.Duration = -1

// NoWork returns waits that are all unknown.
func NoWork() (w Waits) {
	for kind := range w {
		w[kind] = Unknown
	}
	return w
}

// Verdict is what a node has found of itself. The zero value means that it is fit.
type Verdict struct {
	// Unfit says why it hands over its leads and duties at once, and takes them only where no other node can.
	Unfit string `cbor:",omitempty"`
	// Failing adds that the flaw is still there, so that its clients should go elsewhere too.
	Failing bool `cbor:",omitempty"`
	// Distant is no fault, but nearer nodes should lead while they have cores to spare.
	Distant bool `cbor:",omitempty"`
}

// ShortOfCPU reports whether that is why it is unfit.
func (v Verdict) ShortOfCPU() bool { return v.Unfit == rules[CPU].flaw }

// Judge turns waits into verdicts. The zero value is ready.
type Judge struct {
	// Slack widens every margin that there is.
	Slack time.Duration

	tooLongSince [Kinds]time.Time
	unfit, far   episode
	flaw         Kind
	flawSeen     time.Time
	recent       []Waits
}

// episode is a time in which flaws keep showing, and the rest after it.
type episode struct {
	first, last time.Time
	rest        time.Duration
	rests       *backoff.ExponentialBackOff
}

func (e *episode) lasts(now time.Time) bool { return now.Before(e.last.Add(e.rest)) }

func (e *episode) note(now time.Time, leastRest time.Duration) {
	if now.Sub(e.last.Add(e.rest)) > forgetAfter {
		e.rests = &backoff.ExponentialBackOff{InitialInterval: leastRest, Multiplier: restGrowth, MaxInterval: longestRest}
	}
	if !e.lasts(now) {
		e.first, e.rest = now, e.rests.NextBackOff()
	}
	e.last = now
}

// Peer is what a live node has last told this one.
type Peer struct {
	Waits Waits
	Unfit bool
}

// Load is how busy a node is, which stretches its waits with no fault of the machine's.
type Load struct {
	CoresFull bool
	Queueing  time.Duration // see [Cores.Queueing]
}

// Step takes this node's waits, about ten times a second. It returns the verdict, and the waits to tell the peers.
func (j *Judge) Step(now time.Time, own Waits, load Load, peers []Peer) (v Verdict, tell Waits) {
	if j.tooLongSince[Distance].IsZero() {
		own[Delay] = 0 // Its peers are as slow, though some may never have known better.
	}
	// While most nodes are short of CPU, any wait may be chance.
	slack := j.Slack + max(0, usual(CPU, peers)-rules[CPU].margin/2)
	for kind := range Kinds {
		rule := rules[kind]
		if rule.margin > 0 {
			rule.margin += slack
		}
		if rule.margin > 0 && kind != CPU {
			rule.margin += load.Queueing
		}
		if kind.isRoundTrip() && load.CoresFull {
			rule.margin += busyMargin
		}
		if usual := usual(kind, peers); usual == Unknown || own[kind] <= kind.factor()*usual+rule.margin {
			j.tooLongSince[kind] = time.Time{}
		} else if j.tooLongSince[kind] = cmp.Or(j.tooLongSince[kind], now); now.Sub(j.tooLongSince[kind]) >= rule.patience {
			j.note(kind, now)
		}
	}
	fit := len(slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return p.Unfit }))
	showing := now.Sub(j.unfit.last) < firstRest
	// A node that only rests does not leave all the work to a minority.
	if showing || j.unfit.lasts(now) && 2*fit > len(peers) {
		v.Unfit, v.Failing = rules[j.flaw].flaw, showing && fit > 0 && j.unfit.last.Sub(j.unfit.first) >= failingAfter
	}
	v.Distant = j.far.lasts(now)
	return v, j.smooth(own)
}

func (j *Judge) note(kind Kind, now time.Time) {
	if kind == Distance {
		j.far.note(now, nearAfter)
		return
	}
	if kind <= j.flaw || now.Sub(j.flawSeen) >= firstRest {
		j.flaw, j.flawSeen = kind, now
	}
	j.unfit.note(now, firstRest)
}

func (j *Judge) smooth(own Waits) (tell Waits) {
	j.recent = append(j.recent[max(0, len(j.recent)+1-longestOf):], own)
	tell = own
	for kind := range Kinds {
		if own[kind] == Unknown {
			continue
		}
		var recent []time.Duration
		for _, waits := range j.recent {
			recent = append(recent, waits[kind])
		}
		if tell[kind] = slices.Max(recent); kind.isRoundTrip() {
			tell[kind] = Median(recent[max(0, len(recent)-medianOf):])
		}
	}
	return tell
}

func usual(kind Kind, peers []Peer) time.Duration {
	var waits []time.Duration
	for _, p := range peers {
		waits = append(waits, p.Waits[kind])
	}
	return Median(waits)
}

// Median returns the wait that half of the known ones keep within, or Unknown. It reorders them.
func Median(waits []time.Duration) time.Duration {
	if waits = slices.DeleteFunc(waits, func(wait time.Duration) bool { return wait < 0 }); len(waits) == 0 {
		return Unknown
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}
