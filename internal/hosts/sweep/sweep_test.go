package sweep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// rig is one host, its owner and a mirror, on synctest's clock.
type rig struct {
	limiter   *rate.Limiter
	latency   time.Duration
	delivery  time.Duration // of a page to the shard
	breaksOff bool          // a request ends with its context
	pageSize  int
	host      *Host
	stop      func()
	unlimited bool // its owner knows of no limit
	chosen    bool
	lister    Lister // in place of its own
	mirror    Mirror // likewise

	mu         sync.Mutex
	dids       []string // sorted
	offsets    bool     // cursors are positions, which shift
	twist      func(cursor string) (string, error)
	onBegin    func() // runs once, as the next listing begins
	busy       bool
	committed  bool  // once
	known      int64 // of its repos, if they are chosen
	answer     func(did string) (time.Duration, error)
	open       int // questions
	calls      int // to the shard
	requests   int
	questions  int
	read       map[string]time.Time
	asked      map[string]time.Time
	longest    time.Duration // between two readings of one DID
	newest     string        // when the listing began
	passes     int
	missed     int // accounts that a whole listing had not listed
	began      time.Time
	downloaded time.Time // every repo
	covered    time.Time
}

func withRig(t *testing.T, pages, pageSize int, perSecond float64, fn func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{limiter: rate.NewLimiter(rate.Limit(perSecond), 2), latency: 550 * time.Millisecond, pageSize: pageSize, read: map[string]time.Time{}, asked: map[string]time.Time{}}
		for i := range pages * pageSize {
			r.dids = append(r.dids, fmt.Sprintf("%08d", i))
		}
		r.own(Saved{})
		defer func() { r.stop() }()
		fn(t, r)
	})
}

// testOwner runs a node until it is stopped.
type testOwner struct {
	ctx     context.Context
	wg      sync.WaitGroup
	stop    func()
	outlook func() Outlook
}

func newOwner(n *Node, outlook func() Outlook) *testOwner {
	ctx, cancel := context.WithCancel(context.Background())
	o := &testOwner{ctx: ctx, outlook: outlook}
	o.stop = func() { cancel(); o.wg.Wait() }
	o.wg.Go(func() { n.Run(ctx) })
	return o
}

func (o *testOwner) Go(fn func(context.Context)) context.CancelCauseFunc {
	ctx, cancel := context.WithCancelCause(o.ctx)
	o.wg.Go(func() { fn(ctx) })
	return cancel
}

func (o *testOwner) Outlook(string, int64) Outlook { return o.outlook() }
func (*testOwner) Changed(string)                  {}

func (r *rig) own(saved Saved) {
	list := r.list
	if r.lister != nil {
		list = r.lister
	}
	n, known := NewNode(Config{List: list, Ask: r.ask, Mirror: cmp.Or(r.mirror, Mirror(r)), Log: slog.New(slog.DiscardHandler), Chosen: r.chosen}), !r.unlimited
	o := newOwner(n, func() Outlook {
		if known {
			return Outlook{Hosts: 1, Rate: float64(r.limiter.Limit())}
		}
		return Outlook{Hosts: 1}
	})
	r.with(func() { r.host, r.stop = n.Host(o, "h", saved), o.stop })
}

func (r *rig) failOver(t *testing.T) {
	r.stop()
	data, err := cbor.Marshal(r.host.saved)
	require.NoError(t, err)
	var saved Saved
	require.NoError(t, cbor.Unmarshal(data, &saved))
	r.own(saved)
}

func (r *rig) with(fn func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fn()
}

func (r *rig) until(t *testing.T, limit time.Duration, cond func() bool) (took time.Duration) {
	t.Helper()
	for start, ok := time.Now(), false; ; time.Sleep(100 * time.Millisecond) {
		if r.with(func() { ok = cond() }); ok {
			return time.Since(start)
		}
		require.Less(t, time.Since(start), limit)
	}
}

