package sweep

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/beat"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

func TestManyQuietHostsAreListedOnceInACycleAndTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		pages, moments := 0, map[int64]bool{}
		n := NewNode(Config{Mirror: &rig{}, Log: slog.New(slog.DiscardHandler), List: func(context.Context, string, string, priority.Class) (Page, error) {
			mu.Lock()
			defer mu.Unlock()
			pages, moments[time.Now().UnixMilli()] = pages+1, true
			return Page{}, nil
		}})
		o := newOwner(n, func() Outlook { return Outlook{Hosts: 30_000} })
		defer o.stop()
		for i := range manyHosts {
			n.Host(o, strconv.Itoa(i), Saved{})
			time.Sleep(time.Minute / manyHosts)
		}
		time.Sleep(5 * time.Minute)
		mu.Lock()
		first := pages
		clear(moments)
		mu.Unlock()
		require.Equal(t, manyHosts, first, "the node's own start is no commit")
		time.Sleep(4 * time.Minute)
		o.stop()
		require.Equal(t, 2*manyHosts, pages)
		require.LessOrEqual(t, len(moments), int(time.Minute/beat.Length)+1)
	})
}
