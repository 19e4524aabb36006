package labels_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/labels/labelstest"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/memnet"
)

type label = labelstest.Label

func did(i int) string  { return "did:plc:" + strings.Repeat(string(rune('a'+i)), 24) }
func post(i int) string { return "at://" + did(i) + "/app.bsky.feed.post/one" }

// world is a cluster and a labeler in virtual time. It has no relay and no directory.
type world struct {
	*labelstest.Labeler
	t     *testing.T
	net   *memnet.Network
	nodes []*node
	// Nodes start with these.
	labelers []string
}

type node struct {
	*atmirror.Engine
	sockets *memnet.Process
	disk    *memdisk.Disk
}

func inAWorld(t *testing.T, nodes int, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, net: memnet.New(memnet.Config{})}
		outside := w.net.Process(9)
		t.Cleanup(func() {
			for _, n := range w.nodes {
				n.Close()
				n.sockets.End()
			}
			outside.End()
			time.Sleep(time.Hour)
		})
		w.Labeler = labelstest.Start(t, outside)
		w.labelers = []string{w.DID}
		for range nodes {
			w.nodes = append(w.nodes, &node{disk: memdisk.New()})
		}
		var starting sync.WaitGroup
		for i := range nodes {
			starting.Go(func() { w.start(i, nil) })
		}
		starting.Wait()
		test(t, w)
	})
}

func (w *world) start(i int, backup []byte) {
	address := func(i, port int) string { return fmt.Sprintf("127.250.0.%d:%d", i+1, port) }
	cfg := atmirror.Config{
		Dir: "/data", Listen: address(i, 2480), PeerListen: address(i, 2481), Secret: "a secret for tests only", Shards: 3, CacheBytes: 1 << 20,
		Relays: []string{"http://127.0.0.2:1"}, PLC: "http://127.0.0.3:1", Chosen: true, NoExclusions: true, Labelers: w.labelers,
		AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Logger: slog.New(slog.DiscardHandler),
	}
	for other := range w.nodes {
		cfg.Join = append(cfg.Join, address(other, 2481))
	}
	if len(w.nodes) == 1 {
		cfg.Join, cfg.PeerListen = nil, ""
	}
	n := w.nodes[i]
	n.sockets = w.net.Process(i)
	ctx := machine.With(context.Background(), machine.Machine{FS: n.disk, Net: n.sockets})
	if backup != nil {
		assert.NoError(w.t, atmirror.Restore(ctx, cfg, bytes.NewReader(backup)))
	}
	var err error
	n.Engine, err = atmirror.Start(ctx, cfg)
	assert.NoError(w.t, err)
}

func (w *world) cutPower(i int) {
	n := w.nodes[i]
	n.sockets.End()
	n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
	n.Close()
}

func (w *world) call(path, body string) (int, []byte) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return w.net.Process(8).Dial(ctx, new(net.Dialer), address)
	}}}
	req, err := http.NewRequestWithContext(w.t.Context(), map[bool]string{true: "GET", false: "POST"}[body == ""], "http://"+w.nodes[0].Addr()+path, strings.NewReader(strings.TrimSpace(body)))
	require.NoError(w.t, err)
	resp, err := client.Do(req)
	require.NoError(w.t, err)
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	require.NoError(w.t, err)
	return resp.StatusCode, reply
}

func (w *world) must(path, body string) []byte {
	w.t.Helper()
	code, reply := w.call(path, body)
	require.Equal(w.t, http.StatusOK, code, "%.300s", reply)
	return reply
}

func (w *world) order(verb string, i int) {
	w.must("/v1/repos/"+verb, fmt.Sprintf(`{"dids":[%q]}`, did(i)))
}

type page struct {
	Labels []struct {
		URI, Val string
		Neg      bool
	}
	Cursor string
	More   bool
}

