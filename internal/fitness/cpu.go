package fitness

import (
	"context"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// queueTrips is about how often a sync, a dial or a round trip waits for a core.
const queueTrips = 4

// yield goes to the back of Go's run queue, which timers jump, and returns how long that took.
func yield() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}

// SleepFairly is a timeout for what other goroutines do. It lasts longer if they must wait for a core, or if the process is stopped meanwhile.
func SleepFairly(ctx context.Context, d time.Duration) bool {
	due := time.Now().Add(d)
	syncx.Sleep(ctx, d)
	for trips := 1; ctx.Err() == nil && yield() > time.Millisecond && trips < queueTrips; trips++ {
	}
	return syncx.Sleep(ctx, min(d, time.Since(due)))
}

// Cores tells CPU that the machine withholds from CPU that the process has used up. Both make timers late. The zero value is ready.
type Cores struct {
	naps [20]nap
	next int
	// A yield is timed apart from the naps, which a long one would hold up.
	yielded  chan time.Duration // nil unless one is under way
	yieldsAt time.Time
}

type nap struct {
	overrun, queueing time.Duration
	unused            time.Duration // of each core, meanwhile
}

// Nap sleeps, and notes how that went.
func (c *Cores) Nap(ctx context.Context, d time.Duration) bool {
	began, used := time.Now(), usedCPU()
	awake := syncx.Sleep(ctx, d)
	took := time.Since(began)
	perCore := (usedCPU() - used) / time.Duration(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
	c.note(d, took, perCore, c.timeYield())
	return awake
}

// timeYield returns how long the last yield took, or has so far.
func (c *Cores) timeYield() (took time.Duration) {
	if c.yielded != nil {
		select {
		case took = <-c.yielded:
		default:
			return time.Since(c.yieldsAt)
		}
	}
	yielded := make(chan time.Duration, 1)
	c.yielded, c.yieldsAt = yielded, time.Now()
	go func(began time.Time) {
		runtime.Gosched()
		yielded <- time.Since(began)
	}(c.yieldsAt)
	return took
}

// note lets one long pause count for no more than two naps.
func (c *Cores) note(asked, took, usedPerCore, queueing time.Duration) {
	c.naps[c.next] = nap{overrun: min(took-asked, 2*asked), queueing: queueing, unused: min(took-usedPerCore, 3*asked)}
	c.next = (c.next + 1) % len(c.naps)
}

// Withheld is how late the last naps were, as far as the process was not using its cores. It goes by their
// median, since cores that are merely crowded make a few naps very late, and a starved node's all are.
func (c *Cores) Withheld() time.Duration {
	var overruns []time.Duration
	var unused time.Duration
	for _, n := range slices.Concat(c.naps[c.next:], c.naps[:c.next])[len(c.naps)/2:] { // A starved node's naps are few.
		overruns, unused = append(overruns, max(n.overrun, 0)), unused+n.unused
	}
	return 2 * max(0, min(Median(overruns)*time.Duration(len(overruns)), unused))
}

// Queueing is by how much the process's own work may lately have stretched a wait for something else.
func (c *Cores) Queueing() (longest time.Duration) {
	for _, n := range c.naps {
		longest = max(longest, n.queueing)
	}
	return queueTrips * longest
}

func usedCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an unknown subject.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
