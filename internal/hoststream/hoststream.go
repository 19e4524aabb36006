// Package hoststream reads a host's own stream for as long as the relays fail to carry it.
//
// Each node counts the commits that relays bring its shards, and tells all nodes (flow.go). From that
// a host's owner, the leader of the shard that its name hashes to, decides whether to connect
// (decide.go). It finds the place of the loss in the host's numbering, reads on from there (stream.go),
// and sends each frame to its repo's leader (deliver.go). One place for each host is saved in the
// owner's shard, behind all that the leaders have made durable.
//
// Nothing here can make an answer wrong. A commit is checked as if a relay had brought it, any other
// event counts no more than a row of the host's listing, and what is missed is found by a sweep.
// So two owners at once, or a needless connection, cost only work.
package hoststream

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

const (
	tick      = 250 * time.Millisecond
	saveEvery = 2 * time.Second
	// largeFrameBytes is the room for frames of over 128 KiB that a node's hosts are sending.
	largeFrameBytes = 32 * verify.MaxFrameBytes
)

// Config joins the service to its node.
type Config struct {
	Hosts     Hosts
	Sightings *Sightings
	Shards    int
	ShardOf   func(key string) int
	// Broadcast has every node's Hear called.
	Broadcast func(context.Context, Report)
	// Deliver returns once the frames' effects are durable. It returns no uses if the shard has no leader.
	Deliver func(ctx context.Context, shard int, frames []Frame) ([]Use, error)
	// RelaysDown reports whether no relay works, and Stalled whether this node is slow to take their frames.
	RelaysDown, Stalled func() bool
	// Behind gives [Report.Behind].
	Behind func() bool
	// Date is the true one, as well as the node knows it.
	Date func() time.Time
	// Sockets is how many may be open, and Bytes how much of their frames may be on its way to the shards. As much again may wait for shards without a leader.
	Sockets int
	Bytes   int64
	Logger  *slog.Logger
}

// Hosts is what a host's owner knows of it. See hosts.Service.
type Hosts interface {
	StreamableHosts() []string
	Streamable(host string) (repos int64, ok bool)
	Banned(host string) bool
	JustBanned(ctx context.Context, host string) bool
	OpenStream(ctx context.Context, ws machine.WebSocket, url string) (*websocket.Conn, *http.Response, error)
	Sweep(ctx context.Context, host string) error
}

// Shard is a shard that this node leads.
type Shard interface {
	SavedStreams() (map[string]Saved, error)
	SaveStreams(context.Context, map[string]Saved) error
	// StreamedTo returns the date that the relays have brought it to, or zero.
	StreamedTo() time.Time
}

// Saved is what the next owner needs to go on with a host's stream.
type Saved struct {
	// Every frame up to Seq is durable. Date is that frame's or, while Seq is 0, the one to seek, in Unix milliseconds.
	Seq  atp.Seq `cbor:"1,keyasint,omitempty"`
	Date int64   `cbor:"2,keyasint,omitempty"`
	// Newest is the highest revision that the stream has brought.
	Newest atp.Rev `cbor:"3,keyasint,omitempty"`
	// Usual is how many commits a second the relays used to bring.
	Usual float64 `cbor:"4,keyasint,omitempty"`
	// HadGap says that the stream has lost events lately. The next owner counts from its own start.
	HadGap bool `cbor:"5,keyasint,omitempty"`
}

// Service is one node's part in reading hosts' streams.
type Service struct {
	Config
	reports  chan Report
	large    *firehose.LargeFrames
	room     *semaphore.Weighted // in units of weightOf
	outboxes []outbox
	tasks    sync.WaitGroup

	mu      sync.Mutex
	owners  map[int]*owner
	streams map[string]*stream // changed only by Run
}

// owner is one lead of a shard.
type owner struct {
	Shard
	ctx context.Context
	// inherited has the last owner's streams until each is opened or given up. Service.mu guards it.
	inherited map[string]Saved
	since     time.Time
}

// New returns a service. It does nothing until Run.
func New(cfg Config) *Service {
	s := &Service{
		Config: cfg, reports: make(chan Report, 256), outboxes: make([]outbox, cfg.Shards),
		large: &firehose.LargeFrames{Bytes: largeFrameBytes}, room: semaphore.NewWeighted(max(cfg.Bytes/weightBytes, 2*maxWindow)),
		owners: map[int]*owner{}, streams: map[string]*stream{},
	}
	for i := range s.outboxes {
		s.outboxes[i].filled = syncx.NewSignal()
	}
	return s
}

