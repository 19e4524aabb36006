package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/hoststream"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
)

func TestSilenceIsJudgedByARelaysUsualFlow(t *testing.T) {
	for _, gap := range []int64{1, 60} {
		var f flow
		for at := range 200 * gap {
			now := time.Unix(at, 0)
			f = f.after(firehose.Status{Connected: true, Seq: atp.Seq(min(at/gap, 100))}, now)
			require.Equal(t, at > 115*gap, f.silence(now) > 0, "an event every %d s, at %d", gap, at)
		}
	}
}

func TestAConsumerIsNamedBeforeItLapses(t *testing.T) {
	limits := shard.LogLimits{Age: 72 * time.Hour, Least: 10 * time.Minute, Bytes: 1000}
	raised := func(age time.Duration, bytes uint64) []Alert {
		return alerts(&Status{Consumers: []Consumer{{Consumer: engine.Consumer{Name: "c", LogUsed: limits.Used(age, bytes)}}}})
	}
	require.Empty(t, raised(24*time.Hour, 400))
	require.Empty(t, raised(time.Minute, 5000), "one huge change stays whatever its size")
	require.Len(t, raised(40*time.Hour, 1), 1)
	require.Equal(t, "ConsumerBehind", raised(time.Hour, 600)[0].Name)
}

func TestDroppedHostsAreNamedOnceAndAlertOnlyIfTheyMatter(t *testing.T) {
	node := NodeStats{Stats: engine.Stats{DroppedTotal: 1, Dropped: []hoststream.Dropped{{Host: "pds", Repos: 50, Error: "refused"}}}}
	s := &Status{Staleness: Staleness{Dropped: droppedBy(map[string]NodeStats{"a": node, "b": node})}, Repos: new(query.Progress), Hosts: new(Hosts)}
	s.Repos.Known, s.Hosts.Total = 10_000, 100
	require.Empty(t, alerts(s))
	s.Staleness.Live = true
	s.Staleness.WeighDropped(s.Repos.Known)
	require.True(t, s.Staleness.Live)
	s.Repos.Known = 1000
	s.Staleness.WeighDropped(s.Repos.Known)
	require.False(t, s.Staleness.Live)
	require.Equal(t, []Alert{{"HostsDropped", Warning, "the relays have dropped pds, whose own stream cannot be read (refused)"}}, alerts(s))
}

func TestLoadedReposOnUnreachableHostsAndLateConsumersAreAlerts(t *testing.T) {
	s := &Status{Repos: new(query.Progress), Hosts: &Hosts{Hosts: make([]Host, 2)}, Consumers: make([]Consumer, 1)}
	s.Repos.Known, s.Hosts.Hosts[0].Mirrored.Synchronized, s.Hosts.Hosts[1].Mirrored.Synchronized = 1000, 995, 5
	s.Hosts.Hosts[1].State, s.Consumers[0].State, s.Consumers[0].Behind = "unreachable", "behind", 70
	require.Empty(t, alerts(s))
	s.Hosts.Hosts[0].State, s.Consumers[0].Behind = "unreachable", 480
	raised := alerts(s)
	require.Len(t, raised, 2)
	require.Equal(t, []string{"ConsumerBehind", "HostsUnreachable"}, []string{raised[0].Name, raised[1].Name})
}
