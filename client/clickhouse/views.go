package clickhouse

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/client/internal/sink"
)

// A materialized view drops a second copy of a batch by its token. But the server stores the token and the rows
// apart, so a crash can keep either without the other, and no query shows which. Tokens are therefore
// trusted only within one run of the server. A commit notes the run before the views are first sent a
// batch, and another says that they have it. If the run ends in between, the views are mended (mend.go and blocks.go), or else the sink stops until a person has looked.

var errCheckViews = errors.New("ClickHouse restarted while your materialized views were being sent a batch, so one of them may lack it or have it twice. " +
	"The view records is exact: compare each with it, fill those that differ again, run DROP TABLE atmirror_check_views, and start the sink")

// sending is how far a batch has come on its way to the materialized views.
type sending struct {
	// Run is the server's when they were first sent any of it.
	Run  string `json:"run,omitempty"`
	Done bool   `json:"done,omitempty"`
	// A batch that is sent in turn has sent the steps From to Step in that run. Blocks has, by [view.version], each table's last number before Step.
	From   uint32           `json:"from,omitempty"`
	Step   uint32           `json:"step,omitempty"`
	Blocks map[string]int64 `json:"blocks,omitempty"`
}

func (s *session) sendToViews(ctx context.Context, b batch) error {
	if b.Views.Done {
		return nil
	}
	views, err := s.prepareViews(ctx)
	if err != nil || len(views) == 0 {
		return err
	}
	first := b.Views.Run == ""
	dated := slices.ContainsFunc(views, func(v view) bool { return readsDates.MatchString(v.query) })
	if b.Views.Blocks != nil || first && slices.ContainsFunc(views, func(v view) bool { return v.byBlocks }) {
		return s.sendInTurn(ctx, b, views, dated)
	} else if first {
		s.known.Store(b.Token, sending{})
		if b.Views.Run, err = s.db.currentRun(ctx); err != nil {
			return err
		} else if err := s.commitSending(ctx, b); err != nil {
			return err
		}
	}
	for step := range b.Steps {
		err := s.db.insertOnce(ctx, b.stepToken(step), `INSERT INTO changes `+b.changes(step, dated))
		if !errors.Is(err, syscall.ECONNREFUSED) {
			s.known.Delete(b.Token)
		}
		if err != nil {
			return err
		}
	}
	if !first {
		if same, err := s.db.isInRun(ctx, b.Views.Run); err != nil {
			return err
		} else if !same {
			if err := s.db.askForCheck(ctx, b, dated, false); err != nil {
				return err
			}
		}
	}
	return s.commitSent(ctx, b)
}

func (b batch) stepToken(step uint32) string { return fmt.Sprintf("%s/%d", b.Token, step) }

func (s *session) commitSent(ctx context.Context, b batch) (err error) {
	b.Views = sending{Done: true}
	s.known.Store(b.Token, b.Views)
	if err = s.commitSending(ctx, b); err == nil {
		s.known.Delete(b.Token)
	}
	return err
}

// readsDates matches a view's query if it may use rev or arrived_at.
var readsDates = regexp.MustCompile(`(?i)\b(rev|arrived_at|columns)\b|\*`)

// changes is the query for a step's rows of the table changes. A row with the sign -1 must cancel the one with 1, so it is
// looked up wherever the feed's may differ from that. The feed does not say when a record had come, which matters if the views are dated.
// And a release may give as JSON what another gave as CBOR, or the reverse. To find those rows reads only the column cbor, which is nearly empty.
func (b batch) changes(step uint32, dated bool) string {
	const key = `collection, did, rkey`
	going := fmt.Sprintf(`SELECT %s %s AND sign = -1`, key, b.records(step))
	if !dated {
		going += fmt.Sprintf(` AND (record = '' OR (%[1]s) IN (
			SELECT %[1]s FROM atmirror_records PREWHERE cbor != '' WHERE (%[1]s) IN (%[2]s) UNION ALL SELECT %[1]s %[3]s AND cbor != ''))`, key, going, b.rows())
	}
	return fmt.Sprintf(`SELECT did, collection, rkey, row.1 AS cid, row.2 AS record, row.3 AS cbor, row.4 AS rev, row.5 AS arrived_at, sign FROM (
		SELECT %[1]s, if(sign = -1 AND held, came, (%[2]s)) AS row, sign FROM (SELECT * %[3]s) AS sent LEFT JOIN (
			SELECT %[1]s, NOT argMax(deleted, version) AS held, argMax((%[2]s), version) AS came FROM (
				SELECT %[1]s, %[2]s, deleted, version FROM atmirror_records PREWHERE (%[1]s) IN (%[4]s) AND version < %[5]d
				UNION ALL
				SELECT %[1]s, %[2]s, sign = -1 AS deleted, %[6]s AS version %[7]s AND sign != 0 AND step < %[8]d AND (%[1]s) IN (%[4]s))
			GROUP BY %[1]s) AS earlier USING (%[1]s))`,
		key, `cid, record, cbor, rev, arrived_at`, b.records(step), going, firstVersion(b.Commit), b.version(), b.rows(), step)
}

func (s *session) commitSending(ctx context.Context, b batch) error {
	return s.log.commit(ctx, func(next *state, _ uint64) { next.Batches[slices.IndexFunc(next.Batches, b.is)] = b })
}

