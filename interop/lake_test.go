//go:build interop

package interop

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client/lake"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

const (
	lakeKeep   = 3 * time.Second
	lakeSecret = "ATMIRROR_SECRET=a secret for tests only"
)

// laked is a mirror, and the folder of its export --follow.
type laked struct {
	*simulated
	duck     testenv.DuckDB
	folder   string
	store    *testenv.S3     // if the folder is in one
	excluded map[string]bool // the DIDs that are hidden or erased
}

func startLaked(t testing.TB, cfg sim.Config, nodes int, flags ...string) *laked {
	duck := testenv.FindDuckDB(t)
	return &laked{simulated: startSimulatedWith(t, cfg, nodes, []string{lakeSecret}, flags...), duck: duck, folder: filepath.Join(t.TempDir(), "lake"), excluded: map[string]bool{}}
}

func (l *laked) followCommand(flags ...string) *exec.Cmd {
	var nodes []string
	for _, n := range l.nodes {
		nodes = append(nodes, n.URL)
	}
	cmd := l.exportCommand(append([]string{"--follow", l.folder, "--node", strings.Join(nodes, ",")}, flags...)...)
	if l.store != nil {
		cmd.Env = append(cmd.Env, l.store.Env...)
	}
	return cmd
}

func (l *laked) follow(workers int) *testenv.Process {
	return testenv.Start(l.t, l.followCommand("--every", "200ms", "--keep", lakeKeep.String(), "--workers", fmt.Sprint(workers)))
}

func (l *laked) run(args ...string) {
	l.await(args[0], func() error {
		cmd := exec.CommandContext(l.t.Context(), l.bin, args...)
		cmd.Env = append(cmd.Environ(), lakeSecret, "ATMIRROR_PASSWORD="+simPassword, "ATMIRROR_NODE="+l.nodes[0].URL)
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}

func (l *laked) query(sql string, rows any) error {
	dir := l.folder
	if l.store != nil {
		dir = l.t.TempDir()
		if err := l.download(dir); err != nil {
			return err
		}
	}
	var stderr bytes.Buffer
	cmd := exec.Command(l.duck.Bin, "-json", "-bail", "-c", "SET autoinstall_known_extensions = false; "+lake.View(".")+sql)
	cmd.Dir, cmd.Stderr = dir, &stderr
	out, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("%w: %s", err, &stderr)
	}
	return json.Unmarshal(out, rows)
}

// download stands in for DuckDB's extension httpfs, and lists in the same order as the view.
func (l *laked) download(dir string) error {
	for _, table := range []string{"manifests", "records", "deletes"} {
		listing, err := l.store.Client.ListObjectsV2(l.t.Context(), &s3.ListObjectsV2Input{Bucket: new(testenv.S3Bucket), Prefix: new("a lake/" + table)})
		if err = errors.Join(err, os.Mkdir(filepath.Join(dir, table), 0o700)); err != nil {
			return err
		}
		for _, o := range listing.Contents {
			object, err := l.store.Client.GetObject(l.t.Context(), &s3.GetObjectInput{Bucket: listing.Name, Key: o.Key})
			if _, swept := errors.AsType[*types.NoSuchKey](err); swept {
				continue
			} else if err != nil {
				return err
			}
			data, err := io.ReadAll(object.Body)
			if err = errors.Join(err, object.Body.Close(), os.WriteFile(filepath.Join(dir, table, path.Base(*o.Key)), data, 0o600)); err != nil {
				return err
			}
		}
	}
	return nil
}

// compare demands that the view has the network's present records, each once, and nothing else.
func (l *laked) compare() error {
	var rows []struct{ Key, CID, Content string }
	if err := l.query(`SELECT did || '/' || collection || '/' || rkey AS key, cid, coalesce(record::text, lower(hex(cbor))) AS content FROM records`, &rows); err != nil {
		return err
	}
	got, count := map[string]string{}, 0
	for _, row := range rows {
		got[row.Key] = row.CID + row.Content
	}
	for i := range l.net.NumRepos() {
		repo := l.net.Repo(i)
		if repo.State().Status != sim.StatusActive || l.excluded[repo.DID()] {
			continue
		}
		records, _ := repo.Records(repo.State().Rev)
		for r := range records {
			content, err := atp.Record(r.Bytes).AppendJSON(nil)
			if err != nil {
				content = fmt.Appendf(nil, "%x", r.Bytes)
			}
			if count++; got[repo.DID()+"/"+string(r.Path)] != r.CID.String()+string(content) {
				return fmt.Errorf("repo %d has the wrong %s", i, r.Path)
			}
		}
	}
	if count != len(rows) {
		return fmt.Errorf("the view has %d records for %d", len(rows), count)
	}
	return nil
}

// keepReading queries all the while. No query may fail, unless it outlasts --keep, or give a record twice.
func (l *laked) keepReading() (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			var twice []struct{ N int }
			began := time.Now()
			err := l.query(`SELECT count(*) - count(DISTINCT (did, collection, rkey)) AS n FROM records`, &twice)
			if (err == nil || time.Since(began) < lakeKeep) && (!assert.NoError(l.t, err) || !assert.Zero(l.t, twice[0].N)) {
				return
			}
		}
	})
	return func() { cancel(); reader.Wait() }
}

