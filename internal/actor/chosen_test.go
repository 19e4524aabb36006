package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// whileNarrowed takes steps in a mirror of chosen repos, which has not chosen this one, and widens it again.
func (g *rig) whileNarrowed(steps ...func()) {
	g.w.Chosen = true
	for _, step := range steps {
		g.do(func() { g.DropLeftOver(g.w); step() })
	}
	g.w.Chosen = false
}

func TestARelaysListingDoesNotClearARepoAcrossANarrowing(t *testing.T) {
	for _, listed := range []bool{false, true} {
		g := newRig(t)
		if g.do(func() { g.Cleared(g.w, relayA) }); listed {
			g.list()
		}
		require.True(t, g.ClearedBy(relayA))
		g.whileNarrowed(func() { g.Account(g.w, Claim{Status: Takendown, Relay: relayA}) })
		require.False(t, g.ClearedBy(relayA))
	}
}

func TestAnUnlistedAccountIsAskedAboutAgainAfterANarrowing(t *testing.T) {
	for _, answered := range []bool{false, true} {
		g := newRig(t)
		g.readExport()
		g.do(func() { g.Exported(g.w, Entry{Seq: 1, Identity: g.truth.id}) })
		if g.do(g.Probe); answered {
			g.begin()
			g.end(false)
			for range probeTries {
				require.True(t, g.begin() && g.Fetching)
				g.end(true)
				g.pass(time.Minute)
			}
		}
		g.whileNarrowed(func() {})
		g.do(g.Probe)
		require.True(t, g.begin())
		g.end(true)
		g.run(time.Minute)
		g.inStep()
	}
}

func TestALongTakedownThatEndsDuringANarrowingEndsAfterIt(t *testing.T) {
	g := newRig(t)
	takedown := Claim{Status: Takendown, Relay: relayA}
	g.do(func() { g.Relayed(g.w, takedown) })
	for range 60 {
		g.list()
		g.do(func() { g.Decided(g.w, takedown, ByRelay) })
		g.pass(time.Minute)
	}
	g.whileNarrowed(func() { g.Account(g.w, Claim{Active: true, Relay: relayA}) })
	g.sweep(2)
	g.inStep()
}

func TestADIDWebIsReadAgainAfterANarrowing(t *testing.T) {
	d := newDirectoryRig(t, false)
	d.becomeWeb()
	d.list()
	d.begin()
	d.end(false)
	require.True(t, d.HasKey(d.w) && !d.Loaded())
	d.whileNarrowed(func() { d.Announced(d.w) })
	require.False(t, d.HasKey(d.w))
	d.sweep(1)
	d.inStep()
}
