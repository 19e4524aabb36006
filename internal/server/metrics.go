package server

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/staleness"
)

// metrics serves the default registry too, so that an app's own metrics appear.
func (s *Server) metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{s}, collectors.NewBuildInfoCollector())
	return promhttp.HandlerFor(prometheus.Gatherers{registry, prometheus.DefaultGatherer}, promhttp.HandlerOpts{})
}

// collector reads the engine's own counters at each scrape, so that the hot path
// counts everything once.
type collector struct{ server *Server }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(ch chan<- prometheus.Metric) {
	out := metricSink(ch)
	out.gauge("ready", "Whether this node can answer.", one(c.server.node.Ready() == nil))
	out.node(c.server.node.Stats())
	out.stages(c.server.node.Stages())
	out.reads(c.server.node)
	out.cluster(c.server.scraped.get(c.server.status))
}

type metricSink chan<- prometheus.Metric

// node is what this node has done. Sum it over the nodes.
func (out metricSink) node(s engine.Stats) {
	out.counter("commits_total", "Commits applied from the stream.", s.Commits)
	out.counter("rejected_events_total", "Events that failed verification.", s.Rejected)
	out.counter("buffered_events_total", "Events that had to wait for a fetch or a key.", s.Buffered)
	for outcome, n := range map[string]int64{"load": s.Loads, "repair": s.Repairs, "failure": s.Failures} {
		out.counter("fetches_total", "Fetches of a repo, by outcome.", n, "outcome", outcome)
	}
	out.counter("fetched_records_total", "Records in the fetches that landed.", s.Records)
	out.counter("fetched_bytes_total", "Bytes in the fetches that landed.", s.FetchedBytes)
	out.gauge("inbox_bytes", "Size of the events that wait in the shards that this node leads.", float64(s.InboxBytes))
	out.counter("lookups_total", "Lookups of a DID.", s.Lookups)
	out.counter("parks_total", "Times that an app failed on a change.", s.Parks)
	out.counter("cross_zone_bytes_total", "Bytes, both ways, on the connections that this node has opened to other zones.", s.CrossZoneBytes)
	out.counter("scrubbed_records_total", "Records that the scrub has checked on this node's disk.", s.Scrub.Records)
	out.counter("rebuilds_total", "Replicas that this node discarded as damaged.", s.Scrub.Rebuilds)
	out.counter("damaged_repos_total", "Repos of which this node found no sound copy on any replica.", s.Scrub.Marked)

	var count uint64
	buckets := map[float64]uint64{}
	for i, n := range s.Lag {
		if count += uint64(n); i < len(engine.LagBounds) {
			buckets[engine.LagBounds[i].Seconds()] = count
		}
	}
	out <- prometheus.MustNewConstHistogram(describe("lag_seconds", "Time from a commit's arrival until it is durable."), count, s.LagSeconds, buckets)
	out.counter("late_commits_total", "Commits that were still waiting, as for a repair, after 5 s.", s.Late)
	for relay, seconds := range s.RelayLateSeconds {
		out.gauge("stream_delay_seconds", "Median age of the relay's commits as they arrive.", seconds, "relay", relay)
	}
	out.gauge("host_streams", "Hosts whose own stream this node reads.", float64(s.HostStreams))
	out.gauge("oldest_event_seconds", "Age of the oldest event that is not durable yet.", s.OldestSeconds)
	out.gauge("leads", "Shards that this node leads.", float64(s.Leads))
	out.gauge("backfill_paused", "Whether backfill is yielding.", one(s.Paused != ""))
	out.gauge("bulk_share_cores", "Cores that may be busy before bulk work waits.", s.Pace.Share)
	out.gauge("bulk_used_cores", "Cores that bulk work and costly reads use.", s.Pace.Used)
	out.gauge("data_bytes", "Size of the data store.", float64(s.DataBytes))
	out.gauge("client_memory_bytes", "Memory held for clients.", float64(s.Clients.Held))
	out.gauge("client_memory_limit_bytes", "Memory that clients may hold.", float64(s.Clients.Size))
	out.counter("client_refusals_total", "Times that a client was refused memory.", s.Clients.Refused)
	out.gauge("disk_free_bytes", "Room left on the data directory's disk.", float64(s.Disk.FreeBytes))
	for _, stream := range s.Streams {
		out.gauge("stream_connected", "Whether the relay is connected.", one(stream.Connected), "relay", stream.URL)
		out.gauge("stream_served_shards", "Shards whose frames this node passes to other nodes.", float64(stream.Served), "relay", stream.URL)
		out.counter("stream_frames_total", "Frames read from the relay.", stream.Frames, "relay", stream.URL)
		out.counter("stream_losses_total", "Times that frames may have been missed.", stream.Losses, "relay", stream.URL)
	}
}

// reads counts what this node has asked of the shards, for its apps and its routes.
func (out metricSink) reads(n *engine.Node) {
	for name, u := range n.Cluster().Calls().Usages() {
		if !isRead(name) || u.Calls.Load() == 0 {
			continue
		}
		out.counter("reads_total", "Reads that this node has made, by kind.", u.Calls.Load(), "kind", name)
		out.counter("read_shards_total", "Shards that they asked.", u.Shards.Load(), "kind", name)
		out.counter("read_messages_total", "Messages that they sent to nodes, this one included.", u.Messages.Load(), "kind", name)
		out.seconds("read_seconds_total", "Time that their callers waited.", time.Duration(u.Micros.Load())*time.Microsecond, "kind", name)
	}
	out.seconds("read_work_seconds_total", "Time that this node has worked on costly reads, its own and its peers'.", n.TimeInTurns())
}

