// Package clickhouse keeps a mirror's visible records in ClickHouse, exactly.
//
// ClickHouse has no transactions, and any request may take effect long after its sender has
// given up. Retrying with a deduplication token is not enough, since a cursor replays in other
// batches. So a batch takes three steps, each of which is harmless if it comes late or twice:
//
//  1. Stage. Its rows go into a table that nobody reads, under a number that is never used again.
//  2. Commit. One row names the batch and holds the cursors. Commits are numbered, and the
//     server keeps only the first with each number. That shuts out rivals and late requests.
//  3. Publish. The server copies the staged rows to where they are read. The copy is the same
//     whoever makes it, so a sink begins by publishing what the last one has left.
//
// The sink's own tables keep each key's newest version, so a second copy changes
// nothing. Materialized views add rows up, and drop a second copy by its token (views.go).
package clickhouse

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// stepBytes is about the size of one insert.
	stepBytes = 32 << 20
	// stopGrace is how long a sink that is stopping tries to leave nothing half published.
	stopGrace = 10 * time.Second
	// sweepEvery is how often to look for rows that an earlier sink has staged late.
	sweepEvery = time.Minute
)

// Every insert makes a part on disk, so batches are large and few.
var limits = sink.Limits{BatchBytes: stepBytes * 3 / 4, RunBytes: stepBytes, ReadAhead: 128, Gap: 500 * time.Millisecond}

// Sink follows a feed into one database. It keeps the views records
// and repos, and sends every change through the table changes.
type Sink struct {
	// Database is the address of one server's HTTP interface, like http://user:password@host:8123/name.
	Database string
	// Nodes are tried in turn, each as HOST:PORT or as a URL.
	Nodes []string
	// Password is the nodes' own, if they have one.
	Password string
	// Consumer is the feed's, and must be this database's alone.
	Consumer string
	// Collections are as in [client.Feed].
	Collections []string
	// Workers is how many connections write side by side. It defaults to 1, can be
	// at most the mirror's number of shards, and can be changed from one run to the next.
	Workers int
	// Logger defaults to [slog.Default].
	Logger *slog.Logger
}

// Run rides out failures of nodes and of the database. It returns nil once ctx
// ends with no batch half published, or else an error that needs a person.
func (s Sink) Run(ctx context.Context) error {
	db, err := newDatabase(s.Database)
	if err != nil {
		return err
	}
	defer db.client.CloseIdleConnections()
	follower := &sink.Follower{
		Nodes: s.Nodes, Workers: s.Workers, Logger: s.Logger, Limits: limits, HowToEmpty: "and give the sink a new database",
		Feed: client.Feed{Name: s.Consumer, Collections: s.Collections, Password: s.Password, AllRepos: true, ActiveOnly: true, Replace: true},
	}
	writer := rand.Text()
	var previous *session
	wroteLast := false // as far as this sink knows
	err = follower.Run(ctx, func(node string) (bool, error) {
		next := &session{Follower: follower, db: db, previous: previous}
		committed, err := next.run(ctx, node, writer)
		if next.previous == nil {
			previous = next
		}
		if next.log != nil {
			wroteLast = previous == next && !errors.Is(next.log.err, errOvertaken)
		} else if next.stoodBy {
			wroteLast = false
		}
		return committed, err
	})
	switch {
	case err != nil:
		return err
	case !wroteLast:
		return db.checkNoneAbandoned(ctx)
	case len(previous.log.state.Batches) > 0:
		return errHalfPublished
	}
	return nil
}

var errHalfPublished = errors.New("the sink has stopped in the middle of a batch, which it finishes at its next start: " +
	"drop any materialized view that fails, and fill none before the sink has stopped cleanly")