// erasedLeft reads every file, also those that no manifest names.
func (l *laked) erasedLeft(did string) func() error {
	return func() error {
		var rows []struct{ N int }
		err := l.query(fmt.Sprintf(`SELECT count(*) AS n FROM read_parquet(['records/*', 'deletes/*'], union_by_name = true) WHERE did = '%s'`, did), &rows)
		if err == nil && rows[0].N > 0 {
			err = fmt.Errorf("the files have %d of its rows", rows[0].N)
		}
		return err
	}
}

func TestTheLakeIsExactThroughKillsOrdersAndARestore(t *testing.T) {
	t.Parallel()
	random := testenv.Rand(t)
	l := startLaked(t, sim.Config{Seed: random.Uint64N(1 << 30), Traffic: steady(200), Repos: sim.ReposConfig{Count: 50, MaxRecords: 200, BigRecords: 3000, Active: 30, ActiveRecords: 50}}, 3)
	followers := []*testenv.Process{l.follow(1), l.follow(3)}
	l.await("the first load", l.compare)
	defer l.keepReading()()
	backup := filepath.Join(t.TempDir(), "backup")
	l.run("backup", backup)

	stop := l.play()
	l.upset()
	var erased []string
	anyone := func() string { return l.net.Repo(10 + random.IntN(40)).DID() }
	killFollower := func() {
		i := random.IntN(len(followers))
		_ = followers[i].Stop(syscall.SIGKILL)
		followers[i] = l.follow(1 + random.IntN(3))
	}
	hide := func() {
		did := anyone()
		l.run("hide", did)
		if random.IntN(3) > 0 && !l.excluded[did] {
			time.Sleep(500 * time.Millisecond)
			l.run("unhide", did)
			return
		}
		l.excluded[did] = true
	}
	erase := func() {
		did := anyone()
		if random.IntN(2) == 0 {
			l.run("hide", did)
		}
		l.run("erase", "--no-wait", did)
		l.excluded[did], erased = true, append(erased, did)
	}
	killNode := func() {
		n := l.nodes[random.IntN(len(l.nodes))]
		require.NoError(t, errors.Join(n.Kill(), n.Start()))
		l.awaitBalance()
	}
	faults := []func(){killFollower, killFollower, killFollower, killFollower, killFollower, killFollower, hide, hide, hide, erase, erase, killNode, killNode}
	for _, i := range random.Perm(len(faults)) {
		time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
		faults[i]()
	}
	stop()
	l.await("the view to match the network", l.compare)
	for _, did := range erased {
		l.await("an erased account to leave the files", l.erasedLeft(did))
	}

	// The mirror goes back to before all that. It knows of the orders by their list, and of a later one not at all.
	list := filepath.Join(t.TempDir(), "exclusions.csv")
	cmd := exec.Command(l.bin, "exclusions", "export", "--node", l.nodes[0].URL, "--password", simPassword)
	orders, err := cmd.Output()
	require.NoError(t, errors.Join(err, os.WriteFile(list, orders, 0o600)))
	l.run("hide", l.net.Repo(9).DID())
	for _, n := range l.nodes {
		require.NoError(t, errors.Join(n.Kill(), n.WipeDisk()))
	}
	require.NoError(t, errors.Join(l.nodes[1].Start(), l.nodes[2].Start()))
	log, err := os.ReadFile(l.nodes[0].Log) // It begins with the node's command.
	require.NoError(t, err)
	peers := strings.Fields(regexp.MustCompile(`--peer-listen \S+ --advertise \S+ --join \S+`).FindString(string(log)))
	l.run(append([]string{"restore", backup, "--exclusions", list, "--data", l.nodes[0].Dir}, peers...)...)
	require.NoError(t, l.nodes[0].Start())
	l.awaitReply(l.nodes[0], "/v1/consumers", `"restored":false`)
	killFollower()
	l.await("the view to match the network after the restore", l.compare)
	for _, did := range erased {
		l.await("an erased account to leave the files again", l.erasedLeft(did))
	}
	for _, f := range followers {
		require.NoError(t, f.Stop(syscall.SIGTERM), f.Log())
	}
}