// amend adds what a session that has ended knew and could not commit, unless another has been at work since.
// That spares a check after a restart which cut no insert short.
func (s *session) amend(stored *state) {
	for i, b := range stored.Batches {
		if views, found := s.known.Load(b.Token); found && stored.Term == s.term {
			stored.Batches[i].Views = views.(sending)
		}
	}
}

// currentRun returns a name that the server knows until it restarts.
func (d *database) currentRun(ctx context.Context) (string, error) {
	run, err := queryRow[struct{ Name string }](ctx, d, `SELECT name FROM atmirror_run LIMIT 1`)
	if err == nil && run.Name == "" {
		run.Name = rand.Text()
		err = d.exec(ctx, `INSERT INTO atmirror_run SELECT `+literal(run.Name))
	}
	return run.Name, err
}

func (d *database) isInRun(ctx context.Context, run string) (bool, error) {
	return d.has(ctx, `FROM atmirror_run WHERE name = `+literal(run))
}

// onlySums is the comment of atmirror_check_views while [session.settleStep] has dealt with all of its batches.
var onlySums = errCheckViews.Error() + ". The tables that count or copy rows straight from changes are whole"

// askForCheck keeps the changes of a batch that a restart has cut short.
func (d *database) askForCheck(ctx context.Context, b batch, dated, settled bool) error {
	const create = `CREATE TABLE IF NOT EXISTS atmirror_check_views AS changes ENGINE = MergeTree ORDER BY () SETTINGS ` + durable + ` COMMENT `
	statements := []string{create + literal(onlySums)}
	if comment := literal(errCheckViews.Error()); !settled {
		statements = []string{create + comment, `ALTER TABLE atmirror_check_views MODIFY COMMENT ` + comment}
	}
	for step := range b.Steps {
		statements = append(statements, `INSERT INTO atmirror_check_views `+b.changes(step, dated))
	}
	return d.exec(ctx, statements...)
}

// prepareViews makes the tables that materialized views fill from changes, however
// indirectly, remember tokens and sync their files. It returns the views, each after the one that fills its source.
func (s *session) prepareViews(ctx context.Context) (views []view, err error) {
	type table struct {
		Database, Name, UUID, Engine, Settings, Query, Statement string
		Feeds                                                    [][]string // databases and names

		TargetDatabase string `json:"target_database"`
		Target         string `json:"target_table"`
		PartitionKey   string `json:"partition_key"`
	}
	tables := map[tableName]table{}
	seen, fedBy := map[string]bool{}, map[tableName]tableName{}
	for names := []string{`(currentDatabase(), 'changes')`}; len(names) > 0; {
		found, err := query[table](ctx, s.db, `
			SELECT database, name, uuid, partition_key, engine, engine_full AS settings, as_select AS query, create_table_query AS statement,
				arrayMap((d, t) -> [d, t], dependencies_database, dependencies_table) AS feeds, COLUMNS('^target_(database|table)$')
			FROM system.tables WHERE (database, name) IN [`+strings.Join(names, ", ")+`]`)
		if err != nil {
			return nil, err
		} else if len(found) < len(names) {
			return nil, sink.Passing(fmt.Errorf("the sink's user cannot see all of these tables, which its inserts fill: %s", strings.Join(names, ", ")))
		}
		names = nil
		for _, t := range found {
			own := tableName{t.Database, t.Name}
			if tables[own] = t; t.Target != "" {
				t.Feeds = append(t.Feeds, []string{t.TargetDatabase, t.Target})
			} else if t.Engine == "MaterializedView" {
				t.Feeds = append(t.Feeds, targetOf(t.Statement, t.Database, t.Name, t.UUID))
			}
			if t.Engine == "MaterializedView" {
				views = append(views, view{query: t.Query, source: fedBy[own], target: tableName(t.Feeds[len(t.Feeds)-1]), version: t.UUID})
			}
			for _, fed := range t.Feeds {
				fedBy[tableName(fed)] = own
				if name := list(fed); !seen[name] {
					seen[name], names = true, append(names, name)
				}
			}
			if strings.HasSuffix(t.Engine, "MergeTree") {
				if err := s.require(ctx, own, t.Settings, durable+", "+remembersTokens); err != nil {
					return nil, err
				}
			}
		}
	}
	for i := range views {
		v, t := &views[i], tables[views[i].target]
		v.partitionKey, v.version = t.PartitionKey, fmt.Sprintf("%x", xxhash.Sum64String(v.version+t.UUID+v.query))
		// Rows that are put into a table go on to its own views, which may have them.
		alone := v.source == tableName{s.db.name, "changes"} && len(t.Feeds) == 0 && v.readsOneTable()
		if alone && isLocalMergeTree.MatchString(t.Engine) {
			if v.byBlocks, err = s.prepareBlocks(ctx, v.target, t.Engine, t.Settings); err != nil {
				return nil, err
			}
		}
	}
	return views, nil
}

// require gives a table some settings, unless it has them.
func (s *session) require(ctx context.Context, table tableName, has, needed string) error {
	if !slices.ContainsFunc(strings.Split(needed, ", "), func(setting string) bool { return !strings.Contains(has, setting) }) {
		return nil
	}
	s.Logger.Info("the sink changes the settings of a materialized view's table, so that it counts each change once", "table", table[1], "settings", needed)
	return s.db.exec(ctx, `ALTER TABLE `+table.String()+` MODIFY SETTING `+needed)
}
