package clickhouse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/client/internal/sink"
)

const (
	// ownComment marks the sink's tables.
	ownComment  = "atmirror sink, layout 1"
	ownDatabase = "give each sink a database of its own"

	// Rows must be on disk before an ack lets the mirror drop them, and merges must keep them there.
	durable = `fsync_after_insert = 1, fsync_part_directory = 1, min_rows_to_fsync_after_merge = 1`
	// A token need only outlive its staged rows, and the queries that are reading them.
	remembersTokens = `non_replicated_deduplication_window = 100000`

	recordColumns = `did, collection, rkey, cid, record, cbor, rev, arrived_at`
	recordTypes   = `did String, collection LowCardinality(String), rkey String, cid String, record String, cbor String, rev String, arrived_at DateTime64(6, 'UTC')`
)

var tables = []struct{ kind, name, definition string }{
	{"TABLE", "atmirror_commits", `(consumer String, number UInt64, state String, saved_at DateTime)
		ENGINE = ReplacingMergeTree(number) ORDER BY consumer SETTINGS old_parts_lifetime = 10, ` + durable + `, ` + remembersTokens},
	// A row with the sign 0 is a repo's. Parts live for a moment, so each is one file, and is never merged.
	{"TABLE", "atmirror_staged", `(term UInt64, batch UInt64, step UInt32, sign Int8, ` + recordTypes + `,
			status String, handle String, host String, has_identity Bool)
		ENGINE = MergeTree PARTITION BY (term, batch) ORDER BY step
		SETTINGS min_bytes_for_wide_part = 1000000000000, max_bytes_to_merge_at_max_space_in_pool = 0, old_parts_lifetime = 10, ` + durable},
	{"TABLE", "atmirror_records", `(` + recordTypes + `, version UInt64, deleted UInt8)
		ENGINE = ReplacingMergeTree(version, deleted) ORDER BY (collection, did, rkey) SETTINGS ` + durable},
	{"TABLE", "atmirror_repos", `(did String,
			head SimpleAggregateFunction(max, Tuple(version UInt64, rev String, status String)),
			identity SimpleAggregateFunction(max, Tuple(version UInt64, handle String, host String)))
		ENGINE = AggregatingMergeTree ORDER BY did SETTINGS ` + durable},
	{"TABLE", "changes", `(` + recordTypes + `, sign Int8) ENGINE = Null`},
	// An erased account's rows below this version are void.
	{"TABLE", "atmirror_erased", `(did String, version UInt64) ENGINE = ReplacingMergeTree(version) ORDER BY did SETTINGS ` + durable},
	// A restart empties it.
	{"TABLE", "atmirror_run", `(name String) ENGINE = Memory`},
	{"VIEW", "records", `AS (WITH (SELECT (groupArray(did), groupArray(version)) FROM atmirror_erased FINAL) AS erased
		SELECT ` + recordColumns + ` FROM atmirror_records FINAL WHERE empty(erased.1) OR version >= transform(did, erased.1, erased.2, toUInt64(0)))`},
	// A repo that was forgotten has no status.
	{"VIEW", "repos", `AS (SELECT did, head.2 AS rev, head.3 AS status, identity.2 AS handle, identity.3 AS host FROM atmirror_repos FINAL WHERE status != '')`},
}

// createTables makes those that are missing, and refuses another program's.
func (d *database) createTables(ctx context.Context) error {
	type table struct{ Name, Comment string }
	found, err := query[table](ctx, d, `SELECT name, comment FROM system.tables WHERE database = currentDatabase()`)
	if err != nil {
		return err
	}
	var creates []string
	for _, t := range tables {
		if i := slices.IndexFunc(found, func(f table) bool { return f.Name == t.name }); i < 0 {
			creates = append(creates, fmt.Sprintf(`CREATE %s IF NOT EXISTS %s %s COMMENT %s`, t.kind, t.name, t.definition, literal(ownComment)))
		} else if found[i].Comment != ownComment {
			return fmt.Errorf("the table %s is another program's: %s", t.name, ownDatabase)
		}
	}
	if len(creates) > 0 && slices.Contains(found, table{"atmirror_commits", ownComment}) {
		// Trying again cures this if another sink has made the tables meanwhile, or a person attaches one.
		if last, err := d.lastCommit(ctx); err != nil || last.Number != 0 {
			return cmp.Or(err, sink.Passing(errors.New("one of the sink's tables or views is gone: put it back, or drop the consumer and give the sink a new database")))
		}
	}
	return d.exec(ctx, creates...)
}
