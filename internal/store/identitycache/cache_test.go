package identitycache

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/verify"
)

// identities is a shard with its cache, and the states that were written to it.
type identities struct {
	*storetest.Disk
	cache  Cache
	states map[string]actor.State
}

func newIdentities(d *storetest.Disk, room int64) *identities {
	m := &identities{Disk: d, states: map[string]actor.State{}}
	m.cache.SetSize(room * cachedIdentityBytes)
	return m
}

func (m *identities) commit(fn func(*store.Writes)) {
	w := m.Shard.NewWrites()
	fn(w)
	m.Apply(w)
	m.cache.Wrote(m.Shard, w.Repr())
}

// put gives a DID the nth key, of which the 0th is none.
func (m *identities) put(did string, n int, host string) {
	old, now := m.states[did], actor.State{Host: host}
	if n > 0 {
		now.Key = verify.Key(append([]byte{byte(1 + n%2)}, fmt.Sprintf("%032d%032d", n, n)...))
	}
	m.commit(func(w *store.Writes) { w.PutState(did, &old, &now) })
	m.states[did] = now
}

func (m *identities) wipe() {
	m.commit(func(w *store.Writes) { w.DeleteRange([]byte{1, 0xff}, []byte{2, 0}) })
	clear(m.states)
}

func (m *identities) check(did string) {
	var want store.Identity
	if s := m.states[did]; s.Key != "" {
		want = store.Identity{Key: s.Key.String(), Host: s.Host}
	}
	have, err := m.cache.Read(m.View, m.cache.Mark(), did)
	require.NoError(m.T, err)
	require.Equal(m.T, want, have, did)
}

func (m *identities) load() {
	m.cache.ExpectLoad()
	require.NoError(m.T, m.cache.Load(m.View, func() bool { return false }))
}

func TestCachedIdentitiesAgreeWithTheStates(t *testing.T) {
	storetest.EachSeed(t, 8, func(t *testing.T, d *storetest.Disk) {
		room := []int64{0, 1, 7, 1000}[d.Rand.IntN(4)]
		m := newIdentities(d, room)
		for range 2000 {
			did := fmt.Sprint("did:web:", d.Rand.IntN(20))
			change := func() { m.put(did, d.Rand.IntN(4), strings.Repeat("h", d.Rand.IntN(12))) }
			switch n := d.Rand.IntN(100); {
			case n < 2:
				m.wipe()
			case n < 5:
				m.load()
			case n < 20:
				change()
			case n < 40: // A read that a write overtakes must not be kept.
				mark, before := m.cache.Mark(), d.DB.NewSnapshot()
				if n < 22 {
					m.wipe()
				} else {
					change()
				}
				_, err := m.cache.Read(store.View{Shard: d.Shard, Reader: before}, mark, did)
				require.NoError(t, err)
				require.NoError(t, before.Close())
			}
			m.check(did)
			require.LessOrEqual(t, len(m.cache.index), int(room))
		}
	})
}

func TestIdentitiesInUseStayInMemory(t *testing.T) {
	t.Parallel()
	m := newIdentities(storetest.NewDisk(t, 0), 50)
	for i := range 200 {
		m.put(fmt.Sprintf("did:web:%03d", i), 1+i, "https://host")
	}
	m.load()
	require.Equal(t, 50, m.cache.used)

	const busy = "did:web:199"
	m.check(busy)
	for did := range m.states {
		_, ok := m.cache.Get(busy)
		require.True(t, ok)
		m.check(did)
	}
	m.commit(func(w *store.Writes) { w.DeleteApp(1) })
	_, ok := m.cache.Get(busy)
	require.True(t, ok, "deleting other rows must not empty the cache")
}

