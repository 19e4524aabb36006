package upgrades_test

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/larkfeed"
)

// contents is what a stored mirror must serve.
type contents struct {
	Version  int               `json:",omitempty"` // the cluster's, from 7 on
	Larkfeed int               // its version
	AllApps  bool              `json:",omitempty"`
	Chosen   bool              `json:",omitempty"`
	Labelers []string          `json:",omitempty"`
	Replies  map[string]string // a digest of the reply to each GET
	Pages    map[string]string `json:",omitempty"` // likewise for GETs with a cursor that the release gave, less the next cursor
	Rows     string            `json:",omitempty"` // a digest of the rows of a Larkfeed that this program no longer has
	Rebuilt  string            `json:",omitempty"` // is in the paths that may fail at first, since their app is built again
	Feed     []string          // the changes that its consumer has not acknowledged, sorted
}

// withLarkfeed has the version of Larkfeed that the data of format 1 has.
func withLarkfeed(dir string) atmirror.Config { return contents{Larkfeed: 1}.config(dir) }

// config has a stand-in for a Larkfeed that is gone, so that its rows are read as those of anybody's app would be.
func (c contents) config(dir string) atmirror.Config {
	cfg := atmirror.Config{Dir: dir, Apps: []atmirror.AppConfig{larkfeed.Config}, Routes: larkfeed.Routes}
	if c.Larkfeed < larkfeed.Config.Previous.Version {
		idle := atmirror.AppFunc(func(context.Context, *atmirror.Change, *atmirror.Batch) error { return nil })
		cfg.Apps = []atmirror.AppConfig{{Name: "larkfeed", Version: c.Larkfeed, App: idle, ActiveOnly: c.Larkfeed > 1}}
	} else if c.AllApps {
		cfg = withAllApps(dir)
	}
	cfg.Chosen, cfg.Labelers = c.Chosen, c.Labelers
	return cfg
}

func TestOpensReleasedData(t *testing.T) {
	if *writeFormat != "" {
		writeFixture(t, filepath.Join("testdata", "formats", *writeFormat))
	}
	fixtures, err := filepath.Glob("testdata/formats/*")
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			t.Parallel()
			servesContents(t.Context(), t, copyNode(t, fixture), fixture)
		})
	}
}

// The first release made the backup of a copy of testdata/formats/1.
func TestRestoresAReleasedBackup(t *testing.T) {
	t.Parallel()
	file, err := os.Open("testdata/backup-1/mirror.backup")
	require.NoError(t, err)
	defer file.Close()
	dir := t.TempDir()
	require.NoError(t, atmirror.Restore(t.Context(), atmirror.Config{Dir: dir, NoExclusions: true, Logger: slog.New(slog.DiscardHandler)}, file))
	engine, want := startOffline(t.Context(), t, withLarkfeed(dir)), contentsOf(t, "testdata/formats/1")
	want.requireReplies(t, engine)
	awaitUpgrade(t, engine)
	want.requireReplies(t, engine)
	requireResumed(t, engine, want.Feed)
}

// Each release made its chain of the node in testdata/formats: first before the traffic, and last at the end.
func TestRestoresAReleasedChainOfBackups(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"2", "3", "4", "5", "5-chosen", "6", "6-chosen", "7", "7-chosen"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			chain, err := backup.OpenChain("testdata/backup-" + format + "/changes.backup")
			require.NoError(t, err)
			defer chain.Close()
			var whole bytes.Buffer
			require.NoError(t, errors.Join(chain.VerifyBases(), chain.WriteWhole(&whole)))
			dir, want := t.TempDir(), contentsOf(t, "testdata/formats/"+format)
			require.NoError(t, atmirror.Restore(t.Context(), atmirror.Config{Dir: dir, NoExclusions: true, Logger: slog.New(slog.DiscardHandler)}, &whole))
			engine := startOffline(t.Context(), t, want.config(dir))
			want.requireVersion(t, engine)
			want.requireReplies(t, engine)
			requireResumed(t, engine, want.Feed)
		})
	}
}

