package upgrades_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/internal/version"
	"github.com/larkfeed/atmirror/larkfeed"
)

const secret = "a secret for tests only"

// oldMember answers greetings as a running node does that writes an old format, and returns its address.
// It leaves the first one unanswered, as a busy node may.
func oldMember(t *testing.T, format int) string {
	type hello struct {
		Format, Newest int
		Cluster        string
	}
	conf, err := peer.TLS(secret, "")
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	calls := rpc.New(t.Context(), nil, new(syncx.Gate))
	var greeted atomic.Bool
	rpc.HandleAny(calls, "cluster.hello", func(ctx context.Context, _ peer.Header, _ struct{}) (hello, error) {
		if !greeted.Swap(true) {
			<-ctx.Done()
			return hello{}, ctx.Err()
		}
		return hello{Format: format, Newest: format + 1, Cluster: "old"}, nil
	})
	t.Cleanup(calls.Service.Serve(listener, conf))
	return listener.Addr().String()
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path) // A folder has none.
		files[path] = string(data)
		return err
	}))
	return files
}

func TestBesideAnOldClusterANodeExitsWithItsDiskUntouched(t *testing.T) {
	t.Parallel()
	for format := 1; format < version.Oldest; format++ {
		for name, dir := range map[string]string{"member": copyNode(t, fmt.Sprint("testdata/formats/", format)), "empty": t.TempDir()} {
			t.Run(fmt.Sprint(format, "/", name), func(t *testing.T) {
				t.Parallel()
				before := filesIn(t, dir)
				_, err := atmirror.Start(t.Context(), atmirror.Config{
					Dir: dir, Listen: "127.0.0.1:0", Relays: []string{"http://127.0.0.1:1"}, PLC: "http://127.0.0.1:1", Logger: slog.New(slog.DiscardHandler),
					PeerListen: fmt.Sprint("127.0.0.1:", testenv.FreePorts(t, 1)), Join: []string{oldMember(t, format)}, Secret: secret,
				})
				require.ErrorContains(t, err, "stop all nodes")
				require.Equal(t, before, filesIn(t, dir))
			})
		}
	}
}

// requireVersion expects the data's own version, or else the oldest that runs, so that an earlier release can still take over.
func (c contents) requireVersion(t *testing.T, engine *atmirror.Engine) {
	resp, err := http.Get("http://" + engine.Addr() + "/v1/cluster")
	require.NoError(t, err)
	defer resp.Body.Close()
	var status struct{ Version cluster.VersionStatus }
	require.NoError(t, json.NewDecoder(resp.Body).Decode(&status))
	want := max(c.Version, version.Oldest)
	require.Equal(t, []int{want, want}, []int{status.Version.Active, status.Version.Required})
}

// Larkfeed is built again at the raise, so its clients' cursors go from one version of it to the next.
func TestARaiseToTheNewestVersionChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"6", "7", "7-chosen"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			fixture := "testdata/formats/" + format
			want, dir := contentsOf(t, fixture), copyNode(t, fixture)
			engine := startOffline(t.Context(), t, want.config(dir))
			resp, err := http.Post("http://"+engine.Addr()+"/v1/cluster/raise-version", "", nil)
			require.NoError(t, err)
			require.NoError(t, resp.Body.Close())
			require.Equal(t, http.StatusOK, resp.StatusCode)
			mirrortest.Eventually(t, func(c *assert.CollectT) {
				built, err := engine.Reader("larkfeed").Version(t.Context())
				require.NoError(c, err)
				require.Equal(c, larkfeed.Config.Version, built)
			})
			maps.DeleteFunc(want.Replies, func(path, _ string) bool { return strings.HasPrefix(path, "/larkfeed/search") }) // They have new cursors.
			want.Version = version.Newest
			want.requireReplies(t, engine)

			require.NoError(t, engine.Close())
			engine = startOffline(t.Context(), t, want.config(dir))
			want.requireVersion(t, engine)
			want.requireReplies(t, engine)
			require.Equal(t, want.Feed, backlog(t, engine, len(want.Feed)))
		})
	}
}

