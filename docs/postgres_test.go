//go:build interop

package docs

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestPostgresTutorial(t *testing.T) {
	server, err := url.Parse(testenv.StartPostgres(t).URL)
	require.NoError(t, err)
	follow(t, "tutorials/postgres.md", t.TempDir(),
		"PGHOST="+server.Hostname(), "PGPORT="+server.Port(), "PGUSER="+server.User.Username(), "PSQLRC=/dev/null", "LC_ALL=C")
}
