package engine

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The cluster may have grown again at the removed node's address since the copy was made.
func TestOnlyACopyOfAShrunkenClusterWaitsForRemovedAddresses(t *testing.T) {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system keeps no times of birth")
	}
	nodes := newWorld(t, sized(42, 4, 10), quiet).grow(2)
	w, removed := nodes[0], nodes[1].cfg.PeerListen
	w.start(func(c *Config) { c.Join = []string{c.PeerListen, removed} })
	w.awaitBalance()
	require.NoError(t, w.node.cluster.Remove(t.Context(), removed))
	require.NoError(t, nodes[1].node.Close()) // Its answer would end any wait.
	w.eventually(func() error {
		_, err := os.Stat(filepath.Join(w.cfg.Dir, "raft", "alone.json"))
		return err
	})
	w.start()
	w.eventually(w.node.cluster.Ready)

	w.start(func(c *Config) {
		dir := filepath.Join(t.TempDir(), "copy")
		require.NoError(t, os.CopyFS(dir, os.DirFS(c.Dir)))
		c.Dir = dir
	})
	defer func() { require.NoError(t, w.node.Close()) }()
	require.ErrorContains(t, w.node.cluster.Ready(), "the disk may be an old copy")
	w.start()
	require.ErrorContains(t, w.node.cluster.Ready(), "the disk may be an old copy", "a restart changes nothing")
	w.start(func(c *Config) { c.Join = []string{c.PeerListen} })
	w.eventually(w.node.cluster.Ready)
}