func (r *rig) list(ctx context.Context, _, cursor string, _ priority.Class) (page Page, err error) {
	r.noteBeginning()
	if err := r.limiter.Wait(ctx); err != nil {
		return page, err
	}
	if !r.breaksOff {
		defer time.Sleep(r.latency)
	} else if !syncx.Sleep(ctx, r.latency) {
		return page, ctx.Err()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests++
	if r.twist != nil {
		if cursor, err = r.twist(cursor); err != nil {
			return page, err
		}
	}
	from, _ := slices.BinarySearch(r.dids, cursor+"\x00")
	if r.offsets {
		from, _ = strconv.Atoi(cursor)
		from = min(from, len(r.dids))
	}
	for i, did := range r.dids[from:min(from+r.pageSize, len(r.dids))] {
		page.Repos, page.Cursor = append(page.Repos, Listed{DID: did, Active: true}), did
		if r.offsets {
			page.Cursor = strconv.Itoa(from + i + 1)
		}
		if last, ok := r.read[did]; ok {
			r.longest = max(r.longest, time.Since(last))
		}
		r.read[did] = time.Now()
	}
	page.Took = r.latency
	return page, nil
}

func (r *rig) noteBeginning() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.host.mu.Lock()
	start := r.host.start
	r.host.mu.Unlock()
	if start.Equal(r.began) {
		return
	}
	if r.began = start; r.onBegin != nil {
		r.onBegin()
		r.onBegin = nil
	}
	r.newest = r.dids[len(r.dids)-1]
}

func idOf(did string) uint32 {
	n, _ := strconv.Atoi(did)
	return uint32(n + 1)
}

func (r *rig) Listed(_ context.Context, _ string, repos []Listed) (map[int]Shown, error) {
	time.Sleep(r.delivery)
	shown := Shown{Last: math.MaxUint32}
	for _, repo := range repos {
		shown.Repos = append(shown.Repos, idOf(repo.DID))
	}
	return map[int]Shown{0: shown}, nil
}

func (r *rig) Ended(_ context.Context, _ string, ends map[int]End) error {
	r.with(func() {
		if r.calls++; ends[0].Last == 0 {
			return
		}
		r.passes++
		r.covered = r.began
		for _, did := range r.dids {
			if !ends[0].Shown.Contains(idOf(did)) && did <= r.newest {
				r.missed++
			}
		}
	})
	return nil
}

func (r *rig) Held(_ context.Context, _ string, _ int, q HeldQuery) (held []Held, _ error) {
	r.with(func() {
		r.calls++
		from, _ := slices.BinarySearch(r.dids, fmt.Sprintf("%08d", q.After))
		for _, did := range r.dids[from:] {
			if len(held) == q.Limit {
				return
			} else if q.Except == nil || !q.Except.Contains(idOf(did)) {
				held = append(held, Held{DID: did, ID: idOf(did), Settled: true, Age: time.Since(r.downloaded)})
			}
		}
	})
	return held, nil
}

func (r *rig) Count(context.Context, string, []int) (n int64, _ error) {
	r.with(func() {
		if n = r.known; !r.chosen {
			n = int64(len(r.dids))
		}
	})
	return n, nil
}

func (*rig) Recheck(context.Context, string) error { return errors.New("every answer was the same") }

func (r *rig) ask(ctx context.Context, _ string, repo Held, _ bool) (same bool, err error) {
	if err := r.limiter.Wait(ctx); err != nil {
		return false, err
	}
	took := r.latency
	r.with(func() {
		if r.questions, r.open = r.questions+1, r.open+1; r.answer != nil {
			took, err = r.answer(repo.DID)
		}
	})
	syncx.Sleep(ctx, took)
	r.with(func() {
		if r.open, err = r.open-1, cmp.Or(err, ctx.Err()); err == nil {
			r.asked[repo.DID] = time.Now()
		}
	})
	return true, err
}

func (r *rig) Committed() (hosts []string) {
	r.with(func() {
		if r.busy || r.committed {
			hosts, r.committed = []string{"h"}, false
		}
	})
	return hosts
}

// load has the mirror hold the host's repos.
func (r *rig) load() {
	r.host.NamedBy(0)
	r.host.Hold()
}

