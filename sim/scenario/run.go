// Package scenario runs a mirror against the simulated network, does to both
// what a scenario file lists, and has package check judge the result.
//
// A run has four phases. Starting brings up the network, the nodes and two feed
// consumers: a light one that times arrivals and a heavy one that judges
// content, so that the checker's own work is not counted as lag. Running plays
// the traffic and the steps. Converging waits until all consumers hold every
// repo's latest revision. Judging reads the quiet mirror back and works out the
// figures. The nodes are known only from outside. They are separate processes,
// unless Options.Nodes makes them.
package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// run is one playing of a scenario.
type run struct {
	*Scenario
	opts    Options
	began   time.Time
	rng     *rand.Rand // the steps'
	verdict check.Verdict
	abort   context.CancelCauseFunc

	net         *sim.Network
	nodes       Nodes
	processes   *nodes.Cluster // the same, or an empty cluster if the nodes are not processes
	client      *check.Client
	lag, detail *check.Ledger
	lagFeed     *check.Consumer
	crowd       crowd
	readers     *check.Readers
	audience    *check.Audience // nil before the first read step
	meter       meter
	harmed      sync.Map // the URLs of the nodes that have not been seen ready since a fault
	linkCut     atomic.Bool
	background  sync.WaitGroup

	// The steps' goroutine owns these.
	ledgers     []*check.Ledger // lag, detail and any more
	figures     check.Figures
	culprits    map[string]string // by figure, what set it
	started     time.Time         // of the first nodes
	restarted   time.Time         // of the latest node
	traffic     check.Span
	played      chan struct{}
	stopPlaying context.CancelFunc
	liftLimit   func() error // nil without a limit on memory
	upsets      check.Upsets
	fired       map[string]int64

	reporting sync.Mutex // held across the caller's Progress and Event
	phase     string
}

// Run plays a scenario. A broken promise is in the report; an error means that
// the run could not be carried out.
func Run(ctx context.Context, s *Scenario, opts Options) (report *Report, err error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	r := &run{
		Scenario: s, opts: opts, began: time.Now(), rng: rand.New(rand.NewPCG(s.Seed, 0)),
		figures: check.Figures{}, culprits: map[string]string{}, fired: map[string]int64{},
	}
	r.verdict.OnViolation = func(text string) { r.eventf("BROKEN: %s", text) }
	if opts.Dir == "" {
		if r.opts.Dir, err = os.MkdirTemp("", "atsim-"+path.Base(s.Name)+"-"); err != nil {
			return nil, err
		}
		defer func() { tidy(r.opts.Dir, report != nil && !report.OK) }()
	} else if entries, _ := os.ReadDir(opts.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a run starts from empty disks", opts.Dir)
	} else if err := os.MkdirAll(opts.Dir, 0o755); err != nil {
		return nil, err
	}
	if err := r.build(ctx); err != nil {
		return nil, err
	}

	cfg := s.Network
	cfg.Seed = s.Seed
	if r.net, err = sim.Start(ctx, cfg); err != nil {
		return nil, err
	}
	defer r.net.Close()
	if opts.Nodes != nil {
		r.nodes, r.processes = opts.Nodes(r.net, func(err error) { r.abort(err) }), nodes.Attach(nil)
	} else if err := r.prepareProcesses(); err != nil {
		return nil, err
	} else {
		r.nodes = processes{r.processes}
	}
	defer r.nodes.Close()
	r.client = check.NewClientOn(opts.Dial, r.nodes.URLs, opts.Password)
	defer r.client.Close()
	return r.conduct(ctx)
}

// tidy removes a temporary directory, or all but its logs.
func tidy(dir string, keepLogs bool) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if e.IsDir() || !keepLogs {
			_ = os.RemoveAll(filepath.Join(dir, e.Name()))
		}
	}
	_ = os.Remove(dir) // Fails if logs are left.
}

