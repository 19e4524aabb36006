package testenv

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// ClickHouse is the embedded engine, from its makers' package chdb, behind a small HTTP front.
type ClickHouse struct {
	// URL has no database.
	URL string

	t       testing.TB
	dir     string
	port    int
	process *Process
}

// StartClickHouse installs it, which takes 550 MB once, and starts it.
func StartClickHouse(t testing.TB) *ClickHouse {
	t.Helper()
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		t.Skip("the lock file has ClickHouse only for Linux on x86-64")
	}
	c := &ClickHouse{t: t, dir: t.TempDir(), port: FreePorts(t, 1)}
	c.URL = fmt.Sprint("http://127.0.0.1:", c.port)
	c.Start()
	return c
}

// Start starts it again after a crash.
func (c *ClickHouse) Start() {
	c.t.Helper()
	source := filepath.Join(Root(c.t), "internal", "testenv", "testdata", "clickhouse")
	cmd := InstallPackages(c.t, source).Command(c.t, filepath.Join(source, "server.ts"), c.dir, fmt.Sprint(c.port))
	cmd.Env = append(cmd.Environ(), "UV_THREADPOOL_SIZE=64") // Each running query takes one.
	c.process = Start(c.t, cmd)
	c.process.Await(c.t, func() error {
		_, err := c.Query("default", "SELECT 1")
		return err
	})
}

// Crash kills it.
func (c *ClickHouse) Crash() { require.Error(c.t, c.process.Stop(syscall.SIGKILL)) }

// Query returns a statement's result, with tabs between the columns unless it names a format.
func (c *ClickHouse) Query(database, sql string) (string, error) {
	text, err := c.Post(url.Values{"database": {database}}, sql)
	return strings.TrimSuffix(text, "\n"), err
}

// Post makes any request.
func (c *ClickHouse) Post(params url.Values, body string) (string, error) {
	req, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.URL+"?"+params.Encode(), strings.NewReader(body))
	if err != nil {
		return "", err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return "", errors.New(string(text))
	}
	return string(text), err
}
