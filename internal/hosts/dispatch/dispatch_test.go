package dispatch

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// rows is one shard's wanted rows. It runs on synctest's clock.
type rows struct {
	d    *Dispatcher
	work func(ctx context.Context, j *Job) bool // whether the job was admitted

	mu     sync.Mutex
	wanted map[queueKey][]string // sorted
	done   map[string]int        // by host
	starts int                   // reads from the start
}

func withRows(t *testing.T, work func(context.Context, *Job) bool, fn func(*testing.T, *rows)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rows{d: New(slog.New(slog.DiscardHandler)), work: work, wanted: map[queueKey][]string{}, done: map[string]int{}}
		ctx, cancel := context.WithCancel(t.Context())
		defer r.d.Attach(ctx, 0, r)()
		defer cancel()
		fn(t, r)
	})
}

func (r *rows) want(host string, class priority.Class, from, n int) {
	r.mu.Lock()
	key := queueKey{host, class}
	for i := range n {
		did := fmt.Sprintf("%07d", from+i)
		if at, found := slices.BinarySearch(r.wanted[key], did); !found {
			r.wanted[key] = slices.Insert(r.wanted[key], at, did)
		}
	}
	r.mu.Unlock()
	r.d.Notify(0, host, class)
}

func (r *rows) Wanted(host string, c priority.Class, after string, n int) ([]string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if after == "" {
		r.starts++
	}
	dids := r.wanted[queueKey{host, c}]
	at, _ := slices.BinarySearch(dids, after+"\x00")
	return slices.Clone(dids[at:min(at+n, len(dids))]), nil
}

func (r *rows) Run(ctx context.Context, j *Job) {
	if !r.work(ctx, j) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	key := queueKey{j.Host, j.Class}
	if at, found := slices.BinarySearch(r.wanted[key], j.DID); found {
		r.wanted[key] = slices.Delete(r.wanted[key], at, at+1)
		r.done[j.Host]++
	}
	for _, key.class = range repairRows[1:] {
		if at, found := slices.BinarySearch(r.wanted[key], j.DID); found {
			r.wanted[key] = slices.Delete(r.wanted[key], at, at+1)
		}
	}
}

func (r *rows) doneAfter(d time.Duration, host string) int {
	time.Sleep(d)
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.done[host]
}

// fetch is a job that spends these times on its permit, its host and its work.
func fetch(ctx context.Context, j *Job, backlog, permit, host, work time.Duration) bool {
	if syncx.Sleep(ctx, permit); ctx.Err() != nil || !j.Admit(backlog) {
		return false
	}
	syncx.Sleep(ctx, host)
	j.Returned(true, 0)
	syncx.Sleep(ctx, work)
	return true
}

const ms = time.Millisecond

func upTo(rng *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(rng.Int64N(int64(most)))
}

func TestEveryRowIsWorkedOnWheneverItAppears(t *testing.T) {
	delays := testenv.Rand(t)
	var running sync.Map
	withRows(t, func(ctx context.Context, j *Job) bool {
		_, twice := running.LoadOrStore(repoAtHost{j.Host, j.DID}, true)
		assert.False(t, twice)
		defer running.Delete(repoAtHost{j.Host, j.DID})
		return fetch(ctx, j, upTo(delays, time.Minute), upTo(delays, 80*ms), upTo(delays, 80*ms), upTo(delays, 20*ms))
	}, func(t *testing.T, r *rows) {
		rng := rand.New(rand.NewPCG(1, 1))
		for range 3000 {
			r.want(fmt.Sprint(rng.IntN(3)), priority.Class(rng.IntN(4)), rng.IntN(100), 1+rng.IntN(4))
			time.Sleep(time.Duration(rng.IntN(10)) * ms)
		}
		r.doneAfter(time.Minute, "")
		for key, left := range r.wanted {
			assert.Empty(t, left, key)
		}
		assert.Empty(t, r.d.queues)
		assert.Empty(t, r.d.claims)
		for _, p := range r.d.pools() {
			assert.Zero(t, p.held)
			assert.Zero(t, p.jobs)
		}
	})
}

