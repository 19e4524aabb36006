package store

import (
	"bufio"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
)

// Each line has a state that the actor's tests reached under format 3, after the class of its
// queue or -1, its timer and its phase. Rows for those are on disk, and are found again only if they still follow from it.
func TestAStateOfFormat3KeepsItsPlaceInEveryIndex(t *testing.T) {
	file, err := os.Open("testdata/states-3.txt.gz")
	require.NoError(t, err)
	defer file.Close()
	text, err := gzip.NewReader(file)
	require.NoError(t, err)
	var rows, oldBytes, newBytes int
	for lines := bufio.NewScanner(text); lines.Scan(); rows++ {
		var want [3]int64
		var row []byte
		_, err := fmt.Sscanf(lines.Text(), "%d %d %d %x", &want[0], &want[1], &want[2], &row)
		require.NoError(t, err)
		var s, again actor.State
		require.NoError(t, DecodeState(row, &s))
		want[2] = int64(tallies[want[2]])
		have := [3]int64{-1, int64(s.WakeAt()), int64(tallyOf(&s))}
		if class, wanted := s.Wanted(); wanted {
			have[0] = int64(class)
		}
		if s.HasWorkInHand() {
			have[1] = int64(atTakeover)
		}
		require.Equal(t, want, have, "%+v", s)
		require.NoError(t, DecodeState(encodeState(&s), &again))
		require.Equal(t, s, again)
		oldBytes, newBytes = oldBytes+len(row), newBytes+len(encodeState(&s))

		r := actor.Repo{State: s}
		require.Equal(t, s.Status, r.Decide(actor.World{Now: s.ResolvedAt}).Status, "%+v", s)
	}
	require.Greater(t, rows, 500)
	require.Less(t, newBytes, oldBytes)
	t.Log("bytes a row:", oldBytes/rows, "then, and now", newBytes/rows)
}

func TestARowOfFormat2SaysWhetherItIsChosenAndWhetherItsKeyMustBeLookedUp(t *testing.T) {
	for name, c := range map[string]struct {
		tracked, distrusted bool
		row                 string
	}{
		"it waits for its load": {true, false,
			"010000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000007f"},
		"its DID did not resolve": {true, false,
			"000000000000000000000000000000000000000000000000000000000002010000000000000000000000000000000000000000000000000000000000000000000000007f"},
		"only the export has it": {false, false,
			"000000000000000000000000000000000000000000000000000000000001030000000000000000000000000000000000000000000000000000000000000000000000007f"},
		"its identity has changed": {false, true,
			"0000000000000000000000000000000000000000000000000000000000010300000000000000000000000000000000083132333435363738000000000000000000000000000000000000007f"},
	} {
		var s actor.State
		row, err := hex.DecodeString(c.row)
		require.NoError(t, errors.Join(err, DecodeState(row, &s)))
		require.Equal(t, [2]bool{c.tracked, c.distrusted}, [2]bool{s.Tracked, s.Distrusted > s.Answered}, name)
	}
}
