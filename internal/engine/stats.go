package engine

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/hoststream"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/staleness"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/version"
)

type statusReads struct {
	stats     *rpc.NodeMethod[none, Stats]
	described *atomic.Pointer[describedScope]
}

func (n *Node) registerStatusReads() statusReads {
	return statusReads{
		described: new(atomic.Pointer[describedScope]),
		stats: rpc.RegisterNode(n.cluster.Calls(), "stats", func(context.Context, none) (Stats, error) {
			select {
			case <-n.wired:
				return n.Stats(), nil
			default:
				return Stats{}, rpc.ErrRetry
			}
		}),
	}
}

// LagBounds are the upper bounds of Stats.Lag's buckets but the last.
var LagBounds = entry.LagBounds[:]

// reportedHosts bounds Stats.Unloaded.
const reportedHosts = 128

// Stats is what one node has done since it started, and how it is faring.
type Stats struct {
	Started time.Time `json:"started"`
	Leads   int       `json:"leads"`
	// Signatures names the library that checks K-256 signatures.
	Signatures string `json:"signatures"`
	// Scope is what the node was told to mirror.
	Scope string `json:"scope"`
	// CrossZoneBytes have passed, either way, on the connections that the node has opened to other zones.
	CrossZoneBytes int64 `json:"cross_zone_bytes"`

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
	// Late counts the commits that were still waiting, as for a repair, after the promised lag. Lag gets them later.
	Late int64 `json:"late"`
	// OldestSeconds is the age of the oldest event that is not durable yet. It
	// is 0 while the stream is quiet.
	OldestSeconds float64 `json:"oldest_s"`
	// ClockSeconds is how far the machine's clock is ahead of the relays' and the directory's.
	ClockSeconds float64 `json:"clock_ahead_s"`
	// RelayLateSeconds is how old each relay's commits are when they reach this node, which Lag does not count.
	// StreamLateSeconds is the least of those, or that of hosts' own streams while they make up for the relays.
	RelayLateSeconds  map[string]float64 `json:"relay_late_s,omitempty"`
	StreamLateSeconds float64            `json:"stream_late_s"`
	// Replaying, from version.Seventh, is set while some shard that it leads reads the events of an outage.
	Replaying bool `json:"-" cbor:"replaying,omitempty"`
	// HostsSilent, from version.Seventh, is set unless hosts' own streams have lately brought those shards a commit.
	HostsSilent bool `json:"-" cbor:"hosts_silent,omitempty"`
	// Staleness and Unloaded are of the shards that the node leads.
	Staleness staleness.Report     `json:"-" cbor:"staleness"`
	Unloaded  staleness.HostSample `json:"-" cbor:"unloaded"`
	// HostStreams counts the hosts whose own stream the node reads. DroppedTotal counts those that the relays have dropped, and Dropped has the busiest.
	HostStreams  int                  `json:"host_streams"`
	DroppedTotal int                  `json:"-" cbor:"dropped_total"`
	Dropped      []hoststream.Dropped `json:"-" cbor:"dropped"`
	// Paused says why backfill is waiting, if it is.
	Paused string `json:"backfill_paused,omitempty"`
	// Pace says how much of the node bulk work may have.
	Pace sched.State `json:"pace"`

	// UnheardRelays may have taken down accounts that are being served.
	UnheardRelays []string `json:"unheard_relays,omitempty"`
	// ErasingStuck says why deleted data cannot leave the disk, if it cannot.
	ErasingStuck string `json:"erasing_stuck,omitempty"`
	// WaitsForDisk, from version.Eighth, names the repos that are too large for the free space.
	WaitsForDisk string `json:"waits_for_disk,omitempty"`
	// InboxBytes, from version.Eighth, is the size of the frames that wait in the shards that it leads.
	InboxBytes int64 `json:"inbox_bytes,omitempty"`
	// Directory is set on the node that reads the directory's export.
	Directory *identity.Progress `json:"directory,omitempty"`

	Scrub     scrub.Stats       `json:"scrub"`
	Backups   *backup.Status    `json:"backups,omitempty"`
	Streams   []firehose.Status `json:"streams"`
	Disk      replica.Health    `json:"disk"`
	DataBytes uint64            `json:"data_bytes"`
	Clients   memory.PoolStats  `json:"client_memory"`
	Layers    layers.Status     `json:"app_layers"`
}

