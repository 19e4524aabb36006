package engine

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/sim"
)

func TestABackupKeepsWhatCanBeReadOfADamagedRepo(t *testing.T) {
	network := sized(28, 1, 1)
	network.Hosts, network.Repos.BigRecords = []sim.HostGroup{{Count: 1}}, 5000
	w := newWorld(t, network, quiet, oneShard)
	w.converge()
	did := w.net.Repo(0).DID()
	readable := func() (n int64) {
		w.onDisk(did, func(v store.View) error {
			n = 0
			for _, err := range v.Salvage(w.storedState(did).Copy) {
				if n++; err != nil {
					return err
				}
			}
			return nil
		})
		return n
	}
	all := readable()
	dir := t.TempDir()
	chain := func(name string, file *bytes.Buffer) *backup.Chain {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), file.Bytes(), 0o600))
		c, err := backup.OpenChain(filepath.Join(dir, name))
		require.NoError(t, err)
		t.Cleanup(c.Close)
		return c
	}
	var first, answer, changes, merged, whole bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &first, nil))
	bases := chain("first", &first)
	w.flip(ofPacks)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "host-down", Host: "0", For: forGood}))
	w.start(scrubbing)
	w.eventually(func() error { return unless(w.storedState(did).Damaged, "the damage has not been found") })
	some := readable()
	require.Positive(t, some)
	require.Less(t, some, all)
	base, err := bases.AsBase()
	require.NoError(t, err)
	require.NoError(t, w.node.Backups().Write(t.Context(), &answer, base))
	require.NoError(t, bases.Extend(&changes, &answer))
	require.NoError(t, chain("changes", &changes).WriteWhole(&merged))
	require.NoError(t, w.node.Backups().Write(t.Context(), &whole, nil))

	for file, want := range map[*bytes.Buffer]int64{&whole: some, &merged: all} {
		restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: file}
		require.NoError(t, Restore(t.Context(), restored))
		w.start(func(c *Config) { c.Dir = restored.Dir })
		require.Equal(t, want, readable())
	}
}