func TestTheLakeInABucketKeepsNoVersionOfAnErasedAccount(t *testing.T) {
	t.Parallel()
	store := testenv.StartMinIO(t)
	l := startLaked(t, sim.Config{Seed: 4, Traffic: steady(100), Repos: sim.ReposConfig{Count: 20, MaxRecords: 100, Active: 10}}, 1)
	l.folder, l.store = "s3://"+testenv.S3Bucket+"/a lake", store
	first := l.follow(2)
	l.await("the first load", l.compare)
	l.follow(1)
	stop, did := l.play(), l.net.Repo(12).DID()
	l.upset()
	require.Error(t, l.erasedLeft(did)())
	l.run("erase", "--no-wait", did)
	l.excluded[did] = true
	_ = first.Stop(syscall.SIGKILL)
	l.await("the account to leave the files", l.erasedLeft(did))
	stop()
	l.await("the view to match the network", l.compare)
	l.await("the old versions to go", func() error {
		listing, err := store.Client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new(testenv.S3Bucket), Prefix: new("a lake/records/")})
		if err == nil && len(listing.DeleteMarkers) > 0 {
			err = fmt.Errorf("%d deleted files are kept", len(listing.DeleteMarkers))
		}
		return err
	})
}

// partial demands a reason of the view, or none.
func (l *laked) partial(reason string) func() error {
	return func() error {
		var rows []struct{ Reasons string }
		err := l.query(`SELECT coalesce(any_value(array_to_string(partial, ' ')), 'empty') AS reasons FROM records`, &rows)
		if err == nil && rows[0].Reasons != reason && !slices.Contains(strings.Fields(rows[0].Reasons), reason) {
			err = fmt.Errorf("the view is partial by %q", rows[0].Reasons)
		}
		return err
	}
}

func TestTheLakeSaysThatItIsPartialUntilLostShardsAreBack(t *testing.T) {
	t.Parallel()
	l := startLaked(t, sim.Config{Seed: 4, Repos: sim.ReposConfig{Count: 60, MaxRecords: 50}}, 4)
	l.follow(2)
	l.await("a whole view", l.partial(""))
	require.NoError(t, l.compare())

	command := []string{"cluster", "recover", "--no-exclusions", "--no-backup", "--yes"}
	for _, n := range l.nodes[1:] {
		log, err := os.ReadFile(n.Log) // It begins with the node's command.
		require.NoError(t, errors.Join(err, n.Kill()))
		command = append(command, regexp.MustCompile(`--advertise (\S+)`).FindStringSubmatch(string(log))[1])
	}
	require.NoError(t, l.net.Inject(sim.Fault{Kind: "host-down", Host: "all", Name: "down"}))
	l.run(command...)
	l.await("the mark", l.partial("loss"))
	l.await("the lost accounts to leave", func() error {
		if l.compare() == nil {
			return errors.New("the view has them all")
		}
		return nil
	})
	require.Error(t, l.partial("")())

	require.NoError(t, l.net.End("down"))
	l.await("a whole view again", l.partial(""))
	require.NoError(t, l.compare())
}