func (r *run) prepareProcesses() (err error) {
	if r.Upgrades() != (r.opts.BaseBin != "") {
		return errors.New("--base-bin names the older program of a scenario with an upgrade step, and each needs the other")
	}
	c := r.Cluster
	var args []string
	for _, relay := range r.net.RelayURLs()[1:] {
		args = append(args, "--relay", relay)
	}
	args = append(args, "--plc", r.net.DirectoryURL(), "--allow-net", r.net.AllowNet())
	if c.Shards > 0 {
		args = append(args, "--shards", strconv.Itoa(c.Shards))
	}
	args = append(args, c.Args...)
	env := slices.Concat(c.Env, r.opts.Env)
	if root := r.net.RootCertificate(); root != nil {
		file := filepath.Join(r.opts.Dir, "root.pem")
		if err := os.WriteFile(file, root, 0o644); err != nil {
			return err
		}
		env = append(env, "SSL_CERT_FILE="+file)
		r.eventf("the nodes trust SSL_CERT_FILE=%s", file)
	}
	if len(r.opts.Attach) > 0 {
		r.processes = nodes.Attach(r.opts.Attach)
		r.eventf("start the nodes with: --relay %s %s", r.net.RelayURL(), strings.Join(args, " "))
		return nil
	}
	r.processes, err = nodes.New(nodes.Config{
		Bin: r.opts.Bin, BaseBin: r.opts.BaseBin, Dir: r.opts.Dir, Relay: r.net.RelayURL(), Args: args, Env: env,
		Listen: r.opts.Listen, Proxies: c.Proxies, Zones: c.Zones, Cores: c.Cores, FirstCore: c.FirstCore, GoMaxProcs: c.GoMaxProcs,
		OnCrash: r.nodeEnded,
	}, c.Nodes)
	return err
}

// conduct takes a prepared run through its phases.
func (r *run) conduct(outer context.Context) (*Report, error) {
	ctx, abort := context.WithCancelCause(outer)
	r.abort = abort
	r.lag, r.detail = r.newLedger("lag", check.Heads), r.newLedger("content", r.Check.Detail)
	r.readers = &check.Readers{Net: r.net, Client: r.client, Feed: r.lag, Verdict: &r.verdict, Counts: r.Cluster.App == "larkfeed"}
	r.readers.Healthy = func(url string) bool { _, harmed := r.harmed.Load(url); return !harmed }
	r.readers.Pause = r.Check.ReadPause.D()
	if r.Network.Repos.BigRecords > 0 {
		r.readers.Watch = []int{bigRepo}
	}
	var reading sync.WaitGroup
	defer func() {
		abort(nil)
		r.background.Wait()
		for _, ledger := range r.ledgers {
			ledger.Close()
		}
		if r.played != nil {
			<-r.played
		}
	}()
	watchCtx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	r.enter("starting")
	r.background.Go(func() { r.watch(watchCtx) })

	readCtx, stopReading := context.WithCancel(ctx)
	keptDeadline := r.setDeadline()
	err := r.start(ctx)
	if err == nil {
		for i := range r.Check.Readers {
			reading.Go(func() { r.readers.Run(readCtx, rand.New(rand.NewPCG(r.Seed, uint64(i)+1))) })
		}
		r.enter("running")
		err = r.steps(ctx)
	}
	if err == nil {
		r.enter("converging")
		err = r.converge(ctx, Step{})
	}
	keptDeadline()
	stopReading()
	reading.Wait()
	ended := time.Now()
	if err == nil {
		r.enter("judging")
		err = r.readBack(ctx)
	}
	if outer.Err() != nil {
		return nil, context.Cause(outer)
	}
	if err != nil {
		r.verdict.Fail(cmp.Or(context.Cause(ctx), err)) // A crash is the cause of what failed next.
		abort(err)
	}
	report := r.report(outer, ended, err == nil)
	if report.OK && r.opts.Serve != nil {
		stopWatching()
		r.enter(serving)
		r.background.Go(func() { r.keepTraffic(ctx) })
		r.opts.Serve(ctx, report, r.nodes.URLs())
		if outer.Err() == nil && ctx.Err() != nil {
			return report, context.Cause(ctx)
		}
	}
	return report, nil
}

// setDeadline has the run fail at its deadline, unless kept is called before.
func (r *run) setDeadline() (kept func()) {
	deadline := r.Check.Deadline.D()
	if deadline == 0 {
		return func() {}
	}
	timer := time.AfterFunc(deadline, func() { r.abort(fmt.Errorf("the run passed its deadline of %s", deadline)) })
	return func() { timer.Stop() }
}