func (w *world) page(path string) (p page) {
	w.t.Helper()
	require.NoError(w.t, json.Unmarshal(w.must(path, ""), &p))
	return p
}

const queryPath = "/xrpc/com.atproto.label.queryLabels?uriPatterns="

// query reads all pages of queryLabels.
func (w *world) query(patterns ...string) (all []string) {
	w.t.Helper()
	for cursor := ""; ; {
		p := w.page(queryPath + strings.Join(patterns, "&uriPatterns=") + "&limit=3&cursor=" + cursor)
		for _, l := range p.Labels {
			all = append(all, l.URI+" "+l.Val)
		}
		if cursor = p.Cursor; cursor == "" {
			return all
		}
	}
}

// await waits until an app on every node is given just these labels.
func (w *world) await(want ...string) {
	w.t.Helper()
	var subjects []string
	for i := range 10 {
		subjects = append(subjects, did(i), post(i))
	}
	for _, n := range w.nodes {
		require.EventuallyWithT(w.t, func(c *assert.CollectT) {
			ctx, cancel := context.WithTimeout(w.t.Context(), 10*time.Second)
			defer cancel()
			found, err := n.Labels(ctx, subjects)
			require.NoError(c, err)
			var got []string
			for subject, labels := range found {
				for _, l := range labels {
					got = append(got, subject+" "+l.Value)
				}
			}
			require.ElementsMatch(c, want, got)
		}, 10*time.Minute, 500*time.Millisecond)
	}
}

func TestOnlyTheNewestVerifiedLabelHolds(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		ago := func(hours time.Duration) string { return labelstest.In(-hours * time.Hour) }
		w.Send(label{URI: post(0), Val: "spam", CreatedAt: ago(2)}, label{URI: post(0), Val: "spam", CreatedAt: ago(3), Negated: new(true)})
		w.Send(label{URI: post(1), Val: "spam", CreatedAt: ago(2), Negated: new(true)})
		w.Send(label{URI: post(2), Val: "spam", CreatedAt: ago(2)}, label{URI: post(2), Val: "spam", CreatedAt: ago(2), Negated: new(true)})
		w.Send(label{URI: post(3), Val: "forged", Sig: make([]byte, 64)}, label{URI: post(3), Val: "foreign", SourceDID: did(9)},
			label{URI: did(3), Val: "brief", CreatedAt: ago(1), ExpiresAt: new(labelstest.In(40 * time.Second))})
		time.Sleep(3 * time.Second)
		code, reply := w.call(queryPath+"*", "")
		require.Equal(t, http.StatusServiceUnavailable, code, "the history may go on: %s", reply)
		require.Contains(t, string(w.must("/v1/status", "")), "LabelsBehind")

		w.Send(label{URI: post(1), Val: "spam", CreatedAt: ago(3)})
		spam, brief := post(0)+" spam", did(3)+" brief"
		w.await(spam, brief)
		require.Equal(t, []string{spam, brief}, w.query("*", "at://*", post(0)))
		require.Equal(t, []string{spam}, w.query("at://"+did(0)+"/*"))
		require.Empty(t, w.query(did(0), post(0)[:40]))
		time.Sleep(40 * time.Second)
		require.Equal(t, []string{spam}, w.query("*"))
		require.NotContains(t, string(w.must("/v1/status", "")), "LabelsBehind")
		for _, bad := range []string{queryPath + "a*b", queryPath + "*&cursor=!", queryPath + "*&sources=" + did(9), queryPath + "*&limit=251", "/v1/labels?cursor=AAAA"} {
			code, _ = w.call(bad, "")
			require.Equal(t, http.StatusBadRequest, code, bad)
		}
	})
}