// goQuiet stops the stream, and returns how long it takes until a whole listing
// that began afterwards has ended.
func (r *rig) goQuiet(t *testing.T) time.Duration {
	quiet := time.Now()
	r.with(func() { r.busy = false })
	return r.until(t, time.Hour, func() bool { return r.covered.After(quiet) })
}

func TestP3AListingThatTakes560SecondsOfTheAllowance(t *testing.T) {
	withRig(t, 28_000, 1, 50, func(t *testing.T, r *rig) {
		r.load()
		r.with(func() { r.busy = true })
		r.until(t, 5*time.Hour, func() bool { return r.passes == 1 })
		r.with(func() { r.requests = 0 })
		time.Sleep(5 * time.Minute)
		r.with(func() { assert.InDelta(t, 50*(gentleShare*30+steadyShare*270), r.requests, 100, "requests while busy") })

		took := r.goQuiet(t)
		t.Log("after the stream went quiet:", took)
		assert.Less(t, took, 570*time.Second)

		r.with(func() { r.longest = 0 })
		time.Sleep(20 * time.Minute)
		r.with(func() {
			t.Log("longest unread with nothing announced:", r.longest)
			assert.Less(t, r.longest, 570*time.Second)
			assert.Zero(t, r.missed)
		})
		assert.Less(t, r.host.Status().Cost, MaxCost)
	})
}

func TestASmallHostIsQuickOnceQuietAndCheapOnceIdle(t *testing.T) {
	withRig(t, 1, 10, 10, func(t *testing.T, r *rig) {
		for i := range 10 {
			r.with(func() { r.busy = true })
			time.Sleep(time.Duration(5+13*i) * time.Second)
			assert.Less(t, r.goQuiet(t), 5*time.Second)
		}
		time.Sleep(time.Hour)
		r.with(func() { r.requests = 0 })
		time.Sleep(time.Hour)
		r.with(func() {
			assert.LessOrEqual(t, r.requests, 16)
			assert.Less(t, r.longest, cycle+time.Second)
			r.busy = true
		})
		time.Sleep(10 * time.Second)
		forced := time.Now()
		r.host.Force(true)
		r.until(t, 3*time.Second, func() bool { return r.covered.After(forced) })
	})
}

func TestRangesMissNothingWhateverCursorsDo(t *testing.T) {
	calls := 0
	for name, set := range map[string]func(*rig){
		"keys":    func(*rig) {},
		"offsets": func(r *rig) { r.offsets = true },
		"flaky": func(r *rig) {
			r.twist = func(cursor string) (string, error) {
				if calls++; calls%97 < 10 {
					return "", fmt.Errorf("call %d failed", calls)
				}
				return cursor, nil
			}
		},
		"cursors die with their account": func(r *rig) {
			r.twist = func(cursor string) (string, error) {
				if _, ok := slices.BinarySearch(r.dids, cursor); !ok && cursor != "" {
					return "", ErrBadCursor
				}
				return cursor, nil
			}
		},
		"dead cursors mean the start": func(r *rig) {
			r.twist = func(cursor string) (string, error) {
				if _, ok := slices.BinarySearch(r.dids, cursor); !ok {
					return "", nil
				}
				return cursor, nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 100, 5, 20, func(t *testing.T, r *rig) {
				r.with(func() { set(r) })
				rng, next, parallel := rand.New(rand.NewPCG(1, 1)), 1000, false
				for pass := 1; pass < 30; pass++ {
					r.until(t, time.Hour, func() bool { return r.passes >= pass })
					parallel = parallel || r.host.Status().Cost < 10*time.Second
					churn := func() {
						for range 3 {
							at := rng.IntN(len(r.dids) - 20)
							r.dids = slices.Delete(r.dids, at, at+rng.IntN(20))
						}
						for range rng.IntN(60) {
							r.dids, next = append(r.dids, fmt.Sprintf("%08d", next)), next+1
						}
					}
					var pause time.Duration
					r.with(func() { pause = time.Duration(rng.IntN(30_000)) * time.Millisecond }) // churn draws too
					time.Sleep(pause)
					r.with(func() {
						// No reader of offsets can survive a deletion in mid-listing.
						if r.offsets {
							r.onBegin = churn
						} else {
							churn()
						}
					})
				}
				r.with(func() { assert.Zero(t, r.missed) })
				assert.True(t, parallel)
			})
		})
	}
}

