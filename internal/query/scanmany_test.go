package query

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

func TestManyListsLetAShortReadGoFirstAndThenHurry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Service{turns: &turns{size: 1, coresInUse: func() int { return 2 }}}
		p := &pass{q: q, ctx: t.Context(), began: time.Now()}
		require.True(t, p.awaitTurn(false, nil))
		var waited time.Duration
		go func() {
			began, _ := q.turns.take(t.Context(), false)
			waited = time.Since(p.began)
			q.turns.give(began)
		}()
		others := memory.Clients.Open() // They leave no ample room, so the scan has only its own.
		defer others.Close()
		others.Add(memory.Clients.Stats().Size)
		request := scanRequest{MaxHidden: MaxHidden, Lists: make([]list, MaxPrefixes)}
		g := groupRead[scanRequest]{group: &group{views: make([]store.View, 1)}, args: []scanRequest{request}, room: &room{size: walkBytes}, pass: p, alone: true}
		shown := 0
		require.NoError(t, eachList(g, nil, func(r scanRequest, _ *layers.Scanner, _ list, _ uint32) error {
			if shown++; r.MaxHidden > 1 {
				time.Sleep(time.Millisecond)
			}
			return nil
		}))
		require.Equal(t, MaxPrefixes, shown)
		require.Equal(t, turnLasts, waited)
		require.Equal(t, mostWalk+time.Millisecond, time.Since(p.began))
		p.endTurn()
		time.Sleep(time.Second)
	})
}
