//go:build interop

package interop

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/postgres"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

var smallNetwork = sim.Config{Seed: 7, Traffic: steady(300), Repos: sim.ReposConfig{Count: 150, MaxRecords: 2000, Active: 50, ActiveRecords: 50}}

// sunk is a mirror and a database.
type sunk struct {
	*simulated
	pg *testenv.Postgres
}

func startSunk(t testing.TB, cfg sim.Config, nodeCount int) *sunk {
	return &sunk{pg: testenv.StartPostgres(t), simulated: startSimulated(t, cfg, nodeCount)}
}

func (s *sunk) sinkCommand(flags ...string) *exec.Cmd {
	cmd := exec.Command(s.bin, append([]string{"sink", "postgres", "--database", s.pg.URL}, flags...)...)
	for _, n := range s.nodes {
		cmd.Args = append(cmd.Args, "--node", n.URL)
	}
	cmd.Env = append(cmd.Environ(), "ATMIRROR_PASSWORD="+simPassword)
	return cmd
}

// read runs fn on one snapshot of the database.
func (s *sunk) read(fn func(pgx.Tx) error) error {
	db, err := pgx.Connect(s.t.Context(), s.pg.URL)
	if err != nil {
		return err
	}
	defer db.Close(s.t.Context())
	return pgx.BeginTxFunc(s.t.Context(), db, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, fn)
}

func (s *sunk) value(sql string) (text string, err error) {
	err = s.read(func(tx pgx.Tx) error { return tx.QueryRow(s.t.Context(), "SELECT ("+sql+")::text").Scan(&text) })
	return text, err
}

func (s *sunk) is(sql string, want any) func() error {
	return func() error {
		got, err := s.value(sql)
		if err == nil && got != fmt.Sprint(want) {
			err = fmt.Errorf("%s gives %s, not %v", sql, got, want)
		}
		return err
	}
}

// awaitCommits returns once the cursor that sql selects has moved several times.
func (s *sunk) awaitCommits(sql string) {
	s.t.Helper()
	seen := map[string]bool{}
	s.await("the cursor to move", func() error {
		cursor, err := s.value(sql)
		if seen[cursor] = true; err == nil && len(seen) < 5 {
			err = errors.New("it stands still")
		}
		return err
	})
}

const savedCursor = "SELECT cursor FROM atmirror_cursors"

// compare fails the test unless every repo in the tables is at one true revision.
// Its error says how they differ from the present.
func (s *sunk) compare() error {
	return s.read(func(tx pgx.Tx) (behind error) {
		type row struct {
			Path, CID           string
			Record, Exact, CBOR []byte
		}
		for i := range s.net.NumRepos() {
			repo, text, status := s.net.Repo(i), "", ""
			if err := tx.QueryRow(s.t.Context(), `SELECT rev, status FROM repos WHERE did = $1`, repo.DID()).Scan(&text, &status); err != nil && !errors.Is(err, pgx.ErrNoRows) {
				return err
			}
			result, _ := tx.Query(s.t.Context(), `SELECT collection || '/' || rkey, cid, record, exact_json, cbor FROM records WHERE did = $1 ORDER BY 1`, repo.DID())
			rows, err := pgx.CollectRows(result, pgx.RowToStructByPos[row])
			if err != nil {
				return err
			}
			rev, _ := sim.ParseRev(text)
			if now := repo.State(); now.Status != status || status == sim.StatusActive && now.Rev != rev {
				behind = fmt.Errorf("repo %d is %q at %s, not %s at %s", i, status, rev, now.Status, now.Rev)
			}
			if rev == 0 || status == sim.StatusDeleted && len(rows) == 0 {
				require.Empty(s.t, rows)
				continue
			} else if status == sim.StatusDeleted {
				behind = fmt.Errorf("repo %d has not been purged", i)
			}
			records, ok := repo.Records(rev)
			require.True(s.t, ok, "repo %d never had revision %s", i, rev)
			for want := range records {
				require.NotEmpty(s.t, rows, "repo %d lacks %s", i, want.Path)
				got := rows[0]
				rows = rows[1:]
				require.Equal(s.t, string(want.Path)+" "+want.CID.String(), got.Path+" "+got.CID)
				if got.Record == nil {
					require.True(s.t, want.Odd && bytes.Equal(want.Bytes, got.CBOR), got.Path)
					continue
				}
				var stored, exact struct{ Text string }
				require.NoError(s.t, json.Unmarshal(got.Record, &stored))
				require.Equal(s.t, postgres.Text(string(want.Text)), stored.Text)
				if got.Exact != nil || bytes.Contains(want.Text, []byte{0}) {
					require.NoError(s.t, json.Unmarshal(got.Exact, &exact))
					require.Equal(s.t, string(want.Text), exact.Text)
				}
			}
			require.Empty(s.t, rows, "repo %d", i)
		}
		return behind
	})
}

