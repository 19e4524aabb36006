package replica

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConfirmSharesOnlyARoundWhoseProbesHaveYetToGo(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	found(t, 1, net.add(3)...)
	net.set(0, "a", []byte("1"))
	old, l := net.leader(0)
	// With its group stopped, it stays the leader in its own eyes.
	resume, stopped := make(chan struct{}), make(chan struct{})
	defer close(resume)
	l.group.call(func() { close(stopped); <-resume })
	<-stopped
	net.isolate(old)
	status := l.group.status.Load()
	answered := &probeRound{status: status, sent: l.group.host.probesSent(status.members), done: make(chan struct{}), confirmed: true}
	close(answered.done)
	l.round.Store(answered)
	ctx, cancel := context.WithTimeout(t.Context(), 20*testTick)
	defer cancel()
	require.NoError(t, l.awaitRound(t.Context()))
	answered.sent--
	require.Error(t, l.awaitRound(ctx))
}

// BenchmarkConfirm times so many calls at once, over 64 groups.
func BenchmarkConfirm(b *testing.B) {
	net, _ := realCluster(b, 64)
	for _, calls := range []int{1, 64, 100_000} {
		b.Run(fmt.Sprint(calls), func(b *testing.B) {
			var leads [64]*Lead
			for g := range uint16(64) {
				_, leads[g] = net.leader(g)
			}
			for b.Loop() {
				var wg sync.WaitGroup
				for i := range calls {
					wg.Go(func() { _ = leads[i%64].Confirm(context.Background()) }) // A lost lead only ends it sooner.
				}
				wg.Wait()
			}
		})
	}
}
