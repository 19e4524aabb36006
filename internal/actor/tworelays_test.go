package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATakenDownAccountsCommitsCostFewQuestions(t *testing.T) {
	g, takedown, questions := loadedRig(t), Claim{Status: Takendown, Relay: relayA}, 0
	g.do(func() { g.Decided(g.w, takedown, ByRelay) })
	for range 100 {
		g.deliver(g.frames(1)...)
		if g.pass(time.Second); g.Decide(g.w).Request == AskHost {
			questions++
			g.do(func() { g.Decided(g.w, takedown, ByRelay) })
		}
	}
	require.Equal(t, 1, questions)
}
