package virtual

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// The seed shows it in about one run of eight. See journal/bugs/forgery-after-a-lost-window.md.
func TestAKeyThatWasRetiredInAGapSignsNothing(t *testing.T) {
	t.Parallel()
	testenv.ExpectFailure(t, func(t *testing.T) {
		for range pick(testing.Short(), 1, 4) {
			out, err := play(t.Context(), os.Args[0], "TestChild", 900216, t.TempDir())
			require.NoError(t, err, "%s", out)
		}
	})
}
