package sweep

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireLookedAt demands, for some hours, that no repo goes longer than limit without being listed or asked about.
func (r *rig) requireLookedAt(t *testing.T, limit time.Duration, meanwhile func(minute int)) {
	began := time.Now()
	for minute := range 4 * 60 {
		meanwhile(minute)
		time.Sleep(time.Minute)
		r.with(func() {
			for _, did := range r.dids {
				if min(time.Since(began), time.Since(r.read[did]), time.Since(r.asked[did])) > limit {
					require.Fail(t, "nothing looks at a repo", "%s, in minute %d", did, minute)
				}
			}
		})
	}
}

func TestEveryRepoIsLookedAtHoweverItsHostsListingFails(t *testing.T) {
	broken := errors.New("host answered 500")
	for name, c := range map[string]struct {
		err         error
		after       string // the cursors that fail
		neverListed bool
	}{
		"500":                  {err: broken},
		"500 from the start":   {err: broken, neverListed: true},
		"500 on later pages":   {err: broken, after: "00000001"},
		"501":                  {err: ErrHopeless},
		"501 from the start":   {err: ErrHopeless, neverListed: true},
		"400 for every cursor": {err: ErrBadCursor, after: "00000001"},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 5, 20, func(t *testing.T, r *rig) {
				if !c.neverListed {
					r.until(t, time.Minute, func() bool { return r.passes > 0 })
				}
				r.with(func() {
					r.twist = func(cursor string) (string, error) {
						if cursor >= c.after {
							return "", c.err
						}
						return cursor, nil
					}
				})
				r.load()
				r.requireLookedAt(t, cycle+10*time.Second, func(minute int) {
					if minute%50 == 49 {
						r.failOver(t)
					}
				})
			})
		})
	}
}

func TestALargeHostThatLosesItsListingIsAskedAtAnEvenPace(t *testing.T) {
	withRig(t, 5, 500, 10, func(t *testing.T, r *rig) {
		r.load()
		r.until(t, time.Minute, func() bool { return r.passes > 0 })
		r.with(func() { r.twist = func(string) (string, error) { return "", ErrHopeless } })
		r.requireLookedAt(t, cycle, func(int) { require.LessOrEqual(t, r.askedWithin(10*time.Second), 91) })
	})
}

func TestATrickleOfCommitsDoesNotKeepAListingFromEnding(t *testing.T) {
	for period := 2 * time.Second; period < 10*time.Second; period += time.Second {
		withRig(t, 1, 2, 10, func(t *testing.T, r *rig) {
			r.stop()
			r.latency, r.breaksOff = 6*time.Second, true
			r.own(Saved{})
			r.until(t, time.Minute, func() bool { return r.passes > 0 })
			for range 20 * time.Minute / period {
				time.Sleep(period)
				r.with(func() {
					r.committed = true
					require.Less(t, time.Since(r.covered), cycle, "with a commit every %v", period)
				})
			}
		})
	}
}

func TestNewOwnersDoNotPutOffThePolls(t *testing.T) {
	for _, failure := range []error{errors.New("host answered 500"), ErrBadCursor, ErrHopeless} {
		for repos, limit := range map[int]time.Duration{10: cycle, 2000: 2 * cycle} {
			withRig(t, 2, repos/2, 10, func(t *testing.T, r *rig) {
				r.until(t, time.Minute, func() bool { return r.passes > 0 })
				r.stop()
				r.own(Saved{Began: time.Now(), Repos: int64(repos), Held: true, Shards: []int{0}}) // None is active, so only the failure has it asked.
				// Commits keep the host from counting as absent.
				r.with(func() { r.busy, r.twist = true, func(string) (string, error) { return "", failure } })
				for range limit / time.Minute {
					time.Sleep(time.Minute)
					r.failOver(t)
				}
				require.Equal(t, repos, r.askedWithin(limit), "after %v", failure)
			})
		}
	}
}
