package postgres

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
)

// The server is told to notice a sink whose machine has died, and so free its lock: by
// keepalives on a quiet connection, and by the timeout while a reply is on its way.
// A commit must be on disk before its ack lets the mirror erase what it needed.
const prepareSession = `
	SET client_encoding = 'UTF8';
	SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3; SET tcp_user_timeout = '20s';
	SELECT set_config('synchronous_commit', 'local', false) WHERE current_setting('synchronous_commit') = 'off'`

var errOvertaken = sink.Passing(errors.New("another sink has moved the cursor, so this one's writes were rolled back"))

// session is one try at following a node.
type session struct {
	*Sink
	follower *sink.Follower
	cfg      *pgx.ConnConfig
	node     string
	dbs      []*pgx.Conn // one for each worker; the first holds the lock for all
}

// run goes on until a worker fails, and always returns an error. conflicted says that the last session ended in a conflict.
func (s *session) run(ctx context.Context, conflicted bool) (committed bool, err error) {
	ctx = context.WithValue(ctx, consumerKey{}, s.Feed.Name)
	defer s.disconnect(ctx)
	if err := s.connect(ctx); err != nil {
		return false, err
	}
	cursors, err := s.prepare(ctx, s.dbs[0])
	if err != nil {
		return false, databaseError(s.dbs[0], err)
	}
	// A sink that cannot have all its connections writes nothing, and so waits longer each time.
	for range cursors[1:] {
		if err := s.connect(ctx); err != nil {
			return false, err
		}
	}
	turns := newTurns(conflicted)
	committed, err = s.follower.Follow(ctx, s.node, cursors, func(ctx context.Context, b *sink.Batch) error {
		defer turns.take()()
		db := s.dbs[b.Worker]
		return databaseError(db, pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error { return s.write(ctx, tx, b) }))
	})
	if plan := s.follower.PlanRewind(err, cursors, s.Reset != nil, s.Forget != nil); plan != nil {
		err = cmp.Or(s.rewind(ctx, cursors, plan), plan.Done)
	}
	return committed, err
}

// connect adds a connection.
func (s *session) connect(ctx context.Context) error {
	cfg, names, values := takeSettings(s.cfg)
	db, err := pgx.ConnectConfig(ctx, cfg)
	if err != nil {
		return databaseError(nil, err)
	}
	s.dbs = append(s.dbs, db)
	if _, err = db.Exec(ctx, `SELECT set_config(name, value, false) FROM unnest($1::text[], $2::text[]) AS given (name, value)`, names, values); err == nil {
		_, err = db.Exec(ctx, prepareSession)
	}
	return databaseError(db, err)
}

func (s *session) disconnect(ctx context.Context) {
	for _, db := range slices.Backward(s.dbs) {
		db.Close(ctx)
	}
	s.dbs = nil
}

// prepare takes the lock, runs Setup, and returns each worker's cursor.
func (s *session) prepare(ctx context.Context, db *pgx.Conn) (cursors []string, err error) {
	err = s.follower.StandBy(ctx, func() (locked bool, err error) {
		err = db.QueryRow(ctx, `SELECT pg_try_advisory_lock(hashtextextended('atmirror/' || $1, 0))`, s.Feed.Name).Scan(&locked)
		return locked, err
	})
	if err != nil {
		return nil, err
	}
	err = pgx.BeginFunc(ctx, db, func(tx pgx.Tx) (err error) {
		if cursors, err = s.loadCursors(ctx, tx); err != nil || s.Setup == nil {
			return err
		}
		return s.Setup(ctx, tx)
	})
	return cursors, err
}

// write applies a batch, and stores its cursor.
func (s *session) write(ctx context.Context, tx pgx.Tx, b *sink.Batch) error {
	name := s.follower.WorkerName(b.Worker)
	// This comes first, so that a rival waits here and not in the app's tables.
	fence, err := tx.Exec(ctx, `SELECT FROM atmirror_cursors WHERE consumer = $1 AND cursor = $2 FOR UPDATE`, name, b.From)
	if err != nil {
		return err
	} else if fence.RowsAffected() == 0 {
		return errOvertaken
	}
	if err := b.Each(func(changes []client.Change) error { return s.Apply(ctx, tx, changes) }); err != nil {
		return err
	}
	_, err = tx.Exec(ctx, `UPDATE atmirror_cursors SET cursor = $2, saved_at = now() WHERE consumer = $1`, name, b.To)
	return err
}

// rewind stores new cursors in one transaction with a deletion.
func (s *session) rewind(ctx context.Context, stored []string, plan *sink.Rewind) error {
	s.disconnect(ctx) // A transaction that was cut short may hold locks, or have broken its connection.
	if err := s.connect(ctx); err != nil {
		return err
	}
	return databaseError(s.dbs[0], pgx.BeginFunc(ctx, s.dbs[0], func(tx pgx.Tx) error {
		for worker, cursor := range stored {
			moved, err := tx.Exec(ctx, `UPDATE atmirror_cursors SET cursor = $3, saved_at = now() WHERE consumer = $1 AND cursor = $2`, s.follower.WorkerName(worker), cursor, plan.Cursors[worker])
			if err != nil {
				return err
			} else if moved.RowsAffected() == 0 {
				return errOvertaken
			}
		}
		if plan.All {
			return s.Reset(ctx, tx)
		} else if plan.Lost != nil {
			return s.Forget(ctx, tx, plan.Lost.Has)
		}
		return nil
	}))
}
