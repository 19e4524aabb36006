package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/larkfeed/atmirror/client"
)

var errStartedAgain = passing{errors.New("the mirror was restored or has lost writes, and cannot say what this database holds, so it is loaded from nothing")}

// startAgain answers a restored mirror's refusal of the sessions, which have ended. It empties the database if
// it may, and stores cursors that say so. It has its own connection, since ending a session can break that one's.
func (s *Sink) startAgain(ctx context.Context, cfg *pgx.ConnConfig, ended []*session, refusal error) error {
	written := slices.ContainsFunc(ended, func(w *session) bool { return w.cursor != "" && w.cursor != client.EmptyCursor })
	unplaced := slices.ContainsFunc(ended, func(w *session) bool { return w.cursor == "" })
	// Any restored mirror refuses a worker that has no cursor, also one that the data is not from.
	if written && (s.Reset == nil || !s.Feed.Replace || unplaced) || !written && !unplaced {
		return refusal
	}
	err := s.rewind(ctx, cfg, ended, func(*session) string { return client.EmptyCursor }, func(tx pgx.Tx) error {
		if !written {
			return nil
		}
		return s.Reset(ctx, tx)
	})
	return cmp.Or(err, error(errStartedAgain))
}

// forgetShards is startAgain for some shards' accounts.
func (s *Sink) forgetShards(ctx context.Context, cfg *pgx.ConnConfig, ended []*session, lost client.Lost) error {
	err := s.rewind(ctx, cfg, ended, func(w *session) string {
		own := slices.DeleteFunc(slices.Clone(lost.Shards), func(shard int) bool { return shard%s.Workers != w.worker })
		return client.Lost{Shards: own}.Cursor(w.cursor)
	}, func(tx pgx.Tx) error { return s.Forget(ctx, tx, lost.Has) })
	return cmp.Or(err, error(passing{fmt.Errorf("the mirror has lost writes in shards %v, so their accounts were deleted, and will be loaded again", lost.Shards)}))
}

// rewind stores new cursors in one transaction with a deletion.
func (s *Sink) rewind(ctx context.Context, cfg *pgx.ConnConfig, ended []*session, cursorOf func(*session) string, deleteRows func(pgx.Tx) error) error {
	for _, w := range ended {
		w.db.Close(ctx) // A transaction that was cut short may hold locks.
	}
	own := &session{Sink: s}
	if err := own.connect(ctx, cfg); err != nil {
		return err
	}
	defer own.db.Close(ctx)
	err := pgx.BeginFunc(ctx, own.db, func(tx pgx.Tx) error {
		for _, w := range ended {
			moved, err := tx.Exec(ctx, `UPDATE atmirror_cursors SET cursor = $3, saved_at = now() WHERE consumer = $1 AND cursor = $2`, s.rowName(w.worker), w.cursor, cursorOf(w))
			if err != nil {
				return err
			} else if moved.RowsAffected() == 0 {
				return errOvertaken
			}
		}
		return deleteRows(tx)
	})
	if err != nil {
		return databaseError(own.db, err)
	}
	return nil
}
