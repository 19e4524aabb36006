package server

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCallersOfALargeClustersStatusShareSurveysThatBeginAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := map[string]NodeStats{}
		for i := range fewNodes + int(time.Second/surveyGap) {
			nodes[strconv.Itoa(i)] = NodeStats{}
		}
		var made atomic.Int32
		survey := func(context.Context) *Status {
			made.Add(1)
			defer time.Sleep(100 * time.Millisecond)
			return &Status{Nodes: nodes, Now: Point{Time: float64(time.Now().UnixMilli())}}
		}
		var c surveys
		c.join(survey)
		var callers sync.WaitGroup
		for range 500 {
			time.Sleep(7 * time.Millisecond)
			came := float64(time.Now().UnixMilli())
			callers.Go(func() { assert.GreaterOrEqual(t, c.join(survey).Now.Time, came) })
		}
		callers.Wait()
		assert.EqualValues(t, 5, made.Load())
	})
}
