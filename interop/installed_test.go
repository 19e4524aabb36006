//go:build interop

package interop

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

const module = "github.com/larkfeed/atmirror"

// outsider is a user who has no checkout, and gets the module from a git URL. What is
// served there is the last commit, so a file that was never added shows.
type outsider struct {
	t   *testing.T
	dir string
	env []string
}

func newOutsider(t *testing.T) *outsider {
	root := testenv.Root(t)
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		t.Skip("this test needs a git checkout")
	}
	o := &outsider{t: t, dir: t.TempDir(), env: append(os.Environ(),
		"GOPRIVATE="+module, "GOFLAGS="+os.Getenv("GOFLAGS")+" -mod=mod", "GOWORK=off", "GIT_ALLOW_PROTOCOL=file", "GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url.file://"+root+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+module)}
	o.run("go", "mod", "init", "example.com/outsider")
	o.copy(filepath.Join(root, "go.sum"))
	o.run("go", "mod", "edit", "-require", module+"@"+strings.TrimSpace(o.run("git", "-C", root, "rev-parse", "HEAD")))
	return o
}

func (o *outsider) copy(file string) { testenv.CopyInto(o.t, o.dir, file) }

func (o *outsider) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env = o.dir, o.env
	return cmd
}

func (o *outsider) run(program string, args ...string) string {
	o.t.Helper()
	out, err := o.command(program, args...).CombinedOutput()
	require.NoError(o.t, err, "%s %s\n%s", program, args, out)
	return string(out)
}

func TestTheDemoRunsOutsideTheCheckout(t *testing.T) {
	o := newOutsider(t)
	o.run("go", "build", "-o", "larkfeed", module+"/cmd/larkfeed")
	require.Contains(t, o.run("./larkfeed", "demo", "--exit", "--untimed"), "kept every promise")
}

func TestAnotherModuleEmbedsTheEngine(t *testing.T) {
	t.Parallel()
	o := newOutsider(t)
	o.copy("../examples/languages/main.go")
	o.run("go", "build", "-o", "languages", ".")

	net, err := sim.Start(t.Context(), sim.Config{Repos: sim.ReposConfig{Count: 20, MaxRecords: 200}})
	require.NoError(t, err)
	t.Cleanup(net.Close)
	node := testenv.Start(t, o.command("./languages", "run", "--data", "data", "--listen", "127.0.0.1:0", "--shards", "4",
		"--relay", net.RelayURL(), "--plc", net.DirectoryURL(), "--allow-net", net.AllowNet()))
	node.Await(t, func() error {
		resp, err := http.Get(regexp.MustCompile(`http://[0-9.:]+/status/`).FindString(node.Log()) + "../languages/en")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if body, _ := io.ReadAll(resp.Body); !regexp.MustCompile(`^\[[1-9]`).Match(body) {
			return fmt.Errorf("no posts are counted: %s", body)
		}
		return nil
	})
}
