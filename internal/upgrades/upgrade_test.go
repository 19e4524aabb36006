package upgrades_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/testenv"
)

var powerLosses = flag.Int("power-losses", 4, "at how many of an upgrade's syncs the power is cut")

// release is data of an earlier format, with the check that it is all there.
type release struct {
	fixture string
	config  func(dir string) atmirror.Config
	check   func(ctx context.Context, t *testing.T, dir, fixture string)
}

func withoutApps(dir string) atmirror.Config { return atmirror.Config{Dir: dir} }

var releases = map[string]release{
	"apps":        {"testdata/formats/1", withLarkfeed, servesContents},
	"consumers":   {"testdata/consumers-1", withoutApps, consumersGoOn},
	"consumers-2": {"testdata/consumers-2", withoutApps, consumersGoOn},
	"consumers-3": {"testdata/consumers-3", withoutApps, consumersGoOn},
}

func TestAnUpgradeSurvivesKills(t *testing.T) {
	const dirEnv, releaseEnv = "UPGRADE_DIR", "UPGRADE_RELEASE"
	if dir := os.Getenv(dirEnv); dir != "" {
		startOffline(t.Context(), t, releases[os.Getenv(releaseEnv)].config(dir))
		time.Sleep(testenv.Patience) // for the kill
		return
	}
	t.Parallel()
	// Each list is of successive kills of one node.
	for i, c := range []struct {
		release string
		points  []string
	}{
		{"consumers", []string{"log-before-sync:2", "log-after-sync:3", "apply-before:6", "apply-after:9"}},
		{"consumers", []string{"migration-before-mark", "migration-before-mark:3", "migration-before-mark:5"}},
		{"consumers-3", []string{"migration-before-mark", "migration-before-mark:2"}},
		{"apps", []string{"apply-after:9", "merge-before-ingest", "merge-before-listing", "merge-before-listing:2"}},
		{"apps", []string{"merge-after-listing:2", "upgrade-after-shard", "merge-after-listing"}},
	} {
		t.Run(fmt.Sprint(c.release, i), func(t *testing.T) {
			t.Parallel()
			dir := copyNode(t, releases[c.release].fixture)
			for _, point := range c.points {
				child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestAnUpgradeSurvivesKills$")
				child.Env = append(os.Environ(), dirEnv+"="+dir, releaseEnv+"="+c.release, crashpoint.Env+"="+point)
				out, _ := child.CombinedOutput()
				require.Contains(t, string(out), "crashpoint: ", point)
			}
			releases[c.release].check(t.Context(), t, dir, releases[c.release].fixture)
		})
	}
}

func TestAnUpgradeSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	for name, r := range releases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const dir = "/node"
			disk := memdisk.New()
			_, err := vfs.Clone(vfs.Default, disk, filepath.Join(r.fixture, "node"), dir, vfs.CloneSync)
			require.NoError(t, err)
			root, err := disk.OpenDir("/")
			require.NoError(t, err)
			require.NoError(t, root.Sync())

			var mu sync.Mutex
			var left []*memdisk.Disk // by a power loss just before each sync
			rng := rand.New(rand.NewPCG(1, 0))
			watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
					mu.Lock()
					defer mu.Unlock()
					left = append(left, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(left) % 2), RNG: rng}))
				}
				return nil
			}))
			engine := startOffline(machine.With(t.Context(), machine.Machine{FS: watched}), t, r.config(dir))
			if r.config(dir).Apps != nil {
				awaitUpgrade(t, engine)
			}
			require.NoError(t, engine.Close())
			n := min(*powerLosses, len(left))
			if testing.Short() {
				n = 1
			}
			for i := range n {
				at := (2*i + 1) * len(left) / (2 * n)
				t.Run(fmt.Sprintf("sync %d of %d", at, len(left)), func(t *testing.T) {
					t.Parallel()
					r.check(machine.With(t.Context(), machine.Machine{FS: left[at]}), t, dir, r.fixture)
				})
			}
		})
	}
}
