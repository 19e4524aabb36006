//go:build interop

package interop

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// warehouse is a mirror and ClickHouse.
type warehouse struct {
	*simulated
	db     *testenv.ClickHouse
	erased string // a DID
}

func startWarehouse(t testing.TB, cfg sim.Config, flags ...string) *warehouse {
	w := &warehouse{db: testenv.StartClickHouse(t), simulated: startSimulated(t, cfg, 1, flags...)}
	_, err := w.db.Query("default", "CREATE DATABASE mirror")
	require.NoError(t, err)
	return w
}

func (w *warehouse) command(args ...string) *exec.Cmd {
	cmd := exec.Command(w.bin, args...)
	cmd.Env = append(cmd.Environ(), "ATMIRROR_PASSWORD="+simPassword, "ATMIRROR_NODE="+w.nodes[0].URL)
	return cmd
}

func (w *warehouse) run(args ...string) {
	out, err := w.command(args...).CombinedOutput()
	require.NoError(w.t, err, "%s", out)
}

func (w *warehouse) startSink(workers int) *testenv.Process {
	return testenv.Start(w.t, w.command("sink", "clickhouse", "--database", w.db.URL+"/mirror", "--workers", fmt.Sprint(workers)))
}

func (w *warehouse) query(sql string) string {
	w.t.Helper()
	text, err := w.db.Query("mirror", sql)
	require.NoError(w.t, err)
	return text
}

func (w *warehouse) awaitValue(sql string, want any) {
	w.t.Helper()
	w.await(sql, func() error {
		got, err := w.db.Query("mirror", sql)
		if err == nil && got != fmt.Sprint(want) {
			err = fmt.Errorf("it gives %s, not %v", got, want)
		}
		return err
	})
}

// awaitWrites returns once rows of a new commit are published.
func (w *warehouse) awaitWrites() {
	w.t.Helper()
	w.awaitValue("SELECT bitShiftRight(max(version), 24) > "+w.query("SELECT max(number) FROM atmirror_commits")+" FROM atmirror_records", 1)
}

// addView follows the manual. The view sums a hash of each record, so that errors cannot cancel out.
func (w *warehouse) addView(sink *testenv.Process) {
	w.awaitValue("SELECT count() > 0 FROM records", 1)
	require.NoError(w.t, sink.Stop(syscall.SIGTERM))
	w.query(`CREATE MATERIALIZED VIEW totals ENGINE = SummingMergeTree ORDER BY collection AS
		SELECT collection, sum(sign) AS n, sum(sign * xxHash32(did, rkey, cid, record, cbor)) AS hash FROM changes GROUP BY collection`)
	w.query("INSERT INTO totals " + totalsOfRecords)
}

const totalsOfRecords = "SELECT collection, count(), sum(xxHash32(did, rkey, cid, record, cbor)) FROM records GROUP BY ALL ORDER BY ALL"

