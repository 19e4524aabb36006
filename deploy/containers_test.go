//go:build interop && linux

package deploy

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/nodeapi"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

var secrets = map[string]string{"ATMIRROR_SECRET": "a secret for tests only", "ATMIRROR_PASSWORD": "to change", "ATMIRROR_READ_PASSWORD": "to read"}

const repos = 5

// containers stands in for a container engine. Each runs the program with the image's variables and its own,
// in which only the addresses and the directories are replaced.
type containers struct {
	t     *testing.T
	world *sim.Network
	all   []*container
}

type container struct {
	*testenv.Process
	t      *testing.T
	name   string
	env    map[string]string
	memory string // where memory is mounted that outlasts the container
	run    func()
	port   int // for 2480, and the next for 2481
}

func newContainers(t *testing.T) *containers {
	world, err := sim.Start(t.Context(), sim.Config{Hosts: []sim.HostGroup{{Count: 1}}, Repos: sim.ReposConfig{Count: repos, MedianRecords: 2, MaxRecords: 5}})
	require.NoError(t, err)
	t.Cleanup(func() { world.Close() })
	return &containers{t: t, world: world}
}

func (c *containers) add(name string, env map[string]string, memory string) {
	require.NotEmpty(c.t, memory)
	c.all = append(c.all, &container{t: c.t, name: name, env: env, memory: memory, port: testenv.FreePorts(c.t, 2)})
}

// start returns the cluster's status, once that is balanced and has every repo.
func (c *containers) start() (status gjson.Result) {
	t := c.t
	bin, err := scenario.Build(t.Context(), "atmirror", t.TempDir())
	require.NoError(t, err)
	image := strings.Fields(string(regexp.MustCompile(`(?m)^ENV (.*)`).FindSubmatch(read(t, "../Dockerfile"))[1]))
	var peers []string
	for _, n := range c.all {
		peers = append(peers, n.name+":2481", n.address(1))
	}
	for _, n := range c.all {
		local := strings.NewReplacer(append([]string{
			"0.0.0.0:2480", n.address(0), "0.0.0.0:2481", n.address(1), "=/data", "=" + t.TempDir(), "=" + n.memory, "=" + memoryDir(t),
		}, peers...)...)
		var env []string
		for _, v := range append(environ(n.env), image...) {
			env = append(env, local.Replace(v))
			require.NotRegexp(t, `:248[01]\b`, local.Replace(v), "that is no container's address")
		}
		n.run = func() {
			cmd := exec.Command(bin, "run")
			cmd.Env = env
			n.Process = testenv.Start(t, cmd)
		}
		n.run()
	}
	for _, n := range c.all {
		n.Await(t, func() error {
			cluster, _ := n.get("/v1/cluster", secrets["ATMIRROR_PASSWORD"])
			mirror, err := n.get("/v1/status", secrets["ATMIRROR_PASSWORD"])
			if status = gjson.Parse(cluster); !status.Get("balanced").Bool() || len(status.Get("nodes").Array()) < len(c.all) || gjson.Get(mirror, "repos.synchronized").Int() < repos {
				return fmt.Errorf("the status is %s %s: %w", cluster, mirror, err)
			}
			return nil
		})
		require.NotContains(t, n.Log(), "name no setting")
	}
	require.NotContains(t, status.Raw, "unsealed")
	return status
}

func memoryDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "atmirror-test") //nolint:usetesting // It must be in memory.
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// crashBesideALoss restarts the second container while the last is down, and waits until every shard answers again.
func (c *containers) crashBesideALoss() {
	first, second, last := c.all[0], c.all[1], c.all[len(c.all)-1]
	require.Error(c.t, last.Stop(syscall.SIGKILL))
	first.Await(c.t, func() error {
		_, err := first.get("/xrpc/com.atproto.sync.listRepos", secrets["ATMIRROR_PASSWORD"])
		return err
	})
	time.Sleep(time.Second) // for the second's seal to stop naming the last
	require.Error(c.t, second.Stop(syscall.SIGKILL))
	second.run()
	second.Await(c.t, func() error { _, err := second.get("/readyz", ""); return err })
}

func (c *containers) addConsumer() {
	req := c.all[0].request("/v1/feed/test", secrets["ATMIRROR_PASSWORD"])
	req.URL.Scheme = "ws"
	conn, resp, err := websocket.DefaultDialer.Dial(req.URL.String(), req.Header)
	require.NoError(c.t, err)
	resp.Body.Close()
	c.t.Cleanup(func() { conn.Close() })
}

func (n *container) address(offset int) string { return fmt.Sprint("127.0.0.1:", n.port+offset) }

func (n *container) request(path, password string) *http.Request {
	req, err := nodeapi.NewRequest(n.t.Context(), http.MethodGet, n.address(0), path, password, nil)
	require.NoError(n.t, err)
	return req
}

func (n *container) get(path, password string) (string, error) {
	resp, err := http.DefaultClient.Do(n.request(path, password))
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s: %s", path, resp.Status, body)
	}
	return string(body), err
}

// tool looks where .ci/run installs a program, and then on PATH.
func tool(t *testing.T, name string, args ...string) *exec.Cmd {
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	for _, path := range []string{filepath.Join(cache, "atmirror", name, "bin", name), name} {
		if bin, err := exec.LookPath(path); err == nil {
			return exec.Command(bin, args...)
		}
	}
	testenv.Missing(t, name+" on PATH")
	return nil
}

func output(t *testing.T, cmd *exec.Cmd) []byte {
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	require.NoError(t, err, "%s\n%s", cmd, out)
	return out
}

func read(t *testing.T, file string) []byte {
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	return text
}

func environ(env map[string]string) (list []string) {
	for name, value := range env {
		list = append(list, name+"="+value)
	}
	return list
}
