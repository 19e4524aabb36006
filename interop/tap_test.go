//go:build interop

package interop

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/channel"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// tapApp is one app, whose events come from any number of npm clients.
type tapApp struct {
	*simulated
	node  testenv.Node
	judge *channel.Judge
	// All clients append each event to one file before they ack it, which gives one order.
	journal string

	read    int         // bytes of it
	taken   map[int]int // by process
	events  map[uint64]string
	repeats int
	written map[string]tapWrite // by record
}

type tapWrite struct{ pid, rev string }

// tapClient is one process.
type tapClient struct {
	*testenv.Process
	app *tapApp
	pid int
}

func newTapApp(t *testing.T, nodeCount int, flags ...string) *tapApp {
	node := testenv.InstallNode(t)
	s := startSimulated(t, sim.Config{
		Seed: 5, Traffic: steady(200), Directory: sim.DirectoryConfig{Handles: true}, // They end in .test, so none is looked up.
		Repos: sim.ReposConfig{Count: 150, MaxRecords: 400, Active: 50, ActiveRecords: 50},
	}, nodeCount, flags...)
	return &tapApp{simulated: s, node: node, judge: channel.NewJudge(s.net), journal: filepath.Join(t.TempDir(), "events"), taken: map[int]int{}, events: map[uint64]string{}, written: map[string]tapWrite{}}
}

func (a *tapApp) connect(n *nodes.Node, args ...string) *tapClient {
	cmd := a.node.Command(a.t, "testdata/tap.mjs", append([]string{n.URL, simPassword, "channel", a.journal}, args...)...)
	p := testenv.Start(a.t, cmd)
	return &tapClient{p, a, cmd.Process.Pid}
}

// catchUp judges what the clients have written since the last call.
func (a *tapApp) catchUp() {
	text, _ := os.ReadFile(a.journal) // It appears with the first event.
	for line := range bytes.Lines(text[a.read:]) {
		if !bytes.HasSuffix(line, []byte("\n")) {
			return
		}
		a.read += len(line)
		pid, event, _ := strings.Cut(string(line), " ")
		var e struct {
			ID     uint64
			Record struct{ DID, Collection, RKey, Rev string }
		}
		require.NoError(a.t, json.Unmarshal([]byte(event), &e))
		before, seen := a.events[e.ID]
		if seen {
			require.Equal(a.t, before, event, "an id names one event")
			a.repeats++
		}
		a.events[e.ID] = event
		uri := e.Record.DID + "/" + e.Record.Collection + "/" + e.Record.RKey
		if last := a.written[uri]; seen && last.pid != pid && last.rev > e.Record.Rev {
			continue // A slow client still held it when it was sent again. That is why the manual has several clients compare revs.
		}
		a.written[uri] = tapWrite{pid, e.Record.Rev}
		a.judge.Take([]byte(event), time.Now())
		process, _ := strconv.Atoi(pid)
		a.taken[process]++
	}
}

// awaitMore returns once the client has handled n further events.
func (c *tapClient) awaitMore(n int) {
	c.app.t.Helper()
	taken := func() int { c.app.catchUp(); return c.app.taken[c.pid] }
	goal := taken() + n
	c.Await(c.app.t, func() error {
		if now := taken(); now < goal {
			return fmt.Errorf("%d events short", goal-now)
		}
		return nil
	})
}

func (a *tapApp) count(parts ...string) (n int) {
	a.catchUp()
next:
	for _, event := range a.events {
		for _, part := range parts {
			if !strings.Contains(event, part) {
				continue next
			}
		}
		n++
	}
	return n
}

func (a *tapApp) converge() {
	a.t.Helper()
	a.await("the app to match the network", func() error { a.catchUp(); return a.judge.Converged() })
	problems, _ := a.judge.Violations()
	require.Empty(a.t, problems)
}

func (a *tapApp) admin(password, command string, args ...string) (string, error) {
	out, err := a.node.Command(a.t, "testdata/tap.mjs", append([]string{a.nodes[0].URL, password, command}, args...)...).CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

func TestTapClientAcrossRestarts(t *testing.T) {
	t.Parallel()
	a := newTapApp(t, 1, "--tap-ack-timeout", "1s")
	c := a.connect(a.nodes[0], "fussy")
	c.awaitMore(2000)
	a.restart(a.nodes[0], (*nodes.Node).Kill)
	a.converge()

	stop := a.play()
	a.upset()
	for _, end := range []func(*nodes.Node) error{(*nodes.Node).Stop, (*nodes.Node).Kill} {
		c.awaitMore(300)
		a.restart(a.nodes[0], end)
	}
	c.awaitMore(300)
	stop()
	a.converge()
	a.awaitReply(a.nodes[0], "/v1/consumers", allAcked)
	require.Positive(t, a.count(`"live":true`))
	require.Positive(t, a.count(`"live":false`, `"action":"delete"`), "a resync must delete")
	require.Zero(t, a.count(a.net.Repo(4).DID()+`","rev`, `"live":false`, `"action":"delete"`), "an account's deletion is one event")
	require.Zero(t, a.count(`.test"`), "a handle that is only claimed must not be passed on")
}

// The client drops a connection on which it reads no pong in time, and then never returns from its ack.
func TestTapClientWithASlowHandlerKeepsItsConnection(t *testing.T) {
	t.Parallel()
	for name, args := range map[string][]string{"plain": {"100", "10000", "250"}, "after failures": {"1500", "5000", "12", "100"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newTapApp(t, 1)
			a.awaitReply(a.nodes[0], "/stats/record-count", fmt.Sprintf(":%d}", a.net.Records()))
			p := testenv.Start(t, a.node.Command(t, "testdata/tap.mjs", append([]string{a.nodes[0].URL, simPassword, "index"}, args...)...))
			select {
			case <-p.Done():
			case <-time.After(25*time.Second + testenv.Patience):
			}
			require.NoError(t, p.Stop(syscall.SIGKILL), p.Log())
		})
	}
}

