//go:build interop

package clickhouse

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestSessionsOnClickHouse(t *testing.T) {
	server := testenv.StartClickHouse(t)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "[]") }))
	t.Cleanup(node.Close)
	for name, test := range map[string]func(*fixture){
		"any_reply_is_lost":                      func(f *fixture) { f.failEachWrite(0, 12) },
		"any_write_races_the_next_sink":          func(f *fixture) { f.failEachWrite(1, 12) },
		"any_write_lands_after_the_next_sink":    func(f *fixture) { f.failEachWrite(2, 12) },
		"one_of_many_rivals_commits":             (*fixture).rivals,
		"a_stale_sink_needs_no_token":            (*fixture).stale,
		"a_spent_number_is_passed_over":          (*fixture).spentNumber,
		"a_view_fails_and_the_server_crashes":    (*fixture).failingView,
		"a_view_is_mended_if_it_crashes":         (*fixture).crashInAView,
		"so_is_one_of_states_if_it_crashes":      (*fixture).crashInAnAggregatingView,
		"so_are_counts_and_copies_if_it_crashes": (*fixture).crashInViewsOfHistory,
		"another_fills_a_copy_as_it_crashes":     (*fixture).crashInASharedCopy,
		"a_copy_gets_each_change_once":           (*fixture).failEachWriteWithACopy,
		"a_user_may_not_see_the_parts":           (*fixture).partsDenied,
		"no_batch_follows_a_step_in_doubt":       (*fixture).stepInDoubt,
		"a_view_holds_more_as_it_crashes":        (*fixture).crashInAViewThatHoldsMore,
		"no_insert_is_cut_short_as_it_crashes":   (*fixture).crashBesideAView,
		"an_erasure_leaves_no_key":               (*fixture).erasure,
		"a_batch_is_staged_beside_the_last":      (*fixture).overlap,
		"nothing_passes_an_unpublished_batch":    (*fixture).failedOverlap,
		"lost_shards_are_forgotten":              (*fixture).lostShards,
		"a_row_that_goes_is_the_row_that_came":   (*fixture).datedView,
		"so_it_is_if_the_feed_has_a_new_form":    (*fixture).otherForms,
		"a_failing_view_is_made_again":           (*fixture).remadeView,
		"a_forgotten_account_leaves_no_text":     (*fixture).forgottenText,
		"a_views_table_is_found_as_in_26_3":      (*fixture).oddTarget,
		"so_is_one_in_the_default_database":      (*fixture).viewInTheDefaultDatabase,
		"no_setting_is_newer_than_26_2":          (*fixture).oldSettings,
		"a_stop_in_a_batch_is_not_clean":         (*fixture).uncleanStop,
		"nor_is_a_stop_before_it_is_taken_up":    (*fixture).stopBeforeTakingOver,
		"a_rewind_keeps_a_committed_cursor":      (*fixture).rewindBesideABatch,
		"strange_databases_are_refused":          (*fixture).refusals,
	} {
		t.Run(name, func(t *testing.T) {
			if !strings.HasSuffix(name, "crashes") {
				t.Parallel()
			}
			f := &fixture{T: t, server: server, database: name, node: node.URL}
			_, err := server.Query("default", "CREATE DATABASE "+name)
			require.NoError(t, err)
			require.NoError(t, f.newSession().db.createTables(t.Context()))
			f.sql(`CREATE TABLE "it's" (record String, n Int64) ENGINE = SummingMergeTree ORDER BY record;
				CREATE MATERIALIZED VIEW direct TO "it's" AS SELECT record, sum(sign) AS n FROM changes GROUP BY record;
				CREATE MATERIALIZED VIEW chained ENGINE = SummingMergeTree ORDER BY record AS SELECT * FROM "it's"`)
			test(f)
		})
	}
}

// fixture is a database with two materialized views, the second fed by the first.
type fixture struct {
	*testing.T
	server         *testenv.ClickHouse
	database, node string
}

func (f *fixture) sql(sql string) string {
	f.Helper()
	text, err := f.server.Query(f.database, sql)
	require.NoError(f, err)
	return text
}

func (f *fixture) newSession() *session {
	db, err := newDatabase(f.server.URL + "/" + f.database)
	require.NoError(f, err)
	return &session{db: db, Follower: &sink.Follower{Feed: client.Feed{Name: "a"}, Workers: 1, Limits: limits, Logger: slog.New(slog.NewTextHandler(f.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))}}
}

func (f *fixture) begin(s *session) error {
	taken, err := s.takeOver(f.Context(), f.node, "writer")
	if err != nil {
		return err
	}
	require.True(f, taken)
	return s.resume(f.Context())
}

func (f *fixture) begun() *session {
	s := f.newSession()
	require.NoError(f, f.begin(s))
	return s
}

