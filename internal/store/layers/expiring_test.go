package layers

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

func TestAdditionsLapseWhetherOrNotTheyAreMerged(t *testing.T) {
	m, start := NewAppModel(storetest.NewDisk(t, 1)).Lead(), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	app, names := testApps[0], [][]byte{{}, {0}, {0, 1}, []byte("a"), []byte("a\x00\x01"), []byte("ab"), {0xff}}
	type addition struct {
		name  int
		delta int64
		until time.Time
	}
	var all []addition
	for change := range 6 {
		c := m.Begin(uint32(1 + change%3))
		for range []int{20, 1000}[change%2] { // for the open layer, and for a stage
			a := addition{m.Rand.IntN(len(names)), m.Rand.Int64N(5) - 1, start.Add(time.Duration(m.Rand.IntN(3600)) * time.Second)}
			c.AddUntil(Space{App: app}, names[a.name], a.delta, a.until, start)
			c.Add(Space{App: app}, names[a.name], 1000)
			all = append(all, a)
		}
		c.Publish()
	}
	m.Settle()
	compare := func(now time.Time) {
		t.Helper()
		want := make([]int64, len(names))
		for _, a := range all {
			if a.until.After(now.Truncate(time.Minute)) {
				want[a.name] += a.delta
			}
		}
		x := Read([]store.View{m.View}, app)
		require.Equal(t, want, x.ExpiringSums(names, now))
		require.NoError(t, x.Close())
		for _, slack := range []int64{0, max(want[3], 1)} {
			var shares, got []Counter
			for i, sum := range want {
				if sum > slack || sum != 0 && slack == 0 {
					shares = append(shares, Counter{names[i], sum})
				}
			}
			r := ShareRange{Expiring: true, Now: now.Unix(), Slack: slack, Rows: 100, Bytes: 1000}
			for more := true; more; more = r.From != nil {
				var page []Counter
				var err error
				page, r.From, err = Shares(m.View, app, r)
				require.NoError(t, err)
				got = append(got, page...)
			}
			require.Equal(t, fmt.Sprint(shares), fmt.Sprint(got))
		}
	}
	compare(start.Add(90 * time.Second))
	m.Lead()
	for _, minutes := range []time.Duration{0, 25, 59, 70} {
		now := start.Add(minutes * time.Minute)
		compare(now)
		m.merger.Date = func() time.Time { return now }
		m.MergeAll()
		compare(now)
		compare(now.Add(-keepLapsed))
	}
	require.EqualValues(t, len(names), m.Layers()[0].rows, "only the plain counters are left")
	shares, next, err := Shares(m.View, app, ShareRange{Prefix: []byte("a"), From: []byte("a"), Rows: 2, Bytes: 1000})
	require.NoError(t, err)
	require.Equal(t, names[3:6], [][]byte{shares[0].Key, shares[1].Key, next})
}

func TestARepoReadsItsOwnIndexEntries(t *testing.T) {
	m, name := NewAppModel(storetest.NewDisk(t, 1)).Lead(), []byte("name\x00")
	own, other := Space{testApps[0], 1}, Space{testApps[0], 2}
	var want []byte
	for i, value := range [][]byte{[]byte("a"), {}, nil, []byte("b"), []byte("c"), nil} {
		c := m.Begin(own.Repo)
		require.Equal(t, want, c.Indexed(own, name))
		c.Index(own, name, value)
		require.Equal(t, value, c.Indexed(own, name))
		if want = value; i == 3 {
			c.stage()
			c.Index(own, []byte("another"), []byte("x"))
			require.Equal(t, value, c.Indexed(own, name))
		}
		if c.Publish(); i%2 == 1 {
			m.Settle()
		}
		c = m.Begin(other.Repo)
		require.Nil(t, c.Indexed(other, name))
		c.Publish()
	}
}

// counts-4. The merges that follow a purge are made with no date, or with one that is five minutes slow.
func TestAnErasureOutlastsMergesThatKeptALapsedRow(t *testing.T) {
	for name, wrong := range map[string]func() time.Time{
		"no date":      func() time.Time { return time.Time{} },
		"a slow clock": func() time.Time { return time.Now().Add(-5 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, ctx := newNode(t, 1), t.Context()
				m := n.shards[0]
				var right atomic.Bool
				n.Date = func() time.Time {
					if right.Load() {
						return time.Now()
					}
					return wrong()
				}
				n.fill()
				c := m.Begin(2)
				c.AddUntil(Space{App: testApps[0]}, []byte("~a secret"), 1, time.Now().Add(time.Minute), time.Now())
				c.AddUntil(Space{App: testApps[0]}, []byte("still counts"), 1, time.Now().Add(time.Hour), time.Now())
				c.Publish()
				m.Lead()
				n.takeAll()
				time.Sleep(keepLapsed + 2*time.Minute)
				purge(m, 2)
				m.Lead()
				n.running()
				date := time.Now()
				kept := func() (names []string) {
					start := Space{App: testApps[0]}.start(nil, kindExpiring).Clip()
					require.NoError(t, eachAppRow(m.View, testApps[0], kv.Span{Lo: start, Hi: start.End()}, func(r *kv.Row) bool {
						names = append(names, string(r.Key[len(start):len(r.Key)-expirySuffix]))
						return true
					}))
					return names
				}
				requireDone := func(done bool, err error) {
					require.NoError(t, err)
					require.True(t, done)
				}

				requireDone(n.DropPurged(ctx, m.Shard))
				requireDone(n.Index.Cleanse(ctx))
				require.Contains(t, kept(), "~a secret")
				require.True(t, n.holds("a secret"))
				_, err := n.DropLapsed(ctx, m.Shard, date)
				require.ErrorIs(t, err, ErrUndated)
				_, err = n.CleanseIndex(ctx, date)
				require.ErrorIs(t, err, ErrUndated)

				right.Store(true)
				requireDone(n.DropLapsed(ctx, m.Shard, date))
				requireDone(n.CleanseIndex(ctx, date))
				require.Contains(t, kept(), "still counts")
				require.NotContains(t, kept(), "~a secret")
				require.False(t, n.holds("a secret"))
				_, err = n.DropLapsed(ctx, m.Shard, time.Time{})
				require.ErrorIs(t, err, ErrUndated, "with no date, any row may have lapsed")
			})
		})
	}
}
