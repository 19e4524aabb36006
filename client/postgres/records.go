package postgres

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
)

// Keys sort bytewise, which is the protocol's order and the quickest to index.
const createRecords = `
	CREATE TABLE IF NOT EXISTS repos (
		did    text COLLATE "C" PRIMARY KEY,
		rev    text COLLATE "C" NOT NULL,
		status text NOT NULL,
		handle text,
		host   text);
	CREATE TABLE IF NOT EXISTS records (
		did        text COLLATE "C",
		collection text COLLATE "C",
		rkey       text COLLATE "C",
		cid        text NOT NULL,
		record     jsonb,
		exact_json text,
		cbor       bytea,
		rev        text COLLATE "C",
		arrived_at timestamptz,
		first_seen_at timestamptz,
		PRIMARY KEY (did, collection, rkey))`

const (
	checkColumns = `
		SELECT did, rev, status, handle, host FROM repos LIMIT 0;
		SELECT did, collection, rkey, cid, record, exact_json, cbor FROM records LIMIT 0`

	// Adding a column with no default rewrites nothing, so earlier rows have nulls.
	addColumns = `ALTER TABLE records ADD IF NOT EXISTS rev text COLLATE "C", ADD IF NOT EXISTS arrived_at timestamptz, ADD IF NOT EXISTS first_seen_at timestamptz`
	hasColumns = `SELECT count(*) = 3 FROM pg_attribute WHERE attrelid = to_regclass(quote_ident(current_schema()) || '.' || $1) AND attname IN ('rev', 'arrived_at', 'first_seen_at')`

	createVisible = `CREATE OR REPLACE VIEW visible_records AS SELECT records.* FROM records JOIN repos USING (did) WHERE status = 'active'`

	deleteRepos   = `DELETE FROM records WHERE did = ANY($1::text[])`
	deleteRecords = `
		DELETE FROM records r USING unnest($1::text[], $2::text[], $3::text[]) AS gone (did, collection, rkey)
		WHERE (r.did, r.collection, r.rkey) = (gone.did, gone.collection, gone.rkey)`
	updateRecords = `
		INSERT INTO records (did, collection, rkey, cid, record, exact_json, cbor, rev, arrived_at, first_seen_at)
		SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::jsonb[], $6::text[], $7::bytea[], $8::text[], $9::timestamptz[], $10::timestamptz[])
		ON CONFLICT (did, collection, rkey) DO UPDATE
		SET cid = excluded.cid, record = excluded.record, exact_json = excluded.exact_json, cbor = excluded.cbor,
			rev = excluded.rev, arrived_at = excluded.arrived_at, first_seen_at = excluded.first_seen_at`
	updateRepos = `
		INSERT INTO repos AS r (did, rev, status, handle, host)
		SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::text[])
		ON CONFLICT (did) DO UPDATE
		SET rev = excluded.rev, status = excluded.status, handle = coalesce(excluded.handle, r.handle), host = coalesce(excluded.host, r.host)`
)

const ownSchema = "give the sink a database of its own, or a schema with ?search_path=NAME"

var recordColumns = []string{"did", "collection", "rkey", "cid", "record", "exact_json", "cbor", "rev", "arrived_at", "first_seen_at"}

// CreateRecords is the [Sink.Setup] that makes the tables of [WriteRecords], or adds the columns
// that they lack. It refuses tables that are another consumer's.
func CreateRecords(ctx context.Context, tx pgx.Tx) error {
	if encoding := tx.Conn().PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		return fmt.Errorf("records need a database whose encoding is UTF8, not %s", encoding)
	}
	if _, err := tx.Exec(ctx, createRecords); err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, checkColumns); sqlState(err) == undefinedColumn {
		return fmt.Errorf("the table repos or records is another program's: %s: %w", ownSchema, err)
	} else if err != nil {
		return err
	}
	// These statements wait for all readers, so they are not run at every reconnection.
	for _, step := range []struct{ relation, sql string }{{"records", addColumns}, {"visible_records", createVisible}} {
		var current bool
		err := tx.QueryRow(ctx, hasColumns, step.relation).Scan(&current)
		if err == nil && !current {
			_, err = tx.Exec(ctx, step.sql)
		}
		if err != nil {
			return err
		}
	}
	return ownTables(ctx, tx)
}

// WriteRecords is the [Sink.Apply] that keeps the tables repos and records. It takes replacements.
//
// What an op says of the record before it only chooses the quickest way to write. It is a
// stranger's word, so the rows end the same if a record is created twice.
func WriteRecords(ctx context.Context, tx pgx.Tx, changes []client.Change) error {
	var created []sink.Write
	var updated, deleted [][]any
	repos, emptied := repoRows(changes)
	for _, w := range sink.NetWrites(changes) {
		switch present := w.Last.Action != "delete"; {
		case present && w.First.Action != "create":
			updated = append(updated, recordRow(w))
		case present:
			created = append(created, w)
		default:
			collection, rkey := w.Last.Split()
			deleted = append(deleted, []any{w.Change.DID, collection, rkey})
		}
	}
	for _, step := range []struct {
		sql  string
		rows [][]any
	}{{updateRepos, repos}, {deleteRepos, emptied}, {deleteRecords, deleted}} {
		if err := execRows(ctx, tx, step.sql, step.rows); err != nil {
			return err
		}
	}
	if err := putRows(ctx, tx, updated); err != nil {
		return err
	}
	return createRows(ctx, tx, created)
}