// Stats describes this node.
func (n *Node) Stats() Stats {
	c := &n.env.Stats
	s := Stats{
		Scope: n.recentScope(), Clients: memory.Clients.Stats(),
		Started: n.started, Signatures: verify.K256Library(),
		Commits: c.Commits.Load(), Rejected: c.Rejected.Load(), Buffered: c.Buffered.Load(),
		Loads: c.Loads.Load(), Repairs: c.Repairs.Load(), Failures: c.Failures.Load(), Records: c.Records.Load(),
		FetchedBytes: c.FetchedBytes.Load(), Lookups: c.Lookups.Load(), Parks: c.Parks.Load(),
		LagSeconds: time.Duration(c.LagNanos.Load()).Seconds(), Paused: n.env.Sched.Paused(),
		Disk: n.cluster.Replicas().Health(), DataBytes: pebbledb.DiskBytes(n.db) + uint64(n.merger.Status().IndexBytes), Scrub: n.scrub.Stats(), Layers: n.merger.Status(),
	}
	s.Scrub.Folds, s.ErasingStuck = c.Folds.Load(), n.erasures.Stuck()
	s.Directory, s.UnheardRelays = n.resolver.Progress(), n.hosts.Unheard()
	s.ClockSeconds = n.env.Wall.Skew().Round(time.Second).Seconds()
	s.CrossZoneBytes = n.cluster.CrossZoneBytes()
	s.Backups = n.backups.Status()
	s.Pace = n.env.Sched.State()
	s.RelayLateSeconds, s.Late = n.relayDelays(), c.Late.Load()
	if s.Dropped, s.DroppedTotal = n.DroppedHosts(); n.isWired() {
		s.HostStreams = n.hostStreams.Open()
	}
	s.StreamLateSeconds = n.streamDelay(s.RelayLateSeconds)
	s.HostsSilent = n.env.Cover.HostsSilent() && n.cluster.ActiveVersion() >= version.Seventh
	for i := range c.Lag {
		s.Lag = append(s.Lag, c.Lag[i].Load())
	}
	for _, src := range n.streams {
		s.Streams = append(s.Streams, src.Status())
	}
	var reports []staleness.Report
	var inboxBytes int64
	unloaded := staleness.HostSample{}
	n.leaders.Range(func(_, l any) bool {
		s.Leads++
		inboxBytes += l.(*shard.Leader).InboxBytes()
		s.Replaying = s.Replaying || l.(*shard.Leader).Replaying() && n.cluster.ActiveVersion() >= version.Seventh
		lacks := l.(*shard.Leader).Staleness()
		reports = append(reports, lacks.Report)
		unloaded.Add(lacks.Unloaded)
		if oldest := l.(*shard.Leader).Oldest(); !oldest.IsZero() {
			s.OldestSeconds = max(s.OldestSeconds, time.Since(oldest).Seconds())
		}
		return true
	})
	if n.cluster.ActiveVersion() >= version.Eighth {
		s.WaitsForDisk, s.InboxBytes = n.env.Disk.Waiting(), inboxBytes
	}
	s.Staleness, s.Unloaded = staleness.Sum(reports), unloaded.Cut(reportedHosts, "node")
	return s
}

// lacksTakedowns reports whether this node knows that some relay may have taken down accounts that are served.
func (n *Node) lacksTakedowns() bool {
	for _, l := range n.leaders.Range {
		if l.(*shard.Leader).Reviews.LacksTakedowns() {
			return true
		}
	}
	return len(n.hosts.Unheard()) > 0
}

// AllStats asks every node for its Stats. Keys are peer addresses.
func (n *Node) AllStats(ctx context.Context) map[string]rpc.Result[Stats] {
	return n.calls.stats.CallNodes(ctx, none{})
}

// scopeLastsPerShard bounds the reads of shards' headers to 500 a second, however often Stats is called.
const scopeLastsPerShard = 2 * time.Millisecond

type describedScope struct {
	text string
	at   time.Time
}

func (n *Node) recentScope() string {
	scope := n.calls.described.Load()
	if scope == nil || time.Since(scope.at) >= time.Duration(n.Shards())*scopeLastsPerShard {
		scope = &describedScope{n.settings.DescribeScope(), time.Now()}
		n.calls.described.Store(scope)
	}
	return scope.text
}