func TestTapClientsOnThreeNodesShareOneQueue(t *testing.T) {
	t.Parallel()
	a := newTapApp(t, 3)
	var clients []*tapClient
	for _, n := range a.nodes {
		clients = append(clients, a.connect(n))
	}
	everyClientWorks := func() {
		for _, c := range clients {
			c.awaitMore(30)
		}
	}
	a.converge()
	stop := a.play()
	everyClientWorks()
	require.Zero(t, a.repeats, "an event went to two clients")

	// Each node is lost in turn, so the queue's own is too.
	a.upset()
	for i, n := range a.nodes {
		require.NoError(t, n.Pause())
		clients[(i+1)%3].awaitMore(300)
		require.NoError(t, n.Resume())
		a.awaitBalance()
		everyClientWorks()
		a.restart(n, (*nodes.Node).Kill)
		everyClientWorks()
	}
	// What a client leaves without an ack goes to the others.
	require.Error(t, clients[0].Stop(syscall.SIGKILL))
	clients[1].awaitMore(100)
	stop()
	a.converge()
}

// Had these been old disks, they would have taken Tap's acks back together with the writes.
func TestTapIsToldThatTrustDiskMayHaveGivenWritesUp(t *testing.T) {
	t.Parallel()
	a := newTapApp(t, 3)
	n, left := a.nodes[0], a.nodes[:2]
	c := a.connect(n)
	a.converge()
	require.Error(t, c.Stop(syscall.SIGKILL))
	for _, n := range a.nodes {
		require.NoError(t, n.Kill())
	}
	for _, n := range left {
		require.NoError(t, n.Start())
	}
	for _, n := range left {
		a.await("the order to be taken", func() error {
			if code, reply := a.call(n, http.MethodPost, "/v1/cluster/trust-disk", ""); code != http.StatusOK {
				return errors.New(reply)
			}
			return nil
		})
	}
	a.awaitReply(n, "/v1/consumers", `"tap"`)
	out, err := a.admin(simPassword, "channel", a.journal)
	require.Error(t, err)
	require.Contains(t, out, "410")
}

func TestTapAdminRoutesAndFilter(t *testing.T) {
	t.Parallel()
	a := newTapApp(t, 1, "--chosen", "--tap-collections", "app.bsky.feed.post,app.bsky.graph.*")
	n, repo := a.nodes[0], a.net.Active()[0]
	must := func(command string, args ...string) string {
		out, err := a.admin(simPassword, command, args...)
		require.NoError(t, err, out)
		return out
	}
	refused := func(status, password, command string, args ...string) {
		out, err := a.admin(password, command, args...)
		require.Error(t, err)
		require.Contains(t, out, status)
	}
	refused("401", "wrong", "channel")
	refused("Unauthorized", "wrong", "addRepos", repo.DID())
	refused("Bad Request", simPassword, "addRepos", repo.DID(), "nonsense")
	refused("Not Found", simPassword, "getRepoInfo", repo.DID())
	require.Contains(t, must("resolveDid", repo.DID()), `"id":"`+repo.DID())
	require.Equal(t, "null", must("resolveDid", "did:plc:"+strings.Repeat("a", 24)))

	a.connect(n)
	must("addRepos", repo.DID(), repo.DID())
	rev, total := repo.Base()
	wanted := 1 // the identity event
	records, _ := repo.Records(rev)
	for r := range records {
		if r.Collection == "app.bsky.feed.post" || strings.HasPrefix(r.Collection, "app.bsky.graph.") {
			wanted++
		}
	}
	require.Less(t, wanted, total)
	awaitEvents := func(want int) {
		a.await("the events", func() error {
			if a.count() < want {
				return errors.New("too few")
			}
			return nil
		})
		a.awaitReply(n, "/v1/consumers", allAcked)
		require.Equal(t, want, a.count())
	}
	awaitEvents(wanted)
	require.JSONEq(t, fmt.Sprintf(`{"did":%q,"handle":"handle.invalid","state":"active","rev":%q,"records":%d,"error":"","retries":0}`, repo.DID(), rev, total),
		must("getRepoInfo", repo.DID()))
	for path, want := range map[string]string{
		"/health": `{"status":"ok"}`, "/stats/repo-count": `{"repo_count":1}`, "/stats/record-count": fmt.Sprintf(`{"record_count":%d}`, total),
		"/stats/outbox-buffer": `{"outbox_buffer":0}`, "/stats/resync-buffer": `{"resync_buffer":0}`, "/stats/cursors": "{",
	} {
		a.awaitReply(n, path, want)
	}
	code, _ := a.call(n, http.MethodGet, "/resolve/nonsense", "")
	require.Equal(t, http.StatusBadRequest, code)

	// Removing says nothing, and adding again starts afresh.
	code, reply := a.call(n, http.MethodPost, "/repos/remove", `{"dids":["`+repo.DID()+`"]}`)
	require.Equal(t, http.StatusOK, code)
	require.Empty(t, reply)
	refused("Not Found", simPassword, "getRepoInfo", repo.DID())
	a.awaitReply(n, "/stats/record-count", `:0}`)
	must("addRepos", repo.DID())
	awaitEvents(2 * wanted)
}
