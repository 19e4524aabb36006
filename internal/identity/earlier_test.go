package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sort"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// longDirectory takes a second for each page, and can grow meanwhile.
type longDirectory struct {
	mu       sync.Mutex
	log      []exportLine
	newest   map[string]int64
	page     int
	requests int
	delay    time.Duration
	limit    *rate.Limiter
	failing  func() bool
}

func newLongDirectory(page int) *longDirectory {
	return &longDirectory{page: page, delay: time.Second, limit: rate.NewLimiter(rate.Inf, 4), newest: map[string]int64{}, failing: func() bool { return false }}
}

// add logs operations for 2,000 DIDs. Each has its seq in its handle.
func (d *longDirectory) add(n int, rng *rand.Rand, step func() int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for range n {
		l := exportLine{DID: fmt.Sprint("did:plc:a", rng.IntN(2000)), Seq: step()}
		if len(d.log) > 0 {
			l.Seq += d.log[len(d.log)-1].Seq
		}
		d.log, d.newest[l.DID] = append(d.log, l), l.Seq
	}
}

func (l exportLine) text() string {
	return fmt.Sprintf(`{"seq":%d,"did":%q,"operation":{"type":"plc_operation","alsoKnownAs":["at://n%d.test"]}}`, l.Seq, l.DID, l.Seq)
}

func seqOf(e Entry) int64 {
	seq, _ := strconv.ParseInt(strings.TrimSuffix(strings.TrimPrefix(e.Handle, "n"), ".test"), 10, 64)
	return seq
}

func (d *longDirectory) get(_ context.Context, target string, _ bool) (*http.Response, error) {
	time.Sleep(d.limit.Reserve().Delay() + d.delay)
	d.mu.Lock()
	defer d.mu.Unlock()
	u, _ := url.Parse(target)
	after, err := strconv.ParseInt(u.Query().Get("after"), 10, 64)
	if d.requests++; err != nil || d.failing() {
		return nil, errors.New("refused")
	}
	var lines []string
	for _, l := range d.log[sort.Search(len(d.log), func(i int) bool { return d.log[i].Seq > after }):] {
		if lines = append(lines, l.text()); len(lines) == d.page {
			break
		}
	}
	return reply(http.StatusOK, strings.Join(lines, "\n"))
}

func dense() int64 { return 1 }

// mirror keeps each DID's highest entry, as the shards do.
type mirror struct {
	held   map[string]Entry
	cursor string
	read   bool
}

// follow takes up to so many pages, and reports whether the log is whole.
func (m *mirror) follow(t *testing.T, d *longDirectory, pages int, each func(Page)) (whole bool) {
	err := NewResolver(directory, d.get).Follow(t.Context(), m.cursor, func(_ context.Context, p Page) error {
		for _, e := range p.Entries {
			if e.Seq > m.held[e.DID].Seq {
				m.held[e.DID] = e
			}
		}
		m.cursor, m.read = p.Cursor, m.read || p.CaughtUp
		each(p)
		if pages, whole = pages-1, p.CaughtUp && !p.Partial; whole || pages == 0 {
			return io.EOF
		}
		return nil
	})
	require.Equal(t, io.EOF, err)
	return whole
}

func TestALongLogGivesOnlyCurrentEntriesFromItsFirstPagesOn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 1))
			d, m := newLongDirectory([]int{1000, 130}[seed%2]), &mirror{held: map[string]Entry{}}
			for range 3 {
				// Numbers may be left out, here and there or by the billion.
				d.add(1, rng, func() int64 { return 1 + rng.Int64N(1<<rng.IntN(34)) })
				gap := 1 + rng.Int64N(3)
				d.add(4000+rng.IntN(3000), rng, func() int64 { return 1 + rng.Int64N(gap) })
			}
			d.failing = func() bool { return rng.IntN(10) == 0 }
			var early int
			var inherited map[string]Entry // from readers whose cursor is lost
			for whole := false; !whole; {
				// Each reader is cut short, and some of them lose their cursor.
				if rng.IntN(8) == 0 {
					m.cursor, inherited = "", maps.Clone(m.held)
				}
				d.add(50, rng, dense)
				caughtUp := false
				whole = m.follow(t, d, 1+rng.IntN(40), func(p Page) {
					if caughtUp = caughtUp || p.CaughtUp; caughtUp {
						var at position
						require.NoError(t, json.Unmarshal([]byte(p.Cursor), &at))
						for did, e := range m.held {
							// The log is then split anew, and what has happened before that split is read backwards too.
							unread := e.Seq == inherited[did].Seq && d.newest[did] <= at.Below
							if seqOf(e) != d.newest[did] && !unread {
								t.Errorf("seed %d: %s is held at %d, not at %d", seed, did, seqOf(e), d.newest[did])
							}
						}
					}
					if m.read && p.Partial {
						early = len(m.held)
					}
				})
			}
			require.Len(t, m.held, len(d.newest))
			require.Positive(t, early)
		})
	}
}

func TestReadingBackwardsCostsFewMoreRequests(t *testing.T) {
	t.Parallel()
	readBackwards(t, 1, 250)
	readBackwards(t, rate.Inf, 275.0/maxBlocks)
}

