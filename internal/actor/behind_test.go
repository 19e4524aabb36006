package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

// listAs passes a row whose faults spoil has added.
func (g *rig) listAs(spoil func(*Claim)) {
	row := g.truth.claim(g.Host)
	spoil(&row)
	g.do(func() { g.Listed(g.w, g.Host, row) })
}

// runBroken is run with a listing each minute, while every download is broken.
func (g *rig) runBroken(minutes int) {
	for second := range 60 * minutes {
		if second%60 == 0 {
			g.list()
		}
		g.pass(time.Second)
		g.answer(false)
		if _, wanted := g.Wanted(); wanted {
			g.fetches++
			g.do(func() { g.ExportBroken(g.w, errDown) })
		}
	}
}

func TestALostCommitIsFoundHoweverPoorTheRow(t *testing.T) {
	var held *State
	for name, spoil := range map[string]func(*Claim){
		"no rev":       func(c *Claim) { c.Rev = 0 },
		"no head":      func(c *Claim) { c.Head = 0 },
		"neither":      func(c *Claim) { c.Rev, c.Head = 0, 0 },
		"an old rev":   func(c *Claim) { c.Rev = 1 },
		"the held rev": func(c *Claim) { c.Rev = held.Rev },
		"a wrong rev":  func(c *Claim) { c.Rev += 1 << 30 },
	} {
		t.Run(name, func(t *testing.T) {
			g := loadedRig(t)
			held = &g.State
			for lost := range 3 {
				for range 20 {
					g.listAs(spoil)
					g.run(time.Minute)
				}
				g.inStep()
				require.False(t, g.Claimed)
				require.Equal(t, lost, g.fetches)
				g.frames(1)
			}
		})
	}
}

func TestARowFromJustBeforeACommitCostsNothing(t *testing.T) {
	g := loadedRig(t)
	row := Claim{Active: true, Head: g.truth.claim(g.Host).Head}
	g.truth.repo.SetRev(atp.RevAt(g.w.Now.Std(), 0))
	g.deliver(g.frames(1)...)
	before := g.State
	g.do(func() { g.Listed(g.w, g.Host, row) })
	require.Equal(t, before, g.State)
}

func TestAnExportThatIsLateIsAwaitedAndTheRepoIsBehindMeanwhile(t *testing.T) {
	for _, late := range []time.Duration{150 * time.Second, 20 * time.Minute, time.Hour} {
		for name, spoil := range map[string]func(*Claim){"rev": func(*Claim) {}, "head": func(c *Claim) { c.Rev = 0 }} {
			t.Run(name+" "+late.String(), func(t *testing.T) {
				g := loadedRig(t)
				g.frames(1)
				g.export = &g.truth.versions[0]
				for range late / (30 * time.Second) {
					g.listAs(spoil)
					require.True(t, g.Claimed)
					g.run(30 * time.Second)
					g.failOver()
					require.True(t, g.Behind)
					require.Contains(t, g.Problem, "no newer")
				}
				g.export = nil
				g.run(10 * time.Minute)
				g.inStep()
				require.False(t, g.Claimed)
			})
		}
	}
}

func TestAClaimThatNeverComesTrueIsPursuedEverMoreRarelyUntilItIsTakenBack(t *testing.T) {
	g := loadedRig(t)
	var days []int
	for range 2 {
		for range 24 * 60 {
			g.listAs(func(c *Claim) { c.Rev, c.Head = c.Rev+1000, 0 })
			g.run(time.Minute)
		}
		days, g.fetches = append(days, g.fetches), 0
	}
	require.Less(t, days[0], 35)
	require.Equal(t, 4, days[1])
	require.True(t, g.Behind)
	g.list()
	g.inStep()
	require.Empty(t, g.Problem)
}

func TestAHostThatHasGoneBackLeavesTheRepoBehind(t *testing.T) {
	g := loadedRig(t)
	g.deliver(g.frames(1)...)
	g.truth.versions = g.truth.versions[:1]
	g.sweep(2)
	require.True(t, g.Behind)
	require.Contains(t, g.Problem, "before")
}

