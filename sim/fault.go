package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/repo"
)

// Fault is a fault or an account action. docs/internals/simulator.md lists the kinds and what each reads.
type Fault struct {
	Kind string   `toml:"kind" json:"kind"`
	At   Duration `toml:"at" json:"at"` // after Play, or after the fault that After names first fired
	// Name lets After and Network.Fired refer to the fault.
	Name  string `toml:"name" json:"name,omitempty"`
	After string `toml:"after" json:"after,omitempty"`
	// Early applies the fault in Start, before any mirror has seen the network.
	Early bool `toml:"early" json:"early,omitempty"`
	// For is how long the fault lasts, or when it is undone. Zero is for good.
	For Duration `toml:"for" json:"for,omitempty"`
	// Every repeats the fault until Until, or by default until the traffic ends.
	Every Duration `toml:"every" json:"every,omitempty"`
	Until Duration `toml:"until" json:"until,omitempty"`

	// Count is how many repos or hosts are hit (default 1), or how many times a chosen repo is.
	Count int `toml:"count" json:"count,omitempty"`
	// Share, in place of Count, hits that part of all scheduled commits, or of all exports.
	Share float64 `toml:"share" json:"share,omitempty"`
	// Repo is "active" (default: a random one with traffic), "idle" (one without), "big", a number,
	// or "same": the first repo that the fault named by After hit.
	Repo string `toml:"repo" json:"repo,omitempty"`
	// Host is a number, a range such as "10-19", "all", or by default a random host. It also narrows a random Repo.
	Host string `toml:"host" json:"host,omitempty"`
	// Delay is how far behind a lagging directory is, or how slow a slow host.
	Delay Duration `toml:"delay" json:"delay,omitempty"`
	// Silent keeps an account action off the stream.
	Silent bool `toml:"silent" json:"silent,omitempty"`

	Limits    `json:"-"` // for kind "limits"
	Bandwidth int64      `toml:"bandwidth" json:"bandwidth,omitempty"` // bytes a second, for the kinds that trickle
}

// FaultReport is the proof that a fault fired: that a damaged frame was published, or a request met it.
type FaultReport struct {
	Fault   Fault       `json:"fault"`
	Fired   int64       `json:"fired"`
	First   time.Time   `json:"first,omitzero"`
	Last    time.Time   `json:"last,omitzero"`
	Applied []time.Time `json:"-"` // each time that it was put in force
	Repos   []int       `json:"-"` // the first 1,000 repos hit
	Hosts   []int       `json:"-"` // the hosts that a host fault was put on
}

// fault is a Fault in play.
type fault struct {
	Fault
	kind    kind
	cause   *fault         // the fault that After names
	fired   chan struct{}  // closed when it first fires
	pending sync.WaitGroup // its delayed steps

	mu     sync.Mutex
	rand   repo.Rand
	report FaultReport
	lost   []lostCommit // of a lose-last fault
	undos  []func()     // each runs once
}

const maxReportedRepos = 1000

// fire records that the fault had its effect, on a repo or on none (-1).
func (f *fault) fire(index int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := &f.report
	r.Last = time.Now()
	if index >= 0 && len(r.Repos) < maxReportedRepos {
		r.Repos = append(r.Repos, index)
	}
	if r.Fired++; r.Fired == 1 {
		r.First = r.Last
		close(f.fired)
	}
}

func (f *fault) intn(n int) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.rand.Intn(n)
}

// name returns the fault's kind, or "" for a nil fault.
func (f *fault) name() string {
	if f == nil {
		return ""
	}
	return f.Kind
}

func (f Fault) count() int { return max(f.Count, 1) }

// hostRange returns the first and last host that Host names by number.
func (f Fault) hostRange() (first, last int, ok bool) {
	if f.Host == "" || f.Host == "all" {
		return 0, 0, false
	}
	from, to, isRange := strings.Cut(f.Host, "-")
	if !isRange {
		to = from
	}
	first, firstErr := strconv.Atoi(from)
	last, lastErr := strconv.Atoi(to)
	return first, last, firstErr == nil && lastErr == nil && first <= last
}

