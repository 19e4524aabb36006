package scenario

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

const (
	// replicas is how many copies a cluster of that many nodes or more keeps.
	replicas = 3
	// aloneEnough is how long traffic must flow after the backfill for its CPU
	// time to be measured apart.
	aloneEnough = 5 * time.Second
)

// readBack compares the quiet mirror's answers with the truth.
func (r *run) readBack(ctx context.Context) error {
	final := &check.Final{Net: r.net, Client: r.client, Feed: r.detail, Rand: rand.New(rand.NewPCG(r.Seed, 1<<32))}
	for _, n := range r.members() {
		if n.Running() {
			final.URLs = append(final.URLs, n.URL)
		}
	}
	var listing sync.WaitGroup // Its pages come one after another, and leave the cores idle in between.
	listing.Go(func() { r.verdict.Fail(final.Listing(ctx)) })
	r.verdict.Fail(final.Records(ctx, r.figures))
	r.verdict.Fail(final.UnsupportedKeys(ctx))
	if r.Cluster.App == "larkfeed" {
		r.verdict.Fail(final.Larkfeed(ctx, r.figures))
		r.verdict.Fail(r.readers.JudgeCounts(ctx, r.figures))
		r.verdict.Fail(final.Rankings(ctx, r.figures))
	}
	if slices.Contains(r.Cluster.Args, "--backlinks") {
		r.verdict.Fail(final.Backlinks(ctx, r.figures))
	}
	r.judgeAudience(ctx, final)
	listing.Wait()
	return context.Cause(ctx)
}

// report works out the figures and the verdict. A run that was cut short is not
// also blamed for the faults and limits that it never reached.
func (r *run) report(ctx context.Context, ended time.Time, complete bool) *Report {
	report := &Report{Scenario: r.Name, Seed: r.Seed, Figures: r.figures, Fired: r.fired, limits: []Limits{r.Limits, r.Speed}}
	r.verdict.Fail(r.net.CollectRequests(ctx))
	log := check.ReadRequests(r.net)
	if r.played != nil {
		report.Timing = r.lag.Timing(check.Span{From: r.traffic.From, To: ended}, r.allUpsets(), log, r.figures)
		if r.Check.ByHost {
			r.lag.LagByHost(ended, r.upsets.Measured, log, r.figures)
		}
		for _, ledger := range r.ledgers {
			ledger.LagDuring(ended, r.allUpsets(), log, r.figures)
		}
	}
	r.lag.Backfill(r.started, r.traffic, r.figures)
	log.Waste(r.lag, r.figures)
	log.Repeats(r.allUpsets(), r.figures)
	r.readers.Figures(r.upsets.Measured, r.figures, r.culprits)
	r.networkFigures(log)
	for _, span := range r.upsets.Measured {
		if steers(r.Steps) {
			r.meter.flow().goodput(span, r.figures, r.culprits)
		}
	}
	r.costFigures()
	r.meter.loadFigures(r.net.Reachable(), r.figures)
	if own := nodes.OwnUsage(); own.PeakRSS > 0 {
		r.figures["simulator_peak_rss_mb"], r.figures["simulator_cpu_s"] = float64(own.PeakRSS)/1e6, own.CPU.Seconds()
	}
	for _, f := range r.net.Faults() {
		if r.fired[f.Fault.Kind] += f.Fired; f.Fired == 0 && complete && !r.Check.Unfired {
			r.verdict.Failf("the planned fault %s at %s never fired", f.Fault.Kind, f.Fault.At.D())
		}
	}
	r.figures["run_s"] = time.Since(r.began).Seconds()
	if maps.Copy(log.Culprits, r.culprits); complete {
		r.enforce(r.figures, log.Culprits, &r.verdict)
		if !r.opts.Untimed {
			r.Speed.enforce(r.figures, log.Culprits, &r.verdict)
		}
	}
	report.Violations, report.ViolationCount = r.verdict.Violations()
	if report.OK = report.ViolationCount == 0; !report.OK {
		report.Logs = r.opts.Dir
		if err := r.saveEvidence(ctx, report, log); err != nil {
			r.eventf("could not save the evidence: %v", err)
		}
	}
	return report
}

func (l Limits) enforce(figures check.Figures, culprits map[string]string, verdict *check.Verdict) {
	judge := func(limits map[string]float64, words string, holds func(got, limit float64) bool) {
		for _, name := range slices.Sorted(maps.Keys(limits)) {
			if got, ok := figures[name]; !ok {
				verdict.Failf("%s must be %s %v, and was not measured", name, words, limits[name])
			} else if !holds(got, limits[name]) {
				text := fmt.Sprintf("%s must be %s %v, and is %v", name, words, limits[name], check.Round(got))
				verdict.Failf("%s", strings.TrimSuffix(text+": "+culprits[name], ": "))
			}
		}
	}
	judge(l.AtMost, "at most", func(got, limit float64) bool { return got <= limit })
	judge(l.AtLeast, "at least", func(got, limit float64) bool { return got >= limit })
}

