//go:build linux

package main

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

func TestASeedGivesOneTimelineWhichCanBePlayedFromItsFile(t *testing.T) {
	tl := randomTimeline(7, 0, time.Minute)
	require.Equal(t, tl, randomTimeline(7, 0, time.Minute))
	require.NotEqual(t, tl, randomTimeline(8, 0, time.Minute))

	text, err := toml.Marshal(tl)
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "timeline.toml")
	require.NoError(t, os.WriteFile(file, text, 0o644))
	want, err := tl.plan(nil)
	require.NoError(t, err)
	require.Equal(t, want, planOf(t, file))
}

// A round that went beyond the promises would blame the mirror for it.
func TestRandomRoundsStayWithinThePromises(t *testing.T) {
	sizes, pairs := map[int]bool{}, 0
	for seed := range uint64(200) {
		p, err := randomTimeline(seed, 0, 90*time.Second).plan(nil)
		require.NoError(t, err)
		sizes[len(p.actions)] = true
		for _, verb := range []string{"wipe", "use-copy"} {
			require.True(t, uses(slices.Concat(p.actions...), verb), "seed %d has no %s", seed, verb)
		}
		for i := 1; i < len(p.waits); i++ {
			if checkRound(t, p, stretch{from: p.waits[i-1], to: p.waits[i]}) == 2 {
				pairs++
			}
		}
	}
	require.Equal(t, map[int]bool{3: true, 4: true, 5: true, 6: true}, sizes)
	require.Greater(t, pairs, 400)
}

// checkRound returns the most nodes that had a fault at once.
func checkRound(t *testing.T, p *plan, round stretch) (most int) {
	actions := slices.DeleteFunc(slices.Concat(p.actions...), func(a action) bool { return !round.holds(a.at) })
	slices.SortStableFunc(actions, func(a, b action) int { return cmp.Compare(a.at, b.at) })
	struck, rebooted, copied := map[int]bool{}, map[int]bool{}, map[int]bool{}
	var lost []int
	for _, a := range actions {
		switch n := a.group[0]; a.verb {
		case "start", "resume", "heal":
			require.True(t, struck[n])
			delete(struck, n)
		case "kill", "stop", "pause", "starve", "mute", "power-off":
			require.False(t, struck[n], "one fault at a time on a node")
			struck[n], rebooted[n] = true, rebooted[n] || a.verb == "power-off"
		case "deafen":
			struck[n] = true
		case "lose-seal":
			rebooted[n] = true
		case "copy":
			copied[n] = true
		case "wipe", "use-copy":
			require.Equal(t, a.verb == "use-copy", copied[n])
			lost = append(lost, n)
		}
		most = max(most, len(struck))
	}
	require.Empty(t, struck, "every fault ends in its round")
	require.LessOrEqual(t, len(lost), 1)
	if len(lost) == 1 {
		require.LessOrEqual(t, most, 2)
		for n, did := range rebooted {
			require.False(t, did && n != lost[0] && uses(actions, "wipe"), "a reboot beside a wipe")
		}
	}
	return most
}