func (f Fault) validate(c Config, hosts int) error {
	k, ok := kinds[f.Kind]
	if !ok {
		return fmt.Errorf("unknown kind %q; the kinds are %s", f.Kind, strings.Join(slices.Sorted(maps.Keys(kinds)), ", "))
	}
	inRange := func(text string, n int) bool {
		i, err := strconv.Atoi(text)
		return err == nil && 0 <= i && i < n
	}
	_, lastHost, numbered := f.hostRange()
	switch {
	case min(f.At, f.For, f.Every, f.Until, f.Delay) < 0 || f.Count < 0 || f.Bandwidth < 0 || f.negative():
		return errors.New("no setting may be negative")
	case !(f.Share >= 0 && f.Share <= 1):
		return errors.New("share must be between 0 and 1")
	case f.Share > 0 && k.shared == nothing:
		return fmt.Errorf("%s takes a count, not a share", f.Kind)
	case f.Share > 0 && (f.Repo != "" || f.Count > 0):
		return errors.New("share cannot be combined with repo or count")
	case f.Repo == "big" && c.Repos.BigRecords == 0:
		return errors.New(`repo "big" needs repos.big_records`)
	case f.Repo == "same" && f.After == "":
		return errors.New(`repo "same" needs after`)
	case !slices.Contains([]string{"", "active", "idle", "big", "same"}, f.Repo) && !inRange(f.Repo, c.Repos.Count):
		return fmt.Errorf("repo is %q, want active, idle, big, same or a number below %d", f.Repo, c.Repos.Count)
	case f.Host != "" && f.Host != "all" && (!numbered || lastHost >= hosts):
		return fmt.Errorf("host is %q, want all, a number below %d, or a range such as 0-9", f.Host, hosts)
	case strings.HasPrefix(f.Kind, "migrate") && hosts < 2:
		return errors.New("a migration needs two hosts")
	case f.After != "" && f.Early:
		return errors.New("an early fault cannot come after another")
	case f.After != "" && !slices.ContainsFunc(c.Faults, func(g Fault) bool { return g.Name == f.After && g != f }):
		return fmt.Errorf("after is %q, but no other fault has that name", f.After)
	}
	return nil
}

// register gives a fault its place in the report and its own random numbers.
func (n *Network) register(spec Fault) *fault {
	n.mu.Lock()
	defer n.mu.Unlock()
	f := &fault{Fault: spec, kind: kinds[spec.Kind], fired: make(chan struct{}), report: FaultReport{Fault: spec}}
	f.rand = repo.NewRand(n.cfg.Seed, saltFault, uint64(len(n.faults)))
	n.faults = append(n.faults, f)
	return f
}

func (n *Network) named(name string) *fault {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, f := range n.faults {
		if name != "" && f.Name == name {
			return f
		}
	}
	return nil
}

// Fired returns a channel that is closed when the fault with that Name first fires, or nil if there is none.
func (n *Network) Fired(name string) <-chan struct{} {
	if f := n.named(name); f != nil {
		return f.fired
	}
	return nil
}

// Inject applies a fault now, ignoring its At, Every and Early. It appears in Faults.
func (n *Network) Inject(spec Fault) error {
	_, err := n.InjectOnRepos(spec)
	return err
}

