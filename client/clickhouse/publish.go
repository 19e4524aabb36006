package clickhouse

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/client/internal/sink"
)

// firstVersion leaves room for 8 million steps in a commit.
func firstVersion(commit uint64) uint64 { return commit << 24 }

// version is the SQL that orders a staged row among all that were ever published for its key.
func (b batch) version() string {
	return fmt.Sprintf(`toUInt64(%d) + 2 * step + (sign = 1)`, firstVersion(b.Commit))
}

// publish copies a committed batch to where it is read, and drops it.
// Any number of sinks may do so, at any time: once it is dropped they copy nothing.
func (s *session) publish(ctx context.Context, b batch) error {
	hasViews, err := s.prepareViews(ctx)
	if err != nil {
		return err
	}
	for step := range b.Steps {
		rows := fmt.Sprintf(`%s AND step = %d AND sign != 0`, b.rows(), step)
		err := s.db.exec(ctx, `INSERT INTO atmirror_records
			SELECT did, collection, rkey, if(sign = 1, cid, ''), if(sign = 1, record, ''), if(sign = 1, cbor, ''), rev, arrived_at, `+b.version()+`, sign = -1 `+rows)
		if err == nil && hasViews {
			err = s.db.insertOnce(ctx, fmt.Sprintf("%s/%d", b.Token, step), `INSERT INTO changes SELECT `+recordColumns+`, sign `+rows)
		}
		if err != nil {
			return err
		}
	}
	err = s.db.exec(ctx, fmt.Sprintf(`INSERT INTO atmirror_repos SELECT did, (%[1]s, rev, status), (if(has_identity, %[1]s, 0), handle, host) %s AND sign = 0`, b.version(), b.rows()))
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
// The rows that mark its records as deleted stay, so that a late insert cannot bring one back.
func (s *session) erase(ctx context.Context, b batch) error {
	erased, err := queryRow[struct{ DIDs []string }](ctx, s.db, fmt.Sprintf(
		`SELECT groupArray(did) AS dids FROM (SELECT did %s AND sign = 0 GROUP BY did HAVING argMax(status, step) = %s)`, b.rows(), literal(statusErased)))
	if err != nil || len(erased.DIDs) == 0 {
		return err
	}
	return s.db.exec(ctx,
		fmt.Sprintf(`ALTER TABLE atmirror_records DELETE WHERE did IN %s AND version < %d AND NOT deleted`, list(erased.DIDs), firstVersion(b.Commit+1)),
		fmt.Sprintf(`ALTER TABLE atmirror_repos UPDATE identity = (identity.1, '', '') WHERE did IN %s AND identity.1 < %d`, list(erased.DIDs), firstVersion(b.Commit+1)))
}

// prepareViews makes the tables that materialized views fill from changes, however
// indirectly, remember tokens and sync their files. It reports whether there are any.
func (s *session) prepareViews(ctx context.Context) (bool, error) {
	type table struct {
		Database, Name, Engine, Settings string
		Feeds                            [][]string // databases and names
	}
	seen := map[string]bool{}
	for names := []string{`(currentDatabase(), 'changes')`}; len(names) > 0; {
		found, err := query[table](ctx, s.db, `
			SELECT database, name, engine, engine_full AS settings, arrayMap((d, t) -> [d, t],
				arrayPushBack(dependencies_database, target_database), arrayPushBack(dependencies_table, target_table)) AS feeds
			FROM system.tables WHERE (database, name) IN [`+strings.Join(names, ", ")+`]`)
		if err != nil {
			return false, err
		} else if len(found) < len(names) {
			return false, sink.Passing(fmt.Errorf("the sink's user cannot see all of these tables, which its inserts fill: %s", strings.Join(names, ", ")))
		}
		names = nil
		for _, t := range found {
			for _, fed := range t.Feeds {
				if name := list(fed); fed[1] != "" && !seen[name] {
					seen[name], names = true, append(names, name)
				}
			}
			const needed = durable + ", " + remembersTokens
			lacks := slices.ContainsFunc(strings.Split(needed, ", "), func(setting string) bool { return !strings.Contains(t.Settings, setting) })
			if lacks && strings.HasSuffix(t.Engine, "MergeTree") {
				s.Logger.Info("the sink changes the settings of a materialized view's table, so that it counts each change once", "table", t.Name, "settings", needed)
				if err := s.db.exec(ctx, `ALTER TABLE `+identifier(t.Database)+`.`+identifier(t.Name)+` MODIFY SETTING `+needed); err != nil {
					return false, err
				}
			}
		}
	}
	return len(seen) > 0, nil
}