func TestSinkIsExactThroughEveryKill(t *testing.T) {
	t.Parallel()
	s := startSunk(t, smallNetwork, 3)
	stop := s.play()
	works := func() {
		s.awaitCommits(savedCursor)
		_ = s.compare() // It may be behind, but not wrong.
	}
	// Two are started at once by mistake, and whichever is killed, the other carries on.
	sinks := []*testenv.Process{testenv.Start(t, s.sinkCommand()), testenv.Start(t, s.sinkCommand())}
	works()
	require.Contains(t, sinks[0].Log()+sinks[1].Log(), "stands by")
	s.await("the backfill", s.is("SELECT count(*) FROM repos", s.net.NumRepos()))
	s.upset()
	for round, n := range s.nodes {
		require.Error(t, sinks[round%2].Stop(syscall.SIGKILL))
		works()
		sinks[round%2] = testenv.Start(t, s.sinkCommand())

		require.NoError(t, n.Kill())
		works()
		require.NoError(t, n.Start())

		s.pg.Crash()
		s.pg.Start()
		works()
		s.awaitBalance()
	}
	stop()
	s.await("the tables to match the network", s.compare)
	for _, proof := range []string{"exact_json IS NOT NULL", "cbor IS NOT NULL", "did NOT IN (SELECT did FROM visible_records)"} {
		require.NoError(t, s.is("SELECT count(*) > 0 FROM records WHERE "+proof, true)())
	}
	s.awaitReply(s.nodes[0], "/v1/consumers", allAcked)
	for _, sink := range sinks {
		require.NoError(t, sink.Stop(syscall.SIGTERM))
	}
}

// The function is not idempotent, and the lock is thrown away as a pooler would.
func TestUsersFunctionCommitsOnceEvenWithoutTheLock(t *testing.T) {
	t.Parallel()
	s := startSunk(t, smallNetwork, 1)
	stop := s.play()
	var calls, sessions atomic.Int64
	sink := postgres.Sink{
		Database: s.pg.URL, Nodes: []string{s.nodes[0].URL}, Feed: client.Feed{Name: "tally", Detail: "ops", Password: simPassword},
		Setup: func(ctx context.Context, tx pgx.Tx) error {
			sessions.Add(1)
			_, err := tx.Exec(ctx, `CREATE TABLE IF NOT EXISTS tally AS SELECT 0 AS n; SELECT pg_advisory_unlock_all()`)
			return err
		},
		Apply: func(ctx context.Context, tx pgx.Tx, changes []client.Change) error {
			delta := 0
			for _, c := range changes {
				for _, op := range c.Ops {
					delta += map[string]int{"create": 1, "delete": -1}[op.Action]
				}
			}
			_, err := tx.Exec(ctx, `UPDATE tally SET n = n + $1`, delta)
			if err == nil && calls.Add(1)%50 == 0 {
				_, err = tx.Exec(ctx, `DO $$ BEGIN RAISE deadlock_detected; END $$`)
			}
			return err
		},
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 2)
	for range 2 {
		go func() { ended <- sink.Run(ctx) }()
	}
	s.await("rollbacks", func() error {
		if calls.Load() < 200 || sessions.Load() < 10 {
			return errors.New("too few")
		}
		return nil
	})
	stop()
	total := 0
	for i := range s.net.NumRepos() {
		records, _ := s.net.Repo(i).Records(s.net.Repo(i).State().Rev)
		for range records {
			total++
		}
	}
	s.await("the count", s.is("SELECT n FROM tally", total))
	s.awaitReply(s.nodes[0], "/v1/consumers", allAcked)
	cancel()
	require.NoError(t, errors.Join(<-ended, <-ended, s.is("SELECT n FROM tally", total)()))

	// The function's own error stops the sink, and commits nothing.
	failure := errors.New("a bug")
	sink.Feed.Name, sink.Apply = "buggy", func(ctx context.Context, tx pgx.Tx, _ []client.Change) error {
		_, err := tx.Exec(ctx, `DELETE FROM tally`)
		return errors.Join(err, failure)
	}
	require.ErrorIs(t, sink.Run(t.Context()), failure)
	require.NoError(t, s.is("SELECT n FROM tally", total)())
}