// refusesContent reports whether an index or a generated column may have failed on what a record holds, being too long or of another type.
func refusesContent(err error) bool {
	return sqlState(err) == limitExceeded || strings.HasPrefix(sqlState(err), dataException)
}

// putRows writes records over any that are there. One that the table refuses as jsonb is kept only as text.
func putRows(ctx context.Context, tx pgx.Tx, rows [][]any) error {
	if len(rows) == 0 {
		return nil
	}
	refusal, err := attempt(ctx, tx, refusesContent, func() error { return execRows(ctx, tx, updateRecords, rows) })
	if !refusal || err != nil {
		return err
	} else if half := len(rows) / 2; half > 0 {
		if err := putRows(ctx, tx, rows[:half]); err != nil {
			return err
		}
		return putRows(ctx, tx, rows[half:])
	}
	record, exact := &rows[0][slices.Index(recordColumns, "record")], &rows[0][slices.Index(recordColumns, "exact_json")]
	if *exact == nil {
		*exact = string((*record).([]byte))
	}
	*record = nil
	return execRows(ctx, tx, updateRecords, rows)
}

// attempt undoes a write that fails in an expected way, and leaves the transaction usable.
func attempt(ctx context.Context, tx pgx.Tx, expected func(error) bool, write func() error) (undone bool, err error) {
	if _, err := tx.Exec(ctx, `SAVEPOINT atmirror_write`); err != nil {
		return false, err
	} else if err = write(); err == nil {
		_, err = tx.Exec(ctx, `RELEASE atmirror_write`)
		return false, err
	} else if !expected(err) {
		return false, err
	}
	_, err = tx.Exec(ctx, `ROLLBACK TO atmirror_write; RELEASE atmirror_write`)
	return true, err
}

// EmptyRecords is the [Sink.Reset] for the tables of [WriteRecords].
func EmptyRecords(ctx context.Context, tx pgx.Tx) error {
	_, err := tx.Exec(ctx, `TRUNCATE repos, records`)
	return err
}

// createRows loads records by COPY, unless one of them turns out to be there, or is refused.
func createRows(ctx context.Context, tx pgx.Tx, created []sink.Write) error {
	if len(created) == 0 {
		return nil
	}
	undone, err := attempt(ctx, tx, func(err error) bool { return sqlState(err) == uniqueViolation || refusesContent(err) }, func() error {
		// The rows are made while the database takes the earlier ones.
		_, err := tx.CopyFrom(ctx, pgx.Identifier{"records"}, recordColumns, pgx.CopyFromSlice(len(created), func(i int) ([]any, error) { return recordRow(created[i]), nil }))
		return err
	})
	if !undone || err != nil {
		return err
	}
	rows := make([][]any, len(created))
	for i, w := range created {
		rows[i] = recordRow(w)
	}
	return putRows(ctx, tx, rows)
}

func recordRow(w sink.Write) []any {
	op := w.Last
	collection, rkey := op.Split()
	record, changed := JSONB(op.Record)
	var exact, firstSeen any
	if changed {
		exact = string(op.Record)
	}
	if op.FirstSeenUS != 0 {
		firstSeen = time.UnixMicro(op.FirstSeenUS)
	}
	return []any{w.Change.DID, collection, rkey, op.CID, record, exact, op.RecordCBOR, w.Change.Rev, sink.Arrival(w.Change), firstSeen}
}

// repoRows also returns the repos whose records must be deleted first.
func repoRows(changes []client.Change) (rows, emptied [][]any) {
	for _, r := range sink.NetRepos(changes) {
		row := []any{r.Last.DID, r.Last.Rev, Text(r.Last.Status), nil, nil}
		if r.HasIdentity {
			row[3], row[4] = Text(r.Handle), Text(r.Host)
		}
		if rows = append(rows, row); r.Emptied {
			emptied = append(emptied, row[:1])
		}
	}
	return rows, emptied
}

// execRows gives a statement one array for each column. It is planned afresh,
// since a plan made for an empty table would scan the full one.
func execRows(ctx context.Context, tx pgx.Tx, sql string, rows [][]any) error {
	if len(rows) == 0 {
		return nil
	}
	args := []any{pgx.QueryExecModeCacheDescribe}
	for i := range rows[0] {
		column := make([]any, len(rows))
		for j, row := range rows {
			column[j] = row[i]
		}
		args = append(args, column)
	}
	_, err := tx.Exec(ctx, sql, args...)
	return err
}

// Text replaces each NUL, which PostgreSQL cannot store, with U+FFFD.
func Text(s string) string { return strings.ReplaceAll(s, "\x00", "\uFFFD") }

// JSONB is [Text] for a record's JSON, and says whether it changed anything.
func JSONB(record []byte) (_ []byte, changed bool) {
	const nul = `\u0000`
	if !bytes.Contains(record, []byte(nul)) {
		return record, false
	}
	out := bytes.Clone(record)
	for i := 0; i < len(out); i++ {
		if out[i] == '\\' {
			if bytes.HasPrefix(out[i:], []byte(nul)) {
				copy(out[i:], `\ufffd`)
				changed = true
			}
			i++ // What follows a backslash begins no escape.
		}
	}
	return out, changed
}
