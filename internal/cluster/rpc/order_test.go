package rpc

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestATicketIsGoodOnceInItsOwnLineUntilALaterOneHasRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line, other Line
		run := func(l *Line, ticket Ticket) error {
			leave, err := l.Enter(t.Context(), ticket)
			if err == nil {
				leave()
			}
			return err
		}
		slow := line.issue()
		time.Sleep(time.Hour)
		require.ErrorIs(t, run(&other, slow), ErrRetry)
		require.ErrorIs(t, run(&line, 0), ErrRetry)
		require.NoError(t, run(&line, slow), "nothing came after it")
		require.ErrorIs(t, run(&line, slow), ErrRetry)

		late, began := line.issue(), time.Now()
		require.NoError(t, run(&line, line.issue()))
		require.Equal(t, ticketPatience, time.Since(began))
		require.ErrorIs(t, run(&line, late), ErrRetry)
		require.Empty(t, line.places)
	})
}

func TestOrdersRunAsTheirTicketsWereIssuedHoweverTheyArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line Line
		var ran, want []int
		var wg sync.WaitGroup
		gone, hangUp := context.WithCancel(t.Context())
		hangUp()
		for i := range 100 {
			ticket, ctx := line.issue(), t.Context()
			if i%10 == 9 {
				ctx = gone
			} else {
				want = append(want, i)
			}
			wg.Go(func() {
				time.Sleep(time.Duration(100-i) * time.Millisecond)
				leave, err := line.Enter(ctx, ticket)
				if assert.Equal(t, ctx.Err(), err) && err == nil {
					time.Sleep(time.Second)
					ran = append(ran, i)
					leave()
				}
			})
		}
		wg.Wait()
		require.Equal(t, want, ran)
	})
}
