package engine

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAChangeOfCollectionsSaysThatItWaitsForSpace(t *testing.T) {
	disk := &nearlyFull{FS: vfs.Default}
	w := newWorld(t, small(25, 4), quiet, oneShard, func(c *Config) { c.FS = disk })
	w.converge()
	disk.low.Store(true)
	w.eventually(func() error { return unless(w.node.cluster.Replicas().Health().DiskLow, "it has not noticed") })
	require.NoError(t, w.node.SetCollections(t.Context(), []string{"app.bsky.feed.post"}))
	w.eventually(func() error {
		p, err := w.node.Progress(t.Context())
		return errors.Join(err, unless(strings.Contains(p.Kept.WaitingFor, "free space"), "no reason is given"))
	})
	disk.low.Store(false)
	w.eventually(func() error {
		p, err := w.node.Progress(t.Context())
		return errors.Join(err, unless(!p.Kept.Changing && p.Kept.WaitingFor == "", "it has not ended"))
	})
}

func TestANewVersionOfAnAppSaysThatItWaitsForSpace(t *testing.T) {
	disk := &nearlyFull{FS: vfs.Default}
	w := newWorld(t, small(26, 4), quiet, oneShard, func(c *Config) { c.FS = disk })
	w.converge()
	disk.low.Store(true)
	w.start(versions(ledgerAt(1), ledgerAt(2)))
	w.eventually(func() error {
		apps, err := w.node.Apps(t.Context())
		return errors.Join(err, unless(len(apps) == 2 && strings.Contains(apps[1].WaitingFor, "free space"), "have %+v", apps))
	})
	disk.low.Store(false)
	w.awaitApps(2, "ledger 1 complete", "ledger 2 complete")
}
