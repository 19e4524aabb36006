//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func (s *simulated) exportCommand(args ...string) *exec.Cmd {
	cmd := exec.Command(s.bin, append([]string{"export", "--node", s.nodes[0].URL}, args...)...)
	cmd.Env = append(cmd.Environ(), "ATMIRROR_PASSWORD="+simPassword)
	return cmd
}

func (s *simulated) export(args ...string) (dir string) {
	dir = filepath.Join(s.t.TempDir(), "out")
	out, err := s.exportCommand(append(args, dir)...).CombinedOutput()
	require.NoError(s.t, err, "%s", out)
	return dir
}

func (s *simulated) awaitLoad() {
	s.awaitReply(s.nodes[0], "/stats/record-count", fmt.Sprintf(":%d}", s.net.Records()))
}

// heldRecords is what an app has: each record's CID, by DID and path.
type heldRecords map[string]map[string]string

func (h heldRecords) put(did, path, cid string) {
	if h[did] == nil {
		h[did] = map[string]string{}
	}
	if h[did][path] = cid; cid == "" {
		delete(h[did], path)
	}
}

// differs compares the active repos with the network's present.
func (h heldRecords) differs(net *sim.Network) error {
	for i := range net.NumRepos() {
		repo, count := net.Repo(i), 0
		if repo.State().Status != sim.StatusActive {
			continue
		}
		records, _ := repo.Records(repo.State().Rev)
		for r := range records {
			if count++; h[repo.DID()][string(r.Path)] != r.CID.String() {
				return fmt.Errorf("repo %d has the wrong %s", i, r.Path)
			}
		}
		if count != len(h[repo.DID()]) {
			return fmt.Errorf("repo %d has %d records for %d", i, len(h[repo.DID()]), count)
		}
	}
	return nil
}

