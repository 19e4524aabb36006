package postgres

import (
	"context"
	"errors"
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
			moved, err := tx.Exec(ctx, `UPDATE atmirror_cursors SET cursor = $3, saved_at = now() WHERE consumer = $1 AND cursor = $2`, s.rowName(w.worker), w.cursor, client.EmptyCursor)
			if err != nil {
				return err
			} else if moved.RowsAffected() == 0 {
				return errOvertaken
			}
		}
		if !written {
			return nil
		}
		return s.Reset(ctx, tx)
	})
	if err != nil {
		return databaseError(own.db, err)
	}
	return errStartedAgain
}