// From the fourth on, each release wrote the same chain to a bucket, whose objects are in the zip file.
func TestRestoresAReleasedBucket(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"4", "5", "5-chosen", "6", "6-chosen", "7", "7-chosen"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			objects, err := zip.OpenReader("testdata/backup-" + format + "/bucket.zip")
			require.NoError(t, err)
			defer objects.Close()
			store := new(membucket.Bucket)
			for _, object := range objects.File {
				data, err := fs.ReadFile(objects, object.Name)
				require.NoError(t, errors.Join(err, store.Put(t.Context(), object.Name, bytes.NewReader(data))))
			}
			dir, want := t.TempDir(), contentsOf(t, "testdata/formats/"+format)
			require.NoError(t, engine.Restore(t.Context(), engine.Config{
				Dir: dir, FS: vfs.Default, CacheBytes: 1 << 20, RestoreFrom: "s3://backups/mirror", Backups: backup.Schedule{Open: store.Open}, Logger: slog.New(slog.DiscardHandler),
			}))
			restored := startOffline(t.Context(), t, want.config(dir))
			want.requireReplies(t, restored)
			requireResumed(t, restored, want.Feed)
		})
	}
}

// requireResumed expects the backlog, and besides only whole repos and statuses, since each repo has its turn again.
func requireResumed(t *testing.T, engine *atmirror.Engine, want []string) {
	resp, err := http.Post("http://"+engine.Addr()+"/v1/consumers/kept/resume?nothing_lost=true", "", nil)
	require.NoError(t, err)
	resp.Body.Close()
	require.Less(t, resp.StatusCode, 300)
	got := backlog(t, engine, len(want)+1)
	for _, change := range want {
		i := slices.Index(got, change)
		require.GreaterOrEqual(t, i, 0, "%s is not in %q", change, got)
		got = slices.Delete(got, i, i+1)
	}
	for _, change := range got {
		require.Regexp(t, ` snapshot \.\.| (status|purge) \S+ 0$`, change)
	}
}

func copyNode(t *testing.T, fixture string) (dir string) {
	dir = t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join(fixture, "node"))))
	return dir
}

// offline is a network on which a node can be called, and can reach nobody.
type offline struct{ machine.Network }

func (offline) Dial(context.Context, *net.Dialer, string) (net.Conn, error) {
	return nil, syscall.ENETUNREACH
}

// original lets a copied fixture pass for the directory that its release wrote, by hiding when its folders were made.
type original struct{ vfs.FS }

func (o original) OpenDir(name string) (vfs.File, error) {
	dir, err := o.FS.OpenDir(name)
	return undated{dir}, err
}

type undated struct{ vfs.File }

func (undated) Fd() uintptr { return vfs.InvalidFd }

func offlineMachine(ctx context.Context) context.Context {
	return machine.With(ctx, machine.Machine{FS: cmp.Or[vfs.FS](machine.Of(ctx).FS, original{vfs.Default}), Net: offline{machine.TCP}})
}

// startOffline returns a node that is ready, and is closed with the test.
func startOffline(ctx context.Context, t *testing.T, cfg atmirror.Config) *atmirror.Engine {
	const nobody = "http://127.0.0.1:1"
	cfg.Listen, cfg.Relays, cfg.PLC, cfg.Logger = "127.0.0.1:0", []string{nobody}, nobody, slog.New(slog.DiscardHandler)
	engine, err := atmirror.Start(offlineMachine(ctx), cfg)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, engine.Close()) })
	mirrortest.Eventually(t, func(c *assert.CollectT) { require.NoError(c, engine.Ready()) })
	return engine
}

func contentsOf(t *testing.T, fixture string) (want contents) {
	text, err := os.ReadFile(filepath.Join(fixture, "contents.json"))
	require.NoError(t, err)
	want.Larkfeed = 1 // unless it says
	require.NoError(t, json.Unmarshal(text, &want))
	return want
}

func (c contents) requireReplies(t *testing.T, engine *atmirror.Engine) {
	if c.Rows != "" {
		require.Equal(t, c.Rows, larkfeedRows(t, engine))
	}
	for path, digest := range c.Replies {
		got := reply(t, engine, path)
		for began := time.Now(); c.Rebuilt != "" && strings.Contains(path, c.Rebuilt) && strings.HasPrefix(got, "503 ") && time.Since(began) < testenv.Patience; {
			time.Sleep(20 * time.Millisecond)
			got = reply(t, engine, path)
		}
		require.Equal(t, digest, got, path)
	}
	for path, digest := range c.Pages {
		require.Equal(t, digest, reply(t, engine, path, nextCursor), path)
	}
}