func TestAListingThatIsSentBackToItsStartIsNotOver(t *testing.T) {
	withRig(t, 10, 1, 20, func(t *testing.T, r *rig) {
		r.with(func() {
			r.twist = func(cursor string) (string, error) {
				if cursor != "00000005" {
					return cursor, nil
				}
				r.twist, r.dids = nil, slices.Delete(r.dids, 5, 6)
				return "", nil
			}
		})
		r.until(t, time.Hour, func() bool { return r.passes > 0 })
		r.with(func() {
			assert.Nil(t, r.twist)
			assert.Zero(t, r.missed)
		})
	})
}

func TestANewOwnerCarriesOn(t *testing.T) {
	withRig(t, 200, 5, 10, func(t *testing.T, r *rig) {
		r.until(t, time.Hour, func() bool { return r.requests >= 120 })
		r.failOver(t)
		r.until(t, time.Hour, func() bool { return len(r.read) == 1000 })
		r.with(func() { assert.LessOrEqual(t, r.requests, 202) })
		r.until(t, time.Hour, func() bool { return r.passes == 2 })

		began := time.Now()
		r.with(func() { r.requests = 0 })
		r.host.Force(true)
		r.until(t, time.Minute, func() bool { return r.requests >= 100 })
		r.failOver(t)
		r.until(t, 13*time.Second, func() bool {
			return !slices.ContainsFunc(r.dids, func(did string) bool { return r.read[did].Before(began) })
		})
		r.until(t, time.Minute, func() bool { return r.passes == 3 })
		r.with(func() { assert.Zero(t, r.missed) })
		assert.EqualValues(t, 1000, r.host.Status().Repos)
	})
}

func TestAListingOfEmptyPagesIsGivenUp(t *testing.T) {
	withRig(t, 1, 1, 10, func(t *testing.T, r *rig) {
		pages := 0
		r.lister = func(context.Context, string, string, priority.Class) (Page, error) {
			pages++
			return Page{Cursor: strconv.Itoa(pages)}, nil
		}
		r.failOver(t)
		time.Sleep(2 * tick)
		require.ErrorIs(t, r.host.Status().Err, ErrHopeless)
		assert.Equal(t, maxEmptyPages+1, pages)
	})
}

func TestAPageThatAlwaysFailsDoesNotStopTheOthersBeingRead(t *testing.T) {
	for name, pages := range map[string]int{"one range": 3, "many": 100} {
		t.Run(name, func(t *testing.T) {
			withRig(t, pages, 5, 20, func(t *testing.T, r *rig) {
				r.load()
				r.until(t, time.Hour, func() bool { return r.passes == 2 })
				r.with(func() {
					r.twist = func(cursor string) (string, error) {
						if cursor == r.dids[len(r.dids)-6] {
							return "", fmt.Errorf("a row after %s breaks the host", cursor)
						}
						return cursor, nil
					}
				})
				time.Sleep(time.Hour)
				r.with(func() {
					for _, did := range r.dids[:len(r.dids)-5] {
						require.Less(t, time.Since(r.read[did]), cycle, did)
					}
					assert.Less(t, r.requests, 3600+60*pages, "it is listed in a tight loop")
					assert.Less(t, time.Since(r.asked[r.dids[len(r.dids)-1]]), cycle, "the repos that were not listed are asked after")
				})
			})
		})
	}
}