// readBackwards reads 500 pages, and wants the second half of them foretold to take so many seconds.
func readBackwards(t *testing.T, limit rate.Limit, halfTakes float64) {
	gaps := testenv.Rand(t)
	for name, step := range map[string]func() int64{"dense": dense, "with gaps": func() int64 { return 1 + gaps.Int64N(2) }} {
		synctest.Test(t, func(t *testing.T) {
			d, m := newLongDirectory(200), &mirror{held: map[string]Entry{}}
			d.add(100_000, rand.New(rand.NewPCG(1, 1)), step)
			d.limit.SetLimit(limit)
			r := NewResolver(directory, d.get)
			r.poll = time.Minute // The polls of the end take a tenth of this allowance, and 6% of the real one.
			var half Progress
			require.Equal(t, io.EOF, r.Follow(t.Context(), m.cursor, func(_ context.Context, p Page) error {
				if now := r.Progress(); now.Unread > now.Entries/2 {
					half = *now
				}
				if p.CaughtUp && !p.Partial {
					return io.EOF
				}
				return nil
			}))
			require.Less(t, d.requests, 550, name)
			require.InEpsilon(t, halfTakes, half.FinishSeconds, 0.1, name)
			require.Nil(t, r.Progress())
		})
	}
}

func TestALogThatIsRenumberedWhileItIsReadIsSplitAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(2, 1))
		d, m := newLongDirectory(200), &mirror{held: map[string]Entry{}}
		d.add(12_000, rng, dense)
		require.False(t, m.follow(t, d, 7, func(Page) {}))
		d = newLongDirectory(200)
		d.add(30_000, rng, dense)
		require.True(t, m.follow(t, d, -1, func(p Page) {
			for _, e := range p.Entries {
				require.True(t, e.Repeated || seqOf(m.held[e.DID]) == d.newest[e.DID])
			}
		}))
		for did, seq := range d.newest {
			require.Equal(t, seq, seqOf(m.held[did]))
		}
	})
}

func TestWhileOlderEntriesAreHeldNewOnesStillCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rng, d := rand.New(rand.NewPCG(1, 1)), newLongDirectory(pageLines)
		d.add(20_000, rng, dense)
		r, began := NewResolver(directory, d.get), time.Now()
		r.Held = func() bool { return time.Since(began) < time.Hour }
		var newest int64
		time.AfterFunc(30*time.Minute, func() { d.add(1, rng, dense) })
		require.Equal(t, io.EOF, r.Follow(t.Context(), "", func(_ context.Context, p Page) error {
			for _, e := range p.Entries {
				require.Equal(t, e.Earlier, !r.Held())
				newest = max(newest, seqOf(e))
			}
			if !p.Partial {
				return io.EOF
			}
			return nil
		}))
		require.EqualValues(t, 20_001, newest)
	})
}

func TestFollowingOnlyTheEndLeavesTheRestForLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rng, d := rand.New(rand.NewPCG(1, 1)), newLongDirectory(pageLines)
		d.add(50_000, rng, dense)
		r, m := NewResolver(directory, d.get), mirror{held: map[string]Entry{}}
		r.EndOnly = true
		followEnd := func() (entries []Entry) {
			require.Equal(t, io.EOF, r.Follow(t.Context(), m.cursor, func(_ context.Context, p Page) error {
				require.False(t, p.Partial)
				if m.cursor, entries = p.Cursor, append(entries, p.Entries...); p.CaughtUp {
					return io.EOF
				}
				return nil
			}))
			return entries
		}
		require.Less(t, len(followEnd()), 5000)
		require.Less(t, d.requests, 20)
		d.add(10, rng, dense)
		news := followEnd()
		require.Len(t, news, 10)
		for _, e := range news {
			m.held[e.DID] = e
		}

		d.add(3000, rng, dense)
		require.True(t, m.follow(t, d, -1, func(Page) {}))
		for did, seq := range d.newest {
			require.Equal(t, seq, seqOf(m.held[did]))
		}
	})
}

func TestAPromptDirectoryIsReadSeveralBlocksAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rng, d := rand.New(rand.NewPCG(2, 1)), newLongDirectory(100)
		d.add(15_000, rng, dense)
		d.add(15_000, rng, func() int64 { return 1 + rng.Int64N(40) })
		d.delay = 100 * time.Millisecond
		m, began, seen := mirror{held: map[string]Entry{}}, time.Now(), map[string]bool{}
		entries := 0
		require.True(t, m.follow(t, d, -1, func(p Page) {
			for _, e := range p.Entries {
				require.True(t, !e.Earlier || seen[e.DID] || seqOf(e) == d.newest[e.DID], "the newest comes first")
				seen[e.DID], entries = true, entries+1
			}
		}))
		require.Len(t, d.log, entries)
		require.Less(t, time.Since(began), time.Duration(d.requests)*d.delay/2)
	})
}

// The real directory allows 500 pages in five minutes.
func TestADirectorysAllowanceIsUsedAtAnyDistance(t *testing.T) {
	t.Parallel()
	const spacing = 600 * time.Millisecond
	for _, delay := range []time.Duration{300 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			d := newLongDirectory(20)
			d.limit.SetLimit(rate.Every(spacing))
			d.add(12_000, rand.New(rand.NewPCG(1, 1)), dense)
			d.delay = delay
			var began, last time.Time
			var longest time.Duration
			var entries int
			require.Equal(t, io.EOF, NewResolver(directory, d.get).Follow(t.Context(), "", func(_ context.Context, p Page) error {
				if !began.IsZero() {
					entries, longest = entries+len(p.Entries), max(longest, time.Since(last))
				} else if p.CaughtUp {
					began = time.Now()
				}
				if last = time.Now(); p.CaughtUp && !p.Partial {
					return io.EOF
				}
				return nil
			}))
			overFloor := time.Since(began).Seconds() / (float64(entries/d.page) * spacing.Seconds())
			t.Logf("%s away: %.2f times the floor, and up to %s between pages", delay, overFloor, longest)
			require.Less(t, overFloor, 1.1)
			require.LessOrEqual(t, longest, max(5*time.Second, 8*delay))
		})
	}
}
