package postgres

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// A transaction takes what has arrived, and ends at the first cursor past
	// commitBytes. Apply is given at most about applyBytes at a time.
	commitBytes = 4 << 20
	applyBytes  = 8 << 20
	// readAhead is the messages, of about 300 KB, decoded while the database works.
	readAhead = 32
	// opBytes is about what an op or a change weighs without its records.
	opBytes = 200

	standbyPoll = time.Second
)

// The server is told to notice a sink whose machine has died, and so free its lock: by
// keepalives on a quiet connection, and by the timeout while a reply is on its way.
// A commit must be on disk before its ack lets the mirror erase what it needed.
const prepareSession = `
	SET client_encoding = 'UTF8';
	SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3; SET tcp_user_timeout = '20s';
	SELECT set_config('synchronous_commit', 'local', false) WHERE current_setting('synchronous_commit') = 'off'`

var errOvertaken = passing{errors.New("another sink has moved the cursor, so this one's writes were rolled back")}

// session is one worker's connection to the database, and its connection to a node.
type session struct {
	*Sink
	worker    int
	node      string
	db        *pgx.Conn
	cursor    string // as stored
	committed bool
	// unplaced counts the sink's workers whose stored cursors go on from the last ack.
	unplaced *atomic.Int32
	turns    *turns

	messages chan client.Message
	readErr  error // set before messages is closed
}

// runWorkers runs a session for each worker until one of them fails, and always returns an
// error. The first session's connection holds the lock for all. conflicted says that the last run ended in a conflict.
func (s *Sink) runWorkers(ctx context.Context, cfg *pgx.ConnConfig, node string, conflicted bool) (committed bool, err error) {
	ctx = context.WithValue(ctx, consumerKey{}, s.Feed.Name)
	sessions, unplaced := make([]*session, s.Workers), new(atomic.Int32)
	for i := range sessions {
		sessions[i] = &session{Sink: s, worker: i, node: node, unplaced: unplaced}
	}
	first := sessions[0]
	if err := first.connect(ctx, cfg); err != nil {
		return false, err
	}
	defer first.db.Close(ctx)
	cursors, err := first.prepare(ctx)
	if err != nil {
		return false, databaseError(first.db, err)
	}
	// A sink that cannot have all its connections writes nothing, and so waits longer each time.
	for _, other := range sessions[1:] {
		if err := other.connect(ctx, cfg); err != nil {
			return false, err
		}
		defer other.db.Close(ctx)
	}
	turns := newTurns(conflicted)
	for i, session := range sessions {
		session.turns = turns
		if session.cursor = cursors[i]; fromLastAck(session.cursor) {
			unplaced.Add(1)
		}
	}
	group, running := errgroup.WithContext(ctx)
	for _, session := range sessions {
		group.Go(func() error { return databaseError(session.db, session.follow(running)) })
	}
	err = group.Wait()
	if refusal, refused := errors.AsType[*client.Refusal](err); refused && refusal.Lost != nil && s.Forget != nil && s.Feed.Replace && unplaced.Load() == 0 {
		err = s.forgetShards(ctx, cfg, sessions, *refusal.Lost)
	} else if refused && refusal.Name == "Restored" {
		err = s.startAgain(ctx, cfg, sessions, err)
	}
	return slices.ContainsFunc(sessions, func(s *session) bool { return s.committed }), err
}

func (s *session) connect(ctx context.Context, cfg *pgx.ConnConfig) (err error) {
	cfg, names, values := takeSettings(cfg)
	if s.db, err = pgx.ConnectConfig(ctx, cfg); err != nil {
		return databaseError(nil, err)
	}
	if _, err = s.db.Exec(ctx, `SELECT set_config(name, value, false) FROM unnest($1::text[], $2::text[]) AS given (name, value)`, names, values); err == nil {
		_, err = s.db.Exec(ctx, prepareSession)
	}
	if err != nil {
		defer s.db.Close(ctx)
		return databaseError(s.db, err)
	}
	return nil
}

