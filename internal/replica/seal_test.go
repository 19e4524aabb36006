package replica

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// sealedTrio has one group, whose last voter is cut off. The first leads, and is the only one that the second's seal names.
func sealedTrio(t *testing.T) (net *network, a, b, c *machine) {
	net = newNetwork(t)
	net.seals = true
	machines := net.add(3)
	a, b, c = machines[0], machines[1], machines[2]
	found(t, 1, machines...)
	net.set(0, "a", []byte("old"), a)
	c.shows(0, "a", "old")
	net.isolate(c)
	b.awaitSealNaming(a)
	return net, a, b, c
}

func (m *machine) awaitSealNaming(peer *machine) {
	m.net.eventually("the seal names one peer", func() bool {
		named := m.up().SealNames()
		return len(named) == 1 && named[0] == peer.up().ID()
	})
}

func TestOnlyTheDiskThatARunLeftMatchesItsSeal(t *testing.T) {
	for name, disk := range map[string]func(net *network, a, b *machine) vfs.FS{
		"from earlier in the run": func(net *network, a, b *machine) vfs.FS {
			defer net.set(0, "a", []byte("new"), a)
			return b.disk(killed)
		},
		"from before a peer's new rank": func(_ *network, a, b *machine) vfs.FS {
			old := b.disk(killed)
			b.up().Pin(99, Incarnation{Rank: 1})
			b.up().wait(silentTicks)
			return old
		},
		"from an earlier run": func(_ *network, a, b *machine) vfs.FS {
			crash(killed, b)
			old := b.disk(killed)
			b.start()
			b.shows(0, "a", "old")
			return old
		},
		"that was opened on another machine": func(net *network, _, b *machine) vfs.FS {
			other := net.addOn(b.disk(killed), b.dir)
			n, err := other.open()
			require.NoError(net.t, err)
			n.close()
			return other.fs
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				net, a, b, c := sealedTrio(t)
				crash(killed, b)
				b.start()
				b.shows(0, "a", "old")
				b.awaitSealNaming(a)

				other := disk(net, a, b)
				crash(killed, b)
				b.fs = other
				b.start()
				neverAnswers(t, b)
				require.Equal(t, []uint64{c.up().ID()}, b.status(0).WaitingFor)
			})
		})
	}
}

func TestANodeThatTakesPartCanVouchAtOnce(t *testing.T) {
	for offset := range 10 {
		synctest.Test(t, func(t *testing.T) {
			net, a, b, _ := sealedTrio(t)
			a.awaitSealNaming(b)
			time.Sleep(time.Duration(offset) * testTick / 10) // The two tick at different times.
			for range 3 {
				crash(killed, b)
				b.start()
				deadline := time.Now().Add(patience)
				for _, granted := b.up().claim(); !granted; _, granted = b.up().claim() {
					require.True(t, time.Now().Before(deadline), "nobody vouches for it")
					time.Sleep(testTick / 100)
				}
				a, b = b, a
			}
			net.set(0, "a", []byte("new"), a, b)
		})
	}
}

func TestASealThatGoesBackWithItsMachineWorksOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, a, b, c := sealedTrio(t)
		crash(killed, b)
		disk, memory := b.disk(killed), b.remembered()
		b.start()
		net.set(0, "a", []byte("new"), a, b)
		crash(killed, b)
		net.heal()
		net.isolate(a)
		b.fs, b.memory = disk, memory
		b.start()
		neverAnswers(t, b)
		require.Nil(t, c.up().Lead(0))

		net.heal()
		b.shows(0, "a", "new")
	})
}

func TestARunThatACopyHasDisplacedGainsNothingByARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, a, b, c := sealedTrio(t)
		copied := net.addOn(b.disk(killed), b.dir)
		net.isolateOnly(b)
		copied.start()
		copied.shows(0, "a", "old")
		net.isolate(a)
		net.set(0, "a", []byte("new"), copied, c)
		a.up().wait(4 * silentTicks)
		crash(killed, copied, b)
		net.isolateOnly(c)
		b.start()
		neverAnswers(t, b)
		require.Nil(t, a.up().Lead(0))
		net.heal()
		b.shows(0, "a", "new")
	})
}

func TestABlankReplicaCopiesWithoutALeaderBeforeItVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(2)
		a, b := machines[0], machines[1]
		found(t, 1, machines...)
		net.set(0, "a", []byte("1"), a)
		b.wipe()
		a.up().wait(4 * silentTicks)
		b.start()
		net.leader(0)
		require.EqualValues(t, 1, b.up().Health().Snapshots)
		b.shows(0, "a", "1")
		net.eventually("it is no longer blank", func() bool { return !b.up().Blank() })
		crash(powerLoss, a, b)
		a.start()
		require.False(t, b.start().Blank())
		b.shows(0, "a", "1")
	})
}