func TestALabelerChangesItsKeyAndLosesItsHistory(t *testing.T) {
	inAWorld(t, 1, func(_ *testing.T, w *world) {
		w.Send(label{URI: did(0), Val: "a"})
		w.await(did(0) + " a")
		show := w.ChangeKey()
		w.Send(label{URI: did(1), Val: "b"})
		time.Sleep(time.Second)
		w.await(did(0) + " a")
		show()
		w.await(did(0)+" a", did(1)+" b")
		w.Forget()
		w.Send(label{URI: did(0), Val: "a", Negated: new(true)})
		w.await(did(1) + " b")
	})
}

func TestLabelsObeyHidingErasureAndBackups(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.Send(label{URI: post(0), Val: "a"}, label{URI: did(1), Val: "b"}, label{URI: post(1), Val: "b"})
		all := []string{post(0) + " a", did(1) + " b", post(1) + " b"}
		w.await(all...)
		w.order("hide", 0)
		w.order("erase", 1)
		require.Empty(t, w.query("*"))
		require.Len(t, w.page("/v1/labels").Labels, 1)
		w.Send(label{URI: did(1), Val: "c"}, label{URI: did(2), Val: "c"})
		w.await(all[0], did(2)+" c")
		require.Eventually(t, func() bool {
			return bytes.Contains(w.must("/v1/repos/"+did(1)+"/erasure", ""), []byte(`"done":true`))
		}, time.Hour, time.Second)

		w.SetDown(true)
		backup := w.must("/v1/backup", "")
		w.cutPower(0)
		w.nodes[0].disk = memdisk.New()
		w.start(0, backup)
		w.await(all[0], did(2)+" c")
		w.order("unerase", 1)
		_, err := w.nodes[0].Labels(t.Context(), []string{post(1)})
		require.Error(t, err, "the account has lost its labels")
		code, _ := w.call(queryPath+"at://*", "")
		require.Equal(t, http.StatusServiceUnavailable, code)
		require.Len(t, w.page("/v1/labels").Labels, 2, "erased labels were still stored")
		w.SetDown(false)
		w.await(append(all, did(1)+" c", did(2)+" c")...)
	})
}

func TestNoLabelIsLostWhileNodesFail(t *testing.T) {
	inAWorld(t, 3, func(t *testing.T, w *world) {
		random, holds, fed, cursor := rand.New(rand.NewPCG(1, 2)), map[string]bool{}, map[string]bool{}, ""
		send := func() {
			for range 15 {
				l := label{URI: []func(int) string{did, post}[random.IntN(2)](random.IntN(10)), Val: fmt.Sprint(random.IntN(5)), Negated: new(random.IntN(3) == 0)}
				holds[l.URI+" "+l.Val] = !*l.Negated
				time.Sleep(70 * time.Millisecond)
				w.Send(l)
			}
		}
		for i := range w.nodes {
			send()
			w.cutPower(i)
			send()
			w.start(i, nil)
			send()
			out, in := w.net.Cut((i+1)%3, memnet.Anyone), w.net.Cut(memnet.Anyone, (i+1)%3)
			send()
			time.Sleep(5 * time.Second)
			w.SetDown(false)
			send()
			out()
			in()
			var want []string
			for name, held := range holds {
				if held {
					want = append(want, name)
				}
			}
			w.await(want...)
			require.ElementsMatch(t, want, w.query("*"))
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				for more := true; more; {
					p := w.page("/v1/labels?limit=9&cursor=" + cursor)
					for _, l := range p.Labels {
						fed[l.URI+" "+l.Val] = !l.Neg
					}
					cursor, more = p.Cursor, p.More
				}
				require.Equal(c, holds, fed)
			}, 10*time.Minute, time.Second)
		}
	})
}

func TestALabelerThatAnswersNoPingIsLoaded(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.Deaf.Store(true)
		w.SetDown(false)
		w.Send(label{URI: did(0), Val: "a", CreatedAt: labelstest.In(-time.Hour)})
		w.await(did(0) + " a")
		time.Sleep(3 * time.Minute)
		require.NotContains(t, string(w.must("/v1/status", "")), "LabelsBehind")
	})
}
