package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Two sinks that create one table at once would collide, hence the lock.
const createCursors = `
	SELECT pg_advisory_xact_lock(hashtextextended('atmirror_cursors', 0));
	CREATE TABLE IF NOT EXISTS atmirror_cursors (
		consumer text PRIMARY KEY,
		cursor   text NOT NULL,
		saved_at timestamptz NOT NULL DEFAULT now())`

const ofConsumer = ` FROM atmirror_cursors WHERE consumer = $1 OR starts_with(consumer, $1 || '/')`

// rowName returns the key of a worker's cursor, like "postgres/2/8". A lone worker's is the consumer's name.
func (s *Sink) rowName(worker int) string {
	if s.Workers == 1 {
		return s.Feed.Name
	}
	return fmt.Sprintf("%s/%d/%d", s.Feed.Name, worker+1, s.Workers)
}

// loadCursors returns each worker's cursor. If the number of workers has changed, each
// starts from all the earlier ones' cursors, of which the feed takes what is in its part.
func (s *Sink) loadCursors(ctx context.Context, tx pgx.Tx, node string) ([]string, error) {
	if _, err := tx.Exec(ctx, createCursors); sqlState(err) == invalidSchemaName {
		return nil, fmt.Errorf("no schema in the search_path exists, so run CREATE SCHEMA first: %w", err)
	} else if err != nil {
		return nil, err
	}
	// This waits for an earlier sink's workers, which may outlive its lock.
	rows, _ := tx.Query(ctx, `SELECT consumer, cursor`+ofConsumer+` FOR UPDATE`, s.Feed.Name)
	var name, cursor string
	var pieces []string
	stored := map[string]string{}
	_, err := pgx.ForEachRow(rows, []any{&name, &cursor}, func() error {
		stored[name], pieces = cursor, append(pieces, strings.Split(cursor, ",")...)
		return nil
	})
	if err == nil && len(stored) == 0 {
		err = s.checkNew(ctx, node)
	}
	if err != nil {
		return nil, err
	}

	var names, cursors []string
	for worker := range s.Workers {
		names = append(names, s.rowName(worker))
		if cursor, ok := stored[names[worker]]; ok {
			cursors = append(cursors, cursor)
		}
	}
	if len(cursors) == s.Workers {
		return cursors, nil
	}
	slices.Sort(pieces)
	joined := strings.Join(slices.Compact(pieces), ",")
	if _, err := tx.Exec(ctx, `DELETE`+ofConsumer, s.Feed.Name); err != nil {
		return nil, err
	}
	_, err = tx.Exec(ctx, `INSERT INTO atmirror_cursors (consumer, cursor) SELECT unnest($1::text[]), $2`, names, joined)
	return slices.Repeat([]string{joined}, s.Workers), err
}

// checkNew is for a database without a cursor. It must get the feed from its
// start, which a consumer that exists already cannot give.
func (s *Sink) checkNew(ctx context.Context, node string) error {
	exists, err := s.Feed.Exists(ctx, node)
	if exists {
		return s.noCursor()
	}
	return feedError(node, err)
}

// fromLastAck reports whether a cursor leaves it to the mirror where some shard starts.
func fromLastAck(cursor string) bool { return slices.Contains(strings.Split(cursor, ","), "") }

// checkUnacked is for a worker that the feed has started at the last ack. That is the feed's
// start only while there is none, so a sink acks nothing until all its workers have cursors.
func (s *Sink) checkUnacked(ctx context.Context, node string) error {
	acked, err := s.Feed.HasAcked(ctx, node)
	if acked {
		return s.noCursor()
	}
	return feedError(node, err)
}

func (s *Sink) noCursor() error {
	return fmt.Errorf("the mirror already has a consumer %q, but this database has no cursor for it, and would miss what that one has acked: "+
		"choose another name, or if nothing else uses it run `atmirror consumers drop %[1]s`", s.Feed.Name)
}
