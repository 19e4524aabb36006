//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// BenchmarkSignal gives a node with two threads 10,000 repos by a signal collection, while others make 3,000 commits a second.
// It reports the first load's time, the cores used in the minute after it, the peak memory, and the time to search every repo.
func BenchmarkSignal(b *testing.B) {
	const signal, repos, page = "xyz.statusphere.status", 10_000, 1000
	net, err := sim.Start(b.Context(), sim.Config{
		Seed: uint64(time.Now().Unix()), Traffic: steady(3000), Hosts: []sim.HostGroup{{Count: 40}},
		Repos: sim.ReposConfig{Count: 3 * repos, Active: repos, ActiveLarge: 200},
	})
	require.NoError(b, err)
	b.Cleanup(net.Close)

	// The simulator has no such lexicon, so its relay is made to list idle repos under it.
	var listed []map[string]string
	for i, active := 0, net.Active(); len(listed) < repos; i++ {
		if !slices.Contains(active, net.Repo(i)) {
			listed = append(listed, map[string]string{"did": net.Repo(i).DID()})
		}
	}
	upstream, err := url.Parse(net.RelayURL())
	require.NoError(b, err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(upstream))
	mux.HandleFunc("/xrpc/com.atproto.sync.listReposByCollection", func(w http.ResponseWriter, r *http.Request) {
		from, _ := strconv.Atoi(r.FormValue("cursor"))
		to := min(from+page, repos)
		_ = json.NewEncoder(w).Encode(map[string]any{"repos": listed[from:to], "cursor": fmt.Sprint(to)})
	})
	relay := httptest.NewServer(mux)
	b.Cleanup(relay.Close)

	listen := fmt.Sprint("127.0.0.1:", testenv.FreePorts(b, 1))
	s, node := &simulated{t: b, net: net}, &nodes.Node{URL: "http://" + listen}
	numberAfter := func(text, label string) (value float64) {
		_, text, _ = strings.Cut(text, "\n"+label)
		_, err := fmt.Sscan(text, &value)
		require.NoError(b, err, label)
		return value
	}
	metric := func(name string) float64 {
		_, text := s.call(node, http.MethodGet, "/metrics", "")
		return numberAfter(text, name)
	}
	defer s.play()()
	cmd := exec.Command(atmirror, "run", "--data", b.TempDir(), "--listen", listen, "--relay", relay.URL, "--plc", net.DirectoryURL(), "--allow-net", net.AllowNet(), "--collections", signal)
	cmd.Env = append(cmd.Environ(), "GOMAXPROCS=2", "TAP_SIGNAL_COLLECTION="+signal)
	began := time.Now()
	testenv.Start(b, cmd)
	const loaded = `atmirror_cluster_repos{state="synchronized"}`
	for s.awaitReply(node, "/metrics", loaded); metric(loaded) < repos; time.Sleep(time.Second) {
		require.Less(b, time.Since(began), 10*time.Minute)
	}
	b.ReportMetric(time.Since(began).Seconds(), "load-s")

	cpuSeconds := func() float64 {
		out, err := exec.Command("ps", "-o", "cputimes=", "-p", fmt.Sprint(cmd.Process.Pid)).Output()
		require.NoError(b, err)
		seconds, err := strconv.ParseFloat(strings.TrimSpace(string(out)), 64)
		require.NoError(b, err)
		return seconds
	}
	framesRead := fmt.Sprintf("atmirror_stream_frames_total{relay=%q}", relay.URL)
	cpu, frames := cpuSeconds(), metric(framesRead)
	time.Sleep(time.Minute)
	b.ReportMetric((cpuSeconds()-cpu)/60, "cores")
	b.ReportMetric((metric(framesRead)-frames)/60, "frames/s")
	began = time.Now()
	_, reply := s.call(node, http.MethodGet, "/xrpc/com.atproto.sync.listReposByCollection?collection="+signal, "")
	require.JSONEq(b, `{"repos":[]}`, reply)
	b.ReportMetric(time.Since(began).Seconds(), "search-s")
	// The peak that a parent is told of can be the parent's own.
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid))
	require.NoError(b, err)
	b.ReportMetric(numberAfter(string(status), "VmHWM:")*1024/1e6, "peak-MB")
	b.ReportMetric(numberAfter(string(status), "VmRSS:")*1024/1e6, "end-MB")
}
