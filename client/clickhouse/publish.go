package clickhouse

import (
	"context"
	"fmt"
)

// firstVersion leaves room for 8 million steps in a commit.
func firstVersion(commit uint64) uint64 { return commit << 24 }

// version is the SQL that orders a staged row among all that were ever published for its key.
func (b batch) version() string {
	return fmt.Sprintf(`toUInt64(%d) + 2 * step + (sign = 1)`, firstVersion(b.Commit))
}

// publish copies a committed batch to where it is read, and drops it.
// Any number of sinks may do so, at any time: once it is dropped they copy nothing.
// The materialized views come first, so that one which fails can be made again from records that lack the batch too.
func (s *session) publish(ctx context.Context, b batch) error {
	if err := s.sendToViews(ctx, b); err != nil {
		return err
	}
	for step := range b.Steps {
		err := s.db.exec(ctx, `INSERT INTO atmirror_records
			SELECT did, collection, rkey, if(sign = 1, cid, ''), if(sign = 1, record, ''), if(sign = 1, cbor, ''), rev, arrived_at, `+b.version()+`, sign = -1 `+b.records(step))
		if err != nil {
			return err
		}
	}
	err := s.db.exec(ctx, fmt.Sprintf(`INSERT INTO atmirror_repos SELECT did, (%[1]s, rev, status), (if(has_identity, %[1]s, 0), handle, host) %s AND sign = 0`, b.version(), b.rows()))
	if err == nil && b.Erases {
		err = s.erase(ctx, b)
	}
	if err == nil {
		err = s.db.exec(ctx, b.drop())
	}
	if err == nil {
		s.log.published(b)
	}
	return err
}

// erase has the server rewrite the files that hold an erased account's old rows, which no merge may ever reach.
// The rows that mark its records as deleted go too, and may go first. So atmirror_erased takes over their job.
func (s *session) erase(ctx context.Context, b batch) error {
	erased, err := queryRow[struct{ DIDs []string }](ctx, s.db, fmt.Sprintf(
		`SELECT groupArray(did) AS dids FROM (SELECT did %s AND sign = 0 GROUP BY did HAVING argMax(status, step) = %s)`, b.rows(), literal(statusErased)))
	if err != nil || len(erased.DIDs) == 0 {
		return err
	}
	return s.db.exec(ctx,
		fmt.Sprintf(`INSERT INTO atmirror_erased SELECT DISTINCT did, %d %s AND did IN %s`, firstVersion(b.Commit+1), b.rows(), list(erased.DIDs)),
		fmt.Sprintf(`ALTER TABLE atmirror_records DELETE WHERE did IN %s AND version < %d`, list(erased.DIDs), firstVersion(b.Commit+1)),
		fmt.Sprintf(`ALTER TABLE atmirror_repos UPDATE identity = (identity.1, '', '') WHERE did IN %s AND identity.1 < %d`, list(erased.DIDs), firstVersion(b.Commit+1)))
}
