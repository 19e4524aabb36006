//go:build interop

package interop

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func (s *sunk) exec(sql string) {
	s.t.Helper()
	require.NoError(s.t, s.read(func(tx pgx.Tx) error {
		_, err := tx.Exec(s.t.Context(), sql)
		return err
	}))
}

// A repeated create would stop the sink, and a lost change would fail the comparison.
func TestSinkIsExactAsItsWorkersChangeAndItsTablesAreUpgraded(t *testing.T) {
	t.Parallel()
	s := startSunk(t, sim.Config{Seed: 7, Traffic: steady(300), Repos: sim.ReposConfig{Count: 150, MaxRecords: 500, Active: 50, ActiveRecords: 50}}, 1)
	s.awaitLoad()
	stop := s.play()
	start := func(workers int) *testenv.Process {
		sink := testenv.Start(t, s.sinkCommand("--workers", fmt.Sprint(workers)))
		sink.Await(t, s.is("SELECT count(*) FROM atmirror_cursors", workers))
		return sink
	}
	kill := func(sink *testenv.Process) {
		require.ErrorContains(t, sink.Stop(syscall.SIGKILL), "killed")
		_ = s.compare() // It may be behind, but not wrong.
	}

	// A lone worker gets part of the way, and its tables are taken back to those of format 1.
	sink := start(1)
	sink.Await(t, s.is("SELECT count(DISTINCT did) > 20 FROM records", true))
	kill(sink)
	s.exec(`DROP VIEW visible_records; ALTER TABLE records DROP rev, DROP arrived_at, DROP first_seen_at;
		CREATE VIEW visible_records AS SELECT records.* FROM records JOIN repos USING (did) WHERE status = 'active';
		CREATE VIEW mine AS SELECT did FROM visible_records`)
	upgraded := time.Now()

	// Some are killed as soon as they have divided the cursors, and others once all their workers have committed.
	for round, workers := range []int{3, 2, 8, 5, 1, 4} {
		if sink = start(workers); round%2 == 0 {
			sink.Await(t, s.is("SELECT count(DISTINCT saved_at) FROM atmirror_cursors", workers))
		}
		kill(sink)
		if round == 2 {
			s.upset()
		}
	}
	tooMany := testenv.Start(t, s.sinkCommand("--workers", "9"))
	<-tooMany.Done()
	require.Contains(t, tooMany.Log(), "this mirror has 8 shards")
	start(2)
	stop()
	s.await("the tables to match the network", s.compare)
	s.awaitReply(s.nodes[0], "/v1/consumers", allAcked)

	// A row's revision is one at which the record had its CID.
	require.NoError(t, s.is("SELECT count(*) > count(rev) AND count(rev) > 0 AND count(rev) = count(arrived_at) FROM visible_records", true)())
	byCommit := 0
	require.NoError(t, s.read(func(tx pgx.Tx) error {
		for _, repo := range s.net.Active() {
			rows, _ := tx.Query(t.Context(), `SELECT DISTINCT ON (rev) rev, collection || '/' || rkey, cid, arrived_at FROM records WHERE did = $1 AND rev IS NOT NULL`, repo.DID())
			var text, path, cid string
			var arrived time.Time
			_, err := pgx.ForEachRow(rows, []any{&text, &path, &cid, &arrived}, func() error {
				rev, _ := sim.ParseRev(text)
				records, _ := repo.Records(rev)
				require.WithinRange(t, arrived, upgraded.Add(-testenv.Patience), time.Now())
				if _, ok := repo.Commit(rev); ok {
					byCommit++
				}
				for r := range records {
					if string(r.Path) == path && r.CID.String() == cid {
						return nil
					}
				}
				return errors.New(path + " was not so at " + text)
			})
			if err != nil {
				return err
			}
		}
		return nil
	}))
	require.Positive(t, byCommit)
}

// BenchmarkSinkWorkers times a first load into empty tables.
func BenchmarkSinkWorkers(b *testing.B) {
	s := &sunk{pg: testenv.StartPostgres(b), simulated: startSimulated(b, sim.Config{Seed: uint64(time.Now().Unix()), Repos: sim.ReposConfig{Count: 1000}}, 1, "--shards", "64")}
	s.awaitLoad()
	runs := 0
	for _, workers := range []int{1, 4, 8, 16} {
		b.Run(fmt.Sprint(workers), func(b *testing.B) {
			for s.t = b; b.Loop(); runs++ {
				sink := testenv.Start(b, s.sinkCommand("--consumer", fmt.Sprint("run", runs), "--workers", fmt.Sprint(workers)))
				s.await("the load", s.is("SELECT count(*) FROM repos", s.net.NumRepos()))
				b.StopTimer()
				require.NoError(b, errors.Join(sink.Stop(syscall.SIGTERM), s.is("SELECT count(*) FROM records", s.net.Records())()))
				s.exec("TRUNCATE repos, records, atmirror_cursors")
				s.exec("CHECKPOINT")
				b.StartTimer()
			}
			b.ReportMetric(float64(s.net.Records())*float64(b.N)/b.Elapsed().Seconds(), "records/s")
		})
	}
}
