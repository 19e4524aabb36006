package testenv

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// DuckDB is that database's command line.
type DuckDB struct{ Bin string }

// FindDuckDB looks where .ci/run installs it, and then on PATH.
func FindDuckDB(t testing.TB) DuckDB { return DuckDB{findProgram(t, "duckdb", "duckdb")} }

func findProgram(t testing.TB, pkg, program string) string {
	t.Helper()
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	for _, name := range []string{filepath.Join(cache, "atmirror", pkg, "bin", program), program} {
		if bin, err := exec.LookPath(name); err == nil {
			return bin
		}
	}
	Missing(t, program+" on PATH")
	return ""
}

// Query runs a statement in a directory, and decodes its rows into a slice. It downloads no extension.
func (d DuckDB) Query(t testing.TB, dir, sql string, rows any) {
	t.Helper()
	cmd := exec.Command(d.Bin, "-json", "-bail", "-c", "SET autoinstall_known_extensions = false; "+sql)
	cmd.Dir = dir
	out := output(t, cmd)
	if strings.TrimSpace(out) == "[{]" { // That is how it prints no rows.
		out = "[]"
	}
	require.NoError(t, json.Unmarshal([]byte(out), rows))
}
