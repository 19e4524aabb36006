//go:build linux

package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func planOf(t *testing.T, name string, steps ...string) *plan {
	tl, err := loadTimeline(name)
	require.NoError(t, err)
	p, err := tl.plan(steps)
	require.NoError(t, err)
	return p
}

// Results can be compared only while the spacing stays as it was.
func TestTimelinesKeepTheirSpacing(t *testing.T) {
	for name, want := range map[string][]int{
		"faults":     {0, 19, 34, 79, 89, 111, 133, 155, 177, 199, 221, 249, 274, 304, 339, 379, 439, 524, 545},
		"procedures": {0, 23, 93, 113, 158, 228, 268, 283, 323, 335, 458, 480},
		"gap":        {0, 59, 180, 240},
		"chain":      {0, 178, 190, 313, 330},
		"forget":     {0, 10, 35, 40, 50},
	} {
		p := planOf(t, name)
		var got []int
		for _, m := range append(p.marks, mark{at: p.length}) {
			got = append(got, int(m.at.Seconds()))
		}
		require.Equal(t, want, got, name)
	}
}

func TestChosenStepsCloseUpAndBringWhatTheyNeed(t *testing.T) {
	p := planOf(t, "faults", "old")
	require.Equal(t, []mark{{79 * time.Second, "5s", "pause"}, {101 * time.Second, "5s", "old copy of a disk"}}, p.marks[3:5])
	require.Equal(t, action{102 * time.Second, "kill", []int{0}, 0}, p.actions[0][4])
	require.Equal(t, 157*time.Second, p.length)
	require.Equal(t, 545*time.Second, p.full)
}

// Copying a disk can overrun, and a clone that starts late must still get its time.
func TestACloneIsTimedFromItsStart(t *testing.T) {
	const step, s = 79 * time.Second, time.Second
	one := []int{1}
	require.Equal(t, []action{
		{step + 13*s, "start-clone", one, 0}, {step + 29*s, "expect-exit", one, 16 * s}, {step + 29*s, "resume", one, 0},
		{step + 36*s, "await-exit", one, 7 * s}, {step + 36*s, "stop-clone", one, 0},
	}, planOf(t, "faults", "clone").actions[1][3:8])
}

func TestMistakesInATimelineAreNamed(t *testing.T) {
	for line, want := range map[string]string{"1s 5 kill": `"5" is not a node`, "1s 0 melt": `verb "melt"`, "soon 0 kill": `"soon"`, "1s kill": "want a time"} {
		_, err := (&timeline{Steps: []step{{Mark: "m", Lag: "-", Do: []string{line}}}}).plan(nil)
		require.ErrorContains(t, err, want)
	}
	_, err := (&timeline{}).plan([]string{"flood"})
	require.ErrorContains(t, err, `no step "flood"`)
}
