//go:build interop

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAScheduleRepeatsExactly(t *testing.T) {
	overlay, err := write(t.TempDir())
	require.NoError(t, err)
	program := filepath.Join(t.TempDir(), "race.test")
	out, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-c", "-o", program, "./testdata").CombinedOutput()
	require.NoError(t, err, "%s", out)
	play := func(schedule string) string {
		run := exec.CommandContext(t.Context(), program)
		run.Env = append(os.Environ(), "GOMAXPROCS=1", "SCHEDULE="+schedule)
		out, err := run.Output()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	first := play("1")
	for range 5 {
		require.Equal(t, first, play("1"))
	}
	require.NotEqual(t, first, play("2"))
}
