package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// oddNet is one account with a host, a relay and a directory that answer as a
// test tells them to. It plays real servers that the simulator does not.
type oddNet struct {
	*world
	repo        *verifytest.Repo
	host, relay string

	mu                      sync.Mutex
	hostStatus, relayStatus string                      // "" while active
	multikey                string                      // in place of the repo's own
	quirks                  map[string]http.HandlerFunc // replace the host's methods
	frames                  [][]byte
	sent                    chan struct{} // closed at the next frame
	asked                   map[string]int
}

func newOddNet(t *testing.T) *oddNet {
	t.Parallel()
	n := &oddNet{repo: verifytest.NewRepo(verifytest.DID(1)), quirks: map[string]http.HandlerFunc{}, sent: make(chan struct{}), asked: map[string]int{}}
	n.repo.Commit(verifytest.Put("app.test.note/first", map[string]any{"n": 1}))
	n.send(func(seq atp.Seq) []byte { return verifytest.NewRepo(verifytest.DID(2)).IdentityFrame(seq, "") })
	serve := func(fn http.HandlerFunc) string {
		server := httptest.NewServer(fn)
		t.Cleanup(server.Close)
		return server.URL
	}
	n.host, n.relay = serve(n.serveHost), serve(n.serveRelay)
	n.world = &world{t: t, cfg: Config{
		Dir: t.TempDir(), Relays: []string{n.relay}, PLC: serve(n.serveDirectory), Shards: 1, CacheBytes: 8 << 20,
		AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		Logger:   slog.New(slog.DiscardHandler),
	}}
	t.Cleanup(func() { require.NoError(t, n.node.Close()) })
	return n
}

func (n *oddNet) with(fn func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	fn()
}

func (n *oddNet) send(frame func(atp.Seq) []byte) {
	n.with(func() {
		n.frames = append(n.frames, frame(atp.Seq(len(n.frames)+1)))
		close(n.sent)
		n.sent = make(chan struct{})
	})
}

// announce sends the account's status as the relay has it.
func (n *oddNet) announce(status string) {
	n.send(func(seq atp.Seq) []byte { return n.repo.AccountFrame(seq, status) })
}

func (n *oddNet) row(status string) string {
	return fmt.Sprintf(`{"did":%q,"rev":%q,"active":%t,"status":%q}`, n.repo.DID, n.repo.Head().Rev, status == "", status)
}

func method(r *http.Request) string { return r.URL.Path[strings.LastIndexByte(r.URL.Path, '.')+1:] }

func (n *oddNet) serveHost(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	name := method(r)
	n.asked[name]++
	switch quirk := n.quirks[name]; {
	case quirk != nil:
		quirk(w, r)
	case name == "listRepos":
		fmt.Fprintf(w, `{"repos":[%s]}`, n.row(n.hostStatus))
	case name == "getRepoStatus":
		fmt.Fprint(w, n.row(n.hostStatus))
	case n.hostStatus != "":
		http.Error(w, `{"error":"RepoDeactivated"}`, http.StatusBadRequest)
	case name == "getLatestCommit":
		fmt.Fprintf(w, `{"cid":%q,"rev":%q}`, n.repo.Head().CID, n.repo.Head().Rev)
	default:
		_, _ = w.Write(n.repo.Export())
	}
}

func (n *oddNet) serveRelay(w http.ResponseWriter, r *http.Request) {
	switch method(r) {
	case "listHosts":
		fmt.Fprintf(w, `{"hosts":[{"hostname":%q}]}`, n.host)
	case "getRepoStatus":
		n.with(func() { fmt.Fprint(w, n.row(n.relayStatus)) })
	default:
		conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer conn.Close()
		closed := make(chan struct{})
		go func() {
			defer close(closed)
			_, _, _ = conn.NextReader() // It answers pings until the mirror hangs up.
		}()
		next := 0
		for _, _ = fmt.Sscan(r.FormValue("cursor"), &next); ; {
			var frames [][]byte
			var sent chan struct{}
			n.with(func() { frames, sent, next = n.frames[next:], n.sent, len(n.frames) })
			for _, frame := range frames {
				_ = conn.WriteMessage(websocket.BinaryMessage, frame)
			}
			select {
			case <-sent:
			case <-closed:
				return
			}
		}
	}
}

func (n *oddNet) serveDirectory(w http.ResponseWriter, r *http.Request) {
	if did := n.repo.DID; r.URL.Path == "/"+did {
		n.mu.Lock()
		defer n.mu.Unlock()
		fmt.Fprintf(w, `{"id":%q,"verificationMethod":[{"id":"#atproto","type":"Multikey","controller":%[1]q,"publicKeyMultibase":%q}],
			"service":[{"id":"#atproto_pds","type":"AtprotoPersonalDataServer","serviceEndpoint":%q}]}`, did, cmp.Or(n.multikey, n.repo.Key().String()), n.host)
	} else if strings.HasSuffix(r.URL.Path, "/log/audit") {
		http.NotFound(w, r)
	}
}

func (n *oddNet) await(cond func(query.RepoInfo) bool) query.RepoInfo {
	return n.awaitRepo(n.repo.DID, cond)
}

func (n *oddNet) awaitHead() {
	n.await(func(info query.RepoInfo) bool { return info.Active && info.Loaded && info.Rev == n.repo.Head().Rev })
}

// sweep returns once the host has been listed from start to end.
func (n *oddNet) sweep() {
	var before int
	n.with(func() { before = n.asked["listRepos"] })
	n.eventually(func() (err error) {
		_ = n.node.hosts.Sweep(n.t.Context(), n.host)
		n.with(func() {
			if n.asked["listRepos"] < before+2 {
				err = fmt.Errorf("%d listings", n.asked["listRepos"]-before)
			}
		})
		return err
	})
}