func TestABlankReplicaKeepsItsHearingThroughACrashBeforeItsFirstEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var starved atomic.Pointer[machine]
		net := newNetwork(t)
		net.seals, net.sending = true, func(to *machine, lane Lane, _ []byte) {
			for lane == LaneEntries && to == starved.Load() {
				time.Sleep(testTick)
			}
		}
		defer starved.Store(nil)
		machines := net.add(3)
		a, b, c := machines[0], machines[1], machines[2]
		found(t, 1, machines...)
		net.set(0, "a", []byte("new"), a)
		starved.Store(c)
		c.wipe()
		c.start()
		net.eventually("it has heard both voters", func() bool { return c.up().group(0).term.Load() != 0 })
		crash(killed, b)
		c.awaitSealNaming(a)
		require.Zero(t, c.status(0).Last)
		crash(killed, c)
		c.start()
		starved.Store(nil)
		c.shows(0, "a", "new")
	})
}

func (m *machine) loseSeal() {
	names, err := m.memory.List("/")
	for _, name := range names {
		err = errors.Join(err, m.memory.Remove(name))
	}
	require.NoError(m.net.t, err)
}

func TestASealThatIsDeletedUnderARunIsMadeAgain(t *testing.T) {
	for _, scene := range []string{"idle", "written", "old disk", "displaced"} {
		t.Run(scene, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				net, a, b, _ := sealedTrio(t)
				old, want := b.disk(killed), "old"
				if b.loseSeal(); scene == "displaced" {
					run := b.up().Incarnation(b.up().ID())
					b.up().Pin(b.up().ID(), Incarnation{Rank: run.Rank + 1, Boot: 1})
				} else if scene != "idle" {
					want = "new"
					net.set(0, "a", []byte(want), a)
				}
				b.up().wait(10)
				require.Empty(t, b.up().Health().Unsealed)
				names, err := b.memory.List("/")
				require.NoError(t, err)
				require.Equal(t, scene == "displaced", len(names) == 0, names)
				if crash(killed, b); scene == "old disk" {
					b.fs = old
					b.start()
					neverAnswers(t, b)
				} else if scene != "displaced" {
					b.start()
					b.shows(0, "a", want)
				}
			})
		})
	}
}

// As when its directory gets another owner: the open file can still be written.
func TestASealThatIsOutOfReachIsSpoiltAndReported(t *testing.T) {
	var barred atomic.Bool
	memory := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if barred.Load() && op.Kind != errorfs.OpFileWriteAt && op.Kind != errorfs.OpFileClose {
			return os.ErrPermission
		}
		return nil
	}))
	h := &Host{cfg: Config{SealDir: "/", SealFS: memory}, id: 1}
	h.seal.writes = true
	h.tendSeal()
	require.NoError(t, h.whyUnsealed())
	left := *h.seal.file

	barred.Store(true)
	h.countInSeal(&h.seal.syncs, 7)
	require.ErrorIs(t, h.whyUnsealed(), os.ErrPermission)
	h.tendSeal()
	require.ErrorIs(t, h.whyUnsealed(), os.ErrPermission)

	barred.Store(false)
	_, record := left.read()
	require.Nil(t, record, "it lacks the last sync")
	h.tendSeal()
	require.NoError(t, h.whyUnsealed())
	h.closeSeal()
	counts, record := h.openSeal()
	defer h.closeSeal()
	require.NotNil(t, record)
	require.EqualValues(t, 7, counts.syncs)
}

func realMemory(t *testing.T) string {
	memory, err := os.MkdirTemp("/dev/shm", "atmirror-test") //nolint:usetesting // It must be in memory.
	if err != nil {
		t.Skip("this system has no /dev/shm")
	}
	t.Cleanup(func() { os.RemoveAll(memory) })
	return memory
}

// A backup of a running node's files can hold a seal that matches the disk beside it.
func TestNoCopyOfASealsFileIsASeal(t *testing.T) {
	for name, putBack := range map[string]func(saved []byte, then, now string) error{
		"nothing":   func([]byte, string, string) error { return nil },
		"beside it": func(saved []byte, then, _ string) error { return os.WriteFile(then, saved, 0o600) },
		"in its stead": func(saved []byte, then, now string) error {
			return errors.Join(os.Remove(now), os.WriteFile(then, saved, 0o600))
		},
		"over it": func(saved []byte, _, now string) error { return os.WriteFile(now, saved, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			memory := realMemory(t)
			f, _, _, err := openSealFile(nil, memory, 1)
			require.NoError(t, err)
			require.NoError(t, f.write(sealCounts{syncs: 1}, []byte("record")))
			then := f.path()
			saved, err := os.ReadFile(then)
			require.NoError(t, err)
			require.NoError(t, f.write(sealCounts{syncs: 2}, nil))
			f.close()
			require.NoError(t, putBack(saved, then, f.path()))

			f, counts, record, err := openSealFile(nil, memory, 1)
			require.NoError(t, err)
			defer f.close()
			if name == "nothing" || name == "beside it" {
				require.Equal(t, []any{"record", uint64(2)}, []any{string(record), counts.syncs})
			} else {
				require.Nil(t, record)
			}
		})
	}
}

func TestASealIsKeptOnlyInMemoryOfItsUsersOwn(t *testing.T) {
	memory := realMemory(t)
	own, err := privateMemory(memory)
	require.NoError(t, err)
	require.NoError(t, os.Remove(own))
	require.NoError(t, os.Symlink(memory, own))
	for _, dir := range []string{memory, filepath.Join(memory, "missing"), "/proc"} {
		_, err := privateMemory(dir)
		require.Error(t, err, dir)
	}
}
