package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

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

// The server is told to notice a sink whose machine has died, and so free its
// lock. A commit must be on disk before its ack lets the mirror erase what it needed.
const prepareSession = `
	SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3;
	SELECT set_config('synchronous_commit', 'local', false) WHERE current_setting('synchronous_commit') = 'off'`

// Two sinks that create one table at once would collide, hence the lock.
const createCursors = `
	SELECT pg_advisory_xact_lock(hashtextextended('atmirror_cursors', 0));
	CREATE TABLE IF NOT EXISTS atmirror_cursors (
		consumer text PRIMARY KEY,
		cursor   text NOT NULL,
		saved_at timestamptz NOT NULL DEFAULT now())`

var errOvertaken = passing{errors.New("another sink has moved the cursor, so this one's writes were rolled back")}

// session is one connection to the database, and one to a node.
type session struct {
	*Sink
	node      string
	db        *pgx.Conn
	cursor    string // as stored
	committed bool

	messages chan client.Message
	readErr  error // set before messages is closed
}

// run always returns an error.
func (s *session) run(ctx context.Context, cfg *pgx.ConnConfig) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.db, err = pgx.ConnectConfig(ctx, cfg); err != nil {
		return databaseError(nil, err)
	}
	defer s.db.Close(ctx)
	defer func() { err = databaseError(s.db, err) }()
	if err := s.lock(ctx); err != nil {
		return err
	}
	if err := pgx.BeginFunc(ctx, s.db, func(tx pgx.Tx) error { return s.open(ctx, tx) }); err != nil {
		return err
	}
	conn, err := s.Feed.Dial(ctx, s.node, s.cursor)
	if err != nil {
		return feedError(s.node, err)
	}
	defer conn.Close()
	s.Logger.Info("the sink is following the feed", "consumer", s.Feed.Name, "node", s.node)
	s.messages = make(chan client.Message, readAhead)
	go s.read(ctx, conn)
	// The stored cursor is acked first, since the last session may have died before it could.
	for {
		if s.cursor != "" {
			_ = conn.Ack(s.cursor) // The reader learns why a connection has ended.
		}
		if err := s.transact(ctx); err != nil {
			return err
		}
	}
}

func (s *session) lock(ctx context.Context) error {
	if _, err := s.db.Exec(ctx, prepareSession); err != nil {
		return err
	}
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

// open finds the cursor. A database without one must get the feed from its
// start, which a consumer that exists already cannot give.
func (s *session) open(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, createCursors); sqlState(err) == invalidSchemaName {
		return fmt.Errorf("no schema in the search_path exists, so run CREATE SCHEMA first: %w", err)
	} else if err != nil {
		return err
	}
	err := tx.QueryRow(ctx, `SELECT cursor FROM atmirror_cursors WHERE consumer = $1`, s.Feed.Name).Scan(&s.cursor)
	if errors.Is(err, pgx.ErrNoRows) {
		var exists bool
		if exists, err = s.Feed.Exists(ctx, s.node); err != nil {
			return feedError(s.node, err)
		} else if exists {
			return fmt.Errorf("the mirror already has a consumer %q, but this database has no cursor for it, and would miss what that one has acked: "+
				"choose another name, or if nothing else uses it run `atmirror consumers drop %[1]s`", s.Feed.Name)
		}
		_, err = tx.Exec(ctx, `INSERT INTO atmirror_cursors (consumer, cursor) VALUES ($1, '')`, s.Feed.Name)
	}
	if err != nil || s.Setup == nil {
		return err
	}
	return s.Setup(ctx, tx)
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
	err = pgx.BeginFunc(ctx, s.db, func(tx pgx.Tx) (err error) {
		// This comes first, so that a rival waits here and not in the app's tables.
		fence, err := tx.Exec(ctx, `SELECT FROM atmirror_cursors WHERE consumer = $1 AND cursor = $2 FOR UPDATE`, s.Feed.Name, s.cursor)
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
		_, err = tx.Exec(ctx, `UPDATE atmirror_cursors SET cursor = $2, saved_at = now() WHERE consumer = $1`, s.Feed.Name, cursor)
		return err
	})
	if err == nil {
		s.cursor, s.committed = cursor, true
	}
	return err
}
