package shard

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/diskspace"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/discovery"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/migrate"
	"github.com/larkfeed/atmirror/internal/shard/resync"
	"github.com/larkfeed/atmirror/internal/shard/retention"
	"github.com/larkfeed/atmirror/internal/shard/review"
	"github.com/larkfeed/atmirror/internal/shard/visit"
	"github.com/larkfeed/atmirror/internal/shard/vouching"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/version"
)

// Leader runs one shard for as long as one Lead lasts.
type Leader struct {
	// These jobs reach the core only through visits.
	Retention *retention.Keeper
	Reviews   *review.Reviewer
	Directory vouching.Evidence
	search    *discovery.Search
	visits    *visit.Shard

	env     *Env
	scope   store.Scope
	shard   store.Shard
	view    store.View // the store as it is now, not a snapshot
	log     *entry.Log
	apps    *apps.Registry
	changes *change.Shard
	jobs    *resync.Shard
	logger  *slog.Logger
	clock   shardClock
	// firstFormat is the header's as the lead began.
	firstFormat int

	ctx    context.Context
	cancel context.CancelCauseFunc
	// running is closed once this node has every app of the shard. Until then
	// the leader only manages apps.
	running chan struct{}
	// placed is closed once the shard has a place in each stream. No fetch may
	// begin before, or a successor could start later than the export ends.
	placed chan struct{}

	spot          spotChecks
	ordering      atomic.Bool // orderSweeps is running
	inboxBytes    atomic.Int64
	streams       []*stream
	misses        misses
	timers        timers
	expected      expected
	backlog       backlog
	refiltering   refiltering
	stored        *stored
	states        *store.StateCache
	consumers     *changelog.Consumers // guarded by the log's lock
	writingLabels syncx.LongMutex
	folds         chan foldRequest
	lookups       lookups
	hiddenHosts   hiddenHosts
	staleness     stalenessWatch
	settings      settingsState

	mu      sync.Mutex
	repos   map[string]*repo              // those with work in hand
	rounds  struct{ live, chores *round } // that others may still join
	stopped bool
	wg      sync.WaitGroup
}

// New reads the shard's state. The store must show every earlier entry. overtaken is as in [apps.Config].
func New(env *Env, id int, lead entry.Lead, overtaken func() bool) (*Leader, error) {
	s := store.Shard(id)
	l := &Leader{
		env: env, shard: s, view: store.View{Shard: s, Reader: env.DB},
		logger: env.Logger.With("shard", id), repos: map[string]*repo{}, running: make(chan struct{}), placed: make(chan struct{}),
	}
	header, err := l.view.Header()
	if err != nil {
		return nil, err
	}
	isNew := header.Format == 0
	l.firstFormat = header.Format
	if isNew {
		header.Collections = env.Collections
	}
	l.scope = env.scopeFor(header.Scope)
	migrate.Raise(&header)
	header.Scope, header.Narrowed = l.scope, header.Narrowed && l.Chosen()
	filters, err := l.view.Filters(&header)
	if err != nil {
		return nil, err
	}
	l.clock = startClock(env.Wall.Now(), header)
	header.Clock = l.clock.now()
	if header.Cursors == nil {
		header.Cursors = map[string]atp.Seq{}
	}
	rows, format1, err := l.loadConsumers()
	if err != nil {
		return nil, err
	}
	if err := l.hiddenHosts.load(l.view); err != nil {
		return nil, err
	}
	if err := l.scanStored(header.LastRepo); err != nil {
		return nil, err
	}
	l.states = store.NewStateCache(memory.Share(stateCacheBytes, 16) / int64(max(1, env.Shards)))
	l.ctx, l.cancel = context.WithCancelCause(lead.Context())
	l.log = entry.NewLog(l.ctx, entry.Config{Lead: lead, Shard: s, Stats: &env.Stats.Stats, Spacing: &env.Spacing, ActiveVersion: env.ActiveVersion}, header)
	l.apps, err = apps.Load(l.log, l.view, apps.Config{Program: env.Apps, Overtaken: overtaken, NewShard: isNew, Logger: l.logger}, rows, header.LastApp)
	if err != nil {
		l.cancel(err)
		return nil, err
	}
	l.changes = &change.Shard{Log: l.log, View: l.view, Apps: l.apps, Date: l.dateChange, Spawn: l.spawn}
	l.changes.SetFilters(filters, header.FilterChange.Filter)
	l.refiltering.ordered, l.settings.changed = syncx.NewSignal(), syncx.NewSignal()
	l.jobs = &resync.Shard{
		Leader: port{l}, Shard: l.changes, Hosts: env.Hosts, DB: env.DB, Spool: verify.Spool{FS: env.TempFS, Dir: env.TempDir},
		Disk: &env.Disk, Seed: env.Seed, Stats: &env.Stats.Fetches, Waiters: &env.waiters, Logger: l.logger,
	}
	if env.OtherDisks != nil {
		l.jobs.OtherDisks = func() []diskspace.Other { return env.OtherDisks(l.ctx, id) }
	}
	l.wireJobs()
	l.fitTracksPlaced()
	err = l.Directory.Load(vouching.Config{
		Shard: l.visits, Start: l.clock.start, Now: l.clock.now, Chosen: l.Chosen(), Wanted: env.WantExport, StreamsAreCurrent: l.streamsAreCurrent,
	}, header)
	l.fail(err)
	env.lookups.share(1, env.Shards)
	context.AfterFunc(l.ctx, func() { env.lookups.share(-1, env.Shards) })
	l.watchStaleness(&header)
	l.folds = make(chan foldRequest, 1024)
	l.timers.wake = syncx.NewSignal()
	for i, src := range env.Sources {
		l.streams = append(l.streams, l.newStream(i, src, &header))
	}
	// It fails only once the lead is over, which Run then finds.
	_, _ = l.log.Submit(func(e *entry.Entry) { l.consumers.Start(e.Changes(), format1) })
	return l, nil
}

