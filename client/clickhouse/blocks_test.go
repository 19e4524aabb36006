//go:build interop

package clickhouse

import (
	"bytes"
	"fmt"
	"io"
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
)

const makeCopy = `CREATE TABLE copied (did String, rkey LowCardinality(String), sign Int64, seen UInt8 DEFAULT 7) ENGINE = MergeTree PARTITION BY (did, rkey) ORDER BY did;
	CREATE MATERIALIZED VIEW copies TO copied AS SELECT sign, rkey, did FROM changes`

// failAt ends the session at the nth of its writes that begin with some text, and calls then with a way to let that write land.
func (f *fixture) failAt(s *session, prefix string, n int, then func(land func() error)) {
	beforeWrites(s, func(r *http.Request, body []byte) error {
		if !bytes.HasPrefix(body, []byte(prefix)) {
			return nil
		} else if n--; n > 0 {
			return nil
		}
		then(func() error {
			_, err := f.server.Post(r.URL.Query(), string(body))
			return err
		})
		return io.ErrUnexpectedEOF
	})
}

// dropNewest leaves a table as a crash can, without a part of its last insert.
func (f *fixture) dropNewest(table string) {
	part := f.sql(`SELECT argMax(name, max_block_number) ` + tableName{f.database, table}.parts())
	f.sql(`ALTER TABLE ` + table + ` DROP PART ` + literal(part))
}

// The second of a batch's three steps is cut short: before it arrives, after it has, and with one partition or table left out.
// The first mend fails too, and the cut insert comes once more after the restart.
func (f *fixture) crashInViewsOfHistory() {
	f.sql(makeCopy + `;
		CREATE TABLE counted (collection String, n AggregateFunction(count), mean AggregateFunction(avg, UInt64), middle AggregateFunction(quantileExact, UInt64))
			ENGINE = AggregatingMergeTree ORDER BY collection;
		CREATE MATERIALIZED VIEW counts TO counted AS
			SELECT collection, countState() AS n, avgState(length(record)) AS mean, quantileExactState(length(record)) AS middle FROM changes WHERE sign = 1 GROUP BY collection`)
	for round, lacking := range [][]string{nil, {}, {"copied", "counted"}} {
		f.sql(`SYSTEM STOP MERGES copied; SYSTEM STOP MERGES counted`)
		s, did := f.begun(), fmt.Sprint(round)
		var late func() error
		f.failAt(s, "INSERT INTO changes", 2, func(land func() error) {
			if late = land; lacking != nil {
				require.NoError(f, land())
			}
			for _, table := range lacking {
				f.dropNewest(table)
			}
			f.server.Crash()
		})
		require.Error(f, f.write(s, did, []client.Change{change("snapshot", did, "1 - x")}, []client.Change{change("commit", did, "1 x -", "2 - yyyy")}, []client.Change{change("commit", did, "3 - x")}))
		f.server.Start()

		s = f.newSession()
		f.failAt(s, "INSERT INTO `", 1, func(land func() error) { require.NoError(f, land()) })
		err := f.begin(s)
		require.ErrorIs(f, err, io.ErrUnexpectedEOF)
		require.NotErrorIs(f, err, errCheckViews)
		require.ErrorContains(f, late(), "the server has restarted")

		f.begun()
		require.Equal(f, "1\t-1\t7\n1\t1\t7\n2\t1\t7\n3\t1\t7", f.sql(`SELECT rkey, sign, seen FROM copied WHERE did = `+literal(did)+` ORDER BY ALL`))
		require.Equal(f, fmt.Sprintf("%d\t2\t1", 3*(round+1)), f.sql(`SELECT countMerge(n), avgMerge(mean), quantileExactMerge(middle) FROM counted`))
		f.holds(fmt.Sprintf("x:%d yyyy:%[1]d", round+1))
	}
}

// Its parts say nothing then, so the sink stops.
func (f *fixture) crashInASharedCopy() {
	f.sql(makeCopy + `; CREATE TABLE other AS changes; CREATE MATERIALIZED VIEW also TO copied AS SELECT did, rkey, sign FROM other`)
	s := f.begun()
	f.failAt(s, "INSERT INTO changes", 1, func(func() error) { f.server.Crash() })
	require.Error(f, f.write(s, "1", oneRecord))
	f.server.Start()
	require.ErrorIs(f, f.begin(f.newSession()), errCheckViews)
}

func (f *fixture) failEachWriteWithACopy() {
	f.sql(makeCopy)
	f.failEachWrite(1, 13)
	require.Equal(f, f.sql(`SELECT did, rkey, 1 FROM records ORDER BY ALL`), f.sql(`SELECT did, rkey, sum(sign) AS n FROM copied GROUP BY ALL HAVING n != 0 ORDER BY ALL`))
}

// Another worker's batch would raise the numbers, in this session or in the next.
func (f *fixture) stepInDoubt() {
	f.sql(makeCopy)
	s := f.begun()
	waiting := s.newBatch()
	require.NoError(f, s.stage(f.Context(), &waiting, []client.Change{change("snapshot", "b", "1 - x")}))
	require.NoError(f, s.commit(f.Context(), &waiting, func(*state) {}))
	f.failAt(s, "INSERT INTO changes", 1, func(func() error) {})
	require.Error(f, f.write(s, "1", oneRecord))
	require.Error(f, s.publish(f.Context(), waiting))
	require.Zero(f, s.log.current().Batches[0].Views)
	f.begun()
	require.Equal(f, "a\nb", f.sql(`SELECT did FROM copied ORDER BY _block_number`))
}

// Earlier releases did not need that right.
func (f *fixture) partsDenied() {
	f.sql(makeCopy)
	s := f.begun()
	next := s.db.client.Transport
	s.db.client.Transport = transport(func(r *http.Request) (*http.Response, error) {
		copied, _ := r.GetBody()
		if body, _ := io.ReadAll(copied); bytes.Contains(body, []byte("system.parts")) {
			return &http.Response{StatusCode: http.StatusForbidden, Header: http.Header{"X-Clickhouse-Exception-Code": {accessDenied}}, Body: http.NoBody}, nil
		}
		return next.RoundTrip(r)
	})
	require.NoError(f, f.write(s, "1", oneRecord))
	require.Equal(f, "1", f.sql(`SELECT count() FROM copied`))
}