func TestABrokenExportIsLeftAloneUntilItChanges(t *testing.T) {
	starts := map[string]func(*testing.T) *rig{"loaded": loadedRig, "not loaded": newRig}
	evidence := map[string]struct {
		give   func(*rig)
		within time.Duration
	}{
		"a commit":  {func(g *rig) { g.deliver(g.frames(1)...) }, 30 * time.Second},
		"a listing": {func(g *rig) { g.frames(1); g.list() }, RetryCap},
		"a head":    {func(g *rig) { g.frames(1); g.listAs(func(c *Claim) { c.Rev = 0 }) }, RetryCap},
	}
	for state, start := range starts {
		for name, e := range evidence {
			t.Run(state+", "+name, func(t *testing.T) {
				t.Parallel()
				g := start(t)
				g.frames(1)
				g.runBroken(12 * 60)
				t.Log("downloads in half a day:", g.fetches)
				require.Less(t, g.fetches, 20)
				require.Greater(t, g.FetchAt, g.w.Now.Add(10*time.Minute))
				e.give(g)
				g.run(e.within)
				g.inStep()
			})
		}
	}
}

func TestAnExportThatIsBrokenForAWhileIsLoadedWithinTenMinutes(t *testing.T) {
	for minutes := 1; minutes <= 25; minutes += 3 {
		g := newRig(t)
		g.runBroken(minutes)
		g.sweep(10)
		g.inStep()
	}
}

func TestABusyRepoWithABrokenExportIsNotDownloadedForEachCommit(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *rig{"loaded": loadedRig, "not loaded": newRig} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := start(t)
			g.frames(1)
			g.list()
			g.do(func() { g.lookup = g.resolve(func(error) {}) }) // No download begins without a key.
			g.answer(false)
			for range 6 * 20 {
				g.deliver(g.frames(1)...)
				g.runBroken(3)
			}
			require.Less(t, g.fetches, 25, "in six hours")
			g.deliver(g.frames(1)...)
			g.run(9 * time.Minute)
			g.inStep()
		})
	}
}

func TestALaxRepoMatchesSoonAfterItsLastCommit(t *testing.T) {
	for _, commits := range []int{1, 10, 90, 200} {
		g := loadedRig(t)
		for range commits {
			g.run(3 * time.Second)
			c := g.truth.commit()
			c.PrevData, c.Blocks = atp.CID{}, map[atp.CID][]byte{c.CID: c.Block}
			g.deliver(c.Frame(1))
			g.list()
		}
		g.run(firstQuiet)
		g.inStep()
	}
}

func TestAListingStandsInForPollsWhileItLasts(t *testing.T) {
	g := newRig(t)
	g.w.Chosen = true
	g.do(func() { g.Track(g.w) })
	g.run(time.Minute)
	g.w.ListedUntil = g.w.Now.Add(time.Hour)
	g.frames(1)
	g.run(59 * time.Minute)
	require.Equal(t, 1, g.fetches, "it was polled")
	g.run(2 * time.Minute)
	g.inStep()

	g.pass(PollEvery)
	require.True(t, g.Check)
	g.list()
	require.False(t, g.begin(), "a row answers a poll that waits for its turn")
	require.NotZero(t, g.PollAt)
}

func TestAProbeThatKeepsFailingIsMadeEverMoreRarely(t *testing.T) {
	g := newRig(t)
	g.readExport()
	g.do(func() { g.Exported(g.w, Entry{Seq: 1, Identity: g.truth.id}) })
	asked := 0
	for range 600 {
		g.do(g.Probe)
		if g.begin() {
			asked++
			g.end(true)
		}
		g.pass(time.Minute)
	}
	require.Less(t, asked, 12, "in ten hours")
	vouched := *g
	vouched.do(func() { vouched.Vouched(g.w) })
	vouched.run(time.Minute)
	vouched.inStep()
	g.run(GiveUpCap)
	g.inStep()
}

func TestACommitThatIsOnlySignedAnewIsTakenAndEndsTheHint(t *testing.T) {
	g := loadedRig(t)
	head := g.truth.head().head
	g.Commit = "the same revision and tree, under an earlier key"
	g.w.Now = g.w.Now.Add(time.Minute)
	g.list()
	require.True(t, g.Claimed)
	g.run(time.Hour)
	g.list()
	require.False(t, g.Claimed || g.Behind)
	require.Equal(t, []any{1, string(head.Block)}, []any{g.fetches, g.Commit})
}