func TestSavedCursorsThatFailAreGivenUpButNotInAnOutage(t *testing.T) {
	withRig(t, 100, 5, 20, func(t *testing.T, r *rig) {
		r.until(t, time.Hour, func() bool { return r.passes == 2 })
		cost := r.host.Status().Cost
		r.with(func() { r.twist = func(string) (string, error) { return "", fmt.Errorf("all is down") } })
		time.Sleep(time.Hour)
		require.Equal(t, cost, r.host.Status().Cost)

		r.host.mu.Lock()
		expired := slices.Clone(r.host.saved.Cuts)
		r.host.mu.Unlock()
		r.with(func() {
			require.Equal(t, 2, r.passes)
			r.dids = r.dids[1:] // No new page ends where an old one did.
			r.twist = func(cursor string) (string, error) {
				if slices.Contains(expired, cursor) {
					return "", fmt.Errorf("cursor %s has expired", cursor)
				}
				return cursor, nil
			}
		})
		r.until(t, cycle, func() bool { return r.passes == 3 })
		r.with(func() { assert.Zero(t, r.missed) })
	})
}

func TestAListingMayHaveMaxPagesAndNoMore(t *testing.T) {
	for over, want := range []error{nil, ErrHopeless} {
		withRig(t, 1, 1, 10, func(t *testing.T, r *rig) {
			left := 3 + over
			r.lister = func(context.Context, string, string, priority.Class) (page Page, _ error) {
				if left--; left > 0 {
					page.Cursor = strconv.Itoa(left)
				}
				return page, nil
			}
			r.stop()
			r.own(Saved{Ranges: []Range{{Pages: MaxPages - 3}}, Opened: true})
			time.Sleep(2 * tick)
			require.ErrorIs(t, r.host.Status().Err, want)
		})
	}
}

func TestANodeThatIsStartingDoesNotTakeItsOwnSilenceForCalm(t *testing.T) {
	withRig(t, 200, 1, 50, func(t *testing.T, r *rig) {
		r.until(t, time.Hour, func() bool { return r.passes == 1 })
		r.failOver(t)
		r.with(func() { r.requests = 0 })
		time.Sleep(startUp)
		r.with(func() { assert.LessOrEqual(t, float64(r.requests), gentleShare*50*startUp.Seconds()) })
		r.until(t, time.Minute, func() bool { return r.passes == 2 })
	})
}

func TestAFailoverInTheFirstListingLeavesTheNextWithinTenMinutes(t *testing.T) {
	withRig(t, 4000, 1, 10, func(t *testing.T, r *rig) {
		for _, pages := range []int{1500, 3500} {
			r.until(t, time.Hour, func() bool { return r.requests >= pages })
			r.failOver(t)
		}
		r.until(t, time.Hour, func() bool { return len(r.read) == len(r.dids) })
		took := r.goQuiet(t)
		t.Log("after the first listing:", took)
		assert.Less(t, took, 10*time.Minute)
		r.with(func() { assert.Zero(t, r.missed) })
	})
}

func TestP3HoldsUnderANewOwnerOfAListingThatTakes560Seconds(t *testing.T) {
	withRig(t, 5600, 1, 10, func(t *testing.T, r *rig) {
		r.with(func() { r.busy = true })
		r.until(t, 5*time.Hour, func() bool { return r.passes == 1 })
		time.Sleep(20 * time.Minute)
		r.failOver(t)
		time.Sleep(time.Second)
		assert.Less(t, r.goQuiet(t), 570*time.Second, "after a gentle listing was taken over")

		r.with(func() { r.longest = 0 })
		for _, wait := range []time.Duration{300, 500, 100} {
			time.Sleep(wait * time.Second)
			r.failOver(t)
		}
		assert.Less(t, r.goQuiet(t), 580*time.Second, "until an account that has vanished shows")
		time.Sleep(10 * time.Minute)
		r.with(func() {
			assert.Less(t, r.longest, 10*time.Minute)
			assert.Zero(t, r.missed)
		})
	})
}

func TestAFirstListingIsReadAheadOfItsDelivery(t *testing.T) {
	withRig(t, 100, 1, 100, func(t *testing.T, r *rig) {
		r.with(func() { r.latency, r.delivery = 100*time.Millisecond, 500*time.Millisecond })
		r.until(t, 12*time.Second, func() bool { return r.passes == 1 })
		r.with(func() { assert.Zero(t, r.missed) })
	})
}