func TestSinkLoadsAHugeRepoAtomicallyInBoundedMemory(t *testing.T) {
	t.Parallel()
	const records = 800_000 // 330 MB as JSON
	s := startSunk(t, sim.Config{Seed: 7, Repos: sim.ReposConfig{Count: 5, MaxRecords: 10, BigRecords: records}}, 1)
	count := "SELECT count(*) FROM records WHERE did = '" + s.net.Repo(0).DID() + "'"
	first := testenv.Start(t, s.sinkCommand())
	s.await("the load to be under way", s.is("pg_relation_size('records') > 30e6", true))
	require.Error(t, first.Stop(syscall.SIGKILL))
	require.NoError(t, s.is(count, 0)())

	cmd := s.sinkCommand()
	cmd.Env = append(cmd.Env, "GOGC=100") // Without the floor that the command gives its heap.
	testenv.Start(t, cmd)
	s.await("the load", s.is("SELECT count(*) FROM repos", s.net.NumRepos()))
	require.NoError(t, s.compare())
	require.NoError(t, s.is(count, records)())
	proc, err := procfs.NewProc(cmd.Process.Pid)
	require.NoError(t, err)
	status, err := proc.NewStatus()
	require.NoError(t, err)
	t.Logf("the sink's peak memory was %d MB", status.VmHWM>>20)
	require.Less(t, status.VmHWM, uint64(250<<20))
}

func TestSinkRefusesWhatWouldLoseData(t *testing.T) {
	t.Parallel()
	s := startSunk(t, sim.Config{Seed: 7, Repos: sim.ReposConfig{Count: 5, MaxRecords: 10}}, 1)
	refused := func(want string, flags ...string) {
		t.Helper()
		p := testenv.Start(t, s.sinkCommand(flags...))
		select {
		case <-p.Done():
		case <-time.After(testenv.Patience):
		}
		require.Error(t, p.Stop(syscall.SIGTERM))
		require.Contains(t, p.Log(), want)
		require.NotContains(t, p.Log(), "hunter2")
	}
	refused("Unauthorized", "--password", "hunter2")
	refused("postgres://user:password@", "--database", "postgres://me:hunter2@127.0.0.1:port/db")
	refused(`database "typo" does not exist`, "--database", strings.Replace(s.pg.URL, "/postgres?", "/typo?", 1))
	sink := testenv.Start(t, s.sinkCommand())
	s.await("the tables", s.compare)
	require.NoError(t, sink.Stop(syscall.SIGTERM))
	refused("ConsumerDiffers", "--only", "app.bsky.feed.post")

	require.NoError(t, s.read(func(tx pgx.Tx) error {
		_, err := tx.Exec(t.Context(), "CREATE SCHEMA empty; CREATE SCHEMA tap; CREATE TABLE tap.repos (did text, rev text, status text, handle text)")
		return err
	}))
	refused("has no cursor for it", "--database", s.pg.URL+"&search_path=empty")
	refused("CREATE SCHEMA", "--database", s.pg.URL+"&search_path=absent")
	refused("another program's", "--database", s.pg.URL+"&search_path=tap", "--consumer", "beside-tap")
	refused("rows that this consumer did not write", "--consumer", "second")
	code, _ := s.call(s.nodes[0], http.MethodDelete, "/v1/consumers/postgres", "")
	require.Equal(t, http.StatusOK, code)
	refused("UnknownConsumer")
}

func TestTypeScriptExampleRefusesANewDatabaseForAConsumerThatHasAcked(t *testing.T) {
	t.Parallel()
	node := testenv.InstallNode(t)
	s := startSunk(t, sim.Config{Seed: 7, Repos: sim.ReposConfig{Count: 5, MaxRecords: 10}}, 1)
	start := func() *testenv.Process {
		cmd := node.Command(t, "../examples/typescript/sink.ts", strings.TrimPrefix(s.nodes[0].URL, "http://"), s.pg.URL)
		cmd.Env = append(cmd.Environ(), "ATMIRROR_PASSWORD="+simPassword)
		return testenv.Start(t, cmd)
	}
	p := start()
	s.await("an ack", func() error {
		if _, body := s.call(s.nodes[0], http.MethodGet, "/v1/consumers", ""); !strings.Contains(body, `"acked_at":"2`) {
			return fmt.Errorf("the consumers are %s", body)
		}
		return nil
	})
	require.Error(t, p.Stop(syscall.SIGKILL))
	db, err := pgx.Connect(t.Context(), s.pg.URL)
	require.NoError(t, err)
	defer db.Close(t.Context())
	_, err = db.Exec(t.Context(), "SELECT pg_advisory_lock(hashtext('posts')); DROP TABLE place, authors, posts; SELECT pg_advisory_unlock_all()")
	require.NoError(t, err)

	p = start()
	select {
	case <-p.Done():
	case <-time.After(testenv.Patience):
		t.Fatal("it runs on without the earlier posts")
	}
	require.Contains(t, p.Log(), "CursorLapsed")
}

