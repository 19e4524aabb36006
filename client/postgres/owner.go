package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// A replacement or a purge deletes all of a repo's rows, so the tables of [WriteRecords] can have
// only one consumer. Its rows in atmirror_cursors say so, and deleting those frees the tables.
// Sinks with tables of their own have their cursors there too.
const (
	hasOwnerColumn = `SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'atmirror_cursors'::regclass AND attname = 'writes_records')`
	addOwnerColumn = `ALTER TABLE atmirror_cursors ADD writes_records boolean NOT NULL DEFAULT false`

	otherOwners = ` FROM atmirror_cursors WHERE writes_records AND split_part(consumer, '/', 1) <> $1`
	// A rival's first transaction is waited for.
	findOwner = `SELECT coalesce(min(split_part(consumer, '/', 1)) FILTER (WHERE cursor <> ''), '') FROM (SELECT consumer, cursor` + otherOwners + ` FOR UPDATE) rivals`

	hasStrangeRows = `SELECT NOT EXISTS (SELECT FROM (SELECT cursor` + ofConsumer + `) own WHERE cursor <> '') AND (EXISTS (SELECT FROM repos) OR EXISTS (SELECT FROM records))`
	claimTables    = `UPDATE atmirror_cursors SET writes_records = true WHERE NOT writes_records AND split_part(consumer, '/', 1) = $1`
)

// consumerKey finds the consumer's name in the context that a sink gives to Setup.
type consumerKey struct{}

// ownTables makes repos and records the consumer's, or refuses. Sinks take turns
// at it, under the lock of createCursors. Outside a sink it does nothing.
func ownTables(ctx context.Context, tx pgx.Tx) error {
	consumer, inSink := ctx.Value(consumerKey{}).(string)
	if !inSink {
		return nil
	}
	var hasColumn, strangeRows bool
	var owner string
	err := tx.QueryRow(ctx, hasOwnerColumn).Scan(&hasColumn)
	if err == nil && !hasColumn {
		_, err = tx.Exec(ctx, addOwnerColumn)
	}
	if err == nil {
		err = tx.QueryRow(ctx, findOwner, consumer).Scan(&owner)
	}
	if err == nil {
		err = tx.QueryRow(ctx, hasStrangeRows, consumer).Scan(&strangeRows)
	}
	const remedy = ownSchema + "; or to start again, drop the consumers, empty the tables, and delete their rows in atmirror_cursors"
	switch {
	case err != nil:
		return err
	case owner != "":
		return fmt.Errorf("the tables repos and records are those of the consumer %q, with rows that this consumer did not write: %s", owner, remedy)
	case strangeRows:
		return fmt.Errorf("the tables repos and records have rows that this consumer did not write: %s", remedy)
	}
	// A rival that has committed nothing makes way. Without its rows it cannot commit.
	if _, err := tx.Exec(ctx, `DELETE`+otherOwners, consumer); err != nil {
		return err
	}
	_, err = tx.Exec(ctx, claimTables, consumer)
	return err
}
