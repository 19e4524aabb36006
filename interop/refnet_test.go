//go:build interop

package interop

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// mirrored is a mirror of the reference network, reading each PDS as a relay.
type mirrored struct {
	t       *testing.T
	ref     *testenv.Refnet
	cluster *nodes.Cluster
	client  *check.Client
	feeds   []*ledger
	purges  bool // within a test's time, since the directory's export goes on
}

func newMirrored(t *testing.T, nodeCount int, launcherFlags ...string) *mirrored {
	return mirrorOfHosts(t, testenv.StartRefnet(t, launcherFlags...), nodeCount)
}

func mirrorOfHosts(t *testing.T, ref *testenv.Refnet, nodeCount int, args ...string) *mirrored {
	args = append(args, "--relay", ref.PDS[1], "--relay-is-host", ref.PDS[0], "--relay-is-host", ref.PDS[1], "--plc", ref.PLC, "--shards", "4")
	return mirrorOf(t, ref, nodeCount, ref.PDS[0], args...)
}

func mirrorOf(t *testing.T, ref *testenv.Refnet, nodeCount int, relay string, args ...string) *mirrored {
	m := &mirrored{t: t, ref: ref}
	args = append(args, "--allow-net", "127.0.0.0/8", "--allow-net", "::1/128")
	var err error
	m.cluster, err = nodes.New(nodes.Config{
		Bin: atmirror, Dir: t.TempDir(), Relay: relay, Args: args,
		OnCrash: func(_ *nodes.Node, err error) { t.Error(err) },
	}, nodeCount)
	require.NoError(t, err)
	m.client = check.NewClient(m.cluster.URLs, "")
	t.Cleanup(func() {
		m.client.Close()
		m.cluster.Close()
		for _, n := range m.cluster.Nodes() {
			if log, _ := os.ReadFile(n.Log); t.Failed() {
				t.Logf("%s printed:\n%s", n, log[max(0, len(log)-8<<10):])
			}
		}
	})
	return m
}

func (m *mirrored) eachNode(fn func(*nodes.Node) error) {
	m.t.Helper()
	for _, n := range m.cluster.Nodes() {
		require.NoError(m.t, fn(n))
	}
}

func (m *mirrored) start() { m.eachNode(func(n *nodes.Node) error { return n.Start() }) }

// follow adds a consumer, which every later converge checks too.
func (m *mirrored) follow(name string) *ledger {
	l := &ledger{t: m.t, repos: map[string]*fedRepo{}, kinds: map[string]int{}}
	m.feeds = append(m.feeds, l)
	consumer := &check.Consumer{Name: name, Detail: check.Full, Client: m.client, Deliver: l.deliver, Fail: func(err error) { m.t.Error(err) }}
	var wg sync.WaitGroup
	wg.Go(func() { consumer.Run(m.t.Context(), 0) })
	m.t.Cleanup(wg.Wait)
	return l
}

// act runs the launcher's actions, separated by spaces, on one account.
func (m *mirrored) act(account int, actions string) {
	m.t.Helper()
	for action := range strings.FieldsSeq(actions) {
		name, query, _ := strings.Cut(action, "?")
		m.ref.Do(fmt.Sprintf("%s?account=%d&%s", name, account, query))
	}
}

