package server

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrapesShareSurveysAndMoreSoInALargeCluster(t *testing.T) {
	for nodes, want := range map[int]int{3: 4, 32: 2} {
		synctest.Test(t, func(t *testing.T) {
			var shared scrapedStatus
			status, surveys := &Status{Nodes: map[string]NodeStats{}}, 0
			for i := range nodes {
				status.Nodes[strconv.Itoa(i)] = NodeStats{}
			}
			survey := func(context.Context) *Status {
				surveys++
				time.Sleep(time.Millisecond)
				return status
			}
			for range 4 {
				var scrapers sync.WaitGroup
				scrapers.Go(func() { shared.get(survey) })
				require.Same(t, status, shared.get(survey))
				scrapers.Wait()
				time.Sleep(15 * time.Second)
			}
			require.Equal(t, want, surveys)
		})
	}
}
