package layers

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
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
