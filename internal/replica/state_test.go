package replica

import (
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// failingReader fails so many reads, and then has one value for every key.
type failingReader struct {
	pebble.Reader
	failures int
	value    []byte
}

func (r *failingReader) Get([]byte) ([]byte, io.Closer, error) {
	if r.failures--; r.failures >= 0 {
		return nil, nil, syscall.EIO
	}
	return r.value, io.NopCloser(nil), nil
}

func TestAReloadOutlastsAFewReadErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := applied{Index: 7, Term: 2}
		got, err := rereadApplied(&failingReader{failures: 5, value: encode(want)}, 1)
		require.NoError(t, err)
		require.Equal(t, want.position(), got.position())
		_, err = rereadApplied(&failingReader{failures: 1 << 30}, 1)
		require.ErrorIs(t, err, syscall.EIO)
	})
}

func TestARunningReplicaOutlastsAnUnreadableRowOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(3)
		found(t, 1, machines...)
		net.set(0, "a", []byte("1"))
		leader, _ := net.leader(0)
		m := others(machines, leader)[0]
		m.shows(0, "a", "1")
		g := m.up().group(0)
		require.NoError(t, g.await(t.Context(), func() (_ bool, err error) {
			g.reload(func() { err = m.up().db.Set(ownKey(0, keyState), []byte{0xFF}, pebble.NoSync) })
			return true, err
		}))
		net.set(0, "b", []byte("2"))
		m.shows(0, "b", "2")
		m.stop()
		m.start()
		m.shows(0, "a", "1")
	})
}

// See journal/bugs/read-error-ends-a-rebuild.md.
func TestAnUnreadableEntryEndsNoProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failing atomic.Bool
		net := newNetwork(t)
		m := net.addOn(errorfs.Wrap(memdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt && !strings.HasPrefix(op.Path, "/node/data") {
				return syscall.EIO
			}
			return nil
		})), "/node")
		net.configure = func(cfg *Config) { cfg.Tick = DefaultTick } // Nothing is flushed while the read is tried.
		m.start()
		found(t, 1, m)
		net.set(0, "a", []byte("1"))
		m.up().wait(1)
		g := m.up().group(0)
		var ended any
		require.NoError(t, g.await(t.Context(), func() (bool, error) {
			// It reads the log from the start, as for a follower that is behind.
			reader, err := raft.NewRawNode(&raft.Config{
				ID: g.host.id, Storage: storage{g.log, g}, Logger: raftLogger, ElectionTick: quorumTicks, HeartbeatTick: 1, MaxInflightMsgs: 1, MaxSizePerMsg: appendBytes,
			})
			failing.Store(true)
			defer failing.Store(false)
			func() {
				defer func() { ended = recover() }()
				reader.Ready()
			}()
			return true, err
		}))
		failure, _ := ended.(error)
		testenv.ExpectFailure(t, func(t assert.TestingT) { assert.NotErrorIs(t, failure, syscall.EIO) })
	})
}
