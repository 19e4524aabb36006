package channel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
)

const (
	// lagLimit is the p99 that a rate must stay under.
	lagLimit = 5 * time.Second
	// rest follows each rate, so that every commit that is in time has arrived.
	rest = lagLimit + time.Second
	// stall ends a wait in which nothing has come.
	stall = time.Minute
)

// Options describe a run of the benchmark.
type Options struct {
	Command []string
	Cores   string // as taskset takes them
	Dir     string // for the program's data and log
	Seed    uint64
	Repos   sim.ReposConfig
	Limits  sim.Limits // of each host
	Rates   []float64  // commits a second, rising
	Each    time.Duration
	Log     io.Writer
}

// Step is the outcome of one rate.
type Step struct {
	Rate float64 `json:"rate"`
	// P99 is absent if more than 1% of the commits had not come by the end of the rest.
	P99           *float64 `json:"lag_p99_s,omitempty"`
	ArrivedShare  float64  `json:"arrived_share"`
	CPUPerCommit  float64  `json:"cpu_us_per_commit"`
	SimulatorLate float64  `json:"simulator_late_s"` // the most so far; it counts as lag
}

// Report is the outcome of a run.
type Report struct {
	// OK says that every event was true, and that they added up to the network's records.
	OK           bool     `json:"ok"`
	Problems     []string `json:"problems,omitempty"`
	Seed         uint64   `json:"seed"`
	Records      int64    `json:"records"`
	Backfill     float64  `json:"backfill_records_per_s"`
	CPUPerRecord float64  `json:"cpu_us_per_record"`
	BestRate     float64  `json:"highest_rate"`
	CPUPerCommit float64  `json:"cpu_us_per_commit"` // at that rate
	FrameBytes   int64    `json:"mean_frame_bytes"`
	Reconnects   int      `json:"reconnects"`
	Steps        []Step   `json:"steps"`
}

type bench struct {
	Options
	net     *sim.Network
	judge   *Judge
	program *program
	report  Report
}

// Run starts a network and the program, times the backfill, and then plays the
// rates in turn until one is too much.
func Run(ctx context.Context, opts Options) (_ Report, err error) {
	cfg := sim.Config{Seed: opts.Seed, Repos: opts.Repos, Hosts: []sim.HostGroup{{Count: 16, Limits: opts.Limits}}}
	for _, rate := range opts.Rates {
		cfg.Traffic = append(cfg.Traffic, sim.Phase{Rate: rate, For: sim.Duration(opts.Each)}, sim.Phase{For: sim.Duration(rest)})
	}
	b := &bench{Options: opts}
	if b.net, err = sim.Start(ctx, cfg); err != nil {
		return Report{}, err
	}
	defer b.net.Close()
	b.judge, b.report = NewJudge(b.net), Report{Seed: opts.Seed, Records: b.net.Records()}
	if b.program, err = start(opts, b.net); err != nil {
		return Report{}, err
	}
	defer b.program.stop()

	following, hangUp := context.WithCancel(ctx)
	defer hangUp()
	reconnects := make(chan int, 1)
	go func() {
		n := 0
		for ; following.Err() == nil; syncx.Sleep(following, 10*time.Millisecond) {
			before := b.judge.Backfilled.Load()
			if err := b.judge.Follow(following, b.program.addr); following.Err() == nil && before > 0 {
				if n++; n < 4 {
					fmt.Fprintln(b.Log, "the channel ended:", err)
				}
			}
		}
		reconnects <- n
	}()
	if err := b.backfill(ctx); err != nil {
		return Report{}, err
	}
	if err := b.climb(ctx); err != nil {
		return Report{}, err
	}
	b.judge.Fail(b.settle(ctx))
	hangUp()
	b.report.Reconnects = <-reconnects
	b.report.Problems, _ = b.judge.Violations()
	b.report.OK = len(b.report.Problems) == 0
	return b.report, ctx.Err()
}

