package clickhouse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A table that counts or copies rows holds history, so it cannot be computed again. But the server numbers a table's inserts, and each
// part's name has the last number that it covers, which merges keep. So such a table has a step in just those
// partitions that have a higher number than before the step. That holds if nothing else is inserted, so the steps take turns,
// and each is committed first, with those numbers. After a crash the other partitions are given their rows.

// blockRows is the most that the server puts into one part, by [settings].
const blockRows = 1_000_000

// turn lets one batch at a time be sent. None follows one that has failed, since its step is in doubt.
type turn struct {
	sync.Mutex
	failed error
}

var (
	isLocalMergeTree = regexp.MustCompile(`^(Summing|Aggregating|Replacing|Coalescing|Collapsing|VersionedCollapsing)?MergeTree$`)
	// dropsRows matches an engine whose merges can leave a part empty. The part must stay, for its name.
	dropsRows = regexp.MustCompile(`Summing|Collapsing`)
)

// prepareBlocks reports whether a table is to be mended in this way. That takes the right to read system.parts.
func (s *session) prepareBlocks(ctx context.Context, table tableName, engine, settings string) (bool, error) {
	if _, err := s.db.sumsOf(ctx, table); !errors.Is(err, errNoSums) {
		return false, err
	} else if _, err := s.db.has(ctx, table.parts()); errors.Is(err, errDenied) {
		return false, nil
	} else if err != nil || !dropsRows.MatchString(engine) {
		return err == nil, err
	}
	return true, s.require(ctx, table, settings, `remove_empty_parts = 0`)
}

// sendInTurn goes on from the batch's last committed step.
func (s *session) sendInTurn(ctx context.Context, b batch, views []view, dated bool) (err error) {
	s.turn.Lock()
	defer s.turn.Unlock()
	if s.turn.failed != nil {
		return s.turn.failed
	}
	defer func() { s.turn.failed = err }()
	at := &b.Views
	if at.Run != "" {
		if same, err := s.db.isInRun(ctx, at.Run); err != nil {
			return err
		} else if !same {
			if err := s.settleStep(ctx, b, views, dated); err != nil {
				return err
			}
			*at = sending{From: at.Step + 1}
		}
	}
	// The steps of this run are sent again, for a view that has been made anew since.
	for step := at.From; step < b.Steps; step++ {
		if at.Run == "" || step > at.Step {
			if err := s.noteStep(ctx, &b, step, views); err != nil {
				return err
			}
		}
		// In another run this could double what settleStep has done.
		err := s.db.insertOnce(ctx, b.stepToken(step), fmt.Sprintf(
			`INSERT INTO changes SELECT * FROM (%s) WHERE NOT throwIf((SELECT count() FROM atmirror_run WHERE name = %s) = 0, 'the server has restarted')`, b.changes(step, dated), literal(at.Run)))
		if err != nil {
			return err
		}
	}
	return s.commitSent(ctx, b)
}

// noteStep commits the numbers that the tables have before a step.
func (s *session) noteStep(ctx context.Context, b *batch, step uint32, views []view) (err error) {
	at := &b.Views
	if at.Step, at.Blocks = step, map[string]int64{}; at.Run == "" {
		if at.Run, err = s.db.currentRun(ctx); err != nil {
			return err
		}
	}
	for _, v := range views {
		if !v.byBlocks {
			continue
		}
		last, err := queryRow[struct{ Block int64 }](ctx, s.db, `SELECT max(max_block_number) AS block `+v.target.parts())
		if at.Blocks[v.version] = last.Block; err != nil {
			return err
		}
	}
	return s.commitSending(ctx, *b)
}

func (n tableName) parts() string {
	return fmt.Sprintf(`FROM system.parts WHERE database = %s AND table = %s AND active`, literal(n[0]), literal(n[1]))
}

