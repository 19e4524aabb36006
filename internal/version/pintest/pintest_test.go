package pintest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnUnreleasedVersionCanBeRenewed(t *testing.T) {
	root, row := t.TempDir(), []string{"value: fields", "value.1: int"}
	with := func(lines ...string) Pins { return Pins{"row": slices.Concat(row, lines)} }
	require.ErrorContains(t, check(root, "types", with(), 5, ""), "renew.sh")
	for _, set := range []string{"types", Writers} {
		require.NoError(t, check(root, set, with(), 5, renewAll))
		require.NoError(t, check(root, set, with(), 5, ""))
	}
	require.NoError(t, write(filepath.Join(root, "released", Program), Pins{"versions": {"4", "5"}}))
	require.NoError(t, os.CopyFS(filepath.Join(root, "released"), os.DirFS(filepath.Join(root, "current"))))

	grown := with("value.2: int, optional")
	for _, renew := range []string{"", renewAll, renewSameBytes} {
		for _, changed := range []Pins{grown, {}, {"row": row, "other": row}, {"row": {row[1], row[0]}}} {
			require.ErrorContains(t, check(root, "types", changed, 5, renew), "is released")
		}
	}
	require.ErrorContains(t, check(root, Writers, grown, 5, renewAll), "is released")
	require.NoError(t, check(root, Writers, grown, 5, renewSameBytes))
	require.NoError(t, check(root, Writers, grown, 5, ""))

	require.ErrorContains(t, check(root, "types", Pins{"row": row[:1]}, 6, renewAll), "this is gone")
	require.ErrorContains(t, check(root, "types", with("value.2: int"), 6, renewAll), "needs omitempty")
	require.ErrorContains(t, check(root, "types", with("value.2: []", "value.2[]: int"), 6, renewAll), "needs omitempty")
	require.NoError(t, check(root, "types", grown, 6, renewAll))
	require.NoError(t, check(root, "types", with("value.2: [], optional", "value.2[]: int"), 6, renewAll))
}
