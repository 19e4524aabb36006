package clickhouse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// After a crash, each summing view is computed again from its source, and is given the difference. Nothing is emptied. A view may
// also hold history, or another's rows, so a difference that the batches in atmirror_check_views cannot explain is left to a person.

// view is a materialized view, with the databases and names of the tables that it reads and fills.
type view struct {
	query          string
	source, target tableName
}

type tableName [2]string

func (n tableName) String() string { return identifier(n[0]) + "." + identifier(n[1]) }

// rows are three queries with a table's columns: all that it should hold, and what the doubtful batches added and took.
type rows [3]string

var readsTable = regexp.MustCompile(strings.ReplaceAll(`\b(?:FROM|JOIN) NAME\.NAME`, "NAME", printedName))

// mendViews follows the publishing of all batches.
func (s *session) mendViews(ctx context.Context) error {
	if asked, err := s.db.has(ctx, `FROM system.tables WHERE database = currentDatabase() AND name = 'atmirror_check_views'`); !asked {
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
		if err := s.db.mend(ctx, v, tables, run); err != nil {
			return fmt.Errorf("%w (%s: %v)", errCheckViews, v.target, err) //nolint:errorlint // It must not count as passing.
		}
	}
	s.Logger.Info("ClickHouse restarted during an insert, so the materialized views have been computed again")
	return s.db.exec(ctx, `DROP TABLE atmirror_check_views SYNC`)
}

// mend adds the view's table to the others. Its insert counts once in a run of the server, and fails once the check is over.
func (d *database) mend(ctx context.Context, v view, tables map[tableName]rows, run string) error {
	columns, err := query[struct {
		Name, Type string
		Key        bool
	}](ctx, d, `SELECT name, type, toBool(is_in_sorting_key OR is_in_partition_key) AS key FROM system.columns WHERE (database, table) IN (
		SELECT database, name FROM system.tables WHERE engine = 'SummingMergeTree' AND (database, name) IN [`+list(v.target[:])+`]) ORDER BY position`)
	if err != nil {
		return err
	} else if len(columns) == 0 || len(readsTable.FindAllString(v.query, 2)) != 1 || tables[v.target] != (rows{}) {
		return errors.New("it is no SummingMergeTree that one view fills from one table")
	}
	var made rows
	for i, source := range tables[v.source] {
		made[i] = readsTable.ReplaceAllLiteralString(v.query, `FROM (`+source+`)`)
	}
	held := `SELECT * FROM ` + v.target.String()
	tables[v.target] = rows{held, made[1], made[2]}

	var names, sums, differs, unexplained []string
	for i, c := range columns {
		name := fmt.Sprintf(`CAST(%s, %s)`, identifier(c.Name), literal(c.Type))
		if names = append(names, fmt.Sprintf(`%s AS _%d`, name, i)); c.Key {
			sums = append(sums, fmt.Sprint("_", i))
			continue
		} else if !strings.HasPrefix(c.Type, "Int") {
			return fmt.Errorf("its column %s is no signed integer", c.Name)
		}
		sum := fmt.Sprintf(`sum(_%d * _weight)`, i)
		sums, differs = append(sums, sum), append(differs, sum+` != 0`)
		unexplained = append(unexplained, fmt.Sprintf(`abs(%s) > sumIf(abs(_%d), _weight = 0)`, sum, i))
	}
	part := func(weight int, query string) string {
		return fmt.Sprintf(`SELECT %s, toInt8(%d) AS _weight FROM (%s)`, strings.Join(names, ", "), weight, query)
	}
	difference := fmt.Sprintf(`SELECT %s FROM (%s UNION ALL %s UNION ALL %s UNION ALL %s) GROUP BY ALL HAVING `,
		strings.Join(sums, ", "), part(1, made[0]), part(-1, held), part(0, made[1]), part(0, made[2]))
	if found, err := d.has(ctx, `FROM (`+difference+strings.Join(unexplained, " OR ")+`)`); err != nil || found {
		return cmp.Or(err, errors.New("it differs from its query by more than those batches"))
	}
	return d.insertOnce(ctx, run+v.target.String(), `INSERT INTO `+v.target.String()+` `+difference+strings.Join(differs, " OR "))
}
