package labels_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/labels/labelstest"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestALabelThatCannotBeJudgedHoldsUpNoOtherAndIsNotLost(t *testing.T) {
	for name, h := range map[string]habits{"streamed": {}, "listed": {Lists: true, Oldest: 2}} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { followThroughAnOutage(t, h) }) })
	}
}

func followThroughAnOutage(t *testing.T, h habits) {
	process := memnet.New(memnet.Config{}).Process(0)
	t.Cleanup(process.End)
	labeler, keys := labelstest.Start(t, process), map[string]verify.Key{}
	for _, name := range []string{"former", "forged", "latest"} {
		private, err := atcrypto.ParsePrivateBytesK256([]byte("the key that has been the " + name))
		require.NoError(t, err)
		public, err := private.PublicKey()
		require.NoError(t, err)
		keys[name], err = verify.ParseKey(public.DIDKey())
		l := label{Version: 1, SourceDID: labeler.DID, URI: post(0), Val: name, CreatedAt: labelstest.In(-time.Hour)}
		require.NoError(t, errors.Join(err, l.Sign(private)))
		labeler.Send(l)
	}
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return process.Dial(ctx, new(net.Dialer), address)
	}
	labeler.Behave(h)
	var directoryUp atomic.Bool
	var mu sync.Mutex
	taken, places := map[string]bool{}, map[int]labels.Place{}
	f := &labels.Follower{
		Labeler: labeler.DID, Logger: slog.New(slog.DiscardHandler), Date: time.Now, Shards: 1, ShardOf: func(string) int { return 0 },
		Version: func() int { return version.Newest }, Yield: context.Context.Err,
		Resolve: func(context.Context, string) (verify.Key, string, error) { return keys["latest"], labeler.Host, nil },
		FormerKeys: func(context.Context, string) (map[verify.Key]time.Time, error) {
			if !directoryUp.Load() {
				return nil, errors.New("down")
			}
			return map[verify.Key]time.Time{keys["former"]: time.Now()}, nil
		},
		Dial: func(ctx context.Context, url string) (*websocket.Conn, error) {
			conn, _, err := (&websocket.Dialer{NetDialContext: dial}).DialContext(ctx, url, nil) //nolint:bodyclose // The library closes it.
			return conn, err
		},
		Get: func(_ context.Context, url string) (*http.Response, error) {
			return (&http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}).Get(url)
		},
		Places: func(context.Context, string) (map[int]labels.Place, error) { return places, nil },
		Send: func(_ context.Context, batches map[int]labels.Batch) (map[int]bool, error) {
			mu.Lock()
			defer mu.Unlock()
			for _, b := range batches {
				for _, r := range b.Labels {
					taken[r.Label.Val] = true
				}
				places[0] = b.Place
			}
			return map[int]bool{0: true}, nil
		},
	}
	go func() {
		for syncx.Sleep(t.Context(), time.Second) {
			_ = f.Follow(t.Context()) // It always ends with an error.
		}
	}()
	requireSoon := func(want map[string]bool, whole bool) {
		time.Sleep(2 * time.Minute)
		mu.Lock()
		defer mu.Unlock()
		require.Equal(t, want, taken)
		require.Equal(t, whole, places[0].HeardAt != 0)
	}
	requireSoon(map[string]bool{"latest": true}, false)
	labeler.Behave(h) // This ends the connection.
	time.Sleep(time.Second / 2)
	directoryUp.Store(true)
	requireSoon(map[string]bool{"latest": true, "former": true}, true)
}