// converge waits until every running node and every feed agrees with the hosts.
func (m *mirrored) converge(after string) {
	m.t.Helper()
	began := time.Now()
	ctx, cancel := context.WithTimeout(m.t.Context(), testenv.Patience)
	defer cancel()
	accounts := m.ref.Accounts()
	exports := make([]contents, len(accounts))
	for i, a := range accounts {
		if a.Status == "active" {
			var err error
			exports[i], err = xrpc{m.client, a.PDS}.export(ctx, a.DID)
			require.NoError(m.t, err)
			require.Len(m.t, exports[i].records, a.Records)
		}
	}
	for err := m.compare(ctx, accounts, exports); err != nil; err = m.compare(ctx, accounts, exports) {
		if time.Since(began) > testenv.Patience-5*time.Second || m.t.Failed() {
			m.t.Fatalf("after %s: %v", after, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	m.t.Logf("%s: agrees after %s", after, time.Since(began).Round(time.Millisecond))
}

func (m *mirrored) compare(ctx context.Context, accounts []testenv.Account, exports []contents) error {
	for i, a := range accounts {
		for _, feed := range m.feeds {
			if err := m.orAwaitsPurge(a, func(a testenv.Account) error { return feed.agrees(a, exports[i]) }); err != nil {
				return fmt.Errorf("account %d %+v: %w%s", i, a, err, m.explain(ctx, a.DID))
			}
		}
	}
	for _, n := range m.cluster.Nodes() {
		if !n.Running() {
			continue
		}
		node := xrpc{m.client, n.URL}
		listed, err := node.listRepos(ctx)
		if err != nil {
			return fmt.Errorf("%s: listRepos: %w", n, err)
		}
		for i, a := range accounts {
			if a.Status == "active" {
				err = node.servesActive(ctx, a.DID, exports[i], listed[a.DID])
			} else {
				err = m.orAwaitsPurge(a, func(a testenv.Account) error { return node.hidesInactive(ctx, a, xrpc{m.client, a.PDS}, listed[a.DID]) })
			}
			if err != nil {
				return fmt.Errorf("%s: account %d %+v: %w%s", n, i, a, err, m.explain(ctx, a.DID))
			}
		}
	}
	return nil
}

// orAwaitsPurge lets a deleted account pass as deactivated. The reference directory's export
// has no numbers, so the mirror takes five minutes to rule out that the account has only moved.
func (m *mirrored) orAwaitsPurge(a testenv.Account, agrees func(testenv.Account) error) error {
	err := agrees(a)
	if err == nil || m.purges || a.Status != "deleted" {
		return err
	}
	a.Status = "deactivated"
	return agrees(a)
}

// awaitPurges gives the nodes an export that goes on, so that every deleted account must now be purged.
func (m *mirrored) awaitPurges() {
	m.t.Helper()
	export := "ATMIRROR_PLC_EXPORT=" + busyExport(m.t)
	m.eachNode((*nodes.Node).Kill)
	m.eachNode(func(n *nodes.Node) error { return n.Start(export) })
	m.purges = true
	m.converge("a busy export")
}

// explain returns the mirror's own account of a repo.
func (m *mirrored) explain(ctx context.Context, did string) string {
	var state map[string]any
	urls := m.cluster.URLs()
	err := m.client.Call(ctx, urls[len(urls)-1]+"/v1/repos/"+did, nil, &state)
	return fmt.Sprintf("\nthe mirror says: %v (%v)", state, err)
}

// addAccount checks a new account. If a listing shows it before the stream does, the mirror
// rightly fetches it, so its commits are proven here as the mirror would have proven them.
func (m *mirrored) addAccount(feed *ledger) {
	t := m.t
	stream, resp, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(m.ref.PDS[1], "http")+"/xrpc/com.atproto.sync.subscribeRepos?cursor=0", nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	defer stream.Close()
	commits, snapshots := feed.count(check.KindCommit), feed.count(check.KindSnapshot)
	m.act(0, "account?pds=1&n=5")
	m.converge("a new account")
	// Both commits, a first load and the second commit, or a first load of everything.
	require.Contains(t, [][]int{{0, 2}, {1, 1}, {1, 0}}, []int{feed.count(check.KindSnapshot) - snapshots, feed.count(check.KindCommit) - commits})

	accounts := m.ref.Accounts()
	held := verify.Commit{Data: verify.EmptyRoot}
	require.NoError(t, stream.SetReadDeadline(time.Now().Add(testenv.Patience)))
	for proven := 0; proven < 2; {
		_, frame, err := stream.ReadMessage()
		require.NoError(t, err)
		ev, err := verify.ParseEvent(frame)
		require.NoError(t, err)
		if ev.Kind != verify.KindCommit || ev.DID != accounts[len(accounts)-1].DID {
			continue
		}
		_, prev, err := ev.Prove()
		require.NoError(t, err)
		require.Equal(t, []any{held.Rev, held.Data}, []any{ev.Since, prev})
		held, err = ev.Commit()
		require.NoError(t, err)
		proven++
	}
}

// One node follows every action in turn. The directory exports in its old format.
func TestRefnetEveryAction(t *testing.T) {
	t.Parallel()
	m := newMirrored(t, 1, "--accounts=8", "--records=20", "--rate-limits", "--plc-db="+testenv.StartPostgres(t).URL)
	m.start()
	feed := m.follow("early")
	m.converge("backfill")

	// While the chain holds, each commit must come as itself and nothing may be fetched.
	for _, step := range []struct {
		account int
		action  string
		commits int
	}{
		{0, "create?n=3", 3}, {0, "update?n=3", 3}, {0, "delete?n=3", 3}, {0, "twins", 3}, {0, "empty", 1},
		{1, "batch", 1}, {1, "fill?n=500", 3}, {0, "churn?n=40", 40},
		{2, "handle", 0}, {2, "create", 1}, {2, "rotate", 1}, {2, "create", 1},
		{3, "deactivate", 0}, {3, "activate", 0}, {3, "create", 1},
		{3, "takedown", 0}, {3, "restore", 0}, {3, "create", 1},
	} {
		commits, snapshots := feed.count(check.KindCommit), feed.count(check.KindSnapshot)
		m.act(step.account, step.action)
		m.converge(step.action)
		require.Equal(t, snapshots, feed.count(check.KindSnapshot), "snapshots after %s", step.action)
		require.Equal(t, commits+step.commits, feed.count(check.KindCommit), "commits after %s", step.action)
	}
	m.addAccount(feed)
	// These may need a fetch, or never end active.
	for account, actions := range []string{"samekey create", "delete?n=20", "rotate migrate create", "", "migrate create", "deactivate", "takedown", "remove"} {
		for action := range strings.FieldsSeq(actions) {
			m.act(account, action)
			m.converge(action)
		}
	}
	m.awaitPurges()
	m.follow("late")
	m.converge("adding a consumer")
	m.eachNode((*nodes.Node).Stop)
}

// front passes requests on to a server, and its replies through edit, if there is one.
func front(t *testing.T, server string, edit func(body []byte) []byte) *httputil.ReverseProxy {
	target, err := url.Parse(server)
	require.NoError(t, err)
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(target)
			r.Out.Header.Del("Accept-Encoding")
		},
		ModifyResponse: func(resp *http.Response) error {
			if edit == nil {
				return nil
			}
			defer resp.Body.Close()
			body, err := io.ReadAll(resp.Body)
			resp.Body, resp.ContentLength = io.NopCloser(bytes.NewReader(edit(body))), -1
			resp.Header.Del("Content-Length")
			return err
		},
	}
}

// The PDS stands behind a proxy that lists nothing and serves no export, so only its stream can bring an account.
func TestRefnetANewAccountNeedsNoFetch(t *testing.T) {
	t.Parallel()
	ref := testenv.StartRefnet(t, "--accounts=1", "--records=5")
	pds := ref.PDS[0]
	toPDS := front(t, pds, nil)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch strings.TrimPrefix(r.URL.Path, "/xrpc/com.atproto.sync.") {
		case "listRepos":
			_, _ = io.WriteString(w, `{"repos":[]}`)
		case "getRepo":
			t.Log("an export was asked for")
			w.WriteHeader(http.StatusInternalServerError)
		case "subscribeRepos":
			r.URL.RawQuery = "cursor=" + cmp.Or(r.URL.Query().Get("cursor"), "0")
			fallthrough
		default:
			toPDS.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(host.Close)
	directory := httptest.NewServer(front(t, ref.PLC, func(body []byte) []byte { return bytes.ReplaceAll(body, []byte(pds), []byte(host.URL)) }))
	t.Cleanup(directory.Close)

	m := mirrorOf(t, ref, 1, host.URL, "--plc", directory.URL, "--shards", "1")
	m.start()
	feed := m.follow("app")
	m.converge("the first account") // So the consumer is following the one shard.
	snapshots, commits := feed.count(check.KindSnapshot), feed.count(check.KindCommit)
	m.act(0, "account?pds=0&n=5")
	m.converge("a new account")
	require.Equal(t, []int{snapshots, commits + 2}, []int{feed.count(check.KindSnapshot), feed.count(check.KindCommit)})
}

// Three nodes follow the whole scenario at full speed while one of them is
// dead. The directory's export is empty.
func TestRefnetScenarioOnACluster(t *testing.T) {
	t.Parallel()
	m := newMirrored(t, 3, "--accounts=8", "--records=20")
	m.start()
	m.follow("app")
	m.converge("backfill")
	first := m.cluster.Nodes()[0]
	require.Eventually(t, func() bool {
		var status struct{ Balanced bool }
		return m.client.Call(t.Context(), first.URL+"/v1/status", nil, &status) == nil && status.Balanced
	}, testenv.Patience, 100*time.Millisecond)

	require.NoError(t, first.Kill())
	m.ref.Do("scenario")
	m.converge("the scenario")
	require.NoError(t, first.Start())
	m.ref.Do("churn?n=30")
	m.converge("the node's return")
	m.awaitPurges()
}

// The whole scenario happens while the mirror is dead.
func TestRefnetScenarioDuringAnOutage(t *testing.T) {
	t.Parallel()
	for name, replay := range map[string]string{"replayed": "--replay-ms=86400000", "cursor expired": "--replay-ms=1"} {
		t.Run(name, func(t *testing.T) {
			m := newMirrored(t, 1, "--accounts=8", "--records=20", replay)
			m.start()
			m.follow("app")
			m.ref.Do("churn?n=8")
			m.converge("backfill")
			m.eachNode((*nodes.Node).Kill)
			m.ref.Do("scenario")
			m.start()
			m.converge("the outage")
			m.awaitPurges()
		})
	}
}

// The reference PDS tears an export that is written to while it is sent.
func TestRefnetBackfillUnderWrites(t *testing.T) {
	t.Parallel()
	m := newMirrored(t, 1, "--accounts=1", "--records=4000")
	m.start()
	feed := m.follow("app")
	for deadline := time.Now().Add(testenv.Patience); feed.count(check.KindCommit) < 20; {
		require.True(t, time.Now().Before(deadline), "the repo was not loaded while the writes went on")
		m.act(0, "update?n=50")
	}
	m.converge("the writes")
}

// busyExport serves an export in which a stranger makes an operation every second.
func busyExport(t *testing.T) string {
	began := time.Now()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.Atoi(r.FormValue("after"))
		for i := time.Duration(after); i*time.Second < time.Since(began); i++ {
			fmt.Fprintf(w, `{"seq":%d,"did":"did:plc:strangerstrangerstranger","createdAt":%q,"operation":{"type":"plc_tombstone"}}`+"\n",
				i+1, began.Add(i*time.Second).UTC().Format(time.RFC3339Nano))
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// A mirror that restarts before it has seen any event reads the whole window,
// with the #identity events that told of the accounts' creation.
func TestRefnetDeletionAfterAReplayedCreation(t *testing.T) {
	t.Parallel()
	ref := testenv.StartRefnet(t, "--accounts=2", "--records=5")
	m := mirrorOfHosts(t, ref, 1, "--plc-export", busyExport(t))
	m.purges = true
	m.start()
	m.follow("app")
	m.converge("backfill")
	m.eachNode((*nodes.Node).Kill)
	m.start()
	m.act(1, "create")
	m.converge("the restart")
	m.act(1, "remove")
	m.converge("the deletion")
}
