package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/mst"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// owner is the relay, the directory and the host of one repo, whose every byte
// the test chooses.
type owner struct {
	*verifytest.Repo
	url string

	mu      sync.Mutex
	changed *sync.Cond
	frames  [][]byte
	export  []byte
	exports int
}

// newOwner returns a world whose node has loaded the owner's repo.
func newOwner(t *testing.T, paths ...string) (*owner, *world) {
	t.Parallel()
	o, cfg := serveOwner(t, paths...)
	w := &world{t: t, cfg: cfg}
	w.start(quiet)
	t.Cleanup(func() { require.NoError(t, w.node.Close()) })
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return info.Loaded })
	return o, w
}

// serveOwner also returns the settings of a node that mirrors the repo.
func serveOwner(t testing.TB, paths ...string) (*owner, Config) {
	o := &owner{Repo: verifytest.NewRepo(verifytest.DID(1))}
	o.changed = sync.NewCond(&o.mu)
	server := httptest.NewServer(o)
	t.Cleanup(server.Close)
	o.url = server.URL
	var writes []verifytest.Write
	for _, path := range paths {
		writes = append(writes, verifytest.Put(path, map[string]any{"text": path}))
	}
	o.Commit(writes...)
	o.export = o.Export()
	return o, Config{
		Dir: t.TempDir(), Relays: []string{o.url}, PLC: o.url, Shards: 2, CacheBytes: 8 << 20, Chosen: true, DIDs: []string{o.DID},
		AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Apps: []app.Config{{Name: "ledger", App: app.Func(ledger)}},
	}
}

func (o *owner) ServeHTTP(rw http.ResponseWriter, r *http.Request) {
	switch name := strings.TrimPrefix(path.Base(r.URL.Path), "com.atproto.sync."); name {
	case o.DID:
		fmt.Fprintf(rw, `{"id":%[1]q,"verificationMethod":[{"id":"#atproto","type":"Multikey","controller":%[1]q,"publicKeyMultibase":%[2]q}],
			"service":[{"id":"#atproto_pds","type":"AtprotoPersonalDataServer","serviceEndpoint":%[3]q}]}`, o.DID, o.Key().String(), o.url)
	case "getRepoStatus":
		fmt.Fprintf(rw, `{"did":%q,"active":true}`, o.DID)
	case "getRepo":
		o.mu.Lock()
		defer o.mu.Unlock()
		o.exports++
		_, _ = rw.Write(o.export)
	case "subscribeRepos":
		o.stream(rw, r)
	default:
		http.NotFound(rw, r)
	}
}

func (o *owner) stream(rw http.ResponseWriter, r *http.Request) {
	conn, err := new(websocket.Upgrader).Upgrade(rw, r, nil)
	if err != nil {
		return
	}
	defer conn.Close()
	ctx, closed := context.WithCancel(context.Background())
	go func() {
		_, _, _ = conn.ReadMessage()
		o.mu.Lock()
		defer o.mu.Unlock()
		closed()
		o.changed.Broadcast()
	}()
	o.mu.Lock()
	defer o.mu.Unlock()
	for sent := 0; ctx.Err() == nil; {
		if sent == len(o.frames) {
			o.changed.Wait()
		} else if sent++; conn.WriteMessage(websocket.BinaryMessage, o.frames[sent-1]) != nil {
			return
		}
	}
}

// publish announces a commit, and serves an export from then on.
func (o *owner) publish(c *verifytest.Commit, export []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.frames, o.export = append(o.frames, c.Frame(atp.Seq(len(o.frames)+2))), export
	o.changed.Broadcast()
}

func (o *owner) write(writes ...verifytest.Write) { o.publish(o.Commit(writes...), o.Export()) }

func (o *owner) fetched() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.exports
}

func (w *world) sums(keys ...string) []int64 {
	var names [][]byte
	for _, key := range keys {
		names = append(names, []byte(key))
	}
	sums, err := w.node.Reader("ledger").Sum(w.t.Context(), names)
	require.NoError(w.t, err)
	return sums
}