func TestManyIdentitiesAreFoundAtOnce(t *testing.T) {
	t.Parallel()
	m := newIdentities(storetest.NewDisk(t, 0), 1000)
	var dids []string
	var picks []int
	for i := range 5 * together {
		if dids = append(dids, fmt.Sprint("did:web:", i)); i%3 != 0 {
			m.put(dids[i], 1+i, fmt.Sprint("https://host", i%7))
		}
		if i%5 != 0 {
			picks = append(picks, i)
		}
	}
	m.load()
	want, have := map[int]store.Identity{}, map[int]store.Identity{}
	for _, i := range picks {
		if _, ok := m.cache.Get(dids[i]); ok { // A collision can leave one out.
			want[i] = store.Identity{Key: m.states[dids[i]].Key.String(), Host: m.states[dids[i]].Host}
		}
	}
	m.cache.GetEach(dids, picks, func(i int, id store.Identity) { have[i] = id })
	require.Greater(t, len(want), 2*together)
	require.Equal(t, want, have)
}

// BenchmarkFourMillionIdentities has too many for the CPU's caches, and asks as a request for 1,000 does.
func BenchmarkFourMillionIdentities(b *testing.B) {
	const shards, repos, asked = 64, 62_500, 16
	caches, multikey := make([]Cache, shards), make([]byte, multikeyBytes)
	dids := make([]string, repos)
	for i := range dids {
		dids[i] = fmt.Sprintf("did:plc:%024x", i)
	}
	for s := range caches {
		caches[s].SetSize(repos * cachedIdentityBytes)
		for _, did := range dids {
			caches[s].keep(caches[s].Mark(), identityRow{digestDID([]byte(did)), multikey, []byte("https://host")})
		}
	}
	for _, size := range []int{1, asked} {
		b.Run(fmt.Sprint(size, "-together"), func(b *testing.B) {
			picks := make([]int, size)
			for b.Loop() {
				for i := range picks {
					picks[i] = rand.IntN(repos)
				}
				caches[rand.IntN(shards)].GetEach(dids, picks, func(int, store.Identity) {})
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/identity")
		})
	}
}

func BenchmarkIdentities(b *testing.B) {
	const repos = 62_500 // a 64th of four million
	m := newIdentities(storetest.NewDisk(b, 0), repos)
	dids := make([]string, repos)
	for i := range dids {
		dids[i] = fmt.Sprintf("did:plc:%024x", m.Rand.Uint64())
		m.put(dids[i], 1+i, fmt.Sprint("https://host", i%1000))
	}
	require.NoError(b, m.DB.Flush())
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			m.cache.SetSize(repos * cachedIdentityBytes)
			m.load()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*repos), "ns/identity")
	})
	for _, c := range []struct {
		name string
		room int64
	}{{"memory", repos}, {"store", 0}} {
		b.Run(c.name, func(b *testing.B) {
			m.cache.SetSize(c.room * cachedIdentityBytes)
			m.load()
			for b.Loop() {
				_, _ = m.cache.Read(m.View, 0, dids[m.Rand.IntN(repos)])
			}
		})
	}
}

func TestALoadOutlastsWritesAndPausesButNotAWipe(t *testing.T) {
	t.Parallel()
	const count = 4*stepRows + 5
	did := func(i int) string { return fmt.Sprintf("did:web:%04d", i) }
	m := newIdentities(storetest.NewDisk(t, 0), 2*count)
	for i := range count {
		m.put(did(i), 1+i, "https://host")
	}
	m.cache.ExpectLoad()
	steps, calls := 0, 0
	for ; m.cache.Loading(); calls++ {
		require.NoError(t, m.cache.Load(m.View, func() bool {
			steps++
			for i := range 100 {
				m.put(did(count-1-i), steps, "https://other")
			}
			return steps == 2
		}))
	}
	require.Equal(t, 2, calls)
	require.InDelta(t, count, len(m.cache.index), 110, "only the rows that were written after their reading are missing")
	for i := range count {
		m.check(did(i))
	}

	m.cache.SetSize(2 * count * cachedIdentityBytes)
	m.cache.ExpectLoad()
	require.NoError(t, m.cache.Load(m.View, func() bool {
		m.wipe()
		m.put(did(count), 1, "https://host")
		return false
	}))
	require.False(t, m.cache.Loading())
	require.Empty(t, m.cache.index)
}
