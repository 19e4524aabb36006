package actor

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var seeds = flag.Int("seeds", 300, "runs of the random test")

// The rig checks safety at every step. Once the faults stop, the repo must be
// in step within ten minutes, and then leave its host alone.
func TestAnyHistoryIsSafeAndConverges(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := newRig(t)
			misbehave(g, rand.New(rand.NewPCG(seed, 0)))
			g.export, g.document = nil, nil
			g.sweep(10)
			g.inStep()
			require.False(t, g.Status == Deleted && g.truth.status != Deleted, "a %s account is called deleted: %+v", g.truth.status, g.State)
			fetches, lookups := g.fetches, g.lookups
			g.sweep(600)
			g.inStep()
			require.Equal(t, fetches, g.fetches, "it is fetched although it is in step")
			for _, look := range looksAfterChange { // They are what notices a removed operation.
				if at := g.ChangedAt.Add(look); g.FormerKeys+g.FormerHosts != "" && g.w.Now.Add(-600*time.Minute) < at && at <= g.w.Now {
					lookups++
				}
			}
			require.LessOrEqual(t, g.lookups, lookups+1)
		})
	}
}

func misbehave(g *rig, rng *rand.Rand) {
	a := g.truth
	loss, failures := rng.Float64()*0.4, rng.Float64()*0.5
	var stream, sent [][]byte
	publish := func(frames ...[]byte) {
		for _, frame := range frames {
			if rng.Float64() >= loss {
				stream = append(stream, frame)
			}
		}
	}
	whileActive := func(fn func()) func() {
		return func() {
			if a.status == "" {
				fn()
			}
		}
	}
	moves := []struct {
		weight int
		do     func()
	}{
		{20, whileActive(func() { publish(g.frames(1)...) })},
		{1, whileActive(func() {
			c := a.commit()
			c.Ops = nil
			publish(c.Frame(1))
		})},
		{2, func() { publish(a.forgery()) }},
		{2, whileActive(func() { a.rotate(); publish(a.repo.IdentityFrame(1, ""), a.repo.SyncFrame(1)) })},
		{1, whileActive(func() {
			a.id.Host = fmt.Sprintf("https://%d.test", len(a.versions))
			a.rotate()
			publish(g.setStatus(""), a.repo.IdentityFrame(1, ""), a.repo.SyncFrame(1))
		})},
		{3, func() { publish(g.setStatus([]string{"", "", "", "", Deactivated, "takendown", Deleted}[rng.IntN(7)])) }},
		{30, func() {
			if len(stream) > 0 {
				i := 0
				if rng.IntN(8) == 0 {
					i = rng.IntN(len(stream))
				}
				sent, stream = append(sent, stream[i]), slices.Delete(stream, i, i+1)
				g.deliver(sent[len(sent)-1])
			}
		}},
		{3, func() {
			if len(sent) > 0 {
				g.deliver(sent[rng.IntN(len(sent))])
			}
		}},
		{10, func() { g.begin() }},
		{10, func() { g.end(rng.Float64() < failures) }},
		{8, func() { g.answer(rng.Float64() < failures) }},
		{10, func() { g.pass(time.Duration(rng.ExpFloat64() * float64(2*time.Second))) }},
		{3, g.list},
		{2, g.failOver},
		{1, func() { g.do(func() { g.Resync(g.w) }) }},
		{1, func() { g.do(func() { g.Park(g.w, errDown) }) }},
		{1, func() { g.export = &a.versions[rng.IntN(len(a.versions))] }},
		{1, func() { g.document = new(a.id) }},
		{6, func() { g.export, g.document = nil, nil }},
	}
	var deck []func()
	for _, m := range moves {
		deck = append(deck, slices.Repeat([]func(){m.do}, m.weight)...)
	}
	for range 20 + rng.IntN(250) {
		deck[rng.IntN(len(deck))]()
	}
	// A host that the account has left goes on listing it, if it was ever asked.
	if g.Host != "" && g.Host != a.id.Host {
		g.do(func() { g.Listed(g.w, g.Host, a.claim(g.Host)) })
	}
}