const notes = "app.test.note"

// The owner hangs the whole held tree under a new root that creates one of its
// paths again. Undoing that gives the held root.
func TestAnIllegalTreeIsNeverAppliedAndCausesNoLoop(t *testing.T) {
	var paths []string
	for i := range 50 {
		paths = append(paths, fmt.Sprintf("%s/%d", notes, i))
	}
	o, w := newOwner(t, paths...)
	nodes := w.trio(scrubbing)
	held := o.Head()
	twice := paths[slices.IndexFunc(paths, func(path string) bool { return mst.Layer([]byte(path)) > 0 })]
	record := atp.SumCID(atp.CodecCBOR, falsehood)
	top := verifytest.Encode(map[string]any{"l": verifytest.Link(held.Data), "e": []any{
		map[string]any{"k": []byte(twice), "p": 0, "t": nil, "v": verifytest.Link(record)},
	}})
	c := o.Sign(atp.SumCID(atp.CodecCBOR, top))
	blocks := map[atp.CID][]byte{c.CID: c.Block, c.Data: top, record: falsehood}
	export := o.Export()
	for cid, block := range blocks {
		export = car.AppendBlock(export, cid, block)
	}
	export = append(car.AppendHeader(nil, c.CID), export[len(car.AppendHeader(nil, c.CID)):]...)
	o.publish(&verifytest.Commit{Commit: c, Since: held.Rev, PrevData: held.Data, Blocks: blocks, Ops: []atp.Op{{Action: atp.Create, Path: twice, CID: record}}}, export)

	info := w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return strings.Contains(info.Why, "malformed") })
	require.Equal(t, held.Rev, info.Rev)
	require.Equal(t, []int64{50}, w.sums(notes))
	for _, node := range nodes {
		node.awaitPass()
		node.awaitPass()
	}
	require.Zero(t, rebuilds(nodes))
	info = w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return !info.NextAt.IsZero() })
	require.LessOrEqual(t, o.fetched(), 2+info.Retries, "each fetch lengthens the wait")

	// Once the tree is legal again, the operator can bring the repo back.
	o.write(verifytest.Put(notes+"/new", map[string]any{}))
	require.NoError(t, w.node.Resync(t.Context(), o.DID))
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool {
		return info.Rev == o.Head().Rev && info.State == query.StateSynchronized
	})
	have, err := w.exported(o.DID)
	require.NoError(t, err)
	require.Len(t, have, 51)
	require.Zero(t, rebuilds(nodes))
}

// A delete stumbles on a wrong row. The host no longer has that record, and the
// apps need it, so the repo waits for the operator.
func TestALostRecordStopsItsRepoUntilAResync(t *testing.T) {
	o, w := newOwner(t, notes+"/a", notes+"/b", notes+"/c")
	held := o.Head().Rev
	w.falsify(o.DID, notes+"/a", falsehood)
	o.write(verifytest.Delete(notes + "/a"))
	o.write(verifytest.Delete(notes + "/b"))
	info := w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return strings.Contains(info.Why, "that we cannot read: "+notes+"/a") })
	require.Equal(t, held, info.Rev)
	require.Greater(t, time.Until(info.NextAt), time.Hour)
	require.Equal(t, []int64{3, 0}, w.sums(notes, "broken"))

	require.NoError(t, w.node.Resync(t.Context(), o.DID))
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return info.Rev == o.Head().Rev && info.Records == 1 })
	w.awaitMended(o.DID, 1)
	require.Equal(t, []int64{1, 0}, w.sums(notes, "broken"))
}