// write makes one batch of some runs of changes.
func (f *fixture) write(s *session, cursor string, runs ...[]client.Change) error {
	b := s.newBatch()
	for _, changes := range runs {
		if err := s.stage(f.Context(), &b, changes); err != nil {
			return err
		}
	}
	return s.finish(f.Context(), b, func(next *state) { next.Cursors[0] = cursor })
}

// holds checks how often each record is in the sink's view and in the materialized ones.
func (f *fixture) holds(want string) {
	f.Helper()
	for _, table := range []string{"(SELECT record, 1 AS n FROM records)", "direct", "chained"} {
		got := f.sql("SELECT concat(record, ':', sum(n)) FROM " + table + " GROUP BY record HAVING sum(n) != 0 ORDER BY record")
		require.Equal(f, want, strings.ReplaceAll(got, "\n", " "), table)
	}
}

// change takes ops like "key old new", with "-" for no record.
func change(kind, did string, ops ...string) client.Change {
	c := client.Change{Kind: kind, DID: did, Status: "active", Since: "earlier", Host: "\n\n", TimeUS: 1}
	for _, text := range ops {
		words := strings.Fields(text)
		op := client.Op{Action: "update", Path: "c/" + words[0], Old: []byte(words[1]), Record: []byte(words[2])}
		if words[1] == "-" {
			op.Action, op.Old = "create", nil
		} else if words[2] == "-" {
			op.Action, op.Record = "delete", nil
		}
		c.Ops = append(c.Ops, op)
	}
	return c
}

type transport func(*http.Request) (*http.Response, error)

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) { return t(r) }

// beforeWrites calls a function before each request that changes the database. Its error holds the request back.
func beforeWrites(s *session, call func(r *http.Request, body []byte) error) {
	next := s.db.client.Transport
	s.db.client.Transport = transport(func(r *http.Request) (*http.Response, error) {
		copied, _ := r.GetBody()
		if body, _ := io.ReadAll(copied); !bytes.HasPrefix(bytes.TrimSpace(body), []byte("SELECT")) {
			if err := call(r, body); err != nil {
				return nil, err
			}
		}
		return next.RoundTrip(r)
	})
}

