package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARowFromBeforeALiftingHidesOnlyUntilTheRelayAnswers(t *testing.T) {
	g := loadedRig(t)
	takedown := Claim{Status: Takendown, Relay: relayA}
	g.do(func() { g.Account(g.w, takedown) })
	g.do(func() { g.Account(g.w, Claim{Active: true, Relay: relayA, Date: g.w.Wall()}) })
	g.run(time.Second)
	require.True(t, g.Served())

	g.do(func() { g.Relayed(g.w, takedown) })
	require.False(t, g.Served(), "the row may tell of a new takedown, whose event was lost")
	require.True(t, g.Check && g.HeldBy(relayA))
	require.False(t, g.DoubtsLifting(g.w, relayA), "the relay's answer decides")

	g.w.Now = g.w.Now.Add(time.Minute)
	require.True(t, g.DoubtsLifting(g.w, relayA))
}
