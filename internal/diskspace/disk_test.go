package diskspace

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const mib, reserve = 1 << 20, 400 << 20

type gauge struct {
	vfs.FS
	free atomic.Int64
}

func (g *gauge) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 * reserve, AvailBytes: uint64(g.free.Load())}, nil
}

func diskWith(free int64) (*Disk, *atomic.Int64) {
	g := new(gauge)
	g.free.Store(free)
	return &Disk{FS: g, Reserve: func(u vfs.DiskUsage) uint64 { return u.TotalBytes / 10 }}, &g.free
}

func ignore(error) {}

func TestClaimsShareWhatIsAboveTheirMark(t *testing.T) {
	d, _ := diskWith(reserve + 100*mib)
	first, second := d.Claim(Work{Name: "first", GiveUp: ignore}), d.Claim(Work{Name: "second", GiveUp: ignore})
	require.NoError(t, first.Need(0, 90*mib))
	require.NoError(t, first.Need(0, 60*mib), "it replaces the last")
	require.ErrorIs(t, second.Need(5*mib, 60*mib), ErrNoRoom)
	require.Equal(t, "second needs at least 65 MiB, and 45 MiB can be spared", d.Waiting())

	repair := d.Claim(Work{Urgent: true, GiveUp: ignore})
	require.ErrorIs(t, repair.Need(0, reserve/2+41*mib), ErrNoRoom)
	require.NoError(t, repair.Need(0, reserve/2+40*mib))
	repair.Close(true)
	first.Close(true)
	require.NoError(t, second.Need(0, 100*mib))
	second.Close(true)
	require.Empty(t, d.Waiting())
}

func TestWorkThatLackedRoomDoesNotBeginAgainWithoutIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, free := diskWith(reserve + 100*mib)
		c := d.Claim(Work{Name: "large", GiveUp: ignore})
		defer c.Close(false)
		require.NoError(t, c.Resume())
		require.ErrorIs(t, c.Need(50*mib, 150*mib), ErrNoRoom)
		require.ErrorIs(t, c.Resume(), ErrNoRoom)
		free.Add(100 * mib)
		require.NoError(t, c.Resume())
		free.Add(-100 * mib)
		for range measuredFor / time.Minute {
			time.Sleep(time.Minute)
			require.ErrorIs(t, c.Resume(), ErrNoRoom)
		}
		time.Sleep(time.Minute)
		require.NoError(t, c.Resume(), "it may have shrunk")
		require.NotEmpty(t, d.Waiting())
		time.Sleep(waitsFor)
		require.Empty(t, d.Waiting(), "nobody has tried it lately")

		for i := range maxWaiting + 10 {
			require.Error(t, d.Claim(Work{Name: fmt.Sprint(i), GiveUp: ignore}).Need(0, reserve))
		}
		require.Len(t, d.waiting, maxWaiting)
	})
}

func TestWorkGivesUpOnceItsRoomHasGoneOnAnyNode(t *testing.T) {
	for _, where := range []string{"here", "elsewhere"} {
		t.Run(where, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, here := diskWith(2 * reserve)
				elsewhere, ended := new(atomic.Int64), make(chan error, 1)
				elsewhere.Store(2 * reserve)
				c := d.Claim(Work{Name: "large", Urgent: true, GiveUp: func(err error) { ended <- err }, Others: func() []Other {
					return []Other{{"b", elsewhere.Load(), reserve, false}, {"left behind", 0, reserve, true}}
				}})
				defer c.Close(false)
				require.NoError(t, c.NeedCopy(0, reserve))
				free := map[string]*atomic.Int64{"here": here, "elsewhere": elsewhere}[where]
				free.Store(reserve / 2)
				time.Sleep(time.Minute)
				require.Empty(t, ended)
				free.Add(-1)
				time.Sleep(time.Second)
				require.Len(t, ended, 1)
				require.ErrorIs(t, <-ended, ErrNoRoom)
				require.ErrorIs(t, c.Resume(), ErrNoRoom)
			})
		})
	}
}

func TestInboxesHaveABoundForTheNode(t *testing.T) {
	const shards, share = 10, reserve / 4 / 10
	for _, c := range []struct {
		free, repoBytes, shardBytes int64
		hidden, kept                bool
	}{
		{0, mib, share / 2, true, true},
		{0, 1, share/2 + 1, true, false},
		{0, mib, share, false, true},
		{2*reserve - 1, 1, share + 1, false, false},
		{2 * reserve, mib, 100 * share, false, true},
		{2 * reserve, mib, share/2 + 1, true, false},
		{2 * reserve, fewFrames, share, true, true},
	} {
		d, _ := diskWith(c.free)
		require.Equal(t, c.kept, d.Keeps(Inbox{Bytes: c.repoBytes, ShardBytes: c.shardBytes, Shards: shards, Hidden: c.hidden}), "%+v", c)
	}
	require.True(t, new(Disk).Keeps(Inbox{Bytes: 1 << 40, ShardBytes: 1 << 40, Hidden: true}), "its size is not known")
}
