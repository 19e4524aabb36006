package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
)

const didsAtOnce = 50_000

// ForgetRecords is the [Sink.Forget] for the tables of [WriteRecords].
func ForgetRecords(ctx context.Context, tx pgx.Tx, isLost func(did string) bool) error {
	for after := ""; ; {
		rows, _ := tx.Query(ctx, `SELECT did FROM repos WHERE did > $1 ORDER BY did LIMIT $2`, after, didsAtOnce) // The rows have its error.
		dids, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil || len(dids) == 0 {
			return err
		}
		after = dids[len(dids)-1]
		dids = slices.DeleteFunc(dids, func(did string) bool { return !isLost(did) })
		if _, err := tx.Exec(ctx, `WITH gone AS (DELETE FROM repos WHERE did = ANY($1::text[])) `+deleteRepos, dids); err != nil {
			return err
		}
	}
}
