package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The manual quotes this program, so compiling it compiles the manual.
func TestTheManualQuotesThisProgram(t *testing.T) {
	source, err := os.ReadFile("main.go")
	require.NoError(t, err)
	manual, err := os.ReadFile("../../docs/tutorials/first-app.md")
	require.NoError(t, err)
	_, body, _ := strings.Cut(string(source), ")\n\n")
	require.Contains(t, string(manual), "```go\n"+body+"```")
	require.LessOrEqual(t, strings.Count(body, "\n"), 30)

	test, err := os.ReadFile("apply_test.go")
	require.NoError(t, err)
	_, body, _ = strings.Cut(string(test), ")\n\n")
	require.Contains(t, string(manual), "```go\n"+body+"```")
}
