package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestTheLoadEndsWithWhatTakesLongest(t *testing.T) {
	slow := &hosts.HostStatus{Host: "https://slow.test", FetchRate: 10, FinishSeconds: 100}
	reading := func(seconds float64, failure string) *identity.Progress {
		return &identity.Progress{State: identity.Reading, Entries: 9000, Unread: 5000, FinishSeconds: seconds, Error: failure}
	}
	for _, c := range []struct {
		hosts     hosts.Summary
		directory *identity.Progress
		pace      float64
		by, why   string
		finish    float64
	}{
		{hosts.Summary{Slowest: slow}, reading(300, ""), 1, "directory", "5,000 of its 9,000", 300},
		{hosts.Summary{Slowest: slow}, reading(30, ""), 1, "host", "slow.test allows 10 requests", 100},
		{hosts.Summary{Slowest: slow}, reading(0, "HTTP 500"), 1, "directory", "HTTP 500", 0},
		{hosts.Summary{Slowest: slow, Listing: 2}, nil, 9, "host", "2 hosts are still being listed", 100},
		{hosts.Summary{Slowest: slow}, nil, 2, "pace", "2.0 repos a second", 500},
		{hosts.Summary{}, &identity.Progress{State: identity.OldFormat}, 2, "pace", "a lookup in the directory", 500},
		{hosts.Summary{Stranded: 600}, nil, 2, "pace", "600 repos on unreachable hosts", 200},
		{hosts.Summary{Stranded: 1200}, nil, 2, "unreachable", "unreachable hosts", 0},
		{hosts.Summary{}, reading(1, ""), 0, "directory", "5,000 of its 9,000", 0},
		{hosts.Summary{Slowest: &hosts.HostStatus{FinishSeconds: 1}}, nil, 0, "pace", "only just begun", 0},
		{hosts.Summary{}, nil, 0, "pace", "no repo has been loaded", 0},
	} {
		s := &Status{Repos: &query.Progress{Counts: query.Counts{Pending: 1000}}, Hosts: &Hosts{Summary: c.hosts}, Directory: c.directory}
		load := outlook(s, c.pace)
		require.Equal(t, c.by, load.DecidedBy, load.Why)
		require.Contains(t, load.Why, c.why)
		require.InDelta(t, c.finish, load.FinishSeconds, 1e-9, load.Why)

		s.Repos.Pending, s.Hosts.Listing = 0, 0
		require.Nil(t, outlook(s, c.pace))
	}
}
