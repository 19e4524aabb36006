package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Four fifths of a commit's cost is checks that need nothing of the repo but
// its key. When commits queue for one repo, those checks run on other cores
// while they wait. Otherwise one core would cap a repo at 5,000 commits a
// second, and working off an inbox would take nearly as long as filling it.

// repairHeadStart is how much earlier than others a repo gets its turns while commits wait in its
// inbox. Each step of a repair queues behind the repo's checks, so it would bear a busy node's lag many times over.
const repairHeadStart = 2 * time.Second

// checkHints is what those who queue a repo's commits may know of it.
type checkHints struct {
	key       verify.Key // empty unless its commits are being checked
	rev       atp.Rev    // commits up to it are repeats
	headStart time.Duration
}

func (r *repo) look() checkHints {
	if r.Deferring() || r.awaitsLookup() {
		return checkHints{}
	}
	return checkHints{r.Key, r.Rev, r.headStart()}
}

// keyFor returns the key to check ev with, or none if the checks would be wasted.
func (o checkHints) keyFor(ev *verify.Event) verify.Key {
	if ev.Rev <= o.rev {
		return ""
	}
	return o.key
}

// skipsChecks reports whether a live event will be judged without them.
func (r *repo) skipsChecks(ev *verify.Event) bool {
	return ev.Rev <= r.Rev || r.Defers(ev) || r.awaitsLookup()
}

// awaitsLookup reports whether commits go to the inbox unchecked until a lookup has answered. The lookup's
// own steps queue behind them, so they must not wait for turns.
func (r *repo) awaitsLookup() bool { return r.Distrusted > r.Answered }

func (r *repo) headStart() time.Duration {
	if r.Inbox > 0 {
		return repairHeadStart
	}
	return 0
}

// checkAhead starts preparing ev. Call wait before using the outcome.
func (l *Leader) checkAhead(ev *verify.Event, key verify.Key, arrived time.Time) (wait func()) {
	if key == "" || ev.Kind != verify.KindCommit {
		return func() {}
	}
	prepared := *ev // A repo that comes to skip the checks reads ev without waiting.
	done := l.env.Pacer.CheckAhead(arrived, func() { prepared.Prepare(key) })
	return func() {
		done()
		*ev = prepared
	}
}

// judge waits for a turn if the checks are still to be done.
func (r *repo) judge(ev *verify.Event, from *actor.Stored, arrived time.Time) (v actor.Verdict) {
	if from != nil || r.skipsChecks(ev) || ev.Prepared() || r.Key == "" {
		return r.Judge(r.l.world(), ev, from)
	}
	r.l.env.Pacer.Turn(arrived.Add(-r.headStart()), func() { v = r.Judge(r.l.world(), ev, from) })
	return v
}