func TestTypeScriptExampleIsExactThroughKills(t *testing.T) {
	t.Parallel()
	node := testenv.InstallNode(t)
	s := startSunk(t, smallNetwork, 1)
	start := func() *testenv.Process {
		cmd := node.Command(t, "../examples/typescript/sink.ts", strings.TrimPrefix(s.nodes[0].URL, "http://"), s.pg.URL)
		cmd.Env = append(cmd.Environ(), "ATMIRROR_PASSWORD="+simPassword)
		p := testenv.Start(t, cmd)
		s.awaitCommits("SELECT cursor FROM place")
		return p
	}
	stop := s.play()
	require.Error(t, start().Stop(syscall.SIGKILL))
	s.upset()
	p := start()
	s.restart(s.nodes[0], (*nodes.Node).Kill)
	<-p.Done()
	start()
	stop()

	want := map[string]string{}
	for i := range s.net.NumRepos() {
		if repo := s.net.Repo(i); repo.State().Status == sim.StatusActive {
			records, _ := repo.Records(repo.State().Rev)
			for r := range records {
				if _, noJSON := atp.Record(r.Bytes).AppendJSON(nil); r.Collection == "app.bsky.feed.post" && (!r.Odd || noJSON == nil) {
					want[repo.DID()+"/"+string(r.Path)] = postgres.Text(string(r.Text))
				}
			}
		}
	}
	s.await("the posts", func() error {
		text, err := s.value(`SELECT jsonb_object_agg(did || '/' || path, text) FROM posts JOIN authors USING (did) WHERE status = 'active' AND text IS NOT NULL`)
		var got map[string]string
		err = errors.Join(err, json.Unmarshal([]byte(text), &got))
		for _, posts := range []map[string]string{got, want} {
			for uri := range posts {
				if got[uri] != want[uri] || len(got) != len(want) && err == nil {
					err = fmt.Errorf("there are %d for %d, and %s is %q for %q", len(got), len(want), uri, got[uri], want[uri])
				}
			}
		}
		return err
	})
}

// BenchmarkSink times a new sink from its start until it has all that a mirror holds.
// Beside that it gives the rate of a bare COPY of the same rows into the same table.
func BenchmarkSink(b *testing.B) {
	for _, c := range []struct {
		name  string
		repos sim.ReposConfig
	}{
		{"small", sim.ReposConfig{Count: 100, MaxRecords: 100}},
		{"tiny-repos", sim.ReposConfig{Count: 20_000, MaxRecords: 10}},
		{"real-mix", sim.ReposConfig{Count: 1000}},
		{"one-huge-repo", sim.ReposConfig{Count: 1, BigRecords: 2_000_000}},
	} {
		b.Run(c.name, func(b *testing.B) {
			s := startSunk(b, sim.Config{Seed: uint64(time.Now().Unix()), Repos: c.repos}, 1)
			s.awaitReply(s.nodes[0], "/stats/record-count", fmt.Sprintf(":%d}", s.net.Records()))
			var bare time.Duration
			for run := 0; b.Loop(); run++ {
				sink := testenv.Start(b, s.sinkCommand("--consumer", fmt.Sprint("run", run)))
				s.await("the load", s.is("SELECT count(*) FROM repos", s.net.NumRepos()))
				b.StopTimer()
				require.NoError(b, errors.Join(sink.Stop(syscall.SIGTERM), s.compare(), s.read(func(tx pgx.Tx) error {
					var rows bytes.Buffer
					db, ctx := tx.Conn().PgConn(), b.Context()
					_, dumpErr := db.CopyTo(ctx, &rows, "COPY records TO STDOUT BINARY; TRUNCATE records")
					began := time.Now()
					_, loadErr := db.CopyFrom(ctx, &rows, "COPY records FROM STDIN BINARY")
					bare += time.Since(began)
					_, err := tx.Exec(ctx, "TRUNCATE repos, records, atmirror_cursors")
					return errors.Join(dumpErr, loadErr, err)
				})))
				b.StartTimer()
			}
			b.ReportMetric(float64(s.net.Records())*float64(b.N)/b.Elapsed().Seconds(), "records/s")
			b.ReportMetric(float64(s.net.Records())*float64(b.N)/bare.Seconds(), "bare-copy-records/s")
		})
	}
}
