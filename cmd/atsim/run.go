package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
	"github.com/larkfeed/atmirror/sim/spare"
)

// progressEvery spaces the progress lines.
const progressEvery = 5 * time.Second

type runCmd struct {
	File    string  `arg:"" help:"A scenario file, such as scenarios/smoke.toml."`
	Seed    *uint64 `help:"Use this seed in place of the file's."`
	Bin     string  `help:"The nodes' program. By default the scenario's app is built from this checkout." type:"existingfile"`
	BaseBin string  `help:"The older program that the nodes begin with, in a scenario with an upgrade step." type:"existingfile"`
	Dir     string  `help:"Keep the nodes' data and logs in this empty directory." type:"path"`

	App        *string       `help:"Run larkfeed or atmirror in place of the file's app."`
	Nodes      *int          `help:"Run this many nodes."`
	Shards     *int          `help:"Create this many shards."`
	Cores      *int          `help:"Pin each node to this many cores of its own; 0 does not pin."`
	FirstCore  *int          `help:"The first core that --cores hands out."`
	GoMaxProcs *int          `name:"gomaxprocs" help:"Each node's GOMAXPROCS."`
	Env        []string      `help:"Set NAME=value for every node." sep:"none"`
	Converge   *sim.Duration `help:"Give up after waiting this long for repos to match their hosts."`
	Deadline   *sim.Duration `help:"Fail after this long, with the figures so far."`
	Skip       []string      `help:"Leave out the steps that have this measure, and their limits." placeholder:"NAME"`
	Profile    string        `help:"Write a CPU profile of the simulator and the checker to this file." type:"path"`
	Untimed    bool          `help:"Skip the [speed] limits."`

	Attach   []string `help:"Judge nodes that you start yourself, at these HTTP addresses." placeholder:"HOST:PORT"`
	Password string   `help:"The attached nodes' password." env:"ATMIRROR_PASSWORD"`
	Address  *string  `help:"Serve the network on this IP address, for nodes on other machines."`
	BasePort *int     `help:"Give the relay this port, the directory the next but one, and the hosts those after it."`
	Relays   []string `help:"Have these processes of atsim relay make the frames, each for its part of the hosts." placeholder:"URL"`
}

func override[T any](setting, flag *T) {
	if flag != nil {
		*setting = *flag
	}
}

// Run writes progress and the summary to stderr, and one line of JSON to stdout.
func (c *runCmd) Run(ctx context.Context) error {
	s, err := scenario.Load(c.File)
	if err != nil {
		return err
	}
	override(&s.Seed, c.Seed)
	override(&s.Cluster.App, c.App)
	override(&s.Cluster.Nodes, c.Nodes)
	override(&s.Cluster.Shards, c.Shards)
	override(&s.Cluster.Cores, c.Cores)
	override(&s.Cluster.FirstCore, c.FirstCore)
	override(&s.Cluster.GoMaxProcs, c.GoMaxProcs)
	override(&s.Check.Converge, c.Converge)
	override(&s.Check.Deadline, c.Deadline)
	override(&s.Network.Address, c.Address)
	override(&s.Network.BasePort, c.BasePort)
	for _, name := range c.Skip {
		before := len(s.Steps)
		if s.Steps = slices.DeleteFunc(s.Steps, func(step scenario.Step) bool { return step.Measure == name }); len(s.Steps) == before {
			return fmt.Errorf("--skip: no step has measure = %q", name)
		}
		for _, limits := range []map[string]float64{s.AtMost, s.AtLeast, s.Speed.AtMost, s.Speed.AtLeast} {
			maps.DeleteFunc(limits, func(figure string, _ float64) bool { return strings.HasPrefix(figure, name+"_") })
		}
		s.Name += "-without-" + name
	}
	if len(c.Relays) > 0 {
		s.Network.RemoteRelays, s.Network.Relay.Parts = c.Relays, len(c.Relays)
	}

	opts := scenario.Options{Bin: c.Bin, BaseBin: c.BaseBin, Dir: c.Dir, Env: c.Env, Untimed: c.Untimed, Attach: c.Attach, Event: say, Progress: progressLines()}
	if len(c.Attach) > 0 {
		opts.Password = c.Password
	}
	if c.Profile != "" {
		file, err := os.Create(c.Profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	go spare.KeepTime(ctx)
	report, err := scenario.Run(ctx, s, opts)
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, report.Limits()+report.Summary())
	if err := json.NewEncoder(os.Stdout).Encode(report); err != nil || report.OK {
		return err
	}
	return errBroken
}

// errBroken ends the program with no further word, so that the JSON stays last.
var errBroken = errors.New("a promise was broken")

func say(at time.Duration, text string) {
	fmt.Fprintf(os.Stderr, "%s %6.1fs  %s\n", time.Now().UTC().Format(time.TimeOnly), at.Seconds(), text)
}

func progressLines() func(scenario.Progress) {
	var last scenario.Progress
	var lag time.Duration
	return func(p scenario.Progress) {
		lag = max(lag, p.Lag)
		if seconds := (p.Elapsed - last.Elapsed).Seconds(); seconds >= progressEvery.Seconds() {
			say(p.Elapsed, fmt.Sprintf("%s: %d/%d repos, %d judged, %.0f records/s, %.0f commits/s, %d repairs, slowest commit %s",
				p.Phase, p.ReposLoaded, p.Repos, p.ReposJudged, float64(p.Records-last.Records)/seconds, float64(p.Commits-last.Commits)/seconds,
				p.Repairs, lag.Round(time.Millisecond)))
			last, lag = p, 0
		}
	}
}