// backfill is timed from when the program's port opened.
func (b *bench) backfill(ctx context.Context) error {
	began := time.Now()
	before, err := b.program.cpu()
	b.judge.LastBackfill.Store(began.UnixNano())
	for err == nil && b.judge.Backfilled.Load() < b.report.Records {
		if !syncx.Sleep(ctx, 10*time.Millisecond) || time.Since(time.Unix(0, b.judge.LastBackfill.Load())) > stall {
			err = errors.Join(ctx.Err(), fmt.Errorf("the backfill stopped at %d of %d records", b.judge.Backfilled.Load(), b.report.Records))
		}
	}
	if err != nil {
		return err
	}
	after, err := b.program.cpu()
	b.report.Backfill = check.Round(float64(b.report.Records) / time.Unix(0, b.judge.LastBackfill.Load()).Sub(began).Seconds())
	b.report.CPUPerRecord = check.Round(float64((after - before).Microseconds()) / float64(b.report.Records))
	fmt.Fprintf(b.Log, "backfill: %d records at %.0f a second, %.1f µs each\n", b.report.Records, b.report.Backfill, b.report.CPUPerRecord)
	// Repeats would have made the count too early.
	b.judge.Fail(b.judge.Converged())
	syncx.Sleep(ctx, rest)
	return err
}

func (b *bench) climb(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var playing sync.WaitGroup
	defer playing.Wait()
	defer cancel()
	began := time.Now()
	playing.Go(func() { _ = b.net.Play(ctx) }) // With no faults, it fails only when it is called off.
	for _, rate := range b.Rates {
		before, err := b.program.cpu()
		if err != nil {
			return err
		}
		// This wakes a little before the next rate begins, so that it can be called off.
		if !syncx.Sleep(ctx, time.Until(began.Add(b.Each+rest-200*time.Millisecond))) {
			return ctx.Err()
		}
		after, _ := b.program.cpu() // It worked a moment ago.
		stats := b.net.Stats()
		commits := int(rate * b.Each.Seconds())
		step := summarize(b.judge.Lags(), began, commits)
		step.Rate, step.SimulatorLate = rate, check.Round(stats.MaxLate.Seconds())
		step.CPUPerCommit = check.Round(float64((after - before).Microseconds()) / float64(commits))
		b.report.Steps, b.report.FrameBytes = append(b.report.Steps, step), stats.FrameBytes/max(stats.Frames, 1)
		if step.P99 == nil || *step.P99 >= lagLimit.Seconds() {
			fmt.Fprintf(b.Log, "%.0f commits/s: too much; %.1f%% arrived\n", rate, 100*step.ArrivedShare)
			break
		}
		fmt.Fprintf(b.Log, "%.0f commits/s: p99 %.3f s, %.0f µs each\n", rate, *step.P99, step.CPUPerCommit)
		b.report.BestRate, b.report.CPUPerCommit = rate, step.CPUPerCommit
		began = began.Add(b.Each + rest)
	}
	return nil
}

// summarize ranks the commits that were scheduled, and not just those that came.
func summarize(lags []Lag, since time.Time, commits int) (step Step) {
	var seconds []float64
	for _, lag := range lags {
		if !lag.At.Before(since) {
			seconds = append(seconds, lag.Took.Seconds())
		}
	}
	slices.Sort(seconds)
	step.ArrivedShare = check.Round(float64(len(seconds)) / float64(commits))
	if rank := (commits*99 + 99) / 100; rank <= len(seconds) {
		step.P99 = new(check.Round(seconds[rank-1]))
	}
	return step
}

// settle gives a program that was overloaded time to catch up.
func (b *bench) settle(ctx context.Context) (err error) {
	for busy := time.Now(); time.Since(busy) < stall && ctx.Err() == nil; {
		backfilled := b.judge.Backfilled.Load()
		syncx.Sleep(ctx, time.Second)
		if len(b.judge.Lags()) > 0 || backfilled != b.judge.Backfilled.Load() {
			busy = time.Now()
		} else if err = b.judge.Converged(); err == nil {
			break
		}
	}
	return err
}
