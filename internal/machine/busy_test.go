package machine

import (
	"math"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProcessThatFillsItsQuotaIsBusyOnAnIdleMachine(t *testing.T) {
	before := coreTimes{at: time.Now()}
	after := coreTimes{at: before.at.Add(2 * time.Second), total: 128, idle: 120, own: 8}
	require.InDelta(t, 1, after.since(before, 4).share(0), 0.001)
	require.InDelta(t, 0.25, after.since(before, 4).share(3), 0.001, "three cores would yield")
	after.idle = 32
	require.InDelta(t, 0.75, after.since(before, 64).share(0), 0.001, "other programs count")
	require.Zero(t, coreUse{}.share(0))
}

func TestTheQuotaIsTheLeastOfACgroupAndItsParents(t *testing.T) {
	for want, files := range map[float64]map[string]string{
		math.Inf(1): {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "max 100000\n"},
		0.5:         {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "50000 100000\n"},
		2:           {"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/cpu.max": "200000 100000\n", "sys/fs/cgroup/a/b/cpu.max": "300000 100000\n"},
		1.5: {
			"proc/self/cgroup":                            "5:cpuset:/\n4:cpu,cpuacct:/docker/1f\n",
			"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us":  "150000\n",
			"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us": "100000\n",
		},
	} {
		root := fstest.MapFS{}
		for name, text := range files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		require.Equal(t, want, cpuQuota(root)) //nolint:testifylint // They are exact.
	}
}