// The export lacks records that the held revision has, and has others in their
// place. Each is taken from our own copy, although that is damaged elsewhere.
func TestARepairUndoesEveryKindOfOp(t *testing.T) {
	o, w := newOwner(t, notes+"/a", notes+"/b", notes+"/c", notes+"/d", notes+"/z")
	text := func(path, text string) verifytest.Write {
		return verifytest.Put(notes+path, map[string]any{"text": text})
	}
	w.falsify(o.DID, notes+"/c", falsehood)
	first := o.Commit(text("/c", "the commit that stumbles"), verifytest.Delete(notes+"/a"), text("/e", "new"), text("/d", "changed"))
	second := o.Commit(text("/c", notes+"/c"), text("/b", "changed"), verifytest.Delete(notes+"/z"), text("/a", "again"), text("/d", notes+"/d"))
	o.publish(first, o.Export())
	o.publish(second, o.Export())
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return info.Rev == second.Rev })
	require.Equal(t, []int64{5, 0}, w.sums(notes, "broken"))
	require.EqualValues(t, 2, w.node.Stats().Commits)
	have, err := w.exported(o.DID)
	require.NoError(t, err)
	require.Len(t, have, 5)
}

// Each commit rewrites rows that a fold has just read, and needs the last one's.
func TestAFoldKeepsTheRowsThatAreRewrittenUnderIt(t *testing.T) {
	o, w := newOwner(t)
	began := time.Now()
	for n := 0; n < 100 || w.node.Stats().Scrub.Folds < 5 && n < 2000; n++ {
		var writes []verifytest.Write
		for i := range 40 {
			writes = append(writes, verifytest.Put(fmt.Sprintf("%s/%d", notes, n%4*40+i), map[string]any{"n": n}))
		}
		o.write(writes...)
		time.Sleep(5 * time.Millisecond)
		// A writer that outruns the node pauses the folds that it waits for.
		for w.node.Stats().Parks == 0 && int64(n)-w.node.Stats().Commits > 8 && time.Since(began) < 2*time.Minute {
			time.Sleep(time.Millisecond)
		}
	}
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return info.Rev == o.Head().Rev || w.node.Stats().Parks > 0 })
	require.Zero(t, w.node.Stats().Parks)
	require.Positive(t, w.node.Stats().Scrub.Folds)
	require.Equal(t, o.Entries(), undated(w.entries(o.DID)))
}

// unreadable restarts the node with files of packs that give errors until mend is called. change comes in between.
func unreadable(t *testing.T, change func(o *owner, paths []string)) (o *owner, w *world, mend func()) {
	var failing atomic.Bool
	var paths []string
	for range 2000 {
		paths = append(paths, notes+"/"+rand.Text())
	}
	o, w = newOwner(t, paths...)
	require.NoError(t, errors.Join(w.node.db.Flush(), w.node.Close()))
	failing.Store(true)
	change(o, paths)
	w.start(func(c *Config) {
		c.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ofPacks) {
				return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
	})
	return o, w, func() { failing.Store(false) }
}

func TestARepoMendsOnceItsDiskCanBeReadAgain(t *testing.T) {
	o, w, mend := unreadable(t, func(o *owner, paths []string) { o.write(verifytest.Delete(paths[0])) })
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return strings.Contains(info.Why, "that we cannot read") })
	mend()
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return info.Rev == o.Head().Rev })
	require.Equal(t, []int64{1999, 0}, w.sums(notes, "broken"))
}

// No export leads back across the gap, so only the copy itself can end the damage.
func TestARepoWithAGapMendsOnceItsDiskCanBeReadAgain(t *testing.T) {
	o, w, mend := unreadable(t, func(o *owner, paths []string) {
		o.Commit(verifytest.Delete(paths[0]))
		o.write(verifytest.Delete(paths[1]))
	})
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return strings.Contains(info.Why, "are missing") })
	unread := w.storedState(o.DID).Copy
	mend()
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return info.Rev == o.Head().Rev })
	require.Equal(t, []int64{1998, 0}, w.sums(notes, "broken"))
	require.NotEqual(t, unread, w.storedState(o.DID).Copy, "a backup of changes would take that copy for saved")
}
