package engine

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/sim"
)

func TestSmallReposLoadWhileLargeOnesHaveEveryPlace(t *testing.T) {
	w := newWorld(t, sim.Config{Seed: 1, Repos: sim.ReposConfig{Count: 10, MaxRecords: 20}}, func(c *Config) { c.Chosen = true })
	taking, cancel := context.WithTimeout(w.node.env.Sched.For(t.Context(), sched.Load), 100*time.Millisecond)
	defer cancel()
	for leave, err := sched.Place(taking); err == nil; leave, err = sched.Place(taking) {
		defer leave()
	}
	var dids []string
	for _, repo := range w.repos() {
		dids = append(dids, repo.DID())
	}
	require.NoError(t, w.node.Track(t.Context(), dids))
	w.converge()
}
