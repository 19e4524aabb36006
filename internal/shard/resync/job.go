// Package resync brings one repo up to date with its host: it asks about the account,
// downloads and verifies the export, and turns that into a change or a repair.
package resync

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/diskspace"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Leader is what a job needs of its shard's leader.
type Leader interface {
	World() actor.World
	// Call runs step on a repo's queue.
	Call(did string, step func(*actor.Repo)) error
	RunBulk(context.Context, change.Bulk) error
	// Refresh looks a DID up, and gives its repo the answer.
	Refresh(ctx context.Context, did string, urgent bool) error
	// Neighbour returns another account of a host that this node serves, or "".
	Neighbour(host, did string) string
	// Park holds a repo back after its change failed. It runs on the repo's queue.
	Park(*actor.Repo, error)
	// ReportDamage has the node find out whose copy is wrong, if err speaks of damage.
	ReportDamage(did string, err error)
}

// Turn is the right to make some requests to one host. See hosts.Turn.
type Turn interface {
	Class() actor.Class
	Aside(wait func())
	Status(ctx context.Context, did string, needHead bool) (hosts.RepoStatus, error)
	StillActive(ctx context.Context, did string, since atp.Rev) (status hosts.RepoStatus, byExport, answered bool)
	Exports(ctx context.Context, did string, since atp.Rev) (hosts.RepoStatus, error)
	ServesOthers(ctx context.Context, did string, whole bool) (hosts.Others, error)
	GetRepo(ctx context.Context, did string, since atp.Rev) (io.ReadCloser, error)
}

// Relays is what is known of the relays, and the way to ask them. See hosts.Service.
type Relays interface {
	Relays() []string
	Relay(name string) hosts.RelayState
	KnownHost(source string) bool
	CallsItselfHost(source string) bool
	BansKnown() <-chan struct{}
	AwaitReading(ctx context.Context, relay string)
	AskRelay(ctx context.Context, relay, did string, class actor.Class) (hosts.RepoStatus, error)
}

// Fetches counts a node's fetches.
type Fetches struct {
	Loads, Repairs, Failures atomic.Int64 // by outcome
	Records, FetchedBytes    atomic.Int64 // in those that landed
}

// Shard is what the jobs of one leader share.
type Shard struct {
	Leader
	*change.Shard
	Hosts Relays
	DB    *pebble.DB
	Spool verify.Spool
	Disk  *diskspace.Disk
	// OtherDisks returns those of the shard's other replicas.
	OtherDisks func() []diskspace.Other
	// Seed is the host name of the mirror that first fetches go to, or "".
	Seed    string
	Stats   *Fetches
	Waiters *Waiters
	Logger  *slog.Logger

	confirmedAt atomic.Pointer[time.Time]
}

// HostOf returns the host that serves a queue, or "" for a seed that is no
// longer configured.
func (s *Shard) HostOf(q store.Queue) string {
	if q.Host == store.SeedHost {
		return s.Seed
	}
	return q.Host
}

// Job is one repo's turn at its host. It runs beside the repo's queue.
type Job struct {
	shard     *Shard
	did, host string
	turn      Turn
	class     actor.Class
	ctx       context.Context
	cancel    context.CancelCauseFunc
	awaited   syncx.Signal // raised while the repo has commits in its inbox

	step     step
	state    actor.State // as of when step was planned
	vetted   bool
	unheard  []string          // relays that failed to answer
	asked    map[string]uint64 // the others, with how many gaps each had had by then
	attempt  actor.Attempt
	room     *diskspace.Claim
	received bool          // the host has begun to send an export
	sending  time.Duration // for so long
	sent     int64         // so many bytes
	light    bool          // see lightBytes
	first    bool          // the rest describe a fetch that has landed
	records  int64
}

// step is what a job must do next.
type step uint8

const (
	stop step = iota
	resolve
	vet
	check
	findKey
	fetch
)

// NewJob returns a job, which the caller must end with Cancel.
func (s *Shard) NewJob(ctx context.Context, host, did string, turn Turn) *Job {
	j := &Job{shard: s, did: did, host: host, turn: turn, class: turn.Class(), awaited: syncx.NewSignal()}
	j.ctx, j.cancel = context.WithCancelCause(ctx)
	return j
}

// Cancel ends the job's requests.
func (j *Job) Cancel() { j.cancel(nil) }

// CancelIfVoid runs on the queue, after a step that began with the repo at oldHost.
// A request to a host that the repo has left would keep the new host's turn waiting.
func (j *Job) CancelIfVoid(r *actor.Repo, oldHost string) {
	if r.Fetching && r.Void(j.attempt) || j.host == oldHost && r.Host != oldHost {
		j.cancel(nil)
	}
}

// Awaited says that a commit is waiting for the job.
func (j *Job) Awaited() { j.awaited.Raise() }

// Unheard returns the relays that may have taken the account down, although the job has gone on to show it.
func (j *Job) Unheard() []string {
	relays := j.unheard
	for relay, gaps := range j.asked {
		if j.shard.Hosts.Relay(relay).Gaps != gaps {
			relays = append(relays, relay) // The review after that gap may have passed the repo before it was loaded.
		}
	}
	return relays
}

// Plan runs on the queue, and reports whether there is a step for Do.
// Each kind of step comes once, so that a turn is bounded.
func (j *Job) Plan(r *actor.Repo) bool {
	last := j.step
	if last == fetch {
		return false
	}
	j.step = j.next(r)
	j.state = r.State
	return j.step > last
}

func (j *Job) next(r *actor.Repo) step {
	q, wanted := store.QueueOf(&r.State)
	switch request := r.Decide(j.shard.World()).Request; {
	case !wanted || q.Class == actor.Keyless || j.shard.HostOf(q) != j.host:
		return stop
	case q.Class != j.class && (j.class == actor.Repair || j.class == actor.Question):
		return stop // The turn was for its check alone.
	case request == actor.Resolve:
		return resolve
	case j.needsVetting(&r.State):
		return vet
	case request == actor.AskHost:
		return check
	case r.LacksUsableKey():
		return findKey
	}
	j.attempt = r.BeginFetch()
	if r.Inbox > 0 {
		j.awaited.Raise()
	}
	return fetch
}

// Do takes the planned step, and returns its outcome for the queue to run.
func (j *Job) Do() (outcome func(*actor.Repo)) {
	switch j.step {
	case resolve:
		j.turn.Aside(func() { outcome = j.resolve() })
	case vet:
		j.turn.Aside(func() { outcome = j.vet(&j.state) })
	case check:
		outcome = j.check(&j.state)
	case findKey:
		j.turn.Aside(func() { outcome = j.findKey() })
	default:
		outcome = j.fetch(&j.state)
	}
	return outcome
}

func (j *Job) resolve() func(*actor.Repo) {
	err := j.shard.Refresh(j.ctx, j.did, j.class == actor.Repair)
	return func(r *actor.Repo) {
		if w := j.shard.World(); err != nil && r.Check && r.CheckAt == 0 {
			r.CheckFailed(w, err)
		} else if err != nil {
			r.FetchFailed(w, err, true)
		}
	}
}

// findKey looks for a usable key once more, since nothing need announce one.
func (j *Job) findKey() func(*actor.Repo) {
	_ = j.shard.Refresh(j.ctx, j.did, false) // After a failure the held identity stands.
	return func(r *actor.Repo) {
		if r.LacksUsableKey() && r.NeedsFetch() {
			r.AwaitUsableKey(j.shard.World())
		}
	}
}
