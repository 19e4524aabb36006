package replica

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/crashpoint"
)

const crashDirEnv = "REPLICA_CRASH_DIR"

// crashNetwork is three nodes on the real disk.
func crashNetwork(t *testing.T, dir string) (*network, []*machine) {
	net := newNetwork(t)
	for i := range 3 {
		net.addOn(vfs.Default, filepath.Join(dir, fmt.Sprint(i))).start()
	}
	return net, net.machines
}

// crashJob passes every crash point. It can be run again from any point at which it was killed.
func crashJob(t *testing.T, dir string, acknowledged int) {
	net, machines := crashNetwork(t, dir)
	found(t, 1, machines[0])
	count := func(m *machine) (n int) {
		net.eventually("the count can be read", func() bool {
			return m.up().Confirm(t.Context(), 0) == nil && m.up().view(0, func(v *pebble.Snapshot) {
				n = len(get(v, key(0, "count")))
				for i := range bulkRows {
					name, _ := bulkRow(i)
					require.Equal(t, i < n, get(v, key(0, name)) != "", "the count is %d at %s", n, name)
				}
			})
		})
		return n
	}
	done := count(machines[0])
	require.GreaterOrEqual(t, done, acknowledged)
	_, l := net.leader(0)
	for ; done < bulkRows; done++ {
		var b pebble.Batch
		name, value := bulkRow(done)
		must(b.Set(key(0, name), value, nil))
		must(b.Merge(key(0, "count"), []byte{1}, nil))
		applied := make(chan struct{})
		l.Propose(b.Repr(), func() { close(applied) })
		<-applied
		fmt.Println("acknowledged")
	}
	net.load(0)
	net.eventually("the log is trimmed", func() bool { return machines[0].up().Health().LogBytes < 1<<20 })

	learner := machines[1].up()
	net.onLeader(0, func(ctx context.Context, n *node) error { return n.AddLearner(ctx, 0, learner.ID()) })
	require.Equal(t, bulkRows, count(machines[1]))
	machines[1].hasPacks(1)
	var stream bytes.Buffer
	require.NoError(t, learner.dumpAll(t.Context(), 0, &stream))
	net.onLeader(0, func(ctx context.Context, n *node) error { return n.Remove(ctx, 0, learner.ID()) })
	require.NoError(t, learner.Drop(0))
	require.NoError(t, machines[2].up().Import(t.Context(), 0, &stream))
	require.Equal(t, bulkRows, count(machines[2]))
	machines[2].hasPacks(1)
}

// TestCrashPoints kills a real process at each point, and finishes its job from the disk that it left.
func TestCrashPoints(t *testing.T) {
	if dir := os.Getenv(crashDirEnv); dir != "" {
		crashJob(t, dir, 0)
		return
	}
	counts := map[string]int{"log-before-sync": 20, "log-after-sync": 20, "log-after-rotate": 20, "apply-before": 20, "apply-after": 20, "snapshot-mid-install": 6, "import-midway": 6}
	for _, name := range crashpoint.Names() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestCrashPoints$")
			child.Env = append(os.Environ(), crashDirEnv+"="+dir, fmt.Sprintf("%s=%s:%d", crashpoint.Env, name, max(1, counts[name])))
			out, err := child.CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(out), "crashpoint: "+name)
			crashJob(t, dir, strings.Count(string(out), "acknowledged"))
		})
	}
}