// failEachWrite ends a session at each of its writes in turn. The next session gets the same changes in other
// batches. The failed write takes effect before that one starts, or before its first write, or from its second on, again and again.
func (f *fixture) failEachWrite(landsAt, writesToFail int) {
	_, err := f.begun().db.currentRun(f.Context())
	require.NoError(f, err)
	for round := 0; ; round++ {
		a, b := fmt.Sprint(`a'\`, round), fmt.Sprint("b", round)
		feed := []client.Change{
			change("snapshot", a, "1 - u", "2 - v", "3 - v"), change("snapshot", b, "1 - u", "2 - v"), change("commit", a, "1 u w", "3 v -"),
			change("commit", a, "4 - w", "1 w u"), change("purge", b, "1 u -"), change("replace", a, "1 - w"), change("commit", a, "1 w y"),
			change("snapshot", b, "1 - x"),
		}
		feed[5].Handle = "last.test"
		play := func(s *session, ends ...int) error {
			err := f.begin(s)
			for _, end := range ends {
				at, _ := strconv.Atoi(strings.TrimPrefix(s.log.current().Cursors[0], b+"/"))
				if err == nil && at < end {
					err = f.write(s, fmt.Sprint(b, "/", end), feed[at:at+1], feed[at+1:end])
				}
			}
			return err
		}

		first, writes := f.newSession(), 0
		var land func()
		_, err := first.prepareViews(f.Context())
		require.NoError(f, err)
		beforeWrites(first, func(r *http.Request, body []byte) error {
			if writes++; writes <= round {
				return nil
			}
			land = func() {
				_, err := f.server.Post(r.URL.Query(), string(body))
				require.NoError(f, err)
			}
			return io.ErrUnexpectedEOF
		})
		if err = play(first, 3); err == nil {
			require.Equal(f, writesToFail, round, "the writes that were failed")
			return
		}
		require.ErrorIs(f, err, io.ErrUnexpectedEOF)

		second, later := f.newSession(), 0
		if landsAt == 0 {
			land()
		}
		beforeWrites(second, func(*http.Request, []byte) error {
			if later++; later == landsAt || landsAt == 2 && later%4 == 0 {
				land()
			}
			return nil
		})
		if err = play(second, 2, len(feed)); errors.Is(err, errOvertaken) && landsAt == 1 {
			second = f.newSession()
			err = play(second, 2, len(feed))
		}
		require.NoError(f, err)
		land()
		f.holds(fmt.Sprintf("x:%d y:%[1]d", round+1))
		require.Equal(f, "last.test", f.sql("SELECT handle FROM repos WHERE did = "+literal(a)))
		require.NoError(f, second.sweep(f.Context()))
		require.Equal(f, "0", f.sql("SELECT count() FROM atmirror_staged"))
		require.NoError(f, f.write(second, "idle"))
	}
}

var oneRecord = []client.Change{change("snapshot", "a", "1 - x")}

func (f *fixture) rivals() {
	first := f.begun()
	taken, err := f.newSession().takeOver(f.Context(), f.node, "another")
	require.NoError(f, err)
	require.False(f, taken, "it stands by")

	var wins atomic.Int32
	var all sync.WaitGroup
	for i := range 8 {
		rival := &commitLog{db: first.db, consumer: "a", number: first.term}
		all.Go(func() {
			if rival.commit(f.Context(), func(next *state, _ uint64) { next.Writer = fmt.Sprint(i) }) == nil {
				wins.Add(1)
			}
		})
	}
	all.Wait()
	require.EqualValues(f, 1, wins.Load())
	require.ErrorIs(f, f.write(first, "1", oneRecord), errOvertaken)
	f.holds("")
}

func (f *fixture) stale() {
	first := f.begun()
	f.sql("ALTER TABLE atmirror_commits MODIFY SETTING non_replicated_deduplication_window = 0")
	second := f.begun()
	require.ErrorIs(f, f.write(first, "1", oneRecord), errOvertaken)
	require.NoError(f, f.write(second, "1", oneRecord))
	f.holds("x:1")
}

func (f *fixture) spentNumber() {
	s := f.begun()
	require.NoError(f, s.db.insertOnce(f.Context(), "2", "INSERT INTO atmirror_commits SELECT 'a', 0, '', 0"))
	require.NoError(f, f.write(s, "1", oneRecord))
	require.Equal(f, "3", f.sql("SELECT bitShiftRight(version, 24) FROM atmirror_records"), "the commit that took the batch")
	f.holds("x:1")
}

// The batch is larger than the blocks that the server reads.
func (f *fixture) failingView() {
	f.sql("CREATE MATERIALIZED VIEW failing ENGINE = Memory AS SELECT throwIf(n > 0) FROM `it's`")
	ops := make([]string, 150_000)
	for i := range ops {
		ops[i] = fmt.Sprint(i, " - x")
	}
	require.ErrorContains(f, f.write(f.begun(), "1", []client.Change{change("snapshot", "a", ops...)}), "throwIf")
	f.sql("DROP VIEW failing")
	crashing := f.newSession()
	beforeWrites(crashing, func(_ *http.Request, body []byte) error {
		if bytes.Contains(body, []byte("DROP PARTITION")) {
			f.server.Crash()
		}
		return nil
	})
	require.Error(f, f.begin(crashing))
	f.server.Start()
	s := f.begun()
	f.holds("x:150000")

	s.Limits.RunBytes = 8 << 20
	b := s.newBatch()
	require.NoError(f, s.stage(f.Context(), &b, []client.Change{change("replace", "a", "7 - y")}))
	require.EqualValues(f, 5, b.Steps)
	require.NoError(f, s.finish(f.Context(), b, func(*state) {}))
	f.holds("y:1")
}

func (f *fixture) lostShards() {
	lost := client.Lost{Shards: []int{1}, Of: 2}
	var changes []client.Change
	var kept []string
	for i := range 8 {
		did := fmt.Sprint(i)
		if changes = append(changes, change("snapshot", did, "1 - "+did)); !lost.Has(did) {
			kept = append(kept, did+":1")
		}
	}
	require.Contains(f, []int{3, 4, 5}, len(kept))
	s := f.begun()
	require.NoError(f, f.write(s, "1", changes))
	require.NoError(f, s.rewind(f.Context(), &sink.Rewind{Cursors: []string{"2"}, Lost: &lost}))
	s = f.begun()
	f.holds(strings.Join(kept, " "))
	require.Equal(f, fmt.Sprint(len(kept)), f.sql("SELECT count() FROM repos"))

	require.NoError(f, s.rewind(f.Context(), &sink.Rewind{Cursors: []string{"3"}, All: true}))
	require.NoError(f, f.write(f.begun(), "4", oneRecord))
	f.begun()
	f.holds("x:1")
}

func (f *fixture) refusals() {
	require.NoError(f, f.write(f.begun(), "1", oneRecord))
	run := func(database, consumer string) error {
		return Sink{Database: f.server.URL + "/" + database, Nodes: []string{f.node}, Consumer: consumer}.Run(f.Context())
	}
	require.ErrorContains(f, run("absent", "a"), "Database absent does not exist")
	require.ErrorContains(f, run(f.database, "b"), `that of the consumer "a"`)
	f.sql("RENAME TABLE atmirror_records TO away")
	require.ErrorContains(f, f.newSession().db.createTables(f.Context()), "is gone")
	f.sql("TRUNCATE atmirror_commits")
	require.ErrorContains(f, run(f.database, "a"), "rows but no cursor")
	f.sql("DROP VIEW repos; CREATE VIEW repos AS SELECT 1")
	require.ErrorContains(f, run(f.database, "a"), "repos is another program's")
}