func TestHostsThatHangOrArePausedCostOthersNothing(t *testing.T) {
	finish := func(troubled int) (done int) {
		withRows(t, func(ctx context.Context, j *Job) bool {
			switch {
			case strings.HasPrefix(j.Host, "hung"):
				return fetch(ctx, j, time.Hour, ms, time.Hour, 0)
			case strings.HasPrefix(j.Host, "paused"):
				return fetch(ctx, j, time.Hour, time.Hour, 0, 0)
			}
			return fetch(ctx, j, 0, 10*ms, 30*ms, 10*ms)
		}, func(t *testing.T, r *rows) {
			for i := range troubled {
				r.want(fmt.Sprint("hung", i), priority.Backfill, 0, 20)
				r.want(fmt.Sprint("paused", i), priority.Backfill, 0, 20)
			}
			time.Sleep(time.Second)
			r.want("good", priority.Backfill, 0, 5000)
			done = r.doneAfter(2*time.Second, "good")
			assert.Equal(t, 1+2*troubled, r.starts, "rows were read again from the start")
		})
		return done
	}
	alone := finish(0)
	assert.Greater(t, alone, 2000)
	assert.Equal(t, alone, finish(200))
}

func TestBlockedBackfillStopsItselfButNotRepairs(t *testing.T) {
	var blocked atomic.Int32
	withRows(t, func(ctx context.Context, j *Job) bool {
		if j.Class == priority.Repair {
			return fetch(ctx, j, 0, 10*ms, 30*ms, 10*ms)
		}
		if !fetch(ctx, j, 0, 200*ms, 30*ms, 0) {
			return false
		}
		blocked.Add(1)
		<-ctx.Done()
		return true
	}, func(t *testing.T, r *rows) {
		for i := range 3000 {
			r.want(fmt.Sprint(i), priority.Backfill, 0, 10)
		}
		time.Sleep(time.Minute)
		assert.LessOrEqual(t, blocked.Load(), int32(2*slots))
		r.want("0", priority.Repair, 100, 1)
		assert.Equal(t, 1, r.doneAfter(50*ms, "0"))
	})
}

func TestDownloadsAreNoFurtherAheadThanTheNodeCanStore(t *testing.T) {
	var store chan struct{}
	var longest atomic.Int64
	withRows(t, func(ctx context.Context, j *Job) bool {
		if !fetch(ctx, j, 0, ms, 20*ms, 0) {
			return false
		}
		downloaded := time.Now()
		store <- struct{}{}
		syncx.Sleep(ctx, 25*ms)
		longest.Store(max(longest.Load(), int64(time.Since(downloaded))))
		<-store
		return true
	}, func(t *testing.T, r *rows) {
		store = make(chan struct{}, 1)
		for i := range 20 {
			r.want(fmt.Sprint(i), priority.Backfill, 0, 200)
		}
		done := r.doneAfter(time.Minute, "0")
		for i := 1; i < 20; i++ {
			done += r.doneAfter(0, fmt.Sprint(i))
		}
		assert.Greater(t, done, 2350, "the store takes 2,400 a minute")
		assert.Less(t, time.Duration(longest.Load()), 2500*ms, "with all the slots it would be 6.4 s")
	})
}

func TestJobsThatOnlyWaitForTheLogHoldNoSlots(t *testing.T) {
	withRows(t, func(ctx context.Context, j *Job) bool {
		admitted := fetch(ctx, j, 0, 10*ms, 5*ms, 5*ms)
		j.Stored()
		syncx.Sleep(ctx, 40*ms)
		return admitted
	}, func(t *testing.T, r *rows) {
		for i := range 20 {
			r.want(fmt.Sprint(i), priority.Backfill, 0, 1000)
		}
		done := r.doneAfter(time.Second, "0")
		for i := 1; i < 20; i++ {
			done += r.doneAfter(0, fmt.Sprint(i))
		}
		assert.Greater(t, done, 10_000, "with their slots it would be 4,300")
	})
}

func TestFewJobsStartWhileBackfillYields(t *testing.T) {
	var started atomic.Int32
	withRows(t, func(ctx context.Context, j *Job) bool {
		if !j.Admit(0) {
			return false
		}
		started.Add(1)
		return j.Yield(ctx, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }) == nil
	}, func(t *testing.T, r *rows) {
		for i := range 1000 {
			r.want(fmt.Sprint(i), priority.Backfill, 0, 10)
		}
		r.doneAfter(time.Minute, "")
		assert.EqualValues(t, firstSlots, started.Load())
	})
}

