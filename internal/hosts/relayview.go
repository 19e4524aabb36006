package hosts

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// Each node asks each relay's owner for its state this often, and more often at first.
	relayPoll, firstRelayPoll = time.Second, 50 * time.Millisecond
	// bansPatience is how long a node that has started waits to learn which hosts are banned.
	bansPatience = 35 * time.Second
	// readingPatience is how long it waits for the list of a relay that cannot be asked.
	readingPatience = 2 * time.Minute
)

// relayView is what one node knows of one relay.
type relayView struct {
	asked atomic.Int64 // questions about accounts

	since     time.Time
	state     atomic.Pointer[RelayState]
	answered  atomic.Int64 // counts the replies to AskRelay
	failures  atomic.Int32 // running
	lacks     atomic.Bool  // the latest reply said that it has no such method
	probes    *rate.Limiter
	questions *semaphore.Weighted // at the relay
	next      *semaphore.Weighted // those, and the ones that get their permits meanwhile
	kind      kind

	mu   sync.Mutex // orders the changes of state
	sure bool       // its bans are the owner's, or from a whole list
}

func newRelayView(questions int64) *relayView {
	v := &relayView{since: time.Now(), probes: rate.NewLimiter(rate.Every(relayProbe), 1), questions: semaphore.NewWeighted(questions)}
	v.next = semaphore.NewWeighted(questions * permitsAhead)
	v.kind.known, v.kind.settle = context.WithCancel(context.Background())
	v.state.Store(&RelayState{})
	return v
}

// watchRelays keeps the views up to date, and closes bansKnown.
func (s *Service) watchRelays(ctx context.Context) {
	var watching, first sync.WaitGroup
	for name, v := range s.views {
		first.Add(1)
		known := sync.OnceFunc(first.Done)
		patience := time.AfterFunc(bansPatience, known)
		watching.Go(func() {
			defer patience.Stop()
			defer known()
			s.watchRelay(ctx, name, v, known)
		})
		watching.Go(func() { s.watchKind(ctx, name, &v.kind) })
	}
	first.Wait()
	close(s.bansKnown)
	watching.Wait()
}

// watchRelay copies the owner's state. While that gives none, the node reads the relay's bans for itself.
func (s *Service) watchRelay(ctx context.Context, name string, v *relayView, known func()) {
	var own *relay
	stop, heardAt := func() {}, time.Now()
	defer func() { stop() }()
	for wait := firstRelayPoll; ctx.Err() == nil; syncx.Sleep(ctx, wait) {
		if s.cluster.Shards() == 0 {
			heardAt = time.Now()
			continue
		}
		asking, cancel := context.WithTimeout(ctx, ownerPatience)
		state, err := s.relay.Call(asking, s.cluster.ShardOf(name), relayQuery{Name: name})
		cancel()
		switch wait = min(wait*9/8, relayPoll); {
		case err == nil:
			stop()
			own, stop, heardAt = nil, func() {}, time.Now()
			v.take(state)
		case own != nil:
			whole := own.hostsRead.Load()
			state = own.get()
			v.takeBans(state.Banned, whole)
		case time.Since(heardAt) >= ownerPatience:
			own, stop = s.readBans(ctx, name)
		}
		if state.HostsTried {
			known()
		}
	}
}

func (s *Service) isLarge(host string) bool {
	return slices.ContainsFunc(s.relays, func(relay string) bool { return slices.Contains(s.Relay(relay).Large, host) })
}

// Relays returns the Names of the stream's sources.
func (s *Service) Relays() []string { return s.relays }

// Relay returns what had been read of one of them a moment ago.
func (s *Service) Relay(name string) RelayState { return *s.views[name].state.Load() }

// Unheard returns the relays that fail both to list their takedowns and to answer about one account.
func (s *Service) Unheard() (relays []string) {
	for _, name := range s.relays {
		if v, state := s.views[name], s.Relay(name); state.Failing && !state.Covered() && v.failures.Load() > 0 && !v.lacks.Load() {
			relays = append(relays, name)
		}
	}
	return relays
}

// BansKnown is closed once Banned is as good as it will soon be.
func (s *Service) BansKnown() <-chan struct{} { return s.bansKnown }

// Banned reports whether any relay bans a host.
func (s *Service) Banned(host string) bool {
	for _, name := range s.relays {
		if _, found := slices.BinarySearch(s.Relay(name).Banned, host); found {
			return true
		}
	}
	return false
}

// mayList reports whether a host is known not to be banned.
func (s *Service) mayList(host string) bool {
	select {
	case <-s.bansKnown:
		return !s.Banned(host)
	default:
		return false
	}
}

// AwaitReading gives the reading of a relay's list some time to end, unless it is failing.
func (s *Service) AwaitReading(ctx context.Context, relay string) {
	ctx, cancel := context.WithDeadline(ctx, s.views[relay].since.Add(readingPatience))
	defer cancel()
	for state := s.Relay(relay); state.BeingRead() && syncx.Sleep(ctx, firstRelayPoll); {
		state = s.Relay(relay)
	}
}
