//go:build interop

package answers

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/cli"
	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/larkfeed"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// subject is one kind of answer.
type subject struct {
	// app, if set, returns an app for the nodes. The test raises its version from 1 to 2.
	app func(version int) atmirror.AppConfig
	// routes, if set, adds to theirs. Larkfeed and its routes are always there.
	routes func(*http.ServeMux, *atmirror.Engine)
	// compare is called whenever the mirror is at rest and exported. Nodes fail meanwhile.
	compare func(*trial)
}

var subjects []subject

func register(s subject) bool { //nolint:unparam // The result lets a file call it in a declaration.
	subjects = append(subjects, s)
	return true
}

// With versionEnv, the test's binary is the nodes' program.
const (
	versionEnv = "ANSWERS_VERSION"
	secretEnv  = "ATMIRROR_SECRET=a secret for tests only"
)

func TestMain(m *testing.M) {
	version, err := strconv.Atoi(os.Getenv(versionEnv))
	if err != nil {
		m.Run()
		return
	}
	apps := []atmirror.AppConfig{larkfeed.Config, recordCounter}
	for _, s := range subjects {
		if s.app == nil {
			continue
		}
		app := s.app(version)
		if version > 1 {
			app.Previous = new(s.app(version - 1))
		}
		apps = append(apps, app)
	}
	cli.Main(cli.Program{Name: "answers", Apps: apps, Routes: func(mux *http.ServeMux, engine *atmirror.Engine) {
		larkfeed.Routes(mux, engine)
		mux.Handle("GET /records", httpjson.Handler(func(r *http.Request) (any, error) {
			return engine.Reader(recordCounter.Name).Sum(r.Context(), [][]byte{nil})
		}))
		for _, s := range subjects {
			if s.routes != nil {
				s.routes(mux, engine)
			}
		}
	}})
}

// recordCounter shows when the apps have followed a hiding or a return.
var recordCounter = atmirror.AppConfig{Name: "records", ActiveOnly: true, App: atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
	for op := range c.Ops {
		b.Add(nil, map[atmirror.Action]int64{atmirror.Create: 1, atmirror.Delete: -1}[op.Action])
	}
	return nil
})}

// trial is four nodes, none of which has every shard, and their network.
type trial struct {
	*testing.T
	random *rand.Rand
	// version is that of the subjects' apps.
	version int

	net      *sim.Network
	nodes    []*nodes.Node
	duck     testenv.DuckDB
	exported string
	excluded map[string]bool // hidden or erased
}

// sql asks the latest export, whose tables are records and repos.
func (t *trial) sql(rows any, format string, args ...any) {
	t.Helper()
	t.duck.Query(t, t.exported, `CREATE VIEW records AS FROM 'records/*.parquet'; CREATE VIEW repos AS FROM 'repos/*.parquet'; `+fmt.Sprintf(format, args...), rows)
}

// ask decodes the first whole answer of any node. It posts the request as JSON, unless that is nil.
func (t *trial) ask(path string, request, answer any) {
	t.Helper()
	t.await(path, func() error { return t.askOnce(t.nodes[t.random.IntN(len(t.nodes))], path, request, answer) })
}

func (t *trial) askOnce(n *nodes.Node, path string, request, answer any) error {
	method, body := http.MethodGet, []byte(nil)
	if request != nil {
		method = http.MethodPost
		body, _ = json.Marshal(request)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*httpjson.Timeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, n.URL+path, bytes.NewReader(body))
	require.NoError(t, err)
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if partial := resp.Header.Get(httpjson.PartialHeader); err != nil || resp.StatusCode != http.StatusOK || partial != "" {
		return errors.Join(err, fmt.Errorf("%s %s %s", resp.Status, partial, text))
	}
	return json.Unmarshal(text, answer)
}