// settleStep gives those tables what they lack of the step that a restart has cut short, and leaves the others to [session.mendViews].
func (s *session) settleStep(ctx context.Context, b batch, views []view, dated bool) error {
	run, err := s.db.currentRun(ctx)
	if err != nil {
		return err
	}
	settled := true
	for _, v := range views {
		if !v.byBlocks {
			continue
		}
		if err := s.db.complete(ctx, v, b, dated, run); isUnanswered(err) || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		} else if err != nil {
			settled = false
			s.Logger.Warn("the sink cannot tell whether a materialized view has a batch", "table", v.target.String(), "err", err)
		}
	}
	return s.db.askForCheck(ctx, b, dated, settled)
}

// complete can be repeated, since its own insert has a higher number too.
func (d *database) complete(ctx context.Context, v view, b batch, dated bool, run string) error {
	before, noted := b.Views.Blocks[v.version]
	if !noted {
		return errors.New("it has been made anew since")
	} else if err := d.checkSoleView(ctx, v); err != nil {
		return err
	}
	names, rows, err := d.rowsOf(ctx, v, b.changes(b.Views.Step, dated))
	if err != nil {
		return err
	}
	partition := partitionOf(v.partitionKey)
	sent, err := queryRow[struct {
		Rows int
		IDs  []string
	}](ctx, d, `SELECT count() AS rows, groupUniqArray(`+partition+`) AS ids FROM (`+rows+`)`)
	if err != nil {
		return err
	}
	newer := fmt.Sprintf(`SELECT DISTINCT partition_id AS id %s AND max_block_number > %d`, v.target.parts(), before)
	has, err := query[struct{ ID string }](ctx, d, newer)
	switch {
	case err != nil:
		return err
	case sent.Rows >= blockRows:
		return errors.New("it makes too many rows for one insert")
	case slices.ContainsFunc(has, func(p struct{ ID string }) bool { return !slices.Contains(sent.IDs, p.ID) }):
		return errors.New("something else has inserted into it")
	}
	return d.insertOnce(ctx, run+b.stepToken(b.Views.Step), fmt.Sprintf(`INSERT INTO %s (%s) SELECT * FROM (%s) WHERE %s NOT IN (%s)`, v.target, names, rows, partition, newer))
}

// partitionOf returns the SQL for a row's partition. A key of several columns is printed as a tuple.
func partitionOf(key string) string {
	if key == "" || key == "tuple()" {
		return `'all'`
	} else if strings.HasPrefix(key, "(") || strings.HasPrefix(key, "tuple(") {
		return `partitionId` + strings.TrimPrefix(key, "tuple")
	}
	return `partitionId(` + key + `)`
}

// rowsOf returns the columns that a view fills, and a query for what it makes of some changes.
func (d *database) rowsOf(ctx context.Context, v view, changes string) (names, rows string, err error) {
	type column struct{ Name, Type string }
	made := readsTable.ReplaceAllLiteralString(v.query, `FROM (`+changes+`)`)
	given, err := query[column](ctx, d, `DESCRIBE (`+made+`)`)
	if err != nil {
		return "", "", err
	}
	columns, err := query[column](ctx, d, `DESCRIBE `+v.target.String())
	var filled, values []string
	for _, c := range columns {
		if name := identifier(c.Name); slices.ContainsFunc(given, func(g column) bool { return g.Name == c.Name }) {
			filled, values = append(filled, name), append(values, fmt.Sprintf(`CAST(made.%s, %s) AS %[1]s`, name, literal(c.Type)))
		}
	}
	return strings.Join(filled, ", "), `SELECT ` + strings.Join(values, ", ") + ` FROM (` + made + `) AS made`, err
}

// checkSoleView refuses a table that another view fills too, as from another sink's database.
func (d *database) checkSoleView(ctx context.Context, v view) error {
	all, err := query[struct{ Database, Name, UUID, Statement string }](ctx, d, `SELECT database, name, uuid, create_table_query AS statement FROM system.tables WHERE engine = 'MaterializedView'`)
	filling := 0
	for _, t := range all {
		if tableName(targetOf(t.Statement, t.Database, t.Name, t.UUID)) == v.target {
			filling++
		}
	}
	if filling > 1 {
		return errors.New("another view fills it too")
	}
	return err
}
