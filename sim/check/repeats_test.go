package check

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/wire"
)

func TestOnlyExportsWithoutACauseAreRepeats(t *testing.T) {
	net, err := sim.Start(t.Context(), sim.Config{Repos: sim.ReposConfig{Count: 4, MaxRecords: 5}, Hosts: []sim.HostGroup{{Count: 1}}})
	require.NoError(t, err)
	t.Cleanup(net.Close)
	export := func(did string) float64 {
		resp, err := http.Get(net.Hosts()[0].URL + "/xrpc/com.atproto.sync.getRepo?did=" + did) //nolint:noctx // Close ends it.
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, resp.Body)
		resp.Body.Close()
		log := net.Hosts()[0].Log()
		require.Eventually(t, func() bool { return log.At(log.Len()-1).Took > 0 }, time.Minute, time.Millisecond)
		fig := Figures{}
		ReadRequests(net).Repeats(Upsets{}, fig)
		return fig["repeated_work_share_max"]
	}
	after := func(kind string) float64 {
		require.NoError(t, net.Inject(sim.Fault{Kind: kind, Repo: "1", Silent: true}))
		return export(net.Repo(1).DID())
	}
	require.Zero(t, export(net.Repo(1).DID()))
	require.Zero(t, after("drop"))
	require.InDelta(t, 1.0/2, after("export-cut"), 1e-9)
	require.InDelta(t, 1.0/3, after("commits"), 1e-9, "the last was cut")
	require.InDelta(t, 2.0/3, after("commits"), 1e-9, "the stream brought this one")
	require.InDelta(t, 3.0/3, export("did:plc:nobody"), 1e-9)
}

func TestTheFloorFollowsWorkersAndTheLongestBuild(t *testing.T) {
	const second = sim.Duration(time.Second)
	net, err := sim.Start(t.Context(), sim.Config{Repos: sim.ReposConfig{Count: 40, MaxRecords: 5}, Hosts: []sim.HostGroup{
		{Workers: 2, BuildTime: 3 * second},
		{BuildTime: 3 * second},
		{BuildTime: second, Limits: sim.Limits{RepoLimit: 1, Window: 2 * second}},
		{BuildTime: second, Dead: sim.DeadHangs},
	}})
	require.NoError(t, err)
	t.Cleanup(net.Close)
	for i, want := range []float64{15, 3, 20, 0} {
		require.InDelta(t, want, floorOf(net.Hosts()[i]), 1e-9, "host %d", i)
	}
}

func TestAFetchIsFutileWhileTheKeyIsUnsupported(t *testing.T) {
	at := func(s int) time.Time { return time.Unix(int64(1000+s), 0) }
	history := []sim.Event{
		{Kind: sim.EventIdentity, At: at(0)}, {Damage: sim.MLDSAKey, At: at(0)}, {Damage: sim.MLDSAKey, At: at(9)}, {Kind: sim.EventIdentity, At: at(20)},
	}
	for s, want := range map[int]bool{-1: false, 1: false, 10: true, 21: false} {
		require.Equal(t, want, isFutile(sim.Request{At: at(s)}, history), "at %d s", s)
	}
}

func TestAFloatMustStayAFloat(t *testing.T) {
	four := wire.Sum([]byte("\xa1\x61a\xfb\x40\x10\x00\x00\x00\x00\x00\x00"))
	require.True(t, hashesTo(json.RawMessage(`{"a":4.0}`), four))
	require.False(t, hashesTo(json.RawMessage(`{"a":4}`), four))
}
