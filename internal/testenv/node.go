package testenv

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp/atptest"
)

// nodeMajor is the version that the reference PDS and its SQLite binding are built for.
const nodeMajor = "22"

// Node is Node.js with some packages.
type Node struct {
	Bin     string
	Modules string // the node_modules directory
}

// InstallNode installs the packages of the reference network, among them @atproto/tap,
// @atproto/repo and pg. The first time takes about half a minute, to compile SQLite.
func InstallNode(t testing.TB) Node {
	t.Helper()
	return InstallPackages(t, atptest.Path(t, "refnet"), "better-sqlite3")
}

// InstallPackages installs what a directory's lock file names into the user's cache
// directory, once. Only the packages to compile have their scripts run.
func InstallPackages(t testing.TB, source string, compile ...string) Node {
	t.Helper()
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	cache = filepath.Join(cache, "atmirror")
	n := Node{Bin: findNode(t, filepath.Join(cache, "node", "bin", "node"), "node")}

	lock, err := os.ReadFile(filepath.Join(source, "package-lock.json"))
	require.NoError(t, err)
	dir := filepath.Join(cache, fmt.Sprintf("npm-%.8x", sha256.Sum256(lock)))
	n.Modules = filepath.Join(dir, "node_modules")
	require.NoError(t, os.MkdirAll(dir, 0o755))

	// Test binaries run side by side. The stamp is their lock, and is empty until the install is complete.
	stamp, err := os.OpenFile(filepath.Join(dir, "installed"), os.O_CREATE|os.O_RDWR, 0o644)
	require.NoError(t, err)
	defer stamp.Close()
	require.NoError(t, syscall.Flock(int(stamp.Fd()), syscall.LOCK_EX))
	info, err := stamp.Stat()
	require.NoError(t, err)
	if info.Size() == 0 {
		CopyInto(t, dir, filepath.Join(source, "package.json"))
		CopyInto(t, dir, filepath.Join(source, "package-lock.json"))
		n.npm(t, dir, "ci", "--ignore-scripts", "--no-audit", "--no-fund")
		for _, name := range compile {
			n.npm(t, dir, "rebuild", name)
		}
		_, err = stamp.WriteString("yes\n")
		require.NoError(t, err)
	}
	return n
}

func findNode(t testing.TB, candidates ...string) string {
	t.Helper()
	for _, name := range candidates {
		out, err := exec.Command(name, "-p", "process.versions.node + ' ' + process.execPath").Output()
		if version, path, _ := strings.Cut(string(out), " "); err == nil && strings.HasPrefix(version, nodeMajor+".") {
			return strings.TrimSpace(path)
		}
	}
	Missing(t, "Node "+nodeMajor+" on PATH")
	return ""
}

func (n Node) npm(t testing.TB, dir string, args ...string) {
	t.Helper()
	bin := filepath.Dir(n.Bin)
	cmd := exec.Command(filepath.Join(bin, "npm"), args...)
	cmd.Dir = dir
	// Without the npm_config settings the build would download a binary, or Node's headers.
	// Optimising SQLite takes far longer than all the tests spend in it.
	cmd.Env = append(os.Environ(), "PATH="+bin+string(os.PathListSeparator)+os.Getenv("PATH"), "JOBS=max", "CFLAGS=-O0", "CXXFLAGS=-O0",
		"npm_config_build_from_source=true", "npm_config_nodedir="+filepath.Dir(bin))
	output(t, cmd)
}

// Command runs a copy of a script from a directory where it can import the
// packages. TypeScript works too, with its types stripped.
func (n Node) Command(t testing.TB, script string, args ...string) *exec.Cmd {
	t.Helper()
	dir := t.TempDir()
	require.NoError(t, os.Symlink(n.Modules, filepath.Join(dir, "node_modules")))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type":"module"}`), 0o644))
	flags := []string{"--experimental-strip-types", "--no-warnings", CopyInto(t, dir, script)}
	cmd := exec.Command(n.Bin, append(flags, args...)...)
	cmd.Dir = dir
	return cmd
}

// CopyInto copies a file into dir, and returns the copy's path.
func CopyInto(t testing.TB, dir, file string) string {
	t.Helper()
	data, err := os.ReadFile(file)
	require.NoError(t, err)
	target := filepath.Join(dir, filepath.Base(file))
	require.NoError(t, os.WriteFile(target, data, 0o644))
	return target
}