// settledStatus is the status once a sweep, and a check after it, have had their say.
func (n *oddNet) settledStatus() (status string) {
	n.sweep()
	n.eventually(func() error {
		s, err := n.node.local(0).State(n.repo.DID)
		if status = s.Status; err == nil && (s.Check || !s.Known) {
			err = fmt.Errorf("not settled: %+v", s)
		}
		return err
	})
	return status
}

func answering(code int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(code)
		fmt.Fprint(w, body)
	}
}

func TestARelaysTakedownHoldsForARepoThatIsNotLoadedYet(t *testing.T) {
	n := newOddNet(t)
	n.relayStatus, n.quirks["listRepos"] = "takendown", answering(http.StatusOK, `{"repos":[]}`)
	n.announce("takendown")
	n.start()
	n.eventually(func() error {
		s, err := n.node.local(0).State(n.repo.DID)
		if err == nil && s.Active() {
			err = fmt.Errorf("the takedown is not noted: %+v", s)
		}
		return err
	})
	n.with(func() { clear(n.quirks) })
	for range 2 {
		require.Equal(t, "takendown", n.settledStatus())
	}
	n.with(func() {
		require.Zero(t, n.asked["getRepo"])
		n.relayStatus = ""
	})
	n.announce("")
	n.awaitHead()
}

func TestDeactivatingAndReturningDoesNotLiftARelaysTakedown(t *testing.T) {
	n := newOddNet(t)
	n.start()
	n.awaitHead()
	n.with(func() { n.relayStatus = "takendown" })
	n.announce("takendown")
	n.await(func(info query.RepoInfo) bool { return !info.Active })
	n.with(func() { n.hostStatus = "deactivated" })
	n.sweep()
	n.await(func(info query.RepoInfo) bool { return info.Status == "deactivated" })
	n.with(func() { n.hostStatus = "" })
	n.sweep()
	require.Equal(t, "takendown", n.await(func(info query.RepoInfo) bool { return info.Status != "deactivated" }).Status)
}

func TestAnAccountReturnsOnAHostWithoutGetRepoStatus(t *testing.T) {
	n := newOddNet(t)
	n.quirks["getRepoStatus"] = answering(http.StatusNotImplemented, `{"error":"MethodNotImplemented"}`)
	n.start()
	n.awaitHead()
	n.with(func() { n.hostStatus = "deactivated" })
	n.announce("deactivated")
	require.Equal(t, "deactivated", n.settledStatus())
	n.with(func() { n.hostStatus = "" })
	n.announce("")
	n.awaitHead()
}

func TestALostCommitIsFoundOnAHostThatListsNothingAndStatesNoRevision(t *testing.T) {
	n := newOddNet(t)
	n.quirks["listRepos"] = answering(http.StatusNotFound, "<html>")
	n.quirks["getRepoStatus"] = answering(http.StatusOK, fmt.Sprintf(`{"did":%q,"active":true}`, n.repo.DID))
	n.announce("")
	n.start()
	n.awaitHead()
	n.repo.Commit(verifytest.Put("app.test.note/lost", map[string]any{"n": 2}))
	n.sweep()
	n.awaitHead()
}

func TestAHostThatRefusesSinceIsAskedForTheWholeRepo(t *testing.T) {
	for name, refuse := range map[string]http.HandlerFunc{
		"400": answering(http.StatusBadRequest, `{"error":"InvalidRequest"}`), "500": answering(http.StatusInternalServerError, ""),
		"no root": answering(http.StatusOK, "\x11\xa2\x65roots\x80\x67version\x01"),
	} {
		t.Run(name, func(t *testing.T) {
			n := newOddNet(t)
			var writes []verifytest.Write
			for i := range 500 {
				writes = append(writes, verifytest.Put(fmt.Sprint("app.test.note/", i), map[string]any{"n": i}))
			}
			n.repo.Commit(writes...)
			n.quirks["getRepo"] = func(w http.ResponseWriter, r *http.Request) {
				if r.FormValue("since") != "" {
					refuse(w, r)
				} else {
					_, _ = w.Write(n.repo.Export())
				}
			}
			n.start()
			n.awaitHead()
			n.repo.Commit(verifytest.Delete("app.test.note/first"))
			n.send(n.repo.SyncFrame)
			n.awaitHead()
		})
	}
}

func TestRecordsThatAreNotRecordsAreServedAsSigned(t *testing.T) {
	n := newOddNet(t)
	odd := func(prefix string) (writes []verifytest.Write) {
		for i, record := range []atp.Record{{}, {0xff}, bytes.Repeat([]byte{0x81}, car.MaxBlockBytes)} {
			writes = append(writes, verifytest.Write{Path: fmt.Sprint("app.test.note/", prefix, i), Record: record})
		}
		return writes
	}
	n.repo.Commit(odd("fetched")...)
	n.start()
	n.awaitHead()
	n.send(n.repo.Commit(odd("live")...).Frame)
	n.awaitHead()

	entries, err := n.node.ListRecords(t.Context(), n.repo.DID, "app.test.note", "", 100, false)
	require.NoError(t, err)
	require.Len(t, entries, 7)
	export, err := n.node.Export(t.Context(), n.repo.DID)
	require.NoError(t, err)
	defer export.Close()
	data, err := io.ReadAll(export)
	require.NoError(t, err)
	x := verify.NewExport(verify.Spool{})
	defer x.Close()
	_, err = x.Add(bytes.NewReader(data))
	require.NoError(t, err)
	require.NoError(t, x.Walk(n.repo.Head().Data, func(atp.Entry) error { return nil }))
}
