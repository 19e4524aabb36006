package server

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/query"
)

const (
	// surveyTimeout is short, because status matters most when calls hang.
	surveyTimeout = 2 * time.Second
	statusHosts   = 20
)

// Status is the reply of /v1/status. A part that could not be read is absent,
// and is named by an alert.
type Status struct {
	// Balanced means that every shard has all its replicas, and leads are spread.
	Balanced bool    `json:"balanced"`
	Alerts   []Alert `json:"alerts"`
	Now      Point   `json:"now"`
	// LagUnknown says why Now has no lag, or none that tells how far behind the mirror is.
	LagUnknown string    `json:"lag_unknown,omitempty"`
	Staleness  Staleness `json:"staleness"`

	// Load is set while repos wait for their first load, and Directory in a mirror of the whole network.
	Load      *Load              `json:"load,omitempty"`
	Directory *identity.Progress `json:"directory,omitempty"`

	Repos     *query.Progress       `json:"repos,omitempty"`
	Hosts     *Hosts                `json:"hosts,omitempty"`
	Consumers []Consumer            `json:"consumers,omitzero"`
	Labelers  []query.LabelerStatus `json:"labelers,omitempty"`
	Cluster   cluster.Status        `json:"cluster"`
	Nodes     map[string]NodeStats  `json:"nodes"`

	// Unread has the error of each part that could not be read.
	Unread map[string]string `json:"unread,omitempty"`

	apps []query.AppVersion
}

// NodeStats is one node's counters.
type NodeStats struct {
	engine.Stats
	// DisconnectedSeconds is how long it has been without any relay.
	DisconnectedSeconds float64 `json:"disconnected_s"`
	// IncompleteSeconds is how long it has been without some relay.
	IncompleteSeconds float64 `json:"incomplete_s"`
	// SilentSeconds has the relays whose usual flow has stopped.
	SilentSeconds map[string]float64 `json:"silent_s,omitempty"`
}

// Hosts is totals over all hosts, and some of them in full.
type Hosts struct {
	hosts.Summary
	Hosts []Host `json:"hosts"`
	// Cursor leads to the next page of unreachable hosts, if there is one.
	Cursor string `json:"cursor,omitempty"`
	// Repairing says, of one host that was asked for, that some of its repos wait to be fetched again.
	Repairing bool `json:"repairing,omitempty"`
	// ToRepair counts those.
	ToRepair query.RepairQueue `json:"to_repair,omitzero"`
}

// Host is a host's allowance and listing, and the mirror's progress with its repos.
type Host struct {
	hosts.HostStatus
	Mirrored query.Counts `json:"mirrored"`
}

// Consumer is a consumer of the feed.
type Consumer struct {
	engine.Consumer
	feed.StoredSpec
	// State is "following", "loading", "behind", "away", "restored" or "lapsed".
	State string `json:"state"`
}

func (s *Server) statusRoutes() {
	s.json("GET /v1/status", func(*http.Request) (any, error) { return s.surveys.join(s.status), nil })
	s.json("GET /v1/history", func(*http.Request) (any, error) { return s.history.points(), nil })
	s.json("GET /v1/consumers", func(r *http.Request) (any, error) { return s.consumers(r.Context()) })
	s.json("GET /v1/partial", s.partial)
	s.json("GET /v1/hosts", s.listHosts)
	s.json("GET /v1/repos", s.listTroubled)
	s.Mux.Handle("GET /metrics", s.metrics())
}

func (s *Server) status(ctx context.Context) *Status {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	st := &Status{Unread: map[string]string{}}
	parts := []struct {
		name string
		read func() error
		err  error
	}{
		{name: "cluster", read: func() (err error) {
			st.Cluster, err = s.node.ClusterStatus(ctx)
			return err
		}},
		{name: "repos", read: func() error {
			progress, err := s.node.Progress(ctx)
			if err == nil {
				st.Repos = &progress
			}
			return err
		}},
		{name: "hosts", read: func() (err error) {
			st.Hosts, err = s.hosts(ctx, hosts.Query{Limit: statusHosts})
			return err
		}},
		{name: "staleness", read: func() (err error) {
			st.Staleness, err = s.Staleness(ctx)
			return err
		}},
		{name: "apps", read: func() (err error) {
			st.apps, err = s.node.Apps(ctx)
			return err
		}},
		{name: "labelers", read: func() (err error) {
			st.Labelers, err = s.node.LabelerStatuses(ctx)
			return err
		}},
		{name: "consumers", read: func() (err error) {
			st.Consumers, err = s.consumers(ctx)
			return err
		}},
	}
	var wg sync.WaitGroup
	for i := range parts {
		wg.Go(func() { parts[i].err = parts[i].read() })
	}
	wg.Wait()
	for _, part := range parts {
		if part.err != nil {
			st.Unread[part.name] = part.err.Error()
		}
	}
	if st.Repos != nil && st.Hosts != nil { // A host's owner knows only of the repos that the host has listed.
		st.Hosts.Stranded = max(st.Hosts.Stranded, st.Staleness.Stranded(st.Repos.Pending))
		st.Staleness.WeighDropped(st.Repos.Known)
	}
	st.Now, st.Nodes = s.history.recent()
	st.Directory = directoryOf(st.Nodes)
	st.Load = outlook(st, s.history.loadPace())
	st.LagUnknown = whyLagIsUnknown(st)
	st.Balanced, st.Alerts = st.Cluster.Balanced, alerts(st)
	return st
}

// whyLagIsUnknown looks for what lag leaves out, since it times only commits from their arrival on.
func whyLagIsUnknown(s *Status) string {
	var oldest float64
	direct := s.Now.LagP99 > 0 && slices.ContainsFunc(slices.Collect(maps.Values(s.Nodes)), func(n NodeStats) bool { return n.HostStreams > 0 })
	for _, n := range s.Nodes {
		if !slices.ContainsFunc(n.Streams, firehose.Status.Works) && !direct {
			return "no relay"
		} else if n.StreamLateSeconds > promisedLag {
			return "stream late"
		}
		oldest = max(oldest, n.OldestSeconds)
	}
	switch {
	case s.Now.LagP99 > 0:
		return ""
	case oldest > promisedLag:
		return "stalled"
	}
	return "no commits"
}

func (s *Server) hosts(ctx context.Context, q hosts.Query) (*Hosts, error) {
	summary, err := s.node.Hosts().Hosts(ctx, q)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, h := range summary.Hosts {
		names = append(names, h.Host)
	}
	progress, err := s.node.Progress(ctx, names...)
	if err != nil {
		return nil, err
	}
	hidden, err := s.node.HiddenHosts(ctx)
	if err != nil {
		return nil, err
	}
	reply := &Hosts{Summary: summary, Hosts: []Host{}}
	for _, h := range summary.Hosts {
		if hidden[h.Host] {
			h.State = actor.Blocked
		}
		reply.Hosts = append(reply.Hosts, Host{h, progress.Hosts[h.Host]})
	}
	reply.finishAfterPending()
	return reply, nil
}

func (s *Server) consumers(ctx context.Context) ([]Consumer, error) {
	all, err := s.node.Consumers(ctx)
	if err != nil {
		return nil, err
	}
	reply := make([]Consumer, len(all))
	for i, c := range all {
		spec, err := feed.DecodeSpec(c.Spec)
		if err != nil {
			return nil, err
		}
		reply[i] = Consumer{c, spec, stateOf(c)}
	}
	return reply, nil
}
