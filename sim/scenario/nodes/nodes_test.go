//go:build linux

package nodes

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "run" {
		fakeNode()
		return
	}
	os.Exit(m.Run())
}

// fakeNode sends its name to every peer each millisecond, and over HTTP tells
// how many bytes it has had from a given one.
func fakeNode() {
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	data, listen, peer := flags.String("data", "", ""), flags.String("listen", "", ""), flags.String("peer-listen", "", "")
	join, _ := flags.String("join", "", ""), flags.String("advertise", "", "")
	flags.String("relay", "", "")
	_ = flags.Parse(os.Args[2:])
	if text := os.Getenv("FAKE_PANIC"); text != "" {
		panic(text)
	}
	if os.Getenv("FAKE_KILL") != "" {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	_ = os.MkdirAll(*data, 0o755)
	var mu sync.Mutex
	heard := map[string]int{}
	listener, _ := net.Listen("tcp", *peer)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				for b := make([]byte, 1); ; {
					if _, err := conn.Read(b); err != nil {
						return
					}
					mu.Lock()
					heard[string(b)]++
					mu.Unlock()
				}
			}()
		}
	}()
	for addr := range strings.SplitSeq(*join, ",") {
		go func() {
			for ; ; time.Sleep(time.Millisecond) {
				conn, err := net.Dial("tcp", addr)
				for ; err == nil; time.Sleep(time.Millisecond) {
					_, err = io.WriteString(conn, (*data)[len(*data)-1:])
				}
			}
		}()
	}
	go func() {
		_ = http.ListenAndServe(*listen, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			fmt.Fprint(w, heard[r.URL.Path[1:]])
		}))
	}()
	<-ctx.Done()
}

func mustCluster(t *testing.T, count int, onCrash func(*Node, error)) *Cluster {
	c, err := New(Config{Bin: os.Args[0], Dir: t.TempDir(), Proxies: true, OnCrash: onCrash}, count)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func heard(n *Node, from int) (count int) {
	if resp, err := http.Get(fmt.Sprint(n.URL, "/", from)); err == nil {
		defer resp.Body.Close()
		_, _ = fmt.Fscan(resp.Body, &count)
	}
	return count
}

func awaitMore(t *testing.T, n *Node, from int) {
	want := heard(n, from) + 200
	require.Eventually(t, func() bool { return heard(n, from) > want }, time.Minute, 5*time.Millisecond)
}

func TestCutStopsOneDirectionOfOnePair(t *testing.T) {
	c := mustCluster(t, 3, nil)
	require.NoError(t, c.Each(t.Context(), func(_ context.Context, n *Node) error { return n.Start() }))
	n := c.Nodes()
	awaitMore(t, n[1], 0)

	require.NoError(t, c.Cut(0, 1))
	awaitMore(t, n[0], 1) // Also lets what was under way arrive.
	before := heard(n[1], 0)
	awaitMore(t, n[1], 2)
	awaitMore(t, n[2], 0)
	require.Equal(t, before, heard(n[1], 0))

	require.Positive(t, c.Heal(1))
	awaitMore(t, n[1], 0)
}

func TestDisksAndLives(t *testing.T) {
	crashes := make(chan error, 1)
	n := mustCluster(t, 1, func(_ *Node, err error) { crashes <- err }).Nodes()[0]
	require.NoError(t, n.Start())
	awaitMore(t, n, 0)
	require.Positive(t, n.Usage().RSS)
	file := filepath.Join(n.Dir, "file")
	require.NoError(t, os.WriteFile(file, []byte("old"), 0o644))
	require.NoError(t, n.SaveDisk())
	require.NoError(t, os.WriteFile(file, []byte("newer"), 0o644))
	require.ErrorContains(t, n.RestoreDisk(), "still using")
	require.NoError(t, n.Stop())
	require.NoError(t, n.RestoreDisk())
	require.NoError(t, n.DropCache())
	size, err := n.DiskBytes()
	require.NoError(t, err)
	require.EqualValues(t, len("old"), size)

	require.NoError(t, n.Start())
	require.NoError(t, n.Kill())
	ended, err := n.StartDoomed("FAKE_KILL=1")
	require.NoError(t, err)
	<-ended
	require.Empty(t, crashes)

	require.NoError(t, n.Start("FAKE_PANIC=unplanned"))
	require.ErrorContains(t, <-crashes, "panic: unplanned")
}
