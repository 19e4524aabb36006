//go:build interop

package clickhouse

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
)

// The mutation leaves the view as a crash can: with the token, and without the rows.
func (f *fixture) crashAndSpoil(spoil string) *session {
	s := f.begun()
	beforeWrites(s, func(r *http.Request, body []byte) error {
		if !bytes.HasPrefix(body, []byte("INSERT INTO changes")) {
			return nil
		}
		_, err := f.server.Post(r.URL.Query(), string(body))
		require.NoError(f, err)
		f.sql(`ALTER TABLE "it's" UPDATE n = ` + spoil + ` WHERE true SETTINGS mutations_sync = 1`)
		f.server.Crash()
		return io.ErrUnexpectedEOF
	})
	require.Error(f, f.write(s, "1", oneRecord))
	f.server.Start()
	return s
}

func (f *fixture) crashInAView() {
	s := f.crashAndSpoil("0")
	next := f.newSession()
	next.previous = s
	require.NoError(f, f.begin(next))
	f.holds("x:1")
	require.NoError(f, f.write(f.begun(), "2", []client.Change{change("commit", "a", "2 - x")}))
	f.holds("x:2")
}

// The view has the batch not at all, once or twice. It also remembers a record that has gone, which no refill would.
func (f *fixture) crashInAnAggregatingView() {
	f.sql(`CREATE TABLE states (collection String, n AggregateFunction(sum, Int8), plain SimpleAggregateFunction(sum, Int64),
			authors AggregateFunction(uniqCombined(12), String), least SimpleAggregateFunction(min, String)) ENGINE = AggregatingMergeTree ORDER BY collection;
		CREATE MATERIALIZED VIEW fills TO states AS
			SELECT collection, sumState(sign) AS n, sum(sign) AS plain, uniqCombinedState(12)(did) AS authors, min(record) AS least FROM changes GROUP BY collection;
		CREATE TABLE earlier AS states`)
	require.NoError(f, f.write(f.begun(), "1", []client.Change{change("snapshot", "gone", "1 - m")}, []client.Change{change("commit", "gone", "1 m -")}))
	for copies := range 3 {
		f.sql(`TRUNCATE earlier; INSERT INTO earlier SELECT * FROM states SETTINGS deduplicate_insert = 'disable'`)
		s := f.begun()
		beforeWrites(s, func(r *http.Request, body []byte) error {
			if !bytes.HasPrefix(body, []byte("INSERT INTO changes")) {
				return nil
			}
			_, err := f.server.Post(r.URL.Query(), string(body))
			require.NoError(f, err)
			f.sql(`ALTER TABLE states DELETE WHERE true SETTINGS mutations_sync = 1; INSERT INTO states SELECT * FROM earlier SETTINGS deduplicate_insert = 'disable'`)
			for range copies {
				f.sql(fmt.Sprintf(`INSERT INTO states SELECT 'c', sumState(toInt8(1)), 1, uniqCombinedState(12)('%d'), 'x' SETTINGS deduplicate_insert = 'disable'`, copies))
			}
			f.server.Crash()
			return io.ErrUnexpectedEOF
		})
		require.Error(f, f.write(s, fmt.Sprint(2+copies), []client.Change{change("snapshot", fmt.Sprint(copies), "1 - x")}))
		f.server.Start()
		f.begun()
		require.Equal(f, fmt.Sprintf("%d\t%[1]d\t%d\tm", copies+1, copies+2), f.sql(`SELECT sumMerge(n), sum(plain), uniqCombinedMerge(12)(authors), min(least) FROM states`))
	}
}

// Such a view may hold rows that records lacks.
func (f *fixture) crashInAViewThatHoldsMore() {
	s := f.crashAndSpoil("5")
	for _, previous := range []*session{s, nil} {
		next := f.newSession()
		next.previous = previous
		require.ErrorIs(f, f.begin(next), errCheckViews)
	}
	require.Equal(f, "1\t5", f.sql("SELECT count(), (SELECT sum(n) FROM direct) FROM records"))

	f.sql(`TRUNCATE chained; TRUNCATE "it's"; INSERT INTO "it's" SELECT record, count() FROM records GROUP BY record; DROP TABLE atmirror_check_views`)
	require.NoError(f, f.write(f.begun(), "2", []client.Change{change("commit", "a", "2 - x")}))
	f.holds("x:2")
}

