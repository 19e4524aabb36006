package actor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARowFromBeforeALiftingHidesNothing(t *testing.T) {
	g := loadedRig(t)
	takedown := Claim{Status: Takendown, Relay: relayA}
	g.do(func() { g.Account(g.w, takedown) })
	g.do(func() { g.Account(g.w, Claim{Active: true, Relay: relayA, Date: g.w.Wall()}) })
	g.sweep(1)
	require.True(t, g.Served())

	g.do(func() { g.RelayListed(g.w, takedown) })
	require.True(t, g.Served())
	require.True(t, g.Check, "the row may tell of a new takedown")
	require.False(t, g.DoubtsLifting(g.w, relayA))

	g.pass(maxLag)
	g.do(func() { g.RelayListed(g.w, takedown) })
	require.False(t, g.Served())
}
