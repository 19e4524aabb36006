package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

// manyLines gives each line another DID for its %s.
func manyLines(count int, line string) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, line+"\n", fmt.Sprintf("did:web:account%d.example.com", i))
	}
	return text.String()
}

func TestARefusedListChangesNothing(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Shards: 1})
	lifted := []string{alice, "https://PDS.example.com"}
	for _, name := range lifted {
		must(t, "hide", name, "--node", m.Addr())
		must(t, "unhide", name, "--node", m.Addr())
	}
	before := must(t, "exclusions", "export", "--node", m.Addr())
	for _, name := range lifted {
		for _, others := range []string{manyLines(1, "erased,%s,2020-01-01T00:00:00Z"), manyLines(trackChunk, "erased,%s,")} {
			fails(t, "were lifted", "exclusions", "import", listFile(t, exportedTitle+"\n"+others+"blocked,"+name+",\n"), "--node", m.Addr())
			require.Equal(t, before, must(t, "exclusions", "export", "--node", m.Addr()))
		}
	}
}

func TestARecoveryTakesALongList(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Shards: 1})
	list := listFile(t, exportedTitle+"\n"+manyLines(90_000, "untracked,%s,2020-01-01T00:00:00Z"))
	// That is the recovery's own answer, so the whole order has reached it.
	fails(t, "has nothing to recover", "cluster", "recover", "--exclusions", list, "--node", m.Addr())
}
