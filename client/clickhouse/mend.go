package clickhouse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// After a crash, each view's sums are computed again from its source, and are given the difference. A function that takes no notice of
// repeats, such as uniq, is simply given the batches in atmirror_check_views again. Nothing is emptied. A view may also hold
// history, or another's rows, so a difference that those batches cannot explain is left to a person.

// view is a materialized view, with the databases and names of the tables that it reads and fills.
type view struct {
	query          string
	source, target tableName
	partitionKey   string // the target's
	// version changes if the view or its table is made anew.
	version string
	// byBlocks says that its table is no sum, and is mended as blocks.go says.
	byBlocks bool
}

func (v view) readsOneTable() bool { return len(readsTable.FindAllString(v.query, 2)) == 1 }

type tableName [2]string

func (n tableName) String() string { return identifier(n[0]) + "." + identifier(n[1]) }

// rows are three queries with a table's columns: all that it should hold, and what the doubtful batches added and took.
type rows [3]string

var readsTable = regexp.MustCompile(strings.ReplaceAll(`\b(?:FROM|JOIN) NAME\.NAME`, "NAME", printedName))

var (
	aggregateType  = regexp.MustCompile(`^(Simple)?AggregateFunction\((\w+)(\([^)]*\))?, (.*)\)$`)
	ignoresRepeats = regexp.MustCompile(`^(min|max|uniq(Exact|Combined|Combined64|HLL12|Theta)?|groupBit(And|Or|map))(If)?$`)
)

// mendedColumn is the SQL for one column of a mending row. Rows weigh 1 if the view should hold them, -1 if it does, and 0 in a doubtful batch.
type mendedColumn struct {
	value string
	// number is set for a sum, and reads it from a row.
	number string
}

func mendColumn(name, kind string, summing bool) (c mendedColumn, ok bool) {
	parts := aggregateType.FindStringSubmatch(kind)
	if parts == nil {
		return mendedColumn{`sum(` + name + ` * _weight)`, name}, summing && strings.HasPrefix(kind, "Int")
	}
	simple, function, parameters, of := parts[1] != "", parts[2], parts[3], parts[4]
	switch {
	case function != "sum" && function != "sumIf":
		if !simple {
			function += "MergeState"
		}
		return mendedColumn{value: function + `If` + parameters + `(` + name + `, _weight = 0)`}, ignoresRepeats.MatchString(parts[2]) && (!simple || !summing)
	case simple:
		return mendColumn(name, of, true)
	}
	// The state of a sum is the same for all the signed types up to 64 bits.
	c.number = `finalizeAggregation(` + name + `)`
	c.value = fmt.Sprintf(`CAST(CAST(sumState(%s * _weight), 'String'), %s)`, c.number, literal(kind))
	of, _, _ = strings.Cut(of, ",")
	return c, slices.Contains([]string{"Int8", "Int16", "Int32", "Int64"}, of)
}

// mendViews follows the publishing of all batches.
func (s *session) mendViews(ctx context.Context) error {
	asked, err := query[struct{ Comment string }](ctx, s.db, `SELECT comment FROM system.tables WHERE database = currentDatabase() AND name = 'atmirror_check_views'`)
	if len(asked) == 0 {
		return err
	}
	views, err := s.prepareViews(ctx)
	if err != nil {
		return err
	}
	run, err := s.db.currentRun(ctx)
	if err != nil {
		return err
	}
	const doubtful = `SELECT * FROM atmirror_check_views WHERE sign = `
	tables := map[tableName]rows{{s.db.name, "changes"}: {`SELECT *, toInt8(1) AS sign FROM records`, doubtful + `1`, doubtful + `-1`}}
	for _, v := range views {
		if v.byBlocks && asked[0].Comment == onlySums {
			continue
		}
		if err := s.db.mend(ctx, v, tables, run); isUnanswered(err) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w (%s: %v)", errCheckViews, v.target, err) //nolint:errorlint // It must not count as passing.
		}
	}
	s.Logger.Info("ClickHouse restarted during an insert, so the materialized views have been mended")
	return s.db.exec(ctx, `DROP TABLE atmirror_check_views SYNC`)
}