// compare says how the sink's views differ from the network, or the materialized view from those.
func (w *warehouse) compare() error {
	text, err := w.db.Query("mirror", `
		SELECT did, repos.rev AS rev, status, collection || '/' || rkey AS path, cid, record, base64Encode(cbor) AS bytes
		FROM repos FULL JOIN records USING did ORDER BY path FORMAT JSON`)
	if err != nil {
		return err
	}
	var reply struct {
		Data []struct {
			DID, Rev, Status, Path, CID, Record string
			Bytes                               []byte
		}
	}
	require.NoError(w.t, json.Unmarshal([]byte(text), &reply))
	heads, records, raw := map[string]string{}, map[string][]string{}, map[string]bool{}
	for _, row := range reply.Data {
		if heads[row.DID] = row.Status + " " + row.Rev; row.CID == "" {
			continue
		}
		content := struct{ Text string }{string(row.Bytes)}
		if raw[row.CID] = row.Record == ""; !raw[row.CID] {
			require.NoError(w.t, json.Unmarshal([]byte(row.Record), &content))
		}
		records[row.DID] = append(records[row.DID], row.Path+row.CID+content.Text)
	}
	for i := range w.net.NumRepos() {
		repo := w.net.Repo(i)
		now, head := repo.State(), heads[repo.DID()]
		delete(heads, repo.DID())
		var want []string
		if active := now.Status == sim.StatusActive; repo.DID() == w.erased {
			now.Status = "erased"
		} else if active {
			now.Status += " " + now.Rev.String()
			all, _ := repo.Records(now.Rev)
			for r := range all {
				content := r.Text
				if r.Odd && raw[r.CID.String()] {
					content = r.Bytes
				}
				want = append(want, string(r.Path)+r.CID.String()+string(content))
			}
		}
		if got := records[repo.DID()]; !strings.HasPrefix(head, now.Status) || !slices.Equal(want, got) {
			return fmt.Errorf("repo %d is %q with %d records, and should be %q with %d", i, head, len(got), now.Status, len(want))
		}
	}
	for did, head := range heads {
		if head != sim.StatusDeleted+" " || records[did] != nil { // The directory also has strangers' deletions.
			return fmt.Errorf("it has %s, which the network lacks", did)
		}
	}
	if got, want := w.query("SELECT collection, sum(n), sum(hash) FROM totals GROUP BY ALL HAVING sum(n) != 0 OR sum(hash) != 0 ORDER BY ALL"), w.query(totalsOfRecords); got != want {
		return fmt.Errorf("the materialized view has\n%s\nand not\n%s", got, want)
	}
	return nil
}

func TestClickHouseIsExactThroughEveryKill(t *testing.T) {
	t.Parallel()
	w := startWarehouse(t, recoveryNetwork)
	stop := w.play()
	sink := w.startSink(2)
	w.awaitValue("SELECT count() FROM repos WHERE status = 'active'", w.net.NumRepos())
	// The view comes after these crashes, which would stop the sink if they hit an insert into it.
	for range 2 {
		w.db.Crash()
		w.db.Start()
		w.awaitWrites()
	}
	w.addView(sink)
	sink = w.startSink(2)
	w.upset()
	for _, workers := range []int{3, 1} {
		w.awaitWrites()
		second := w.startSink(workers)
		w.awaitWrites()
		require.Error(t, sink.Stop(syscall.SIGKILL))
		sink = second
		w.query("ALTER TABLE atmirror_commits UPDATE saved_at = 0 WHERE true") // This only saves waiting for the lease.
	}
	w.awaitWrites()
	w.restart(w.nodes[0], (*nodes.Node).Kill)
	w.awaitWrites()
	stop()
	w.await("the views to match the network", w.compare)
	w.awaitValue("SELECT count() > 0 FROM records WHERE cbor != ''", 1)
	w.awaitValue("SELECT uniqExact(status) FROM repos", 3)
	w.awaitReply(w.nodes[0], "/v1/consumers", allAcked)
	require.NoError(t, sink.Stop(syscall.SIGTERM))
}

func TestClickHouseFollowsARestoreAndAnErasure(t *testing.T) {
	t.Parallel()
	network := recoveryNetwork
	network.Directory.Handles = true
	w := startWarehouse(t, network)
	w.addView(w.startSink(1))
	w.startSink(2)
	w.await("the first load", w.compare)
	n, file := w.nodes[0], filepath.Join(t.TempDir(), "backup")
	w.run("backup", file)

	stop := w.play()
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "create"}))
	w.awaitValue("SELECT count() FROM repos WHERE status = 'active'", w.net.NumRepos())
	// It stands for an account that is deleted before the restored mirror looks.
	w.query("INSERT INTO atmirror_repos SELECT 'did:web:unknown.test', (1, '', 'active'), (1, '', '')")
	require.NoError(t, errors.Join(n.Kill(), n.WipeDisk()))
	w.run("restore", "--no-exclusions", "--data", n.Dir, file)
	require.NoError(t, n.Start())
	w.awaitReply(n, "/v1/consumers", `"restored":false`)
	stop()
	w.await("the views to match the network", w.compare)

	w.erased = w.query("SELECT min(did) FROM records WHERE did IN (SELECT did FROM repos WHERE handle != '')")
	w.run("erase", "--no-wait", w.erased)
	w.await("the erasure", w.compare)
	w.awaitValue("SELECT count() FROM atmirror_records WHERE did = '"+w.erased+"'", 0)
	w.awaitValue("SELECT count() FROM atmirror_repos WHERE identity.2 || identity.3 != '' AND did = '"+w.erased+"'", 0)
}

