package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const relayA, relayB = "https://a.test", "https://b.test"

// Each way in is tried with each claim, and only the parties that docs/internals/accounts.md names have an effect.
func TestWhoMayHideShowAndPurge(t *testing.T) {
	for name, c := range map[string]struct {
		say                  func(*rig, Claim)
		hides, shows, purges bool
	}{
		"event":              {say: func(g *rig, c Claim) { g.Account(g.w, c) }, hides: true},
		"relay's row":        {say: func(g *rig, c Claim) { g.Relayed(g.w, c) }, hides: true},
		"listing":            {say: func(g *rig, c Claim) { g.Listed(g.w, g.Host, c) }, hides: true},
		"another host's row": {say: func(g *rig, c Claim) { g.Listed(g.w, "https://other.test", c) }},
		"seed":               {say: func(g *rig, c Claim) { g.Offered(g.w, c) }},
		"redirected listing": {say: func(g *rig, c Claim) { c.Redirected = true; g.Listed(g.w, g.Host, c) }},
		"redirected answer":  {say: func(g *rig, c Claim) { c.Redirected = true; g.Decided(g.w, g.Hearsay(c), ByHearsay) }},
		"hearsay":            {say: func(g *rig, c Claim) { g.Account(g.w, c); g.Decided(g.w, g.Hearsay(Claim{}), ByHearsay) }, hides: true, shows: true},
		"host":               {say: func(g *rig, c Claim) { g.Decided(g.w, c, ByHost) }, hides: true, shows: true, purges: true},
		"refused export":     {say: func(g *rig, c Claim) { g.Decided(g.w, c, ByExport) }, hides: true, shows: true, purges: true},
	} {
		t.Run(name, func(t *testing.T) {
			after := func(hidden bool, claim Claim) *rig {
				g := loadedRig(t)
				g.readExport()
				if hidden {
					g.do(func() { g.Decided(g.w, Claim{Status: Deactivated}, ByHost) })
				}
				g.do(func() { c.say(g, claim) })
				return g
			}
			require.Equal(t, c.hides, !after(false, Claim{Status: Takendown}).Active())
			require.Equal(t, c.shows, after(true, Claim{Active: true}).Active())
			require.True(t, after(false, Claim{Status: Deleted}).Loaded(), "one word has purged it")
			require.Equal(t, c.purges, !after(false, denial).Loaded())
			for _, status := range []string{Untracked, Erased, Blocked} {
				g := after(false, Claim{Status: status})
				require.True(t, g.Loaded() && g.Status != status, "it can pose as the operator")
			}
			// Under the operator's hiding each has the same effect, which shows once that is lifted.
			for _, claim := range []Claim{{Active: true}, {Status: Takendown}, {Status: Deleted}} {
				g := loadedRig(t)
				g.do(func() { g.Hide(true) })
				g.do(func() { c.say(g, claim) })
				require.False(t, g.Active())
				g.do(func() { g.Hide(false) })
				want := after(false, claim)
				require.Equal(t, []any{want.Status, want.Loaded(), want.Check}, []any{g.Status, g.Loaded(), g.Check})
			}
		})
	}
}

func TestOnlyTheRelayThatToldOfATakedownLiftsIt(t *testing.T) {
	g := loadedRig(t)
	g.do(func() { g.Account(g.w, Claim{Status: Takendown, Relay: relayA}) })
	g.do(func() { g.Account(g.w, Claim{Active: true, Relay: relayB}) })
	g.do(func() { g.Relayed(g.w, Claim{Active: true, Relay: relayA, Redirected: true}) })
	require.True(t, g.HeldBy(relayA))
	require.False(t, g.HeldBy(relayB))
	g.do(func() { g.Account(g.w, Claim{Active: true, Relay: relayA}) })
	require.False(t, g.HeldBy(relayA))
}

func TestATakedownWhileUntrackedHoldsOnceTrackedAgain(t *testing.T) {
	g := loadedRig(t)
	g.do(g.Untrack)
	g.do(func() { g.Account(g.w, Claim{Status: Takendown, Relay: relayA}) })
	g.do(func() { g.Track(g.w) })
	require.True(t, g.Check && g.HeldBy(relayA))
}

// listAlwaysActive lists the account as active each minute, and ends each request with answer.
func listAlwaysActive(g *rig, d time.Duration, answer func(checking bool)) (checks, fetches int) {
	for range d / time.Minute {
		g.do(func() { g.Listed(g.w, g.truth.id.Host, Claim{Active: true, Rev: g.truth.head().head.Rev}) })
		for _, wanted := g.Wanted(); wanted; _, wanted = g.Wanted() {
			if g.Check {
				checks++
			} else {
				fetches++
			}
			g.do(func() { answer(g.Check) })
		}
		g.pass(time.Minute)
	}
	return checks, fetches
}

