package server_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestAQueryThatCannotBeReadWholeIsRefused(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(9, 0), atmirror.Config{})
	for _, query := range []string{"cursor=%zz", "limit=1;cursor=x", "limit=1" + strings.Repeat("&a", 10_000)} {
		require.Equal(t, "InvalidRequest", m.Refusal(syncAPI+"listRepos?"+query))
	}
}
