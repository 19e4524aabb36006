package engine

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

func TestALoneNodeDoesNotGoBackInTimeOverAFlippedBit(t *testing.T) {
	disk := memdisk.New()
	w := newWorld(t, small(6, 20), quiet, func(c *Config) { c.FS = disk })
	w.converge()
	powerCut := func() *memdisk.Disk { return disk.CrashClone(vfs.CrashCloneCfg{}) }
	sound, damaged := powerCut(), powerCut()

	newest, err := damaged.UnsafeGetFileDataBuffer(filepath.Join(w.cfg.Dir, "raft", "0000000001.log"))
	require.NoError(t, err)
	newest[len(newest)/2] ^= 1
	cfg := w.cfg
	cfg.FS = damaged
	_, err = Start(t.Context(), cfg)
	require.ErrorIs(t, err, raftlog.ErrDamaged)
	require.ErrorContains(t, err, "0000000001.log")

	w.start(func(c *Config) { c.FS = sound })
	w.converge()
	w.audit()
}
