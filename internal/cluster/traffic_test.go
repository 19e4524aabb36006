package cluster

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// busyCluster is a model whose controller sees noisy, skewed traffic.
type busyCluster struct {
	*model
	ctl    *controller
	now    time.Time
	rates  []float64
	events map[int]int64
}

func newBusyCluster(t *testing.T, seed uint64, nodes int, rate float64) *busyCluster {
	b := &busyCluster{model: newModel(t, seed, nodes, 64, 3), rates: make([]float64, 64), events: map[int]int64{}}
	b.ctl = &controller{c: New(Config{}), nodes: map[NodeID]*history{}}
	const repos, flatness, sum = 600, 50, 2.574
	for rank := range repos {
		b.rates[b.rng.IntN(64)] += rate / sum / float64(rank+flatness)
	}
	return b
}

// run surveys and moves leads for a while.
func (b *busyCluster) run(d time.Duration) (moved int) {
	for end := b.now.Add(d); b.now.Before(end); b.now = b.now.Add(surveyEvery) {
		for slot, rate := range b.rates {
			b.events[slot] += int64(rate * surveyEvery.Seconds() * (0.8 + 0.4*b.rng.Float64()))
		}
		p := b.picture()
		p.at, p.traffic = b.now, *b.ctl.c.traffic.Load()
		for _, r := range p.reports {
			r.Events = maps.Clone(b.events)
		}
		b.ctl.measure(p)
		b.ctl.record(p, b.now)
		for _, move := range slices.Concat(slices.Collect(maps.Values(p.planLeads(p.up)))...) {
			g := b.groups[move.Slot]
			g.Leader, g.Term, b.events[move.Slot] = move.To, g.Term+1, 0
			moved++
		}
	}
	return moved
}

// busiest is the most that a node leads, over the mean.
func (b *busyCluster) busiest() float64 {
	led, total := map[NodeID]float64{}, 0.0
	for slot, rate := range b.rates {
		led[b.groups[slot].Leader] += rate
		total += rate
	}
	return slices.Max(slices.Collect(maps.Values(led))) * float64(len(b.layout.Nodes)) / total
}

func TestLeadsFollowTrafficAndThenStay(t *testing.T) {
	const seeds = 10
	var before, after float64
	late := 0
	for seed := range uint64(seeds) {
		b := newBusyCluster(t, seed, 12, 150_000)
		before += b.busiest() / seeds
		require.LessOrEqual(t, b.run(90*time.Second), 32, "seed %d", seed)
		after += b.busiest() / seeds
		late += b.run(2 * time.Minute)
	}
	t.Logf("the busiest node led %.2f times the mean, and then %.2f; %d late moves", before, after, late)
	require.Greater(t, before, 1.3)
	require.Less(t, after, 1.2)
	require.LessOrEqual(t, late, seeds, "noise may tip a move that was nearly worth making, but none goes to and fro")
}

func TestABacklogAfterAFaultIsNotTakenForTraffic(t *testing.T) {
	b := newBusyCluster(t, 1, 5, 15_000)
	b.run(time.Minute)
	known := *b.ctl.c.traffic.Load()
	require.InEpsilon(t, slices.Max(b.rates), slices.Max(known), 0.2)
	b.down[1] = true
	b.run(time.Second)
	b.down[1] = false
	b.rates[0] = 100_000
	b.run(calmAfter / 2)
	require.Equal(t, known, *b.ctl.c.traffic.Load())
}
