package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"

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

// loadCursors returns each worker's cursor.
func (s *session) loadCursors(ctx context.Context, tx pgx.Tx) ([]string, error) {
	if _, err := tx.Exec(ctx, createCursors); sqlState(err) == invalidSchemaName {
		return nil, fmt.Errorf("no schema in the search_path exists, so run CREATE SCHEMA first: %w", err)
	} else if err != nil {
		return nil, err
	}
	// This waits for an earlier sink's workers, which may outlive its lock.
	rows, _ := tx.Query(ctx, `SELECT consumer, cursor`+ofConsumer+` FOR UPDATE`, s.Feed.Name)
	var name, cursor string
	stored := map[string]string{}
	_, err := pgx.ForEachRow(rows, []any{&name, &cursor}, func() error {
		stored[name] = cursor
		return nil
	})
	if err == nil && len(stored) == 0 {
		err = s.follower.CheckNew(ctx, s.node)
	}
	if err != nil {
		return nil, err
	}

	var names, cursors []string
	for worker := range s.follower.Workers {
		names = append(names, s.follower.WorkerName(worker))
		if cursor, ok := stored[names[worker]]; ok {
			cursors = append(cursors, cursor)
		}
	}
	if len(cursors) == s.follower.Workers {
		return cursors, nil
	}
	cursors = s.follower.Redivide(slices.Collect(maps.Values(stored)))
	if _, err := tx.Exec(ctx, `DELETE`+ofConsumer, s.Feed.Name); err != nil {
		return nil, err
	}
	_, err = tx.Exec(ctx, `INSERT INTO atmirror_cursors (consumer, cursor) SELECT unnest($1::text[]), $2`, names, cursors[0])
	return cursors, err
}
