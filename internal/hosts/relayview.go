package hosts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// Each node asks each relay's owner for its state this often, and more often at first.
	relayPoll, firstRelayPoll = time.Second, 50 * time.Millisecond
	// bansPatience is how long a node that has started waits to learn which hosts are banned.
	bansPatience = 35 * time.Second
	// readingPatience is how long it waits for the list of a relay that cannot be asked.
	readingPatience = 2 * time.Minute

	// A relay counts as failing after maxRelayFailures running, or once it has answered
	// nobody for relaySilence. It is then asked only every relayProbe.
	maxRelayFailures = 8
	relaySilence     = 15 * time.Second
	relayProbe       = 2 * time.Second

	// maxQuestions is how many questions, other than a repair's, a node has at one relay at a time.
	// Every host's first loads may want one, and thousands at once would choke its list and its stream.
	maxQuestions = 32
)

var errRelayFailing = errors.New("the relay is failing")

// ErrNoMethod is the ErrNoAnswer of a server that refuses the question. A proxy's passing error looks the same.
var ErrNoMethod = fmt.Errorf("%w: it lacks the method", ErrNoAnswer)

// relayView is what one node knows of one relay.
type relayView struct {
	asked atomic.Int64 // questions about accounts

	since     time.Time
	state     atomic.Pointer[RelayState]
	answered  atomic.Int64 // counts the replies to AskRelay
	failures  atomic.Int32 // running
	lacks     atomic.Bool  // the latest reply said that it has no such method
	probes    *rate.Limiter
	questions *semaphore.Weighted
	kind      kind

	mu   sync.Mutex // orders the changes of state
	sure bool       // its bans are the owner's, or from a whole list
}

func newRelayView(questions int64) *relayView {
	v := &relayView{since: time.Now(), probes: rate.NewLimiter(rate.Every(relayProbe), 1), questions: semaphore.NewWeighted(questions)}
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

// questionsPerRelay leaves half of the named slots for the relays' lists and the directory.
func (s *Service) questionsPerRelay() int64 {
	return int64(min(max(1, s.NamedSlots()/2/len(s.relays)), maxQuestions))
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

// AskRelay asks a relay about one account. It returns ErrNoAnswer if the relay lacks
// the method or the account. It waits for a relay that is only busy, but not for one that is failing.
func (s *Service) AskRelay(ctx context.Context, relay, did string, class Class) (RepoStatus, error) {
	v := s.views[relay]
	if v.failures.Load() >= maxRelayFailures && !v.probes.Allow() {
		if v.lacks.Load() {
			return RepoStatus{}, ErrNoMethod
		}
		return RepoStatus{}, errRelayFailing
	}
	asking, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for answered := v.answered.Load(); syncx.Sleep(asking, relaySilence); answered = v.answered.Load() {
			if v.answered.Load() == answered {
				v.failures.Store(maxRelayFailures)
				cancel(errRelayFailing)
			}
		}
	}()
	v.asked.Add(1)
	status, err := s.askInTurn(asking, v, relay, did, class)
	if err == nil {
		v.answered.Add(1)
		v.failures.Store(0)
	} else if ctx.Err() == nil {
		v.lacks.Store(IsNoMethod(err))
		v.failures.Store(min(v.failures.Load()+1, maxRelayFailures))
	}
	if IsNoMethod(err) {
		return RepoStatus{}, ErrNoMethod
	}
	// A relay that passes the question on may pass it to the host, which cannot lift its takedown.
	if status.Missing || status.Redirected && status.Active {
		return RepoStatus{Missing: status.Missing}, ErrNoAnswer
	}
	return status, err
}

func (s *Service) askInTurn(ctx context.Context, v *relayView, relay, did string, class Class) (RepoStatus, error) {
	if class != Repair {
		if v.questions.Acquire(ctx, 1) != nil {
			return RepoStatus{}, context.Cause(ctx)
		}
		defer v.questions.Release(1)
	}
	return s.Status(ctx, &client.Call{Class: class}, relay, did)
}