// InjectOnRepos is Inject, and returns the first 1,000 repos on which the fault fired at once.
func (n *Network) InjectOnRepos(spec Fault) ([]int, error) {
	if len(n.remotes) > 0 && (spec.Kind != "lose-last" || spec.Repo != "idle") {
		return nil, errRemoteFault
	}
	c, cause := n.cfg, n.named(spec.After)
	c.Repos.Count = n.NumRepos()
	if cause != nil {
		c.Faults = []Fault{cause.Fault}
	}
	if err := spec.validate(c, len(n.hosts)); err != nil {
		return nil, err
	}
	if spec.Kind == "delete" {
		n.deletedByHand.Store(true)
	}
	f := n.register(spec)
	f.cause = cause
	err := n.apply(f)
	if err == nil && n.cfg.RemoteHosts {
		err = n.loseRemotely(f)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.report.Repos), err
}

// End undoes the fault with that Name now, as the end of its For would.
func (n *Network) End(name string) error {
	f := n.named(name)
	if f == nil {
		return fmt.Errorf("no fault is named %q", name)
	}
	f.mu.Lock()
	undos := slices.Clone(f.undos)
	f.mu.Unlock()
	for _, undo := range undos {
		undo()
	}
	return nil
}

// Faults reports on the configured faults, in order, and then on the injected ones.
func (n *Network) Faults() []FaultReport {
	n.mu.RLock()
	defer n.mu.RUnlock()
	reports := make([]FaultReport, len(n.faults))
	for i, f := range n.faults {
		f.mu.Lock()
		reports[i] = f.report
		reports[i].Applied = slices.Clone(f.report.Applied)
		reports[i].Repos, reports[i].Hosts = slices.Clone(f.report.Repos), slices.Clone(f.report.Hosts)
		f.mu.Unlock()
	}
	return reports
}

// patience is how long a fault waits for the one that it follows, past the end of the traffic.
const patience = 2 * time.Minute

