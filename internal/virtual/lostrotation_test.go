package virtual

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// This seed retires a key in an outage that outlasts the relay's window. See journal/bugs/forgery-after-a-lost-window.md.
func TestAKeyThatWasRetiredInAGapSignsNothing(t *testing.T) {
	t.Parallel()
	for range pick(testing.Short(), 1, 4) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			out, err := play(t.Context(), os.Args[0], "TestChild", 900216, t.TempDir())
			require.NoError(t, err, "%s", out)
		})
	}
}