func TestDuckDBReadsAnExportThatTheFeedContinuesExactly(t *testing.T) {
	t.Parallel()
	duck := testenv.FindDuckDB(t)
	s := startSimulated(t, sim.Config{Seed: 7, Traffic: steady(500), Repos: sim.ReposConfig{Count: 100, MaxRecords: 300, BigRecords: 5000, Active: 30, ActiveRecords: 50}}, 3)
	s.awaitLoad()
	stop := s.play()
	s.upset()
	s.awaitReply(s.nodes[0], "/v1/repos/"+s.net.Repo(5).DID(), "takendown")
	s.awaitReply(s.nodes[0], "/v1/repos/"+s.net.Repo(4).DID(), `"loaded":false`)
	dir := s.export("--consumer", "lake", "--workers", "3")

	// Each repo is in the files at one true revision.
	var repos []struct{ DID, Rev string }
	duck.Query(t, dir, `FROM 'repos/*.parquet'`, &repos)
	var rows []struct{ DID, Path, CID, Record, CBOR string }
	duck.Query(t, dir, `SELECT did, collection || '/' || rkey AS path, cid, record::text AS record, lower(hex(cbor)) AS cbor FROM 'records/*.parquet' ORDER BY did, path`, &rows)
	var m struct {
		Repos, Records int
		Cursor         string
	}
	text, err := os.ReadFile(filepath.Join(dir, "export.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &m))
	require.Equal(t, []int{m.Repos, m.Records}, []int{len(repos), len(rows)})
	held, revs, contents := heldRecords{}, map[string]string{}, map[string]string{}
	for _, row := range rows {
		require.NotContains(t, held[row.DID], row.Path)
		held.put(row.DID, row.Path, row.CID)
		contents[row.CID] = row.Record + row.CBOR
	}
	for _, repo := range repos {
		revs[repo.DID] = repo.Rev
	}
	require.Len(t, revs, len(repos))
	require.NotContains(t, revs, s.net.Repo(5).DID(), "a hidden account is left out")
	withoutJSON := 0
	for i := range s.net.NumRepos() {
		repo := s.net.Repo(i)
		rev, _ := sim.ParseRev(revs[repo.DID()])
		want := heldRecords{}
		if records, ok := repo.Records(rev); ok {
			for r := range records {
				want.put(repo.DID(), string(r.Path), r.CID.String())
				content, err := atp.Record(r.Bytes).AppendJSON(nil)
				if err != nil {
					content, withoutJSON = fmt.Appendf(nil, "%x", r.Bytes), withoutJSON+1
				}
				require.Equal(t, string(content), contents[r.CID.String()])
			}
		}
		require.Equal(t, want[repo.DID()], held[repo.DID()], "repo %d", i)
	}
	require.Positive(t, withoutJSON)

	// Another node goes on from there, with no gap and no repeat.
	conn, err := client.Feed{Name: "lake", Password: simPassword}.Dial(t.Context(), s.nodes[1].URL, m.Cursor)
	require.NoError(t, err)
	defer conn.Close()
	follow := func() (changes int) {
		msg, err := conn.Next()
		require.NoError(t, err)
		for _, c := range msg.Changes {
			if len(c.Ops) > 0 && !c.Continues && c.Kind != "purge" {
				require.Equal(t, revs[c.DID], c.Since, c.Kind)
			}
			revs[c.DID] = c.Rev
			for _, op := range c.Ops {
				require.Equal(t, held[c.DID][op.Path], op.Prev)
				held.put(c.DID, op.Path, op.CID)
			}
		}
		return len(msg.Changes)
	}
	for changes := 0; changes < 200; {
		changes += follow()
	}
	stop()
	for deadline := time.Now().Add(testenv.Patience); held.differs(s.net) != nil; follow() {
		require.True(t, time.Now().Before(deadline), "%v", held.differs(s.net))
	}
}

func TestExportOfChosenCollectionsAndItsRefusals(t *testing.T) {
	t.Parallel()
	duck := testenv.FindDuckDB(t)
	s := startSimulated(t, sim.Config{Seed: 7, Repos: sim.ReposConfig{Count: 20, MaxRecords: 200}}, 1)
	s.awaitLoad()
	want := map[string]int{}
	for i := range s.net.NumRepos() {
		records, _ := s.net.Repo(i).Records(s.net.Repo(i).State().Rev)
		for r := range records {
			if r.Collection == "app.bsky.feed.post" || strings.HasPrefix(r.Collection, "app.bsky.graph.") {
				want[r.Collection]++
			}
		}
	}
	var got []struct{ Counts map[string]int }
	const byType = `SELECT histogram(record->>'$."$type"')::json AS counts FROM 'records/*.parquet'`
	duck.Query(t, s.export("--zstd", "--only", "app.bsky.feed.post,app.bsky.graph.*"), byType, &got)
	require.Equal(t, want, got[0].Counts)
	_, consumers := s.call(s.nodes[0], "GET", "/v1/consumers", "")
	require.Equal(t, "[]", consumers, "an export that names no consumer leaves none")
	empty := s.export("--only", "com.example.none", "--consumer", "taken")
	duck.Query(t, empty, byType, &got)
	require.Nil(t, got[0].Counts)

	parent := t.TempDir()
	dir := filepath.Join(parent, "out")
	for want, args := range map[string][]string{
		"exists; name a new":   {empty},
		"needs a new consumer": {dir, "--consumer", "taken"},
		"a consumer's name":    {dir, "--consumer", "a b"},
		"neither a collection": {dir, "--only", "posts"},
		"wants its password":   {dir, "--password", "wrong"},
		"no such file":         {filepath.Join(dir, "below")},
	} {
		out, err := s.exportCommand(args...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(out), want)
	}
	left, _ := os.ReadDir(parent)
	require.Empty(t, left)
	s.awaitReply(s.nodes[0], "/v1/consumers", `"taken"`)
}

// BenchmarkExport times the command, from one node on the same machine.
func BenchmarkExport(b *testing.B) {
	duck := testenv.FindDuckDB(b)
	s := startSimulated(b, sim.Config{Seed: uint64(time.Now().Unix()), Repos: sim.ReposConfig{Count: 2000}}, 1, "--shards", "64")
	s.awaitLoad()
	var cpu time.Duration
	var size int64
	before := s.nodes[0].Usage().CPU
	for b.Loop() {
		dir := filepath.Join(b.TempDir(), "out")
		cmd := s.exportCommand(dir)
		out, err := cmd.CombinedOutput()
		b.StopTimer()
		require.NoError(b, err, "%s", out)
		b.Logf("%s", out)
		cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		var rows []struct{ N int64 }
		duck.Query(b, dir, `SELECT count(record) AS n FROM 'records/*.parquet'`, &rows)
		require.EqualValues(b, s.net.Records(), rows[0].N)
		names, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
		for _, name := range names {
			info, err := os.Stat(name)
			require.NoError(b, err)
			size += info.Size()
		}
		require.NoError(b, os.RemoveAll(dir))
		b.StartTimer()
	}
	records := float64(s.net.Records()) * float64(b.N)
	b.ReportMetric(records/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64(cpu)/records, "command-cpu-ns/record")
	b.ReportMetric(float64(s.nodes[0].Usage().CPU-before)/records, "node-cpu-ns/record")
	b.ReportMetric(float64(size)/records, "bytes/record")
}
