package testenv

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExpectedFailureRunsAndFailsNothing(t *testing.T) {
	const variable = "ATMIRROR_TEST_TRACE"
	if os.Getenv(variable) == "" && os.Getenv(showOpenBugs) != "" {
		t.Skip("it shows no bug")
	}
	trace := os.Getenv(variable)
	if trace == "" {
		trace = filepath.Join(t.TempDir(), "ran")
		t.Setenv(variable, trace)
	}
	require.True(t, t.Run("a (bad) case", func(t *testing.T) {
		ExpectFailure(t, func(t *testing.T) {
			require.NoError(t, os.WriteFile(trace, nil, 0o600))
			panic("the bug")
		})
	}))
	require.FileExists(t, trace)
}
