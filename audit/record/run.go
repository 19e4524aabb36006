package record

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// Config describes a run.
type Config struct {
	Network    sim.Config
	Nodes      []string // HTTP addresses, as host:port
	Password   string
	Late       time.Duration   // how long into the traffic the third consumer starts
	OrdersFor  time.Duration   // how long the operator erases and hides accounts; zero for as long as the traffic
	OrderPause time.Duration   // between the operator's orders
	ReadSlower int             // multiplies the readers' pauses, up to a second
	HostLimit  int             // the --host-limit that the nodes have for the second host, in an OperatorWindow; zero for none
	Settle     time.Duration   // how long the mirror may take to match a quiet network
	Stop       <-chan struct{} // closing it ends the traffic early
}

type recorder struct {
	cfg    Config
	net    *sim.Network
	client *http.Client

	// What a feed delivered last. Readers ask for it at once, which is when a stale answer would show.
	recent atomic.Pointer[Path]
	post   atomic.Pointer[post]

	claimed  sync.Map       // the accounts that were acted on or ordered
	orders   map[int]*Order // by repo; only giveOrders uses it until the traffic has ended
	restores atomic.Int32   // that Tap's channel has told of

	mu      sync.Mutex
	rec     Record
	acted   []post // of each account whose status or identity was changed; Path is empty if it has none
	ordered []post // the same for the operator's orders
}

// Run serves the network, waits for a node to be ready, plays the traffic, and returns once the mirror has caught up
// or run out of time. Faults of nodes are somebody else's job.
func Run(ctx context.Context, cfg Config) (*Record, error) {
	network, err := sim.Start(ctx, cfg.Network)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	r := &recorder{cfg: cfg, net: network, orders: map[int]*Order{}, client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}}
	r.rec = Record{Nodes: cfg.Nodes, Seed: cfg.Network.Seed}
	slog.Info("waiting for a node", "relay", network.RelayURLs(), "plc", network.DirectoryURL(), "allow-net", network.AllowNet())
	for len(r.readyNodes(ctx)) == 0 || network.Stats().Consumers == 0 {
		if !sleep(ctx, 100*time.Millisecond) {
			return nil, ctx.Err()
		}
	}

	clients, stopClients := context.WithCancel(ctx)
	defer stopClients()
	var wg sync.WaitGroup
	consumers := []*consumer{
		r.newConsumer(Feed{Name: "audit-heads", Detail: "heads"}, 0, 0),
		r.newConsumer(Feed{Name: "audit-moving", Detail: "full"}, 0, 4*time.Second),
		r.newConsumer(Feed{Name: "audit-late", Detail: "ops", ByAck: true}, cfg.Late, 15*time.Second),
		r.newConsumer(Feed{Name: "audit-filtered", Detail: "ops", Filtered: true}, 0, 7*time.Second),
	}
	tap := r.newChannel()
	wg.Go(func() { tap.follow(clients) })
	for i, c := range consumers {
		wg.Go(func() { c.follow(clients, 2*i) })
	}
	for node := range cfg.Nodes {
		r.startReaders(clients, &wg, node)
	}
	wg.Go(func() { r.logProgress(clients, consumers) })

	err = r.play(ctx, consumers[0])
	if err == nil {
		r.settle(ctx, consumers, tap)
	}
	stopClients()
	wg.Wait()
	if err != nil {
		return nil, err
	}
	for _, c := range consumers {
		r.rec.Feeds = append(r.rec.Feeds, c.feed)
	}
	r.rec.Channel, r.rec.Restarts = tap.events, tap.restarts
	r.writeTruth()
	r.readFinalState(ctx)
	r.writeLogs()
	if err := r.readIdentities(ctx); err != nil { // last, so that its lookups are not in the directory's log
		slog.Error("reading the directory", "error", err)
	}
	return &r.rec, ctx.Err()
}

// play runs the traffic. Then it raises the hosts' limits, which were set to make the backfill last.
func (r *recorder) play(ctx context.Context, heads *consumer) error {
	traffic, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		select {
		case <-r.cfg.Stop:
			stop()
		case <-traffic.Done():
		}
	}()
	r.rec.Began = now()
	slog.Info("traffic begins")
	var operator sync.WaitGroup
	operator.Go(func() { r.giveOrders(ctx, traffic, heads) })
	acted := make(chan error, 1)
	go func() { acted <- r.actOnAccounts(traffic, heads) }()
	if err := r.net.Play(traffic); err != nil && (traffic.Err() == nil || ctx.Err() != nil) {
		return fmt.Errorf("playing the traffic: %w", err)
	}
	stop()
	if err := <-acted; err != nil {
		return fmt.Errorf("changing an account: %w", err)
	}
	r.rec.Quiet = now()
	slog.Info("traffic has ended")
	operator.Wait()
	return r.net.Inject(sim.Fault{Kind: "limits", Host: "all", Limits: sim.Limits{Limit: 100_000, Window: sim.Duration(5 * time.Second)}})
}

func (r *recorder) logProgress(ctx context.Context, consumers []*consumer) {
	for sleep(ctx, 5*time.Second) {
		stats := r.net.Stats()
		args := []any{"commits", stats.Commits, "frame_bytes", stats.FrameBytes / max(stats.Frames, 1), "late", stats.MaxLate,
			"dropped_nodes", stats.SlowDrops, "exported", stats.LoadedRepos, "refused", stats.Refused}
		for _, c := range consumers {
			args = append(args, c.feed.Name, c.received.Load())
		}
		slog.Info("progress", args...)
	}
}

// note changes the record under its lock.
func (r *recorder) note(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.rec)
}

// sleep reports whether ctx outlasted d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}