func TestAnExportThatIsAlwaysRefusedIsAskedForOnlyOnNews(t *testing.T) {
	g := newRig(t)
	var headers int
	var exportedAt Time // when getRepo was last called, for a fetch or for a header
	contradict := func(checking bool) {
		if !checking {
			exportedAt = g.w.Now
			g.Decided(g.w, Claim{Status: Deactivated}, ByExport)
			return
		}
		claim := g.truth.claim(g.Host)
		if g.RefusalIsOld(g.w, claim.Rev) {
			require.GreaterOrEqual(t, g.w.Now, exportedAt.Add(2*time.Minute))
			require.GreaterOrEqual(t, g.w.Now, g.FetchedAt.Add(4*time.Minute))
			headers, exportedAt = headers+1, g.w.Now
		}
		g.Decided(g.w, claim, ByHost)
	}
	checks, fetches := listAlwaysActive(g, 5*time.Hour, contradict)
	require.Equal(t, 2, fetches)
	require.InDelta(t, (5*60-8)/2, headers, 1)
	require.LessOrEqual(t, checks, 155)

	g.truth.commit()
	_, fetches = listAlwaysActive(g, time.Hour, contradict)
	require.Equal(t, 1, fetches)

	g.sweep(7 * 60) // The host has mended, and nothing tells of it.
	g.inStep()
}

func TestALastingTakedownOfARelaysIsAskedAfterRarely(t *testing.T) {
	g := loadedRig(t)
	takedown := Claim{Status: Takendown, Relay: relayA}
	g.do(func() { g.Relayed(g.w, takedown) })
	hold := func(bool) { g.Decided(g.w, takedown, ByRelay) }
	checks, _ := listAlwaysActive(g, 20*time.Minute, hold)
	require.GreaterOrEqual(t, checks, 10)
	checks, fetches := listAlwaysActive(g, 24*time.Hour, hold)
	require.LessOrEqual(t, checks, 12)
	require.Zero(t, fetches)
	require.True(t, g.Loaded() && !g.Active())
}

func TestAHostsDeletionWaitsWhileTheAccountMayHaveMoved(t *testing.T) {
	for _, moved := range []bool{false, true} {
		g := loadedRig(t)
		g.do(func() { g.Announced(g.w) })
		g.do(func() { g.Decided(g.w, denial, ByHost) })
		require.True(t, g.Loaded() && !g.Active())
		if moved {
			g.do(func() {
				id := Identity{Key: g.Key, Host: "https://new.test"}
				require.NoError(t, g.Resolved(g.w, g.BeginLookup(), Answer{Identity: id, Began: g.w.Now, Log: []Operation{{g.held(), 1, false}, {id, g.w.Now, false}}}))
			})
		} else {
			g.w.Now = g.CheckAt
			g.Wake(g.w)
		}
		_, wanted := g.Wanted()
		require.True(t, wanted && g.Check, "the host is asked again")
		if !moved {
			g.refresh()
		}
		if moved {
			g.readExport() // It might have moved again.
			g.Decided(g.w, denial, ByHost)
			require.Equal(t, Deactivated, g.Decide(g.w).Status, "the new host has yet to have it")
			g.Decided(g.w, Claim{Status: Deactivated}, ByHost)
		}
		g.Decided(g.w, denial, ByHost)
		require.Equal(t, Deleted, g.Decide(g.w).Status)
	}
}

func TestAMoveThatNoLogHasPlacedStillHoldsTheFormerHostsDeletion(t *testing.T) {
	g := loadedRig(t)
	g.truth.id.Host, g.logUpTo = "https://new.test", failingLog
	g.do(func() { g.Announced(g.w) })
	g.do(func() { g.Decided(g.w, denial, ByHost) })
	g.run(10 * time.Minute)
	require.NotContains(t, g.changes, "purge")
	require.Equal(t, g.truth.id.Host, g.Host)
	g.inStep()
}

func TestAFirstLoadOutlastsAShortTimeWithoutExports(t *testing.T) {
	g := newRig(t)
	_, fetches := listAlwaysActive(g, 3*time.Minute, func(checking bool) {
		if checking {
			g.Decided(g.w, g.truth.claim(g.Host), ByHost)
		} else {
			g.Decided(g.w, Claim{Status: Deleted}, ByExport)
		}
	})
	require.Equal(t, 1, fetches)
	g.sweep(2)
	g.inStep()
}
