package engine

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

type statusReads struct {
	repo       *cluster.Method[string, RepoInfo]
	identities *cluster.Method[[]string, []Identity]
	progress   *cluster.Method[[]string, shardProgress]
	stats      *cluster.NodeMethod[none, Stats]
}

func (n *Node) registerStatusReads() statusReads {
	return statusReads{
		repo:       onReplica(n, "repo.info", readRepo),
		identities: cluster.Register(n.cluster, "repo.identities", cluster.AnyReplica, n.readIdentities),
		progress:   onReplica(n, "progress", readProgress),
		stats: cluster.RegisterNode(n.cluster, "stats", func(context.Context, none) (Stats, error) {
			select {
			case <-n.wired:
				return n.Stats(), nil
			default:
				return Stats{}, cluster.ErrRetry
			}
		}),
	}
}

// LagBounds are the upper bounds of Stats.Lag's buckets but the last.
var LagBounds = shard.LagBounds[:]

// Stats is what one node has done since it started, and how it is faring.
type Stats struct {
	Started time.Time `json:"started"`
	Leads   int       `json:"leads"`

	Commits  int64 `json:"commits"`
	Rejected int64 `json:"rejected"`
	Buffered int64 `json:"buffered"`
	// Fetches by outcome: first loads, repairs, and failures.
	Loads        int64 `json:"loads"`
	Repairs      int64 `json:"repairs"`
	Failures     int64 `json:"fetch_failures"`
	Records      int64 `json:"records"` // in the fetches that landed
	FetchedBytes int64 `json:"fetched_bytes"`
	Lookups      int64 `json:"lookups"`
	Parks        int64 `json:"parks"`

	// Lag counts commits by the time from their arrival until they were durable.
	// The buckets are not cumulative.
	Lag        []int64 `json:"lag"`
	LagSeconds float64 `json:"lag_sum_s"`
	// OldestSeconds is the age of the oldest event that is not durable yet. It
	// is 0 while the stream is quiet.
	OldestSeconds float64 `json:"oldest_s"`
	// Paused says why backfill is waiting, if it is.
	Paused string `json:"backfill_paused,omitempty"`

	Scrub     ScrubStats        `json:"scrub"`
	Streams   []firehose.Status `json:"streams"`
	Disk      replica.Health    `json:"disk"`
	DataBytes uint64            `json:"data_bytes"`
}

// Stats describes this node.
func (n *Node) Stats() Stats {
	c := &n.env.Stats
	s := Stats{
		Started: n.started, Commits: c.Commits.Load(), Rejected: c.Rejected.Load(), Buffered: c.Buffered.Load(),
		Loads: c.Loads.Load(), Repairs: c.Repairs.Load(), Failures: c.Failures.Load(), Records: c.Records.Load(),
		FetchedBytes: c.FetchedBytes.Load(), Lookups: c.Lookups.Load(), Parks: c.Parks.Load(),
		LagSeconds: time.Duration(c.LagNanos.Load()).Seconds(), Paused: n.env.Pacer.Paused(),
		Disk: n.cluster.Replicas().Health(), DataBytes: store.DiskBytes(n.db), Scrub: n.scrubStats(),
	}
	for i := range c.Lag {
		s.Lag = append(s.Lag, c.Lag[i].Load())
	}
	for _, src := range n.env.Sources {
		s.Streams = append(s.Streams, src.Status())
	}
	n.leaders.Range(func(_, l any) bool {
		s.Leads++
		if oldest := l.(*shard.Leader).Oldest(); !oldest.IsZero() {
			s.OldestSeconds = max(s.OldestSeconds, time.Since(oldest).Seconds())
		}
		return true
	})
	return s
}

// AllStats asks every node for its Stats. Keys are peer addresses.
func (n *Node) AllStats(ctx context.Context) map[string]cluster.Result[Stats] {
	return n.calls.stats.CallNodes(ctx, none{})
}

// Counts counts repos. Each known repo is in exactly one of the other fields.
type Counts struct {
	Known        int64 `json:"known"`
	Pending      int64 `json:"pending"`
	Failing      int64 `json:"failing"` // pending, and a fetch has failed
	Synchronized int64 `json:"synchronized"`
	Behind       int64 `json:"behind"`
	Parked       int64 `json:"parked"` // or damaged
	Inactive     int64 `json:"inactive"`
	// VerifiedAt is a time since which every loaded repo among them has been
	// shown to give its signed root, but for the damaged ones.
	VerifiedAt time.Time `json:"verified_at,omitzero"`

	unverified bool
}

// add takes one shard's repos, whose last whole scrub began at scrubbed.
func (c *Counts) add(t store.Tallies, scrubbed actor.Time) {
	if t[store.InSync]+t[store.Behind]+t[store.Parked]+t[store.Inactive] > 0 {
		if c.unverified = c.unverified || scrubbed == 0; c.unverified {
			c.VerifiedAt = time.Time{}
		} else if c.VerifiedAt.IsZero() || scrubbed.Std().Before(c.VerifiedAt) {
			c.VerifiedAt = scrubbed.Std()
		}
	}
	for _, n := range t {
		c.Known += n
	}
	c.Pending, c.Failing, c.Synchronized = c.Pending+t[store.Waiting], c.Failing+t[store.Failing], c.Synchronized+t[store.InSync]
	c.Behind, c.Parked, c.Inactive = c.Behind+t[store.Behind], c.Parked+t[store.Parked], c.Inactive+t[store.Inactive]
}

// Progress is how far the whole mirror is.
type Progress struct {
	Counts
	Records int64 `json:"records"`
	// Hosts has the counts of the hosts that were asked for.
	Hosts map[string]Counts `json:"hosts,omitempty"`
}

type shardProgress struct {
	Header store.Header
	Scrub  store.Scrub
	Hosts  []store.Tallies
}

func readProgress(v store.View, hosts []string) (p shardProgress, err error) {
	if p.Header, err = v.Header(); err == nil {
		p.Scrub, err = v.Scrub()
	}
	if err == nil {
		p.Hosts, err = mapErr(hosts, v.Tallies)
	}
	return p, err
}

// Progress counts all repos, and those of some hosts. Its cost follows the
// hosts that are named, not the size of the mirror.
func (n *Node) Progress(ctx context.Context, hosts ...string) (Progress, error) {
	shards, err := n.calls.progress.CallAll(ctx, hosts)
	p := Progress{Hosts: map[string]Counts{}}
	if err != nil {
		return p, err
	}
	for _, s := range shards {
		p.add(s.Header.Repos, s.Scrub.Whole)
		p.Records += s.Header.Records
		for i, host := range hosts {
			c := p.Hosts[host]
			c.add(s.Hosts[i], s.Scrub.Whole)
			p.Hosts[host] = c
		}
	}
	return p, nil
}