func (t *trial) await(what string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(testenv.Patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) || t.Failed() {
			t.Fatalf("waiting for %s: %v", what, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// run repeats a command until it succeeds.
func (t *trial) run(args ...string) (out []byte) {
	t.Helper()
	t.await(args[0], func() (err error) {
		var stderr bytes.Buffer
		cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
		cmd.Env, cmd.Stderr = append(cmd.Environ(), t.env(), secretEnv, "ATMIRROR_NODE="+t.nodes[0].URL), &stderr
		if out, err = cmd.Output(); err != nil {
			return fmt.Errorf("%w: %s", err, &stderr)
		}
		return nil
	})
	return out
}

func (t *trial) env() string { return fmt.Sprint(versionEnv, "=", t.version) }

func startTrial(tt *testing.T) *trial {
	t := &trial{T: tt, random: testenv.Rand(tt), version: 1, duck: testenv.FindDuckDB(tt), excluded: map[string]bool{}}
	var err error
	t.net, err = sim.Start(t.Context(), sim.Config{
		Seed:  t.random.Uint64N(1 << 30),
		Repos: sim.ReposConfig{Count: 120, MedianRecords: 150, MaxRecords: 600, BigRecords: 5000, Active: 40, ActiveRecords: 100, Languages: true, Closed: true},
	})
	require.NoError(t, err)
	t.Cleanup(t.net.Close)
	cluster, err := nodes.New(nodes.Config{
		Bin: os.Args[0], Dir: t.TempDir(), Relay: t.net.RelayURL(), Env: []string{secretEnv},
		Args:    []string{"--plc", t.net.DirectoryURL(), "--allow-net", t.net.AllowNet(), "--shards", "8"},
		OnCrash: func(_ *nodes.Node, err error) { t.Error(err) },
	}, 4)
	require.NoError(t, err)
	t.nodes = cluster.Nodes()
	t.Cleanup(func() {
		cluster.Close()
		for _, n := range t.nodes {
			if log, _ := os.ReadFile(n.Log); t.Failed() {
				t.Logf("%s printed:\n%s", n, log[max(0, len(log)-3000):])
			}
		}
	})
	for _, n := range t.nodes {
		require.NoError(t, n.Start(t.env()))
	}
	return t
}

func (t *trial) awaitNodes() {
	for _, n := range t.nodes {
		t.await("a node to be ready", func() error { return t.askOnce(n, "/readyz", nil, new(any)) })
	}
}

// rest waits until the mirror and its apps have all that the network has, and exports it.
func (t *trial) rest() {
	t.awaitNodes()
	var records int64
	for i := range t.net.NumRepos() {
		repo := t.net.Repo(i)
		truth := repo.State()
		shown := truth.Status == sim.StatusActive && !t.excluded[repo.DID()]
		if all, _ := repo.Records(truth.Rev); shown {
			for range all {
				records++
			}
		}
		t.await(fmt.Sprint("repo ", i), func() error {
			var held struct {
				Rev    string
				Active bool
			}
			if t.ask("/v1/repos/"+repo.DID(), nil, &held); held.Active != shown || shown && held.Rev != truth.Rev.String() {
				return fmt.Errorf("it is held as %+v, and is %+v", held, truth)
			}
			return nil
		})
	}
	t.await("the apps", func() error {
		var counted []int64
		var versions []struct{ Live bool }
		t.ask("/records", nil, &counted)
		if t.ask("/v1/apps", nil, &versions); counted[0] != records || strings.Contains(fmt.Sprint(versions), "false") {
			return fmt.Errorf("they have %d of %d records, and these are live: %v", counted[0], records, versions)
		}
		return nil
	})
	t.exported = filepath.Join(t.TempDir(), "export")
	t.run("export", t.exported)
}

// harm kills or pauses a node, and returns once it runs again.
func (t *trial) harm(random *rand.Rand) error {
	n := t.nodes[random.IntN(len(t.nodes))]
	begin, end := n.Kill, func() error { return n.Start(t.env()) }
	if random.IntN(3) == 0 {
		begin, end = n.Pause, n.Resume
	}
	time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
	err := begin()
	time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
	return errors.Join(err, end())
}

// compare has each subject ask its questions at least once, and for as long as a node is harmed.
func (t *trial) compare() {
	t.rest()
	harmed, random := make(chan struct{}), rand.New(rand.NewPCG(t.random.Uint64(), 0))
	go func() {
		defer close(harmed)
		if err := t.harm(random); err != nil {
			t.Error(err)
		}
	}()
	defer func() { <-harmed }()
	for more := true; more; {
		select {
		case <-harmed:
			more = false
		default:
		}
		for _, s := range subjects {
			s.compare(t)
		}
	}
	t.awaitNodes()
}

// busy does some things in a random order, beside commits.
func (t *trial) busy(things ...func()) {
	ctx, stop := context.WithCancel(t.Context())
	played := make(chan error, 1)
	go func(random *rand.Rand) {
		var err error
		for err == nil && syncx.Sleep(ctx, 20*time.Millisecond) {
			err = t.net.Inject(sim.Fault{Kind: "commits", Count: 4, Repo: fmt.Sprint(10 + random.IntN(100))})
		}
		played <- err
	}(rand.New(rand.NewPCG(t.random.Uint64(), 0)))
	for _, i := range t.random.Perm(len(things)) {
		time.Sleep(time.Duration(t.random.IntN(400)) * time.Millisecond)
		things[i]()
	}
	stop()
	require.NoError(t, <-played)
}

// restore founds the cluster anew from a backup, with the orders that it has now.
func (t *trial) restore(backup string) {
	orders := filepath.Join(t.TempDir(), "exclusions.csv")
	require.NoError(t, os.WriteFile(orders, t.run("exclusions", "export"), 0o600))
	for _, n := range t.nodes {
		require.NoError(t, errors.Join(n.Kill(), n.WipeDisk()))
	}
	for _, n := range t.nodes[1:] {
		require.NoError(t, n.Start(t.env()))
	}
	log, err := os.ReadFile(t.nodes[0].Log) // It begins with the node's command.
	require.NoError(t, err)
	peers := strings.Fields(regexp.MustCompile(`--peer-listen \S+ --advertise \S+ --join \S+`).FindString(string(log)))
	t.run(append([]string{"restore", backup, "--exclusions", orders, "--data", t.nodes[0].Dir}, peers...)...)
	require.NoError(t, t.nodes[0].Start(t.env()))
}

func TestEveryAnswerEqualsDuckDBsThroughFaultsOrdersANewVersionAndARestore(tt *testing.T) {
	t := startTrial(tt)
	t.compare()

	victims := t.random.Perm(100)
	victim := func() (did string) {
		did, victims = t.net.Repo(10+victims[0]).DID(), victims[1:]
		return did
	}
	order := func(args ...string) func() {
		return func() {
			did := victim()
			t.run(append(args, did)...)
			t.excluded[did] = true
		}
	}
	hide, erase := order("hide"), order("erase", "--no-wait")
	hideBriefly := func() {
		did := victim()
		t.run("hide", did)
		time.Sleep(300 * time.Millisecond)
		t.run("unhide", did)
	}
	harm := func() {
		require.NoError(t, t.harm(t.random))
		t.awaitNodes()
	}
	upset := func() { // DuckDB cannot read all odd records, so there are none.
		for i, f := range []sim.Fault{{Kind: "rewrite", Count: 60}, {Kind: "big-commit"}, {Kind: "delete"}, {Kind: "takedown"}, {Kind: "sync-reset"}} {
			f.Repo = fmt.Sprint(i + 1)
			require.NoError(t, t.net.Inject(f))
		}
	}
	upgrade := func() {
		t.version++
		for _, n := range t.nodes {
			require.NoError(t, errors.Join(n.Kill(), n.Start(t.env())))
			t.awaitNodes()
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	t.busy(hide, hide, hideBriefly, erase, harm, upset)
	t.compare()
	t.run("backup", backup)
	t.busy(hide, hideBriefly, erase, upgrade)
	t.compare()
	t.restore(backup)
	t.compare()
}