// Version 5 kept no trace of a track, and a recovery has only the orders to go by.
func TestARaiseGivesOrdersToWhatWasChosenBefore(t *testing.T) {
	t.Parallel()
	const fixture = "testdata/formats/5-chosen"
	engine := startOffline(t.Context(), t, contentsOf(t, fixture).config(copyNode(t, fixture)))
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		resp, err := http.Get("http://" + engine.Addr() + "/v1/exclusions?orders=true")
		require.NoError(c, err)
		defer resp.Body.Close()
		var page struct{ Orders []struct{ Status string } }
		require.NoError(c, json.NewDecoder(resp.Body).Decode(&page))
		require.Equal(c, slices.Repeat([]struct{ Status string }{{"added"}}, 10), page.Orders, "of twelve, one was erased and one untracked")
	})
}

// The orders in such a backup have no date, so every later one must win over them, liftings too.
func TestLaterOrdersHoldOverABackupFromBelowVersion6(t *testing.T) {
	t.Parallel()
	restore := func(list atmirror.Exclusions) (origin string) {
		chain, err := backup.OpenChain("testdata/backup-5-chosen/changes.backup")
		require.NoError(t, err)
		defer chain.Close()
		var whole bytes.Buffer
		require.NoError(t, chain.WriteWhole(&whole))
		dir := t.TempDir()
		cfg := atmirror.Config{Dir: dir, Exclusions: list, NoExclusions: list.Orders == nil, Logger: slog.New(slog.DiscardHandler)}
		require.NoError(t, atmirror.Restore(t.Context(), cfg, &whole))
		return "http://" + startOffline(t.Context(), t, contentsOf(t, "testdata/formats/5-chosen").config(dir)).Addr()
	}
	get := func(url string) (list query.Exclusions) {
		resp, err := http.Get(url)
		require.NoError(t, err)
		defer resp.Body.Close()
		require.Equal(t, http.StatusOK, resp.StatusCode)
		require.NoError(t, json.NewDecoder(resp.Body).Decode(&list))
		return list
	}
	origin := restore(atmirror.Exclusions{})
	order := func(verb string, dids ...string) {
		require.NotEmpty(t, dids, verb)
		body, err := json.Marshal(map[string][]string{"dids": dids})
		require.NoError(t, err)
		resp, err := http.Post(origin+"/v1/repos/"+verb, "application/json", bytes.NewReader(body))
		require.NoError(t, err)
		defer resp.Body.Close()
		require.Equal(t, http.StatusOK, resp.StatusCode, verb)
	}
	old := get(origin + "/v1/exclusions")
	order("unhide", old.Blocked...)
	order("unerase", old.Erased...)
	order("track", slices.Concat(old.Erased, old.Untracked)...)
	order("hide", old.Untracked...)
	want := query.Exclusions{Blocked: old.Untracked, BlockedHosts: old.BlockedHosts}
	require.Equal(t, want, get(origin+"/v1/exclusions"))

	later := atmirror.Exclusions(get(origin + "/v1/exclusions?orders=true"))
	require.Equal(t, want, get(restore(later)+"/v1/exclusions"))
}

// The fourth release has no field for a loss that the operator has accepted, and would forget one.
func TestAProgramBelowVersion6IsShutOutBeforeTheNodeServes(t *testing.T) {
	t.Parallel()
	const fixture = "testdata/formats/5"
	dir := copyNode(t, fixture)
	startOffline(t.Context(), t, contentsOf(t, fixture).config(dir))
	text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	require.NoError(t, err)
	var file struct{ Format int }
	require.NoError(t, json.Unmarshal(text, &file))
	require.Equal(t, version.Oldest, file.Format)
}