// BenchmarkLake times a new export --follow until it has all that a mirror holds.
func BenchmarkLake(b *testing.B) {
	for _, repos := range []int{200, 2000} {
		b.Run(fmt.Sprint(repos, " repos"), func(b *testing.B) {
			l := startLaked(b, sim.Config{Seed: uint64(time.Now().Unix()), Repos: sim.ReposConfig{Count: repos}}, 1, "--shards", "64")
			l.awaitLoad()
			var cpu time.Duration
			for b.Loop() {
				l.folder = filepath.Join(b.TempDir(), "lake")
				cmd := l.followCommand("--workers", "2")
				follower := testenv.Start(b, cmd)
				l.awaitReply(l.nodes[0], "/v1/consumers", allAcked)
				b.StopTimer()
				require.NoError(b, follower.Stop(syscall.SIGTERM))
				cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
				var rows []struct{ N int64 }
				require.NoError(b, l.query(`SELECT count(*) AS n FROM records`, &rows))
				require.EqualValues(b, l.net.Records(), rows[0].N)
				require.NoError(b, os.RemoveAll(l.folder))
				l.run("consumers", "drop", "lake")
				b.StartTimer()
			}
			records := float64(l.net.Records()) * float64(b.N)
			b.ReportMetric(records/b.Elapsed().Seconds(), "records/s")
			b.ReportMetric(float64(cpu)/records, "command-cpu-ns/record")
		})
	}
}

func TestAnErasureLeavesTheLakeWhateverCameBefore(t *testing.T) {
	t.Parallel()
	l := startLaked(t, sim.Config{Seed: 4, Repos: sim.ReposConfig{Count: 10, MaxRecords: 100}}, 1, "--feed-keep", "2s")
	follower := l.follow(1)
	l.await("the first load", l.compare)
	did := func(repo int) string { l.excluded[l.net.Repo(repo).DID()] = true; return l.net.Repo(repo).DID() }
	for _, repo := range []int{1, 5} {
		l.run("hide", did(repo))
		l.run("untrack", did(repo+1))
		require.NoError(t, l.net.Inject(sim.Fault{Kind: "delete", Repo: fmt.Sprint(repo + 2)}))
	}
	l.await("those accounts to leave the view", l.compare)
	erase := func(first int) { l.run("erase", "--no-wait", did(first), did(first+1), did(first+2), did(first+3)) }
	awaitErased := func(first int) {
		for repo := first; repo < first+4; repo++ {
			l.await(fmt.Sprint("repo ", repo, " to leave the files"), l.erasedLeft(did(repo)))
		}
	}
	erase(1)
	awaitErased(1)

	require.NoError(t, follower.Stop(syscall.SIGTERM))
	erase(5)
	l.awaitReply(l.nodes[0], "/v1/consumers", `"lapsed":true`)
	l.follow(1)
	awaitErased(5)
	require.NoError(t, l.compare())
}

// BenchmarkLakeAge gives the view's greatest age with the default flags, before and after a kill at the worst moment.
func BenchmarkLakeAge(b *testing.B) {
	l := startLaked(b, sim.Config{Seed: uint64(time.Now().Unix()), Traffic: steady(2000), Repos: sim.ReposConfig{Count: 1000, MaxRecords: 200, Active: 1000}}, 1)
	l.awaitLoad()
	cmd := l.followCommand()
	follower := testenv.Start(b, cmd)
	l.awaitReply(l.nodes[0], "/v1/consumers", allAcked)
	stop := l.play()
	oldest := func(within time.Duration) (seconds float64) {
		for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
			var consumers []struct {
				Behind float64 `json:"behind_seconds"`
			}
			_, reply := l.call(l.nodes[0], "GET", "/v1/consumers", "")
			require.NoError(b, json.Unmarshal([]byte(reply), &consumers))
			seconds = max(seconds, consumers[0].Behind)
		}
		return seconds
	}
	const healthy = 2*lake.DefaultEvery - 2*time.Second
	b.ReportMetric(oldest(healthy), "s-old")
	_ = follower.Stop(syscall.SIGKILL)
	b.ReportMetric((cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()).Seconds()/healthy.Seconds(), "cores")
	testenv.Start(b, l.followCommand())
	b.ReportMetric(oldest(30*time.Second), "s-old-after-kill")
	stop()
	l.await("the view to match the network", l.compare)
}