// schedule applies a configured fault at its times.
func (n *Network) schedule(ctx context.Context, f *fault, start, end time.Time) error {
	if f.cause != nil {
		select {
		case <-f.cause.fired:
			start = time.Now()
		case <-time.After(time.Until(end) + patience):
			return nil // the report shows that it never fired
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if f.Until > 0 {
		end = start.Add(f.Until.D())
	}
	for at := start.Add(f.At.D()); syncx.Sleep(ctx, time.Until(at)); {
		if err := n.apply(f); err != nil {
			return err
		}
		if at = at.Add(f.Every.D()); f.Every == 0 || !at.Before(end) {
			break
		}
	}
	return ctx.Err()
}

// later runs a step of a fault after a delay, unless the network has closed by then.
func (n *Network) later(f *fault, delay time.Duration, step func()) {
	n.delayed.Add(1)
	f.pending.Go(func() {
		defer n.delayed.Add(-1)
		if syncx.Sleep(n.ctx, delay) {
			step()
		}
	})
}

// DelayedSteps counts what faults that have begun are still to do, such as bringing a deleted account
// back. Those go on when Play is ended early.
func (n *Network) DelayedSteps() int { return int(n.delayed.Load()) }

// undo runs a step when a fault's For has passed, if it has one. The time of an early fault or
// of one at the directory starts when it first fires, or on a slow machine nothing might ever meet it.
func (n *Network) undo(f *fault, step func()) {
	step = sync.OnceFunc(step)
	f.mu.Lock()
	f.undos = append(f.undos, step)
	f.mu.Unlock()
	switch {
	case f.For == 0:
	case f.Early, strings.HasPrefix(f.Kind, "directory-"):
		f.pending.Go(func() {
			select {
			case <-f.fired:
				n.later(f, f.For.D(), step)
			case <-n.ctx.Done():
			}
		})
	default:
		n.later(f, f.For.D(), step)
	}
}

func (n *Network) apply(f *fault) error {
	f.mu.Lock()
	f.report.Applied = append(f.report.Applied, time.Now())
	f.mu.Unlock()
	switch {
	case f.Share > 0:
		n.ambient.hold(n, f)
	case f.kind.network != nil:
		return f.kind.network(n, f)
	case f.kind.host != nil:
		for _, h := range n.pickHosts(f) {
			f.mu.Lock()
			f.report.Hosts = append(f.report.Hosts, h.Index)
			f.mu.Unlock()
			f.kind.host(n, f, h)
		}
	default:
		for range f.count() {
			if err := n.applyToRepo(f, f.kind.repo); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyToRepo calls act with a repo that the fault selects, locked.
func (n *Network) applyToRepo(f *fault, act func(*Network, *fault, *account)) error {
	index, err := n.pickRepo(f)
	if err != nil {
		return fmt.Errorf("fault %s: %w", f.Kind, err)
	}
	a := n.account(index)
	a.locked(func() { act(n, f, a) })
	return nil
}

func (n *Network) pickHosts(f *fault) []*Host {
	if first, last, ok := f.hostRange(); ok {
		return n.hosts[first : last+1]
	}
	if f.Host == "all" {
		return n.hosts
	}
	hosts := slices.Clone(n.hosts)
	count := min(f.count(), len(hosts))
	for i := range count {
		j := i + f.intn(len(hosts)-i)
		hosts[i], hosts[j] = hosts[j], hosts[i]
	}
	return hosts[:count]
}

// pickRepo returns the repo that a fault names, or a random one that is able to commit.
func (n *Network) pickRepo(f *fault) (int, error) {
	if i, err := strconv.Atoi(f.Repo); err == nil || f.Repo == "big" {
		return i, nil
	}
	if f.Repo == "same" {
		f.cause.mu.Lock()
		defer f.cause.mu.Unlock()
		if len(f.cause.report.Repos) == 0 {
			return 0, fmt.Errorf("%q has hit no repo", f.After)
		}
		return f.cause.report.Repos[0], nil
	}
	first, count := 0, n.cfg.Repos.Count
	if from, to, ok := f.hostRange(); ok {
		first = n.hosts[from].first
		count = n.hosts[to].first + n.hosts[to].Repos - first
	}
	idle := cmp.Or(f.Repo, f.kind.defaultRepo) == "idle"
	// The second half of the tries takes either sort, because a small network may have only one.
	const tries = 20000
	for try := 0; try < tries && count > 0; try++ {
		i := first + f.intn(count)
		if !idle && count == n.cfg.Repos.Count && try < tries/2 {
			i = n.active[f.intn(len(n.active))]
		}
		_, active := slices.BinarySearch(n.activeSorted, i)
		if s := n.standing(i); s.writable() && !n.hosts[s.host].dead() && n.malformation(i) == sound && !n.isBig(i) && (active != idle || try >= tries/2 && f.Repo == "") {
			return i, nil
		}
	}
	return 0, errors.New("no such repo is left")
}

// A faultSet is the faults in force on something.
type faultSet struct {
	mu     sync.RWMutex
	faults []*fault
}

// hold keeps f in force for its For, or for good.
func (s *faultSet) hold(n *Network, f *fault) {
	s.add(f)
	n.undo(f, func() { s.remove(f) })
}

func (s *faultSet) add(f *fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults = append(s.faults, f)
}

func (s *faultSet) remove(f *fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.faults, f); i >= 0 {
		s.faults = slices.Delete(s.faults, i, i+1)
	}
}

// find returns the first fault that matches, or nil.
func (s *faultSet) find(match func(*fault) bool) *fault {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if i := slices.IndexFunc(s.faults, match); i >= 0 {
		return s.faults[i]
	}
	return nil
}

// of returns a fault of one of the kinds, or nil.
func (s *faultSet) of(kinds ...string) *fault {
	return s.find(func(f *fault) bool { return slices.Contains(kinds, f.Kind) })
}

// draw returns the fault, if any, whose Share hits one commit or export of a host.
func (s *faultSet) draw(what shared, host int, r *repo.Rand) *fault {
	return s.find(func(f *fault) bool {
		first, last, numbered := f.hostRange()
		onHost := !numbered || first <= host && host <= last
		return f.kind.shared == what && onHost && r.Float() < f.Share
	})
}
