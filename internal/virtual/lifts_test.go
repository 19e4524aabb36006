package virtual

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestALiftHoldsOrIsRefused(t *testing.T) { playSeeds(t, "TestLiftsChild", 1) }

func TestLiftsChild(t *testing.T) { withBucket(t, liftsWithoutTheStore) }

func liftsWithoutTheStore(a *archived) {
	t := a.t
	down := func(context.Context, string, string) error { return errors.New("no answer") }
	a.size, a.cfg.Shards, a.cfg.Backups.To, a.cfg.Backups.Every = 1, 2, folder, 10*time.Second
	a.cfg.Versions = version.Range{Oldest: version.First, Newest: version.PacksInColumns} // Later ones need refuse nothing.
	a.found("")
	a.commit(0, time.Minute)
	a.save()
	list := query.Exclusions{Erased: a.did(0), Untracked: a.did(1), Blocked: a.did(2), BlockedHosts: []string{"https://spam.example"}}
	require.NoError(t, a.nodes[0].Exclude(a.ctx, list))
	a.killAll()

	// The restore works, but the cluster that it founds cannot claim the folder.
	a.bucket.Before(func(ctx context.Context, verb, key string) error {
		return pick(verb == "Put", down(ctx, verb, key), nil)
	})
	cfg, process := a.cfg, a.net.Process(1)
	cfg.FS, cfg.Net, cfg.RestoreFrom, cfg.DemandsExclusions = memdisk.New(), process, folder, true
	require.NoError(t, engine.Restore(a.ctx, cfg))
	n, err := engine.Start(a.ctx, cfg)
	require.NoError(t, err)
	a.nodes, a.sockets[n] = []*engine.Node{n}, process
	a.within(5*time.Minute, "the erasure", func() bool {
		report, err := n.Erasures().Report(a.ctx, list.Erased[0])
		return err == nil && report.WaitingFor == ""
	})
	lift := func() []error {
		return []error{n.Unerase(a.ctx, list.Erased), n.Unhide(a.ctx, list.Blocked), n.HideHosts(a.ctx, list.BlockedHosts, false)}
	}
	for _, err := range append(lift(), n.Track(a.ctx, list.Untracked)) {
		require.ErrorIs(t, err, backup.ErrNotLifted)
	}
	require.Equal(t, list, a.exclusions())

	// Leaders that have read the folder once need it no more for that.
	a.bucket.Before(nil)
	a.within(2*time.Minute, "the claim", func() bool { return n.Backups().SaveOrders(a.ctx, 0, 1) == nil })
	a.bucket.Before(down)
	for _, err := range lift() {
		require.ErrorIs(t, err, backup.ErrNotListed)
	}
	require.ErrorIs(t, n.Track(a.ctx, append(a.did(0), list.Untracked...)), backup.ErrNotListed)
	a.bucket.Before(nil)
	time.Sleep(12 * time.Second)
	require.Zero(t, a.exclusions().Len())
}
