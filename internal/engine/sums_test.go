package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestSumsThatShareCallsToAnotherNodeEachGetTheirOwn(t *testing.T) {
	w := newWorld(t, small(27, 30), quiet, func(c *Config) { c.Replicas = 1 })
	w.grow(2)
	w.converge()
	counts := map[string]int64{"none": 0}
	for _, repo := range w.repos() {
		records, _ := repo.Records(repo.State().Rev)
		for r := range records {
			counts[r.Collection]++
		}
	}
	var readers errgroup.Group
	for n := range 200 {
		var keys [][]byte
		var want []int64
		for len(keys) <= n%3*n*3 { // Some fill a batch.
			for collection, count := range counts {
				keys, want = append(keys, []byte(collection)), append(want, count)
			}
		}
		readers.Go(func() error {
			sums, err := w.node.Reader("ledger").Sum(t.Context(), keys)
			if err == nil && fmt.Sprint(sums) != fmt.Sprint(want) {
				err = fmt.Errorf("%q: have %v, want %v", keys, sums, want)
			}
			return err
		})
	}
	require.NoError(t, readers.Wait())
}