func TestABusyNodePrefersTheLongestWayToGo(t *testing.T) {
	delays := testenv.Rand(t)
	withRows(t, func(ctx context.Context, j *Job) bool {
		if j.Host == "long" {
			return fetch(ctx, j, time.Hour, ms, ms, time.Second)
		}
		return fetch(ctx, j, time.Minute, ms, ms, time.Second+upTo(delays, time.Second))
	}, func(t *testing.T, r *rows) {
		r.want("long", priority.Backfill, 0, 10_000)
		for i := range 100 {
			r.want(fmt.Sprint(i), priority.Backfill, 0, 200)
		}
		assert.Greater(t, r.doneAfter(20*time.Second, "long"), 10*slots)
		for i := range 100 {
			require.Greater(t, r.doneAfter(0, fmt.Sprint(i)), 3)
		}
	})
}

func TestACrowdOfSmallHostsDoesNotHoldUpALongOne(t *testing.T) {
	withRows(t, func(ctx context.Context, j *Job) bool {
		if j.Host == "long" {
			return fetch(ctx, j, time.Hour, 10*ms, 30*ms, 10*ms)
		}
		return fetch(ctx, j, time.Second, 10*ms, 200*ms, time.Minute)
	}, func(t *testing.T, r *rows) {
		r.want("long", priority.Backfill, 0, 10_000)
		for i := range 1000 {
			r.want(fmt.Sprint(i), priority.Backfill, 0, 10)
		}
		assert.Greater(t, r.doneAfter(2*time.Second, "long"), 2000)
	})
}

// endless makes up a shard's rows, so many for each host, and finishes jobs at once.
type endless struct {
	shard int
	rows  func(host string) int
	left  *atomic.Int64
	done  func()
}

func (e endless) Wanted(host string, _ priority.Class, after string, n int) (dids []string, _ error) {
	next := 0
	if after != "" {
		next, _ = strconv.Atoi(after[len("did:plc:aaaaaaaaaaaaaa")+2:])
	}
	for i := next + 1; i <= min(next+n, e.rows(host)); i++ {
		dids = append(dids, fmt.Sprintf("did:plc:aaaaaaaaaaaaaa%02d%08d", e.shard, i))
	}
	return dids, nil
}

func (e endless) Run(ctx context.Context, j *Job) {
	if j.Admit(time.Duration(e.rows(j.Host)) * time.Second) {
		j.Returned(true, 0)
		if e.left.Add(-1) == 0 {
			e.done()
		}
	}
}

// BenchmarkDispatch is the cost of a job on a node that leads all 64 shards,
// with 70% of the queued repos on one host.
func BenchmarkDispatch(b *testing.B) {
	const shards = 64
	for _, size := range []struct{ hosts, repos int }{{300, 4_000_000}, {3000, 4_000_000}, {30_000, 40_000_000}} {
		b.Run(fmt.Sprintf("hosts=%d/queued=%d", size.hosts, size.repos), func(b *testing.B) {
			if b.N > size.repos*9/10 {
				b.Skip("more jobs than queued repos; use -benchtime 2000000x")
			}
			d := New(slog.New(slog.DiscardHandler))
			ctx, cancel := context.WithCancel(b.Context())
			finished := make(chan struct{})
			var left atomic.Int64
			left.Store(int64(b.N))
			for id := range shards {
				defer d.Attach(ctx, id, endless{id, func(host string) int {
					if host == "0" {
						return size.repos * 7 / 10 / shards
					}
					return size.repos * 3 / 10 / shards / size.hosts
				}, &left, func() { close(finished) }})()
			}
			defer cancel()
			d.mu.Lock()
			for host := range size.hosts {
				for _, s := range d.shards {
					d.notifyLocked(s, queueKey{strconv.Itoa(host), priority.Backfill})
				}
			}
			b.ResetTimer()
			d.startLocked()
			d.mu.Unlock()
			<-finished
			b.StopTimer()
			var m runtime.MemStats
			d.mu.Lock()
			runtime.GC()
			runtime.ReadMemStats(&m)
			d.mu.Unlock()
			b.ReportMetric(float64(m.HeapAlloc)/1e6, "heap-MB")
		})
	}
}
