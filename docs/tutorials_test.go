package docs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestTutorials(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds three programs")
	}
	bin := t.TempDir()
	for _, page := range []string{"ten-repos", "first-app"} {
		t.Run(page, func(t *testing.T) { follow(t, "tutorials/"+page+".md", bin) })
	}
}

// follow types a page's commands as its reader would, and waits for each to print what the page shows.
func follow(t *testing.T, page, bin string, variables ...string) {
	if _, err := exec.LookPath("curl"); err != nil {
		testenv.Missing(t, "curl")
	}
	// The node's port, and the simulator's seven.
	port := testenv.FreePorts(t, 8)
	ports := []string{":2480", ":" + strconv.Itoa(port), "port 3000", "port " + strconv.Itoa(port+1)}
	for i := range 7 {
		ports = append(ports, ":"+strconv.Itoa(3000+i), ":"+strconv.Itoa(port+1+i))
	}
	env := slices.DeleteFunc(os.Environ(), regexp.MustCompile(`^(ATMIRROR_|TAP_|PG)`).MatchString)
	env = append(env, "GOBIN="+bin, "PATH="+bin+":"+os.Getenv("PATH"), "ATMIRROR_LISTEN=127.0.0.1:"+strconv.Itoa(port))
	term := terminal{dir: t.TempDir(), env: append(env, variables...)}

	for _, step := range steps(strings.NewReplacer(ports...).Replace(read(t, page))) {
		t.Log("$", step.command)
		term.enter(t, step)
	}
	require.True(t, term.stopped, "the page must end by stopping its programs")
}

// A terminal does the job control of an interactive shell, so that no program outlives the test.
type terminal struct {
	dir     string
	env     []string
	jobs    []*testenv.Process
	stopped bool
}

func (term *terminal) shell(ctx context.Context, command string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "sh", "-c", command)
	cmd.Dir, cmd.Env, cmd.WaitDelay = term.dir, term.env, testenv.Patience
	return cmd
}

func (term *terminal) enter(t *testing.T, s step) {
	switch {
	case strings.HasPrefix(s.command, "go "):
		cmd := term.shell(t.Context(), s.command)
		// Git refuses to describe a checkout that another user owns.
		cmd.Dir, cmd.Env = "..", append(cmd.Env, "GOFLAGS=-buildvcs=false "+os.Getenv("GOFLAGS"))
		out, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", out)
	case strings.HasPrefix(s.command, "cd "): // The terminal is in an empty directory already.
	case strings.HasSuffix(s.command, " &"):
		program, _, _ := strings.Cut(s.command, " > ") // Its log is shown if the test fails.
		term.jobs = append(term.jobs, testenv.Start(t, term.shell(context.Background(), "exec "+program)))
	case s.command == "kill -9 $!":
		require.ErrorContains(t, term.stopLast(syscall.SIGKILL), "killed")
	case strings.HasPrefix(s.command, "kill %"):
		require.Len(t, term.jobs, strings.Count(s.command, "%"))
		for range term.jobs {
			require.NoError(t, term.stopLast(syscall.SIGTERM))
		}
		term.stopped = true
	default:
		term.jobs[len(term.jobs)-1].Await(t, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), testenv.Patience)
			defer cancel()
			out, err := term.shell(ctx, s.command).CombinedOutput()
			if err == nil && s.shows(string(out)) {
				return nil
			}
			time.Sleep(200 * time.Millisecond) // Each try starts a process.
			return fmt.Errorf("`%s` printed\n%s\nbut the page shows\n%s", s.command, out, s.output)
		})
	}
}

func (term *terminal) stopLast(signal os.Signal) error {
	last := term.jobs[len(term.jobs)-1]
	term.jobs = term.jobs[:len(term.jobs)-1]
	return last.Stop(signal)
}

// A step is a line that begins with "$ " in a console block, and the lines below it.
type step struct {
	command, output string
	varies          bool // The block is marked "console varies".
}

func steps(page string) (all []step) {
	for _, block := range regexp.MustCompile("(?s)```console( varies)?(\n.*?)```").FindAllStringSubmatch(page, -1) {
		for _, text := range strings.Split(block[2], "\n$ ")[1:] {
			command, output, _ := strings.Cut(text, "\n")
			all = append(all, step{command, output, block[1] != ""})
		}
	}
	return all
}

// shows compares word by word. "..." stands for any text, and in a step that varies a number stands for any other.
func (s step) shows(printed string) bool {
	pattern := regexp.QuoteMeta(strings.Join(strings.Fields(s.output), " "))
	if s.varies {
		pattern = regexp.MustCompile(`\b\d\S*`).ReplaceAllLiteralString(pattern, `\d\S*`)
	}
	pattern = strings.ReplaceAll(pattern, `\.\.\.`, ".*")
	return regexp.MustCompile("^" + pattern + "$").MatchString(strings.Join(strings.Fields(printed), " "))
}

func TestAStepShowsOnlyItsOwnOutput(t *testing.T) {
	all := steps("```console\n$ a\n$ b\nRepos  10\n...\n```\n```sh\n$ c\n```\n```console varies\n$ d\nlag p50 16ms\n```")
	require.Len(t, all, 3)
	require.True(t, all[0].shows("\n"))
	require.False(t, all[0].shows("error"))
	require.True(t, all[1].shows("Repos 10\nand more\n"))
	require.False(t, all[1].shows("Repos 100\nand more\n"))
	require.True(t, all[2].shows("lag p50 1.2s"))
	require.False(t, all[2].shows("lag unknown"))
}