// session is one turn at writing the database.
type session struct {
	*sink.Follower
	db  *database
	log *commitLog
	// term is the number of the commit that began the session.
	term    uint64
	batches atomic.Uint64
	// known has, by token, each batch's [sending] while the session knows more than its last commit may say.
	known sync.Map
	turn  turn
	// previous is this sink's last session that took over, until this one has.
	previous *session
	// stoodBy is set once it has found the lease to be another's.
	stoodBy bool
}

// run always returns an error.
func (s *session) run(ctx context.Context, node, writer string) (committed bool, err error) {
	if err := s.db.createTables(ctx); err != nil {
		return false, err
	}
	if err := s.StandBy(ctx, func() (bool, error) { return s.takeOver(ctx, node, writer) }); err != nil {
		return false, err
	}
	lasting, end := sink.WithGrace(ctx, stopGrace)
	defer end()
	ctx, stop := context.WithCancel(ctx)
	var holder sync.WaitGroup
	var lost error
	holder.Go(func() {
		defer stop()
		lost = s.hold(ctx, lasting)
	})
	holder.Go(func() { s.tendMarkers(ctx, lasting) })
	committed, err = s.follow(ctx, lasting, node)
	stopped := ctx.Err() != nil
	stop()
	if holder.Wait(); stopped {
		err = cmp.Or(lost, err)
	}
	// If this fails, a standby waits for the lease to end.
	_ = s.log.commit(lasting, func(next *state, _ uint64) { next.Writer = "" })
	return committed, err
}

// hold keeps the lease until ctx ends.
func (s *session) hold(ctx, lasting context.Context) (err error) {
	for swept := time.Now(); err == nil && syncx.Sleep(ctx, renewEvery); {
		if err = s.log.commit(lasting, func(*state, uint64) {}); err == nil && time.Since(swept) > sweepEvery {
			swept, err = time.Now(), s.sweep(lasting)
		}
	}
	return err
}

// resume finishes what earlier sessions have committed.
func (s *session) resume(ctx context.Context) error {
	begun := s.log.current()
	// One that was in its turn must end that first.
	slices.SortStableFunc(begun.Batches, func(a, b batch) int { return len(b.Views.Blocks) - len(a.Views.Blocks) })
	for _, b := range begun.Batches {
		if err := s.publish(ctx, b); err != nil {
			return err
		}
	}
	if err := s.mendViews(ctx); err != nil {
		return err
	}
	if err := s.sweep(ctx); err != nil || begun.Lost == nil {
		return err
	}
	return s.forget(ctx, *begun.Lost)
}

// follow stages until ctx ends, and commits and publishes until lasting does.
func (s *session) follow(ctx, lasting context.Context, node string) (committed bool, err error) {
	if err := s.resume(lasting); err != nil {
		return false, err
	}
	cursors := s.log.current().Cursors
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	workers := make([]*worker, len(cursors))
	for i := range workers {
		workers[i] = &worker{session: s, stop: stop}
	}
	committed, err = s.Follow(ctx, node, cursors, func(ctx context.Context, fed *sink.Batch) error {
		return workers[fed.Worker].write(ctx, lasting, fed.Each, func(next *state) { next.Cursors[fed.Worker] = fed.To })
	})
	for _, w := range workers {
		err = cmp.Or(w.publishing.Wait(), err)
	}
	if plan := s.PlanRewind(err, s.log.current().Cursors, true, true); plan != nil {
		err = cmp.Or(s.rewind(lasting, plan), plan.Done)
	}
	return committed, err
}

// finish commits a staged batch together with another edit, and publishes it.
func (s *session) finish(ctx context.Context, b batch, edit func(*state)) error {
	if err := s.commit(ctx, &b, edit); err != nil || b.Steps == 0 {
		return err
	}
	return s.publish(ctx, b)
}

func (s *session) commit(ctx context.Context, b *batch, edit func(*state)) error {
	return s.log.commit(ctx, func(next *state, number uint64) {
		if edit(next); b.Steps > 0 {
			b.Commit = number
			next.Batches = append(next.Batches, *b)
		}
	})
}
