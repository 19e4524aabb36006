package atmirror_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestCountersThatExpireAreApartFromTheOthers(t *testing.T) {
	t.Parallel()
	app := atmirror.AppFunc(func(_ context.Context, change *atmirror.Change, batch *atmirror.Batch) error {
		for op := range change.Ops {
			for key, value := range op.Record.Fields() {
				minutes, _ := value.Int()
				batch.Add(key, 1)
				batch.AddUntil(key, 1, change.Time.Add(time.Duration(minutes)*time.Minute))
			}
		}
		return nil
	})
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{{Name: "window", Version: 1, App: app}}})
	m.Account("ann").Create("com.example.vote", `{"xa": 60, "xb": -2, "xc": -60, "y": 60}`)
	m.Account("bob").Create("com.example.vote", `{"xb": 60, "xc": -2, "y": 600}`)
	reader, keys := m.Reader("window"), [][]byte{[]byte("xa"), []byte("xb"), []byte("xc"), []byte("y")}
	sums, err := reader.SumExpiring(t.Context(), keys)
	require.NoError(t, err)
	require.Equal(t, []int64{1, 1, 0, 2}, sums)
	for expiring, want := range map[bool][]atmirror.Counter{
		true:  {{Key: keys[0], Value: 1}, {Key: keys[1], Value: 1}},
		false: {{Key: keys[1], Value: 2}, {Key: keys[2], Value: 2}, {Key: keys[0], Value: 1}},
	} {
		top, err := reader.Top(t.Context(), atmirror.Ranking{Prefix: []byte("x"), Expiring: expiring, Size: 3})
		require.NoError(t, err)
		require.Equal(t, want, top.Counters)
	}
	_, err = reader.Top(t.Context(), atmirror.Ranking{})
	require.ErrorIs(t, err, atmirror.ErrInvalid)
}

// BenchmarkTop ranks Zipf-skewed counters on one node of 64 shards. It gives the time of a call, and that of making the ranking.
func BenchmarkTop(b *testing.B) {
	const repos = 1000
	for _, additions := range []int{1e4, 1e6, 3e7} {
		b.Run(fmt.Sprint(additions, "-additions"), func(b *testing.B) {
			app := atmirror.AppFunc(func(_ context.Context, change *atmirror.Change, batch *atmirror.Batch) error {
				ranks := rand.NewZipf(rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(change.DID))), 0)), 1.001, 20, 40e6)
				for key, i := make([]byte, 16), 0; change.Kind == atmirror.Snapshot && i < additions/repos; i++ {
					binary.BigEndian.PutUint64(key, ranks.Uint64()*0x9e3779b97f4a7c15)
					batch.Add(key, 1)
				}
				return nil
			})
			m := mirrortest.Start(b, sim.Config{Seed: uint64(time.Now().Unix()), Repos: sim.ReposConfig{Count: repos, MedianRecords: 1, MaxRecords: 1}},
				atmirror.Config{Shards: 64, Apps: []atmirror.AppConfig{{Name: "ranked", Version: 1, App: app}}})
			ask := func(t require.TestingT) {
				top, err := m.Reader("ranked").Top(b.Context(), atmirror.Ranking{Size: 100})
				require.NoError(t, err)
				require.Len(t, top.Counters, 100)
			}
			began := time.Now()
			mirrortest.Eventually(b, func(c *assert.CollectT) { ask(c) })
			making := time.Since(began)
			for b.Loop() {
				ask(b)
			}
			b.ReportMetric(making.Seconds(), "s-to-make")
		})
	}
}