// The server goes just before the views' insert, and then just after it.
func (f *fixture) crashBesideAView() {
	s := f.begun()
	for i, at := range []string{"INSERT INTO changes", `"done":true`} {
		s.db.client.Transport.(*http.Transport).DisableKeepAlives = true
		s.db.client.CloseIdleConnections()
		beforeWrites(s, func(_ *http.Request, body []byte) error {
			if bytes.Contains(body, []byte(at)) {
				f.server.Crash()
			}
			return nil
		})
		require.Error(f, f.write(s, "1", []client.Change{change("snapshot", fmt.Sprint(i), "1 - x")}))
		f.server.Start()
		next := f.newSession()
		next.previous, s = s, next
		require.NoError(f, f.begin(s))
	}
	f.holds("x:2")
}

func (f *fixture) erasure() {
	s := f.begun()
	require.NoError(f, f.write(s, "1", []client.Change{change("snapshot", "a", "1 - x", "2 - x"), change("snapshot", "b", "1 - y")}))
	f.sql("CREATE TABLE late ENGINE = Memory AS SELECT * FROM atmirror_records")
	require.NoError(f, f.write(s, "2", []client.Change{change("commit", "a", "2 x -")}))
	purge := change("purge", "a")
	purge.Status = statusErased
	require.NoError(f, f.write(s, "3", []client.Change{purge}))
	f.sql("ALTER TABLE atmirror_records DELETE WHERE false SETTINGS mutations_sync = 1") // Mutations end in order.
	require.Equal(f, "b", f.sql("SELECT did FROM atmirror_records"))
	f.holds("y:1")

	f.sql("INSERT INTO atmirror_records SELECT * FROM late")
	f.holds("y:1")
	require.NoError(f, f.write(s, "4", []client.Change{change("snapshot", "a", "1 - z")}))
	f.holds("y:1 z:1")
}

func (f *fixture) datedView() {
	f.sql(`CREATE MATERIALIZED VIEW dated ENGINE = SummingMergeTree ORDER BY (rev, arrived_at) AS SELECT rev, arrived_at, sum(sign) AS n FROM changes GROUP BY ALL`)
	s, now := f.begun(), int64(0)
	next := func(kind, did string, ops ...string) []client.Change {
		c := change(kind, did, ops...)
		now++
		c.Rev, c.TimeUS = fmt.Sprint(now), now
		return []client.Change{c}
	}
	require.NoError(f, f.write(s, "1", next("snapshot", "a", "1 - x", "2 - x", "3 - x"), next("snapshot", "b", "1 - y")))
	require.NoError(f, f.write(s, "2", next("commit", "a", "1 x -", "2 x z"), next("commit", "a", "2 z w"), next("commit", "b", "2 - y"), next("purge", "b")))
	require.Equal(f, f.sql(`SELECT rev, arrived_at, count() FROM records GROUP BY ALL ORDER BY ALL`), f.sql(`SELECT rev, arrived_at, sum(n) AS total FROM dated GROUP BY ALL HAVING total != 0 ORDER BY ALL`))
	f.holds("w:1 x:1")
}

// A record comes in one form and goes in another, as across an upgrade: in a later batch, a later step, or after it has been replaced.
func (f *fixture) otherForms() {
	f.sql(`ALTER TABLE atmirror_records MODIFY SETTING max_bytes_to_merge_at_max_space_in_pool = 1;
		CREATE MATERIALIZED VIEW forms ENGINE = SummingMergeTree ORDER BY (record, cbor) AS SELECT record, cbor, sum(sign) AS n FROM changes GROUP BY ALL`)
	asJSON := func(kind, did string, ops ...string) []client.Change {
		return []client.Change{change(kind, did, ops...)}
	}
	asCBOR := func(kind, did string, ops ...string) []client.Change {
		c := change(kind, did, ops...)
		for i := range c.Ops {
			op := &c.Ops[i]
			op.Record, op.Old, op.RecordCBOR, op.OldCBOR = nil, nil, op.Record, op.Old
		}
		return []client.Change{c}
	}
	s := f.begun()
	for i, runs := range [][][]client.Change{
		{asCBOR("snapshot", "a", "1 - u", "2 - v", "3 - w"), asJSON("snapshot", "b", "1 - x"), asCBOR("snapshot", "c", "1 - y")},
		{asJSON("commit", "a", "1 u -", "2 v z"), asCBOR("commit", "b", "1 x -"), asJSON("replace", "c", "1 - y")},
		{asCBOR("commit", "b", "2 - t"), asJSON("commit", "b", "2 t -"), asJSON("commit", "c", "1 y -")},
	} {
		require.NoError(f, f.write(s, fmt.Sprint(i), runs...))
		require.Equal(f, f.sql(`SELECT record, cbor, count() FROM records GROUP BY ALL ORDER BY ALL`),
			f.sql(`SELECT record, cbor, sum(n) AS total FROM forms GROUP BY ALL HAVING total != 0 ORDER BY ALL`), "batch %d", i)
	}
	f.holds(":1 z:1")
}