// servesContents checks a node's answers as soon as it is ready, and again once its upgrade has ended.
func servesContents(ctx context.Context, t *testing.T, dir, fixture string) {
	want := contentsOf(t, fixture)
	engine := startOffline(ctx, t, want.config(dir))
	want.requireVersion(t, engine)
	want.requireReplies(t, engine)
	require.Equal(t, want.Feed, backlog(t, engine, len(want.Feed)))
	awaitUpgrade(t, engine)
	want.requireReplies(t, engine)
}

// awaitUpgrade waits until the node has rewritten all app rows, by its own account.
func awaitUpgrade(t *testing.T, engine *atmirror.Engine) {
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		resp, err := http.Get("http://" + engine.Addr() + "/v1/status")
		require.NoError(c, err)
		defer resp.Body.Close()
		var status server.Status
		require.NoError(c, json.NewDecoder(resp.Body).Decode(&status))
		require.Zero(c, status.Nodes["local"].Layers.Format1)
		require.Positive(c, status.Nodes["local"].Layers.Layers, "the node has not looked yet")
	})
}

// mark is left out of a reply, since a node that reaches nobody may well say that it lacks something.
var mark = regexp.MustCompile(`,"partial":\[[^]]*\]`)

var nextCursor = regexp.MustCompile(`,"cursor":("[^"]*"|null)`)

func reply(t *testing.T, engine *atmirror.Engine, path string, without ...*regexp.Regexp) string {
	res, err := http.Get("http://" + engine.Addr() + path)
	require.NoError(t, err)
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	require.NoError(t, err)
	for _, part := range append(without, mark) {
		body = part.ReplaceAll(body, nil)
	}
	return fmt.Sprintf("%d %d %.8x", res.StatusCode, len(body), sha256.Sum256(body))
}

// backlog reads at least so many changes of the consumer's feed, and on until it falls quiet. It acknowledges nothing.
// Quiet alone is no end, since a shard sends nothing while it waits for its disk.
func backlog(t *testing.T, engine *atmirror.Engine, atLeast int) (changes []string) {
	conn, res, err := websocket.DefaultDialer.DialContext(t.Context(), "ws://"+engine.Addr()+"/v1/feed/kept", nil)
	require.NoError(t, err)
	defer res.Body.Close()
	defer conn.Close()
	deadline := time.Now().Add(testenv.Patience)
	for empty := 0; empty < 4 || len(changes) < atLeast && time.Now().Before(deadline); {
		var message struct {
			Changes []struct {
				Kind, DID, Since, Rev string
				Ops                   []json.RawMessage
			}
		}
		require.NoError(t, conn.ReadJSON(&message))
		if empty++; len(message.Changes) > 0 {
			empty = 0
		}
		for _, c := range message.Changes {
			changes = append(changes, fmt.Sprintf("%s %s %s..%s %d", c.DID, c.Kind, c.Since, c.Rev, len(c.Ops)))
		}
	}
	slices.Sort(changes)
	return changes
}

// larkfeedRows returns a digest of the app's index and counters.
func larkfeedRows(t *testing.T, engine *atmirror.Engine) string {
	reader, sum, rows := engine.Reader("larkfeed"), sha256.New(), 0
	for after, more := []byte(nil), true; more; more = after != nil {
		entries, next, err := reader.ScanPage(t.Context(), atmirror.Range{After: after, Limit: 1000})
		require.NoError(t, err)
		for _, e := range entries {
			fmt.Fprintf(sum, "%x %x %s\n", e.Key, e.Value, e.DID)
		}
		after, rows = next, rows+len(entries)
	}
	for after, more := []byte(nil), true; more; more = after != nil {
		counters, next, err := reader.Counters(t.Context(), atmirror.Range{After: after, Limit: 1000})
		require.NoError(t, err)
		for _, c := range counters {
			fmt.Fprintf(sum, "%x %d\n", c.Key, c.Value)
		}
		after, rows = next, rows+len(counters)
	}
	return fmt.Sprintf("%d %.8x", rows, sum.Sum(nil))
}
