package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// withLargeRepo has a repo 0 of more than a connection buffers.
func withLargeRepo(t *testing.T) *mirrortest.Mirror {
	t.Parallel()
	return mirrortest.Start(t, sim.Config{Seed: 8, Repos: sim.ReposConfig{Count: 3, MaxRecords: 10, BigRecords: 20_000}}, atmirror.Config{Shards: 1})
}

func exportPath(m *mirrortest.Mirror) string {
	return "/xrpc/com.atproto.sync.getRepo?did=" + m.Net.Repo(0).DID()
}

// beginDownload reads no more than the head of the answer.
func beginDownload(t *testing.T, m *mirrortest.Mirror, protocol string) io.Reader {
	conn, err := net.Dial("tcp", m.Addr())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.(*net.TCPConn).SetReadBuffer(64<<10))
	fmt.Fprintf(conn, "GET %s %s\r\nHost: %s\r\n\r\n", exportPath(m), protocol, m.Addr())
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // The connection is.
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, resp.StatusCode)
	return resp.Body
}

func erase(t *testing.T, m *mirrortest.Mirror, repo int) {
	did := m.Net.Repo(repo).DID()
	resp, err := http.Post(m.URL+"/v1/repos/erase", "application/json", strings.NewReader(`{"dids":["`+did+`"]}`))
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		report := mirrortest.JSON[erasure.Report](m, "/v1/repos/"+did+"/erasure")
		require.True(c, report.Done, "%+v", report)
	})
}

func TestASlowDownloadOutlastsAnErasureAndDoesNotHoldItUp(t *testing.T) {
	m := withLargeRepo(t)
	_, want := m.Get(exportPath(m))
	download := beginDownload(t, m, "HTTP/1.0")
	erase(t, m, 1)
	got, err := io.ReadAll(download)
	require.NoError(t, err)
	require.True(t, string(want) == string(got))
}

func TestADownloadThatAnErasureEndsNeverLooksWhole(t *testing.T) {
	for _, erased := range []int{0, 1} {
		t.Run(fmt.Sprint("repo ", erased), func(t *testing.T) {
			m := withLargeRepo(t)
			downloads := []io.Reader{beginDownload(t, m, "HTTP/1.1"), beginDownload(t, m, "HTTP/1.0")}
			require.NoError(t, m.Net.Inject(sim.Fault{Kind: "commits", Repo: "0", Count: 1}))
			m.Converge()
			erase(t, m, erased)
			for _, download := range downloads {
				_, err := io.ReadAll(download)
				require.Error(t, err)
			}
		})
	}
}

// It fills the process's budget, so it does not run beside others.
func TestAStrangersExportLeavesHalfOfTheBudget(t *testing.T) {
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Password: "the admin's password", Public: []string{"/xrpc/"}})
	others := memory.Clients.Open()
	defer others.Close()
	budget := memory.Clients.Stats()
	others.Add(budget.Size/2 - budget.Held - 5500<<10) // That leaves room to ask for an export, and not to make one too.
	require.Equal(t, "Busy", m.Refusal(exportPath(m)))
	m.URL = "http://admin:the%20admin's%20password@" + m.Addr()
	code, _ := m.Get(exportPath(m))
	require.Equal(t, http.StatusOK, code)
}