// prepare takes the lock, runs Setup, and returns each worker's cursor.
func (s *session) prepare(ctx context.Context) (cursors []string, err error) {
	if err := s.lock(ctx); err != nil {
		return nil, err
	}
	err = pgx.BeginFunc(ctx, s.db, func(tx pgx.Tx) (err error) {
		if cursors, err = s.loadCursors(ctx, tx, s.node); err != nil || s.Setup == nil {
			return err
		}
		return s.Setup(ctx, tx)
	})
	return cursors, err
}

// follow always returns an error.
func (s *session) follow(ctx context.Context) error {
	feed := s.Feed
	if s.Workers > 1 {
		feed.Part, feed.Parts = s.worker+1, s.Workers
	}
	conn, err := feed.Dial(ctx, s.node, s.cursor)
	if err != nil {
		return feedError(s.node, err)
	}
	defer conn.Close()
	s.Logger.Info("the sink is following the feed", "consumer", s.rowName(s.worker), "node", s.node)
	s.messages = make(chan client.Message, readAhead)
	go s.read(ctx, conn)
	// The stored cursor is acked first, since the last session may have died before it could.
	for {
		if s.unplaced.Load() == 0 {
			_ = conn.Ack(s.cursor) // The reader learns why a connection has ended.
		}
		if err := s.transact(ctx); err != nil {
			return err
		}
	}
}

func (s *session) lock(ctx context.Context) error {
	for said := false; ; said = true {
		var locked bool
		err := s.db.QueryRow(ctx, `SELECT pg_try_advisory_lock(hashtextextended('atmirror/' || $1, 0))`, s.Feed.Name).Scan(&locked)
		if locked || err != nil {
			return err
		}
		if !said {
			s.Logger.Warn("another sink is writing this feed into this database, so this one stands by", "consumer", s.Feed.Name)
		}
		if !syncx.Sleep(ctx, standbyPoll) {
			return ctx.Err()
		}
	}
}

func (s *session) read(ctx context.Context, conn *client.Conn) {
	defer close(s.messages)
	for s.readErr == nil {
		msg, err := conn.Next()
		if err != nil {
			s.readErr = feedError(s.node, err)
			return
		}
		select {
		case s.messages <- msg:
		case <-ctx.Done():
			s.readErr = ctx.Err()
		}
	}
}

// gather returns the next changes, and the cursor after them if there is one.
func (s *session) gather() (changes []client.Change, cursor string, err error) {
	size := 0
	for msg := range s.messages {
		changes = append(changes, msg.Changes...)
		for _, c := range msg.Changes {
			size += opBytes
			for _, op := range c.Ops {
				size += opBytes + len(op.Record) + len(op.Old) + len(op.RecordCBOR) + len(op.OldCBOR)
			}
		}
		if size >= applyBytes || msg.Cursor != "" && (size >= commitBytes || len(s.messages) == 0) {
			return changes, msg.Cursor, nil
		}
	}
	return nil, "", s.readErr
}

// transact commits changes up to a cursor, unless the feed is idle.
func (s *session) transact(ctx context.Context) error {
	changes, cursor, err := s.gather()
	if err != nil || len(changes) == 0 && cursor == s.cursor {
		return err
	}
	first := fromLastAck(s.cursor)
	if first {
		if err := s.checkUnacked(ctx, s.node); err != nil {
			return err
		}
	}
	defer s.turns.take()()
	err = pgx.BeginFunc(ctx, s.db, func(tx pgx.Tx) (err error) {
		// This comes first, so that a rival waits here and not in the app's tables.
		fence, err := tx.Exec(ctx, `SELECT FROM atmirror_cursors WHERE consumer = $1 AND cursor = $2 FOR UPDATE`, s.rowName(s.worker), s.cursor)
		if err != nil {
			return err
		} else if fence.RowsAffected() == 0 {
			return errOvertaken
		}
		for {
			if len(changes) > 0 {
				if err := s.Apply(ctx, tx, changes); err != nil {
					return err
				}
			}
			if cursor != "" {
				break
			}
			if changes, cursor, err = s.gather(); err != nil {
				return err
			}
		}
		_, err = tx.Exec(ctx, `UPDATE atmirror_cursors SET cursor = $2, saved_at = now() WHERE consumer = $1`, s.rowName(s.worker), cursor)
		return err
	})
	if err != nil {
		return err
	}
	if s.cursor, s.committed = cursor, true; first {
		s.unplaced.Add(-1)
	}
	return nil
}