// Run opens and closes streams until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.tasks.Wait()
	for shard := range s.outboxes {
		s.tasks.Go(func() { s.deliver(ctx, shard) })
	}
	s.tasks.Go(func() {
		for syncx.Sleep(ctx, tick) {
			report := s.Sightings.take(time.Now())
			for _, st := range s.open() {
				if st.look().replaying {
					report.Replaying = append(report.Replaying, st.host)
				}
			}
			if report.Behind = s.Behind(); report.Behind || len(report.Relayed)+len(report.Missed)+len(report.Replaying) > 0 {
				s.tasks.Go(func() { // A node that hangs must not make hosts seem silent.
					ctx, cancel := context.WithTimeout(ctx, lateAfter)
					defer cancel()
					s.Broadcast(ctx, report)
				})
			}
		}
	})
	for d := newDecider(s); syncx.Sleep(ctx, tick); {
		for range len(s.reports) {
			d.hear(<-s.reports, time.Now())
		}
		d.decide(ctx, time.Now())
	}
}

// Hear takes a node's report. It does not block.
func (s *Service) Hear(r Report) {
	select {
	case s.reports <- r:
	default:
	}
}

// Own reads the streams of the hosts that hash to a shard, until ctx ends.
func (s *Service) Own(ctx context.Context, id int, shard Shard) {
	saved, err := shard.SavedStreams()
	if err != nil {
		s.Logger.Warn("cannot read which hosts' streams were open; they will be found again", "shard", id, "err", err)
	}
	o := &owner{Shard: shard, ctx: ctx, inherited: maps.Clone(saved), since: time.Now()}
	s.mu.Lock()
	s.owners[id] = o
	s.mu.Unlock()
	for syncx.Sleep(ctx, saveEvery) {
		if now := s.toSave(o); !maps.Equal(now, saved) && shard.SaveStreams(ctx, now) == nil {
			saved = now
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owners[id] == o {
		delete(s.owners, id)
	}
}

// Deputize is Own for a shard that has no leader. It saves no places, and gives way to a lead of this node's.
func (s *Service) Deputize(ctx context.Context, id int) {
	o := &owner{Shard: stoppedShard{}, ctx: ctx, since: time.Now()}
	for ; ctx.Err() == nil; syncx.Sleep(ctx, tick) {
		s.mu.Lock()
		if other := s.owners[id]; other == nil || other.ctx.Err() != nil {
			s.owners[id] = o
		}
		s.mu.Unlock()
	}
}

type stoppedShard struct{}

func (stoppedShard) SavedStreams() (map[string]Saved, error)             { return map[string]Saved{}, nil }
func (stoppedShard) SaveStreams(context.Context, map[string]Saved) error { return nil }
func (stoppedShard) StreamedTo() time.Time                               { return time.Time{} }

func (s *Service) toSave(o *owner) map[string]Saved {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := map[string]Saved{}
	maps.Copy(all, o.inherited)
	for host, st := range s.streams {
		if st.owner != o {
			continue
		}
		if state := st.look(); !state.listening {
			all[host] = state.Saved
		}
	}
	return all
}

func (s *Service) open() []*stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.streams))
}

// Open counts the hosts whose streams this node reads or is trying to, for whatever reason.
func (s *Service) Open() int { return len(s.open()) }

// Dropped is a host whose commits the relays do not bring, although they bring other hosts'.
type Dropped struct {
	Host string `json:"host"`
	// Since is about when they last brought one.
	Since time.Time `json:"since,omitzero"`
	Repos int64     `json:"repos,omitempty"`
	// Connected says that its own stream is being read, and Error why it is not.
	Connected bool   `json:"connected"`
	Error     string `json:"error,omitempty"`
}

// Dropped returns the busiest of this node's dropped hosts, and how many it has.
func (s *Service) Dropped(most int) (busiest []Dropped, total int) {
	streams := slices.DeleteFunc(s.open(), func(st *stream) bool { return !st.dropped.Load() })
	slices.SortFunc(streams, func(a, b *stream) int { return cmp.Or(b.size.compare(a.size), cmp.Compare(a.host, b.host)) })
	for _, st := range streams[:min(most, len(streams))] {
		state := st.look()
		busiest = append(busiest, Dropped{Host: st.host, Since: st.lostAt, Repos: st.size.repos, Connected: state.connected, Error: state.failure})
	}
	return busiest, len(streams)
}