// The embedded server's own database shows no UUIDs, although its views' tables are named after them.
func (f *fixture) viewInTheDefaultDatabase() {
	f.database = "default"
	require.NoError(f, f.newSession().db.createTables(f.Context()))
	f.sql(`CREATE MATERIALIZED VIEW daily ENGINE = SummingMergeTree ORDER BY record AS SELECT record, sum(sign) AS n FROM changes GROUP BY record`)
	require.NoError(f, f.write(f.begun(), "1", oneRecord))
	require.Equal(f, "1", f.sql(`SELECT sum(n) FROM daily`))
}

func (f *fixture) remadeView() {
	const view = `CREATE MATERIALIZED VIEW numbers ENGINE = SummingMergeTree ORDER BY k AS SELECT %s(record) AS k, sum(sign) AS n FROM changes GROUP BY k`
	f.sql(fmt.Sprintf(view, "toInt8"))
	require.Error(f, f.write(f.begun(), "1", oneRecord))
	f.sql(`DROP VIEW numbers SYNC; ` + fmt.Sprintf(view, "toInt8OrZero") + `; INSERT INTO numbers SELECT toInt8OrZero(record) AS k, count() FROM records GROUP BY k`)
	f.begun()
	require.Equal(f, "1", f.sql(`SELECT sum(n) FROM numbers`))
	f.holds("x:1")
}

func (f *fixture) forgottenText() {
	f.sql(`ALTER TABLE atmirror_records MODIFY SETTING max_bytes_to_merge_at_max_space_in_pool = 1`)
	s := f.begun()
	require.NoError(f, f.write(s, "1", oneRecord))
	f.sql("CREATE TABLE late ENGINE = Memory AS SELECT * FROM atmirror_records")
	require.NoError(f, s.forget(f.Context(), client.Lost{Shards: []int{0}, Of: 1}))
	f.sql("ALTER TABLE atmirror_records DELETE WHERE false SETTINGS mutations_sync = 1")
	require.Equal(f, "0", f.sql(`SELECT count() FROM atmirror_records WHERE record != ''`))

	f.sql("INSERT INTO atmirror_records SELECT * FROM late")
	require.NoError(f, f.write(s, "2", []client.Change{change("snapshot", "b", "1 - y")}))
	for hours, want := range []string{"2", "1", "0"} {
		s = f.begun()
		require.NoError(f, s.dropMarkers(f.Context(), f.Context(), time.Now().Add(time.Duration(hours)*markersStay)))
		f.sql("ALTER TABLE atmirror_records DELETE WHERE false SETTINGS mutations_sync = 1")
		require.Equal(f, want, f.sql(`SELECT count() FROM atmirror_records WHERE did = 'a'`))
		f.holds("y:1")
	}
	require.Zero(f, s.log.current().Markers)
}

// The long-term release 26.3 lacks these columns, and 26.2 heeds a token only with this setting.
func (f *fixture) oddTarget() {
	const name = "a TO b.c `\\n\t"
	f.sql(fmt.Sprintf(`CREATE TABLE %s (n Int64) ENGINE = MergeTree ORDER BY n; CREATE MATERIALIZED VIEW %s TO %[1]s AS SELECT sign AS n FROM changes`,
		identifier(name), identifier(name+"view")))
	s := f.begun()
	next := s.db.client.Transport
	s.db.client.Transport = transport(func(r *http.Request) (*http.Response, error) {
		copied, _ := r.GetBody()
		body, _ := io.ReadAll(copied)
		assert.NotRegexp(f, "target_(database|table)", string(body))
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte("^target_"), []byte("^absent_"))))
		if params := r.URL.Query(); params.Has("insert_deduplication_token") {
			assert.Equal(f, "enable_even_for_bad_queries", params.Get("deduplicate_insert_select"))
		}
		return next.RoundTrip(r)
	})
	require.NoError(f, f.write(s, "1", oneRecord))
	require.Contains(f, f.sql("SHOW CREATE TABLE "+identifier(name)), remembersTokens)
}

// The engine lists each setting under the release that added it.
func (f *fixture) oldSettings() {
	require.Empty(f, f.sql(`SELECT change.name FROM system.settings_changes ARRAY JOIN changes AS change
		WHERE arrayMap(toUInt32, splitByChar('.', version)) >= [26, 3] AND change.name IN `+list(slices.Collect(maps.Keys(settings)))))
}
