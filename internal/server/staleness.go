package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/staleness"
)

const (
	// namedHosts is how many hosts one message names.
	namedHosts = 3
	// ownerPatience is how long the description of a repo waits for word of its host.
	ownerPatience = 300 * time.Millisecond
)

// Staleness is how far the whole mirror is behind the network.
type Staleness struct {
	staleness.Report
	// Live is set if every shard has reported and has all that it had, events are coming in, on time,
	// and at most 1% of the active repos are overdue.
	Live bool `json:"live"`
	// Why has the main cause of the overdue repos in words.
	Why     string       `json:"why,omitempty"`
	Dropped DroppedHosts `json:"dropped_hosts"`
	// Unstreamed estimates, from what listings find, how many repos lack commits that no stream has brought. UnstreamedHost has the most.
	Unstreamed     int64  `json:"unstreamed"`
	UnstreamedHost string `json:"unstreamed_host,omitempty"`

	// strandedShare is the part of the pending repos whose hosts are unreachable.
	strandedShare float64
}

// Stranded is about how many of the pending repos are on unreachable hosts.
func (s *Staleness) Stranded(pending int64) int64 {
	return int64(math.Round(s.strandedShare * float64(pending)))
}

// Staleness adds up the nodes' latest reports, and asks about the hosts that they name. With an error it lacks only those answers.
func (s *Server) Staleness(ctx context.Context) (Staleness, error) {
	now, nodes := s.history.recent()
	var reports []staleness.Report
	unloaded, onTime, flowing := staleness.HostSample{}, true, s.history.flowing()
	unled, hostStreams, hostsHeard := s.node.Shards(), 0, false
	for _, n := range nodes {
		unled -= n.Leads
		reports = append(reports, n.Staleness)
		unloaded.Add(n.Unloaded)
		hostStreams, hostsHeard = hostStreams+n.HostStreams, hostsHeard || !n.HostsSilent
		onTime = onTime && n.StreamLateSeconds <= promisedLag && n.OldestSeconds <= stallAfter && !n.Replaying
	}
	flowing = flowing || hostsHeard && hostStreams > 0 && now.CommitsPerS > 0
	sum := Staleness{Report: staleness.Sum(reports), Dropped: droppedBy(nodes)}
	names := slices.AppendSeq(slices.Collect(maps.Keys(unloaded)), maps.Keys(sum.Finds))
	for _, g := range sum.Groups {
		names = append(names, g.Host)
	}
	described, err := s.node.Hosts().Describe(ctx, names)
	sum.strandedShare = unloaded.Share(func(host string) bool { return described[host].Error != "" })
	sum.Why = whyOverdue(sum.Report, described)
	sum.estimateUnstreamed(described)
	sum.Live = unled <= 0 && s.node.PartialShards() == nil && onTime && flowing && !sum.Stale() && !sum.manyUnstreamed()
	return sum, err
}

func (s *Staleness) estimateUnstreamed(described map[string]hosts.HostStatus) {
	var most int64
	for host, finds := range s.Finds {
		repos := staleness.EstimateUnstreamed(finds, wholeSeconds(described[host].SweepSeconds))
		if s.Unstreamed += repos; repos > most {
			most, s.UnstreamedHost = repos, host
		}
	}
}

func (s *Staleness) manyUnstreamed() bool { return 100*s.Unstreamed > s.Active }

func checkCommitsMissed(s *Status, raise raiser) {
	r := &s.Staleness
	raise(r.manyUnstreamed(), "listings are finding commits that no stream has brought, at this rate in about %s repos, most of them on %s",
		humanize.Comma(r.Unstreamed), r.UnstreamedHost)
}

func whyOverdue(r staleness.Report, described map[string]hosts.HostStatus) string {
	if r.Overdue == 0 {
		return ""
	}
	cause := slices.MaxFunc(slices.Sorted(maps.Keys(r.Causes)), func(a, b staleness.Cause) int { return cmp.Compare(r.Causes[a], r.Causes[b]) })
	why := []string{staleness.Explanations[cause]}
	if r.Causes[cause] < r.Overdue {
		why[0] = fmt.Sprintf("for %s of them, %s", humanize.Comma(r.Causes[cause]), why[0])
	}
	for _, g := range r.Groups {
		if g.Cause == cause && cause.DependsOnHost() && len(why) <= namedHosts {
			why = append(why, fmt.Sprintf("%s on %s%s", humanize.Comma(g.Repos), g.Host, hindrance(described[g.Host])))
		}
	}
	return strings.Join(why, "; ")
}

// hindrance is a clause that says what keeps fetches from a host slow, or "".
func hindrance(h hosts.HostStatus) string {
	switch {
	case h.Error != "":
		return ", which is unreachable"
	case h.State == "paused":
		return ", which has asked for a pause"
	case h.FetchRate > 0:
		return fmt.Sprintf(", which allows %s requests a second", humanize.FtoaWithDigits(h.FetchRate, 1))
	}
	return ""
}

func checkReposBehind(s *Status, raise raiser) {
	r := &s.Staleness
	raise(r.Stale(), "%s of %s active repos are over a minute behind, and up to %v: %s",
		humanize.Comma(r.Overdue), humanize.Comma(r.Active), wholeSeconds(r.OldestSeconds), r.Why)
}

func wholeSeconds(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }

// describeRepo adds to a repo's own state what its host's owner knows.
func (s *Server) describeRepo(ctx context.Context, did string) (any, error) {
	repo, err := s.node.Repo(ctx, did)
	if err != nil || !query.WaitsForHost(repo) {
		return repo, err
	}
	ctx, cancel := context.WithTimeout(ctx, ownerPatience)
	defer cancel()
	described, _ := s.node.Hosts().Describe(ctx, []string{repo.Host}) // The owner's shard may be stopped, and the rest holds without it.
	if h := described[repo.Host]; h.Error != "" {
		repo.Why = fmt.Sprintf("its host is unreachable (%s); %s", h.Error, cmp.Or(repo.Why, "a request waits"))
		repo.Next, repo.NextAt = "ask its host, once that answers again", time.Time{}
	}
	return repo, nil
}
