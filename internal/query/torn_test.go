package query_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

// votes gives 1,000 points to the counter that a record names. A repo's first change puts some pages of small ones in the middle.
type votes struct{}

func (votes) Apply(_ context.Context, change *atmirror.Change, batch *atmirror.Batch) error {
	for i := 0; i < 40_000 && change.Since == 0; i++ {
		batch.Add(fmt.Append(nil, "m", i), 1)
	}
	for op := range change.Ops {
		if name, ok := op.Old.Text("for"); ok {
			batch.Add([]byte(name), -1000)
		}
		if name, ok := op.Record.Text("for"); ok {
			batch.Add([]byte(name), 1000)
		}
	}
	return nil
}

func TestARankingShowsNoHalfOfACommit(t *testing.T) {
	m := apptest.Start(t, atmirror.Config{Shards: 1, Apps: []atmirror.AppConfig{{Name: "votes", Version: 1, App: votes{}}}})
	ann := m.Account("ann")
	vote := func(i int) { ann.Put("com.example.vote/self", map[string]string{"for": []string{"a", "z"}[i%2]}) }
	vote(0)
	var ranking sync.WaitGroup
	defer ranking.Wait()
	var done atomic.Bool
	ranking.Go(func() {
		defer done.Store(true)
		for range 30 {
			top, err := m.Reader("votes").Top(t.Context(), atmirror.Ranking{Size: 2})
			if !assert.NoError(t, err) || !assert.Equal(t, []int64{1000, 1}, []int64{top.Counters[0].Value, top.Counters[1].Value}) {
				return
			}
		}
	})
	for i := 1; !done.Load(); i++ {
		vote(i)
	}
}