var errNoSums = errors.New("it cannot be computed again")

type sumColumn struct {
	Name, Type   string
	Key, Summing bool
}

// sumsOf returns a table's columns, or else [errNoSums].
func (d *database) sumsOf(ctx context.Context, table tableName) ([]sumColumn, error) {
	columns, err := query[sumColumn](ctx, d, fmt.Sprintf(`SELECT name, type, toBool(is_in_sorting_key OR is_in_partition_key) AS key, toBool(engine = 'SummingMergeTree') AS summing
		FROM (SELECT * FROM system.columns WHERE database = %[1]s AND table = %[2]s) AS c, (SELECT engine FROM system.tables WHERE database = %[1]s AND name = %[2]s) AS t
		WHERE engine IN ('SummingMergeTree', 'AggregatingMergeTree') ORDER BY position`, literal(table[0]), literal(table[1])))
	if err == nil && len(columns) == 0 {
		err = fmt.Errorf("%w, since it is no SummingMergeTree or AggregatingMergeTree", errNoSums)
	}
	for _, c := range columns {
		if _, ok := mendColumn(c.Name, c.Type, c.Summing); !ok && !c.Key {
			return nil, fmt.Errorf("%w, since its column %s is no sum of signed integers, and counts repeats", errNoSums, c.Name)
		}
	}
	return columns, err
}

// mend adds the view's table to the others. Its insert counts once in a run of the server, and fails once the check is over.
func (d *database) mend(ctx context.Context, v view, tables map[tableName]rows, run string) error {
	columns, err := d.sumsOf(ctx, v.target)
	if err != nil {
		return err
	} else if !v.readsOneTable() || tables[v.target] != (rows{}) {
		return errors.New("it is not filled by one view from one table")
	}
	var made rows
	for i, source := range tables[v.source] {
		made[i] = readsTable.ReplaceAllLiteralString(v.query, `FROM (`+source+`)`)
	}
	held := `SELECT * FROM ` + v.target.String()
	tables[v.target] = rows{held, made[1], made[2]}

	var names, keys, values, differs, unexplained []string
	for i, c := range columns {
		name := fmt.Sprint("_", i)
		if names = append(names, fmt.Sprintf(`CAST(%s, %s) AS %s`, identifier(c.Name), literal(c.Type), name)); c.Key {
			keys, values = append(keys, name), append(values, name)
			continue
		}
		mended, _ := mendColumn(name, c.Type, c.Summing)
		if values = append(values, mended.value); mended.number == "" {
			differs = append(differs, `countIf(_weight = 0) > 0`)
			continue
		}
		sum := `sum(` + mended.number + ` * _weight)`
		differs, unexplained = append(differs, sum+` != 0`), append(unexplained, fmt.Sprintf(`abs(%s) > sumIf(abs(%s), _weight = 0)`, sum, mended.number))
	}
	part := func(weight int, query string) string {
		return fmt.Sprintf(`SELECT %s, toInt8(%d) AS _weight FROM (%s)`, strings.Join(names, ", "), weight, query)
	}
	parts := []string{part(0, made[1]), part(0, made[2])}
	if unexplained != nil {
		parts = append(parts, part(1, made[0]), part(-1, held))
	}
	groups := fmt.Sprintf(`FROM (%s) GROUP BY tuple(%s) HAVING `, strings.Join(parts, " UNION ALL "), strings.Join(keys, ", "))
	if unexplained != nil {
		if found, err := d.has(ctx, `FROM (SELECT count() `+groups+strings.Join(unexplained, " OR ")+`)`); err != nil || found {
			return cmp.Or(err, errors.New("it differs from its query by more than those batches"))
		}
	}
	return d.insertOnce(ctx, run+v.target.String(), `INSERT INTO `+v.target.String()+` SELECT `+strings.Join(values, ", ")+` `+groups+strings.Join(differs, " OR "))
}