// Run leads until the Lead ends, or until the store fails, which it reports.
func (l *Leader) Run() error {
	l.fail(l.start())
	<-l.ctx.Done()
	l.mu.Lock()
	l.stopped = true
	l.mu.Unlock()
	l.wg.Wait()
	l.log.Stop()
	if err := context.Cause(l.ctx); l.log.Lead.Context().Err() == nil {
		return err
	}
	return nil
}

func (l *Leader) start() error {
	if err := l.log.Restack(l.env.DB); err != nil {
		return err
	}
	if err := l.changes.AbandonIntents(); err != nil {
		return err
	}
	if err := l.apps.Adopt(); err != nil {
		return err
	}
	if err := l.migrator().Run(); err != nil {
		return err
	}
	if err := l.Reviews.Load(l.env.Era(l.ID()), l.suspectLoss); err != nil {
		return err
	}
	l.countInboxes()
	close(l.running)
	l.spawn(l.housekeep)
	l.spawn(func() error { return l.apps.Build(port{l}) })
	l.spawn(l.refilterRepos)
	l.spawn(l.foldRepos)
	l.spawn(l.reprieveDamaged)
	l.spawn(l.hideBanned)
	l.spawn(l.Reviews.EndVoidTakedowns)
	l.spawn(l.search.WatchSeed)
	l.spawn(l.search.AnnounceHosts)
	l.spawn(l.tendHiddenHosts)
	for _, relay := range l.env.Hosts.Relays() {
		l.spawn(func() error { return l.Reviews.Run(relay) })
	}
	// Hosts are owned first: a place in a new stream waits for all owners to order a sweep.
	l.spawn(func() error { return l.env.Hosts.Lead(l.ctx, int(l.shard), hostPort{l}) })
	var placed sync.WaitGroup
	for _, s := range l.streams {
		placed.Add(1)
		done := sync.OnceFunc(placed.Done)
		if !l.spawn(func() error { defer done(); return s.pump(done) }) {
			done()
		}
	}
	placed.Wait()
	l.Directory.JudgeAbsence()
	l.spawn(l.renewKeys)
	close(l.placed)
	l.spawn(l.fireTimers)
	l.spawn(l.recallBehind)
	if l.firstFormat < version.Seventh {
		l.spawn(l.migrator().RetryFrozen)
	}
	if l.Chosen() {
		l.spawn(l.search.Narrow)
	} else {
		l.spawn(l.search.Run)
		l.spawn(l.tendKeyless)
	}
	return nil
}

// spawn runs fn until it returns. An error ends the leader.
func (l *Leader) spawn(fn func() error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.stopped {
		l.wg.Go(func() { l.fail(fn()) })
	}
	return !l.stopped
}

// fail ends the leader, so that nothing decided after err can commit.
func (l *Leader) fail(err error) {
	if err != nil {
		l.cancel(err)
	}
}

// Context ends when the leader stops.
func (l *Leader) Context() context.Context { return l.ctx }

func (l *Leader) world() actor.World {
	now := l.clock.now()
	w := actor.World{Now: now, Ahead: now - actor.At(l.env.Wall.Now()), Chosen: l.Chosen(), Seeding: l.env.Seed != "", LastApp: l.apps.Last()}
	l.Directory.Describe(&w)
	return w
}

func (l *Leader) housekeep() error {
	erasing := rate.Sometimes{Interval: eraseEvery}
	// Waking on the second lets all shards share one sync.
	for syncx.Sleep(l.ctx, time.Second-time.Duration(time.Now().Nanosecond())) {
		l.noteClock()
		for _, s := range l.streams {
			s.look()
		}
		l.fail(l.surveyStaleness())
		l.states.Expire()
		l.log.CloseStaleLayer()
		l.log.FlushHeader()
		err := l.apps.Tend()
		if err == nil {
			err = l.Retention.Tend()
		}
		if err == nil {
			erasing.Do(func() { err = errors.Join(l.apps.EraseLogs(), l.endSeals()) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Oldest returns when the oldest event arrived that is not durable yet, or zero.
func (l *Leader) Oldest() time.Time {
	oldest := l.log.Oldest()
	for _, s := range l.streams {
		if at := s.oldest(); oldest.IsZero() || !at.IsZero() && at.Before(oldest) {
			oldest = at
		}
	}
	return oldest
}

// Present returns nil once the leader has ended the migrations that block. Until then it takes no listing, export or consumer.
func (l *Leader) Present() error {
	select {
	case <-l.running:
		return nil
	default:
		return entry.ErrStopped
	}
}