// BenchmarkClickHouse times a new sink from its start until it has all that a mirror holds. Beside that it gives the rate of
// as many bare inserts side by side, of the same rows into a table of the same kind, and the time to count the records.
func BenchmarkClickHouse(b *testing.B) {
	for _, c := range []struct {
		name    string
		repos   sim.ReposConfig
		workers []int
	}{
		{"small", sim.ReposConfig{Count: 100, MaxRecords: 100}, []int{1}},
		{"tiny-repos", sim.ReposConfig{Count: 20_000, MaxRecords: 10}, []int{1}},
		{"one-huge-repo", sim.ReposConfig{Count: 1, BigRecords: 2_000_000}, []int{1}},
		{"real-mix", sim.ReposConfig{Count: 1000}, []int{1}},
		{"large", sim.ReposConfig{Count: 4000}, []int{8, 16}},
	} {
		b.Run(c.name, func(b *testing.B) {
			w := startWarehouse(b, sim.Config{Seed: uint64(time.Now().Unix()), Repos: c.repos}, "--shards", "64")
			w.awaitReply(w.nodes[0], "/stats/record-count", fmt.Sprintf(":%d}", w.net.Records()))
			for _, workers := range c.workers {
				b.Run(fmt.Sprint(workers), func(b *testing.B) {
					for b.Loop() {
						w.timeLoad(b, workers)
					}
				})
			}
		})
	}
}

func (w *warehouse) timeLoad(b *testing.B, workers int) {
	records, began := float64(w.net.Records()), time.Now()
	sink := w.startSink(workers)
	w.awaitValue("SELECT count() FROM repos", w.net.NumRepos())
	b.ReportMetric(records/time.Since(began).Seconds(), "records/s")
	b.ReportMetric(records, "records")
	b.StopTimer()
	defer b.StartTimer()
	require.NoError(b, sink.Stop(syscall.SIGTERM))
	began = time.Now()
	require.Equal(b, fmt.Sprint(w.net.Records()), w.query("SELECT count() FROM records"))
	b.ReportMetric(time.Since(began).Seconds(), "count-s")

	// The rows of one version came in one insert.
	var blocks []string
	for version := range strings.FieldsSeq(w.query("SELECT DISTINCT version FROM atmirror_records")) {
		block, err := w.db.Post(nil, "SELECT * FROM mirror.atmirror_records WHERE version = "+version+" ORDER BY arrived_at, did, collection, rkey FORMAT RowBinary")
		require.NoError(b, err)
		blocks = append(blocks, block)
	}
	w.query("CREATE TABLE bare AS atmirror_records")
	w.query("DROP TABLE atmirror_records SYNC")
	var inserts errgroup.Group
	inserts.SetLimit(workers)
	began = time.Now()
	for _, block := range blocks {
		inserts.Go(func() error {
			_, err := w.db.Post(url.Values{"query": {"INSERT INTO mirror.bare FORMAT RowBinary"}, "async_insert": {"0"}}, block)
			return err
		})
	}
	require.NoError(b, inserts.Wait())
	b.ReportMetric(records/time.Since(began).Seconds(), "bare-records/s")
	w.query("DROP DATABASE mirror SYNC; CREATE DATABASE mirror")
	w.run("consumers", "drop", "clickhouse")
}
