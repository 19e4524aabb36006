package cli

import (
	"os"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheCollectorsPaceFollowsTheHeap(t *testing.T) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		t.Skip("the environment has tuned the collector")
	}
	await := func(want func(percent uint64) bool) {
		require.Eventually(t, func() bool {
			runtime.GC()
			sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(sample)
			return want(sample[0].Value.Uint64())
		}, time.Minute, time.Millisecond)
	}
	tuneGC()
	large := make([]byte, 2*garbageBytes)
	await(func(percent uint64) bool { return percent <= 50 })
	runtime.KeepAlive(large)
	await(func(percent uint64) bool { return percent > 50 })
}