func (r *run) networkFigures(log *check.RequestLog) {
	stats := r.net.Stats()
	r.figures.Ratio("mean_frame_bytes", float64(stats.FrameBytes), float64(stats.Frames))
	r.figures["simulator_late_max_s"] = stats.MaxLate.Seconds()
	r.figures["relay_slow_drops"] = float64(stats.SlowDrops)
	r.figures["repairs"] = float64(r.lag.Totals().Repairs)
	if r.lagFeed != nil {
		r.crowd.addFigures(r.figures)
		r.figures["feed_connections"] = float64(r.lagFeed.Connections())
	}

	skip := map[int]bool{}
	for _, f := range r.net.Faults() {
		if host, err := strconv.Atoi(f.Fault.Host); err == nil && strings.HasPrefix(f.Fault.Kind, "host-") {
			skip[host] = true
		}
	}
	log.Pace(r.lag, r.started, skip, r.figures)
}

// streamFaults lose or hold back frames that were already on their way, which
// the simulator cannot mark one by one.
var streamFaults = []string{"relay-down", "relay-expire", "relay-renumber", "relay-stall"}

func (r *run) allUpsets() check.Upsets {
	upsets := r.upsets
	lose := func(at time.Time, length time.Duration) {
		upsets.Stream = append(upsets.Stream, check.Span{From: at, To: at.Add(length + r.Check.Settle.D())})
	}
	for _, f := range r.net.Faults() {
		if slices.Contains(streamFaults, f.Fault.Kind) {
			for _, at := range f.Applied {
				lose(at, f.Fault.For.D())
			}
		}
	}
	// A mirror that falls out of the relay's window has an excuse only if its nodes were harmed.
	for _, at := range r.net.CursorExpiries() {
		if slices.ContainsFunc(upsets.Nodes, func(s check.Span) bool { return at.After(s.From) && at.Before(s.To) }) {
			lose(at, 0)
		}
	}
	return upsets
}

// costFigures gives CPU, memory and disk. Where backfill and traffic overlap, each
// is charged with the CPU time of both.
func (r *run) costFigures() {
	usage := r.processes.Usage()
	if usage.PeakRSS == 0 {
		return // Someone else runs the nodes, or there is no /proc.
	}
	const mb = 1e6
	r.figures["peak_rss_mb"] = float64(usage.PeakRSS) / mb
	if growth, marked := r.meter.memoryGrowth(); marked {
		r.figures["rss_growth_mb"] = float64(growth) / mb
	}

	loaded := r.started.Add(time.Duration(r.figures["backfill_s"] * float64(time.Second)))
	r.meter.bulkFigure(check.Span{From: r.started, To: loaded}, r.figures)
	cpu, _ := r.meter.during(check.Span{From: r.started, To: loaded})
	r.figures.Ratio("cpu_per_record_us", float64(cpu.Microseconds()), r.figures["backfill_records"])
	live := r.traffic
	if loaded.After(live.From) && live.To.Sub(loaded) >= aloneEnough {
		live.From = loaded
	}
	cpu, commits := r.meter.during(live)
	r.figures.Ratio("cpu_per_commit_us", float64(cpu.Microseconds()), float64(commits))

	var disk int64
	for _, n := range r.processes.Nodes() {
		size, err := n.DiskBytes()
		if err != nil {
			return
		}
		disk += size
	}
	records := r.figures["backfill_records"]
	for _, repo := range r.net.Changed() {
		for _, e := range repo.History(0) {
			for _, op := range e.Ops {
				records += map[string]float64{"create": 1, "delete": -1}[op.Action]
			}
		}
	}
	r.figures.Ratio("disk_bytes_per_record", float64(disk)/float64(min(replicas, len(r.processes.Nodes()))), records)
}

// saveEvidence writes, beside the nodes' logs, the report, what each node says of
// itself, and the story of every repo that a violation or a worst window names.
func (r *run) saveEvidence(ctx context.Context, report *Report, log *check.RequestLog) error {
	var out bytes.Buffer
	quote := func(url string) bool {
		ctx, cancel := context.WithTimeout(ctx, probePatience)
		defer cancel()
		var reply json.RawMessage
		err := r.client.Call(ctx, url, nil, &reply)
		fmt.Fprintf(&out, "GET %s: %s\n", url, cmp.Or(string(reply), fmt.Sprint(err)))
		return err == nil
	}
	fmt.Fprintln(&out, report.Summary())
	var answering []string
	for _, url := range r.nodes.URLs() {
		if quote(url + "/v1/status") {
			answering = append(answering, url)
		}
	}
	lines := slices.Clone(report.Violations)
	for _, w := range report.Windows {
		lines = append(lines, w.Slowest)
	}
	repos := check.Mentioned(r.net, lines)
	requests := log.About(repos)
	for _, repo := range repos {
		out.WriteString("\n")
		r.lag.Story(&out, repo, requests[repo.Index])
		if len(answering) > 0 && !quote(answering[0]+"/v1/repos/"+repo.DID()) {
			answering = answering[1:]
		}
	}
	log.Rates(&out, r.started)
	log.Refusals(&out)
	return os.WriteFile(filepath.Join(r.opts.Dir, "evidence.txt"), out.Bytes(), 0o644)
}