// start brings up the nodes and the consumers.
func (r *run) start(ctx context.Context) error {
	r.started = time.Now()
	r.restarted = r.started
	if len(r.opts.Attach) == 0 {
		if err := r.each(ctx, func(_ context.Context, n member) error { return n.Start() }); err != nil {
			return err
		}
	}
	if err := r.allReady(ctx); err != nil {
		return err
	}
	r.figures["start_s"] = time.Since(r.started).Seconds()
	if len(r.opts.Attach) > 0 {
		r.started = time.Now()
	}
	r.lagFeed = r.follow(ctx, r.lag, 1)[0]
	detailFeeds := r.follow(ctx, r.detail, r.Check.Parts)
	r.startCrowd(ctx)
	return r.await(ctx, startPatience, func() error {
		for _, c := range slices.Concat(r.crowd.members, []*check.Consumer{r.lagFeed}, detailFeeds) {
			if c.Connections() == 0 {
				return fmt.Errorf("feed %s has sent nothing: %s", c.Name, c.LastError())
			}
		}
		if r.net.Stats().Consumers < int64(len(r.net.RelayURLs())) {
			return errors.New("no node has connected to some relay")
		}
		return nil
	})
}

func (r *run) newLedger(name string, detail check.Detail) *check.Ledger {
	ledger := check.NewLedger(r.net, name, detail, &r.verdict)
	r.ledgers = append(r.ledgers, ledger)
	return ledger
}

// follow starts a ledger's consumer, as one connection or as several parts. Each begins on the next node.
func (r *run) follow(ctx context.Context, ledger *check.Ledger, parts int) (all []*check.Consumer) {
	for part := range max(parts, 1) {
		c, first := ledger.Consumer(r.client), slices.Index(r.ledgers, ledger)+part
		if parts > 1 {
			c.Query = url.Values{"part": {fmt.Sprintf("%d/%d", part+1, parts)}}
		}
		r.background.Go(func() { c.Run(ctx, first) })
		all = append(all, c)
	}
	return all
}

// keepTraffic goes on at the rate of the scenario's last phase, until ctx ends.
func (r *run) keepTraffic(ctx context.Context) {
	phases := r.Network.Traffic
	if len(phases) == 0 || phases[len(phases)-1].Rate < 1 {
		return
	}
	const pace = 100 * time.Millisecond // One repo commits for each.
	some := sim.Fault{Kind: "commits", Count: int(phases[len(phases)-1].Rate * pace.Seconds()), For: sim.Duration(pace)}
	for r.net.Inject(some) == nil && syncx.Sleep(ctx, pace) {
	}
}

func (r *run) enter(phase string) {
	r.reporting.Lock()
	defer r.reporting.Unlock()
	r.phase = phase
}

func (r *run) eventf(format string, args ...any) {
	r.reporting.Lock()
	defer r.reporting.Unlock()
	if r.opts.Event != nil {
		r.opts.Event(time.Since(r.began), fmt.Sprintf(format, args...))
	}
}

// watch samples the nodes' costs and reports progress, until ctx ends.
func (r *run) watch(ctx context.Context) {
	unreachable := -r.net.Reachable()
	for _, h := range r.net.Hosts() {
		unreachable += h.Repos
	}
	for syncx.Sleep(ctx, 250*time.Millisecond) {
		stats, totals := r.net.Stats(), r.lag.Totals()
		r.meter.sample(r.processes, stats, totals)
		if bound := r.Check.GiveUpRSSMB; bound > 0 && r.processes.Usage().RSS > bound*1e6 {
			r.abort(fmt.Errorf("a node grew past %d MB", bound))
			r.processes.Close()
			return
		}
		p := Progress{
			Elapsed: time.Since(r.began), Repos: r.net.NumRepos() - unreachable, ReposLoaded: totals.Loaded, ReposJudged: r.detail.Totals().Loaded,
			Records: stats.ExportRecords, Commits: totals.Commits, Repairs: totals.Repairs, Lag: r.lag.RecentLag(),
		}
		_, p.Violations = r.verdict.Violations()
		for _, n := range r.members() {
			p.Nodes = append(p.Nodes, NodeProgress{URL: n.URL, Running: n.Running()})
		}
		r.reporting.Lock()
		if p.Phase = r.phase; r.opts.Progress != nil && ctx.Err() == nil {
			r.opts.Progress(p)
		}
		r.reporting.Unlock()
	}
}
