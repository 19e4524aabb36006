package permit

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

const (
	// Stands in for the allowance of a host with no known limit, in requests a second.
	unlimitedRate = 1000
	// A change in the count of fetches alone is saved no more often than this.
	fetchesInterval = 10 * time.Second
	// A host that is not listed, such as a did:web server, is forgotten after this.
	forgetTime = 15 * time.Minute
)

// account is a desk's record of one host.
type account struct {
	host    string
	budget  *budget.Host
	demands []*demand // in the order of their turns
	turns   [budget.NumRoutes]turns
	granted [budget.NumRoutes][numLanes]budget.Time // when each lane last got a permit
	due     budget.Time                             // nothing can be granted before this, unless news comes
	place   int                                     // in the schedule, from 1; zero if nobody waits
	down    bool                                    // as the desk has counted it
	used    budget.Time
	opened  budget.Time

	repos, fetches int64
	loadingUntil   budget.Time

	saved   Saved
	savedAt budget.Time
}

// Saved is the replicated state of one host.
type Saved struct {
	Budget  budget.Saved `cbor:"1,keyasint"`
	Fetches int64        `cbor:"2,keyasint,omitempty"`
}

func (d *Desk) accountLocked(host string) *account {
	a := d.accounts[host]
	if a == nil {
		a = &account{host: host, budget: budget.New(budget.Ticket(rand.Int64()), d.essential(host)), used: d.now(), opened: d.now()}
		if rate, ok := d.Limits[host]; ok {
			a.budget.SetLimit(rate)
		}
		d.accounts[host] = a
	}
	return a
}

// countLocked keeps the count of hosts that are down.
func (d *Desk) countLocked(a *account, down bool) {
	if down && !a.down {
		d.down++
	} else if a.down && !down {
		d.down--
	}
	a.down = down
}

// turns shares one queue among the classes.
//
// A node asks for only a few permits at a time, so when a window opens with
// many to give, an urgent class runs out of waiters long before it runs out of
// work. For shadowTime after its last permit, the classes below it may therefore
// not go faster than the host's mean rate.
type turns struct {
	picker priority.Picker
	served [priority.NumClasses]budget.Time
	next   budget.Time // of a permit in the shadow
}

const shadowTime = 100 * time.Millisecond

func (t *turns) pick(now budget.Time, waiting [priority.NumClasses]bool, rate float64) (priority.Class, bool) {
	shadow := priority.Class(priority.NumClasses) // where it starts
	for c := range priority.Class(priority.NumClasses) {
		if c >= shadow {
			waiting[c] = waiting[c] && t.next <= now
		} else if rate > 0 && !waiting[c] && now-t.served[c] < shadowTime {
			shadow = c + 1
		}
	}
	class, ok := t.picker.Pick(waiting)
	if !ok {
		return 0, false
	}
	t.served[class] = now
	if class >= shadow {
		t.next = max(t.next, now-2*minPoll) + time.Duration(float64(time.Second)/rate)
	}
	return class, true
}

// noteLoad keeps a host counted as loading for as long as backfill takes a
// quarter of its allowance, or of unlimitedRate.
func (a *account) noteLoad(now budget.Time) {
	worth := time.Duration(4 * float64(time.Second) / min(cmp.Or(a.budget.Rate(budget.Repo), 20), unlimitedRate))
	a.loadingUntil = min(max(a.loadingUntil, now)+worth, now+max(worth, 2*time.Second))
}

func (a *account) unfetched() int64 { return max(0, a.repos-a.fetches) }

func (a *account) backlog() time.Duration {
	seconds := float64(a.unfetched()) / cmp.Or(a.budget.Rate(budget.Repo), unlimitedRate)
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
}

// Restore takes over what an earlier desk saved. Call it before Exchange.
func (d *Desk) Restore(host string, s Saved) {
	d.mu.Lock()
	defer d.mu.Unlock()
	a := d.accountLocked(host)
	a.budget.Restore(d.opens, s.Budget)
	a.fetches, a.saved = s.Fetches, s
	d.countLocked(a, a.budget.Down())
}

// Unsaved returns the state that has changed since the last call. Nil means
// that the host is forgotten.
func (d *Desk) Unsaved() map[string]*Saved {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, changed := d.now(), map[string]*Saved{}
	for a := range d.unsaved {
		s := Saved{a.budget.Save(now), a.fetches}
		if s.Budget != a.saved.Budget || s.Fetches != a.saved.Fetches && now-a.savedAt >= fetchesInterval {
			a.saved, a.savedAt, changed[a.host] = s, now, &s
		}
		if s == a.saved && !s.Budget.Paused() {
			delete(d.unsaved, a)
		}
	}
	if now-d.swept < time.Minute {
		return changed
	}
	d.swept = now
	for host, a := range d.accounts {
		if a.place == 0 && now-a.used > forgetTime {
			d.countLocked(a, false)
			delete(d.accounts, host)
			delete(d.unsaved, a)
			changed[host] = nil
		}
	}
	for node, p := range d.peers {
		if now-p.seen > time.Minute {
			delete(d.peers, node)
		}
	}
	return changed
}

// Standing is how a host's budget stands.
type Standing struct {
	FetchRate, ListRate float64 // zero while no limit is known
	Shared              bool
	Paused              time.Duration
	Down                bool
	Failure             budget.Outcome // the latest
	Unfetched           int64          // of the listed repos
	Loading             bool           // backfill is taking much of the allowance
	Fetches, Refusals   int64
	Backlog             time.Duration
}

// Listed records how many repos a host has to fetch, and keeps it from being
// forgotten for a while.
func (d *Desk) Listed(host string, repos int64) Standing {
	d.mu.Lock()
	defer d.mu.Unlock()
	a := d.accountLocked(host)
	a.used, a.repos = d.now(), repos
	return a.standing(d.now())
}

// Standings reports on every host that the desk knows.
func (d *Desk) Standings() map[string]Standing {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, all := d.now(), make(map[string]Standing, len(d.accounts))
	for host, a := range d.accounts {
		all[host] = a.standing(now)
	}
	return all
}

func (a *account) standing(now budget.Time) Standing {
	b := a.budget
	paused := b.Paused(now, budget.Listing) // Only a listing may be able to show that the host is up.
	if !b.Down() {
		paused = max(paused, b.Paused(now, budget.Repo))
	}
	return Standing{
		FetchRate: b.Rate(budget.Repo), ListRate: b.Rate(budget.General), Shared: b.Queue(budget.Repo) == budget.General,
		Paused: paused, Down: b.Down(), Failure: b.Failure(),
		Loading: a.loadingUntil > now, Fetches: a.fetches, Refusals: b.Refusals, Unfetched: a.unfetched(), Backlog: a.backlog(),
	}
}
