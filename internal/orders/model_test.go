package orders

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const did = "did:web:a.example"

// copyOf is what one holder knows of the account, by topic.
type copyOf [Hiding + 1]Order

func (c copyOf) with(other copyOf) copyOf {
	for topic := range c {
		if other[topic].Status != "" {
			c[topic] = Merge(c[topic], other[topic])
		}
	}
	return c
}

// fate is what becomes of the account.
type fate struct{ erased, untracked, hidden bool }

func (c copyOf) fate() fate {
	erased := c[Erasure].Status.Excludes()
	return fate{erased, !erased && c[Tracking].Status.Excludes(), c[Hiding].Status.Excludes()}
}

// world is a mirror with one account, beside one that loses nothing.
type world struct {
	shard, bucket, backup, export copyOf
	lossless                      fate
}

// give reads the bucket first and writes it afterwards, as a confirmed order does.
func (w world) give(now time.Time, lossless fate, statuses ...Status) world {
	w.shard = w.shard.with(w.bucket)
	for _, s := range statuses {
		o := Order{Status: s, Name: did}
		w.shard[o.Key().Topic] = Give(w.shard[o.Key().Topic], o, now)
	}
	w.bucket, w.lossless = w.bucket.with(w.shard), lossless
	return w
}

func (w world) next() map[string]world {
	next, f := map[string]world{}, w.lossless
	for _, micros := range []int64{-5, 100, 101} { // The clock may say any of these at any time.
		add := func(after fate, statuses ...Status) {
			next[fmt.Sprint(statuses, micros)] = w.give(time.UnixMicro(micros), after, statuses...)
		}
		add(fate{true, false, f.hidden}, Erased)
		add(fate{f.erased, !f.erased, f.hidden}, Untracked)
		add(fate{f.erased, false, f.hidden}, Tracked)
		add(fate{f.erased, f.untracked, true}, Blocked)
		add(fate{f.erased, f.untracked, false}, Unblocked)
		if f.erased {
			add(fate{false, true, f.hidden}, Unerased, Untracked)
		}
	}
	for name, step := range map[string]func(*world){
		"back up":        func(w *world) { w.backup = w.shard },
		"export":         func(w *world) { w.export = w.shard },
		"restore":        func(w *world) { w.shard = w.backup },
		"lose all":       func(w *world) { w.shard = copyOf{} },
		"take the list":  func(w *world) { w.shard = w.shard.with(w.export) },
		"an upload lags": func(w *world) { w.bucket = w.bucket.with(w.export) },
	} {
		after := w
		step(&after)
		next[name] = after
	}
	return next
}

func TestEverySequenceEndsLikeAMirrorThatLostNothing(t *testing.T) {
	seen, level := map[world]bool{}, map[world]string{{}: ""}
	for range 5 {
		below := map[world]string{}
		for w, path := range level {
			for step, after := range w.next() {
				if seen[after] {
					continue
				}
				seen[after], below[after] = true, path+step+"; "
				if got := after.shard.with(after.bucket).fate(); got != after.lossless {
					t.Fatalf("%sgives %+v, not %+v", below[after], got, after.lossless)
				}
			}
		}
		level = below
	}
	require.Greater(t, len(seen), 10_000)
}

func TestTheSequenceOfMergesDoesNotMatter(t *testing.T) {
	var all []Order
	for _, s := range []Status{Added, Tracked, Untracked} {
		all = append(all, Order{s, did, Earliest}, Order{s, did, 7})
	}
	for _, a := range all {
		for _, b := range all {
			require.Equal(t, Merge(a, b), Merge(b, a))
			for _, c := range all {
				require.Equal(t, Merge(Merge(a, b), c), Merge(a, Merge(b, c)))
			}
		}
	}
	require.Equal(t, Untracked, Merge(Order{Tracked, did, 7}, Order{Untracked, did, 7}).Status)
}

func TestALineWithoutAPlaceYieldsToEveryLifting(t *testing.T) {
	lines, lifted, added := List{Untracked: []string{did}}.All(), []Order{{Tracked, did, 9}}, []Order{{Added, did, 5}}
	require.ErrorContains(t, SetOf(lifted).Check(lines), "untracked,"+did)
	require.Equal(t, lifted, SetOf(lifted, lines).Sorted())
	require.Equal(t, lifted, SetOf(added, slices.Repeat(lines, 10), lifted).Sorted())
	require.NoError(t, SetOf(added).Check(lines))
	require.Equal(t, Untracked, SetOf(added, lines).Sorted()[0].Status)
}