// isRead leaves out orders, and the calls that nodes make for their own upkeep.
func isRead(method string) bool {
	family, call, _ := strings.Cut(method, ".")
	return slices.Contains([]string{"app", "repo", "handles", "log"}, family) && !strings.HasSuffix(call, ".ticket") &&
		!slices.Contains([]string{"app.list", "app.drop", "app.promote", "repo.order"}, method) || method == "labels.find"
}

func (out metricSink) stages(times *stages.Times) {
	for stage := range times {
		h, count, buckets := &times[stage], uint64(0), map[float64]uint64{}
		for i := range h.Buckets {
			if count += uint64(h.Buckets[i].Load()); i < len(stages.Bounds) {
				buckets[stages.Bounds[i].Seconds()] = count
			}
		}
		desc := describe("stage_seconds", "Time that live commits spend in each stage.", "stage", stages.Stage(stage).String())
		out <- prometheus.MustNewConstHistogram(desc, count, float64(h.Micros.Load())/1e6, buckets)
	}
}

// cluster is the same on every node. Take its maximum.
func (out metricSink) cluster(s *Status) {
	for _, rule := range rules {
		raised := slices.ContainsFunc(s.Alerts, func(a Alert) bool { return a.Name == rule.name })
		out.gauge("alert", "Whether an alert is raised.", one(raised), "name", rule.name, "severity", string(rule.severity))
	}
	out.backups(s)
	out.gauge("cluster_balanced", "Whether every shard has all its replicas and leads are spread.", one(s.Balanced))
	if r := s.Repos; r != nil {
		out.gauge("cluster_records", "Records held.", float64(r.Records))
		out.gauge("cluster_refused_records", "Records of which only the CID is held, as they are too large.", float64(r.Refused))
		out.gauge("cluster_unsupported_keys", "Active repos whose kind of signing key is not supported.", float64(r.UnsupportedKeys))
		for state, n := range map[string]int64{
			"pending": r.Pending, "failing": r.Failing, "synchronized": r.Synchronized, "behind": r.Behind, "parked": r.Parked, "inactive": r.Inactive,
		} {
			out.gauge("cluster_repos", "Repos, by state.", float64(n), "state", state)
		}
	}
	out.staleness(&s.Staleness)
	if h := s.Hosts; h != nil {
		out.gauge("cluster_hosts", "Hosts known.", float64(h.Total))
		out.gauge("cluster_hosts_unreachable", "Hosts whose listing fails.", float64(h.Unreachable))
	}
	for _, c := range s.Consumers {
		out.gauge("cluster_consumer_backlog_bytes", "Log that a consumer has not acknowledged.", float64(c.Backlog), "consumer", c.Name)
	}
	for _, c := range s.Consumers {
		out.gauge("cluster_consumer_behind_seconds", "Age of the oldest change that a consumer has not acknowledged.", c.Behind, "consumer", c.Name)
	}
}

func (out metricSink) staleness(s *Staleness) {
	out.gauge("cluster_active_repos", "Repos that have committed in about the last day.", float64(s.Active))
	out.gauge("cluster_waiting_commits", "Commits that wait for a repair, a key or an app.", float64(s.WaitingCommits))
	out.gauge("cluster_behind_seconds", "How far the furthest active repo is behind.", s.OldestSeconds)
	out.gauge("cluster_unstreamed_repos", "Estimate of the repos that lack commits which no stream has brought.", float64(s.Unstreamed))
	out.gauge("cluster_hosts_dropped", "Hosts whose commits the relays do not bring.", float64(s.Dropped.Total))
	for _, h := range s.Dropped.Largest {
		out.gauge("cluster_dropped_host_repos", "Repos of each of the largest of them.", float64(h.Repos), "host", h.Host)
	}
	for cause := range staleness.Explanations {
		out.gauge("cluster_overdue_repos", "Active repos that are over a minute behind, by cause.", float64(s.Causes[cause]), "cause", string(cause))
	}
}

// The labels of counter, gauge and describe are names and values in turn.

func (out metricSink) seconds(name, help string, total time.Duration, labels ...string) {
	out <- prometheus.MustNewConstMetric(describe(name, help, labels...), prometheus.CounterValue, total.Seconds())
}

func (out metricSink) counter(name, help string, value int64, labels ...string) {
	out <- prometheus.MustNewConstMetric(describe(name, help, labels...), prometheus.CounterValue, float64(value))
}

func (out metricSink) gauge(name, help string, value float64, labels ...string) {
	out <- prometheus.MustNewConstMetric(describe(name, help, labels...), prometheus.GaugeValue, value)
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	fixed := prometheus.Labels{}
	for pair := range slices.Chunk(labels, 2) {
		fixed[pair[0]] = pair[1]
	}
	return prometheus.NewDesc("atmirror_"+name, help, nil, fixed)
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
