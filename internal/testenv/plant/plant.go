// Package plant puts bugs into a build, to measure the tests that should catch them.
package plant

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Edit replaces the one place in a file that has some text.
type Edit struct{ File, From, To string }

// Overlay returns a file for go's -overlay flag that makes the edits. It fails if one no longer fits.
func Overlay(t testing.TB, edits []Edit) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for i, e := range edits {
		original, err := filepath.Abs(e.File)
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replaced[original], original))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), e.From), "%s has changed; plant this bug anew", e.File)
		replaced[original] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		require.NoError(t, os.WriteFile(replaced[original], []byte(strings.Replace(string(source), e.From, e.To, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	require.NoError(t, err)
	path := filepath.Join(dir, "overlay.json")
	require.NoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}
