package sweep

import (
	"context"
	"fmt"
	"log/slog"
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
	answerTime time.Duration // that a part of the questions takes

	limiter   *rate.Limiter
	latency   time.Duration
	breaksOff bool // a request ends with its context
	pageSize  int
	host      *Host
	stop      func()
	unlimited bool // its owner knows of no limit
	answers   func(context.Context, string, string) bool
	chosen    func(context.Context, string) (int64, error)

	mu        sync.Mutex
	dids      []string // sorted
	offsets   bool     // cursors are positions, which shift
	twist     func(cursor string) (string, error)
	onBegin   func() // runs once, as the next pass begins
	busy      bool
	event     time.Time
	requests  int
	questions int
	read      map[string]time.Time
	asked     map[string]time.Time // when a pass last ended without it
	longest   time.Duration        // between two readings of one DID
	inPass    map[string]bool
	newest    string // when the pass began
	passes    int
	missed    int // accounts that an ended pass had not listed
	began     time.Time
	covered   time.Time
}

func withRig(t *testing.T, pages, pageSize int, perSecond float64, fn func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{limiter: rate.NewLimiter(rate.Limit(perSecond), 2), latency: 550 * time.Millisecond, pageSize: pageSize, read: map[string]time.Time{}, asked: map[string]time.Time{}}
		for i := range pages * pageSize {
			r.dids = append(r.dids, fmt.Sprintf("%08d", i))
		}
		r.own(1, Saved{})
		defer func() { r.stop() }()
		fn(t, r)
	})
}

func (r *rig) own(epoch uint32, saved Saved) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	h := NewNode(r.list, r, slog.New(slog.DiscardHandler)).Host("h", epoch, saved)
	h.node.Chosen, h.node.Answers = r.chosen, r.answers
	known := !r.unlimited
	r.host, r.stop = h, func() { cancel(); wg.Wait() }
	wg.Go(func() {
		for syncx.Sleep(ctx, 200*time.Millisecond) {
			o := Outlook{Hosts: 1}
			if known {
				o.Rate = float64(r.limiter.Limit())
			}
			h.Tick(ctx, &wg, time.Now(), o)
		}
	})
}

func (r *rig) failOver(t *testing.T) {
	r.stop()
	data, err := cbor.Marshal(r.host.saved)
	require.NoError(t, err)
	var saved Saved
	require.NoError(t, cbor.Unmarshal(data, &saved))
	r.own(uint32(r.host.pass>>32)+1, saved)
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

func (r *rig) BeginPass(context.Context, string, uint64) error {
	r.with(func() {
		r.inPass, r.began = map[string]bool{}, time.Now()
		if r.onBegin != nil {
			r.onBegin()
			r.onBegin = nil
		}
		r.newest = r.dids[len(r.dids)-1]
	})
	return nil
}

func (r *rig) Listed(_ context.Context, _ string, repos []Listed) error {
	r.with(func() {
		for _, repo := range repos {
			r.inPass[repo.DID] = true
		}
	})
	return nil
}

func (r *rig) Repairing(context.Context, string) bool { return r.askedWithin(r.answerTime) > 0 }

const unscatter = 0x0e8b2f51 // times scatter is 1

func (r *rig) EndPass(_ context.Context, _ string, _ uint64, part Part) error {
	r.with(func() {
		for i, did := range r.dids {
			number := uint32(i)
			if part.Doubted {
				number = uint32((2*i+1)<<31/len(r.dids)) * unscatter // So parts are as even as can be.
			}
			if (part.Doubted || !r.inPass[did]) && part.Has(number) {
				r.asked[did] = time.Now()
				r.questions++
			}
		}
		if part.Doubted {
			return
		}
		if part.Of > 0 {
			r.covered = r.began
			return
		}
		r.passes++
		r.covered = r.began
		for _, did := range r.dids {
			if !r.inPass[did] && did <= r.newest {
				r.missed++
			}
		}
	})
	return nil
}

func (r *rig) LastEvent(string) (at time.Time) {
	r.with(func() {
		if r.busy {
			r.event = time.Now()
		}
		at = r.event
	})
	return at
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
		r.host.Force()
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
		r.host.Force()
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
	synctest.Test(t, func(t *testing.T) {
		pages := 0
		h := NewNode(func(context.Context, string, string, priority.Class) (Page, error) {
			pages++
			return Page{Cursor: strconv.Itoa(pages)}, nil
		}, &rig{dids: []string{"a"}, asked: map[string]time.Time{}}, slog.New(slog.DiscardHandler)).Host("h", 1, Saved{})
		var wg sync.WaitGroup
		h.Tick(t.Context(), &wg, time.Now(), Outlook{})
		wg.Wait()
		require.ErrorIs(t, h.Status().Err, ErrHopeless)
		assert.Equal(t, maxEmptyPages+1, pages)
	})
}

func TestAPageThatAlwaysFailsDoesNotStopTheOthersBeingRead(t *testing.T) {
	for name, pages := range map[string]int{"one range": 3, "many": 100} {
		t.Run(name, func(t *testing.T) {
			withRig(t, pages, 5, 20, func(t *testing.T, r *rig) {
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
					assert.Less(t, time.Since(r.covered), cycle, "the repos that were not listed are asked after")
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
		synctest.Test(t, func(t *testing.T) {
			left := 3 + over
			h := NewNode(func(context.Context, string, string, priority.Class) (page Page, _ error) {
				if left--; left > 0 {
					page.Cursor = strconv.Itoa(left)
				}
				return page, nil
			}, &rig{dids: []string{"a"}, asked: map[string]time.Time{}}, slog.New(slog.DiscardHandler)).Host("h", 1, Saved{Ranges: []Range{{Pages: MaxPages - 3}}, Opened: true})
			var wg sync.WaitGroup
			h.Tick(t.Context(), &wg, time.Now(), Outlook{})
			wg.Wait()
			require.ErrorIs(t, h.Status().Err, want)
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
