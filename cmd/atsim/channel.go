package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/channel"
)

type channelCmd struct {
	Cores      string        `default:"0-7" help:"Cores for the program, as taskset takes them. Run atsim itself on others."`
	Seed       uint64        `help:"Seed of the network (default: a random one)."`
	Repos      int           `default:"3000" help:"Repos in the network, with the real spread of sizes."`
	MaxRecords int           `help:"Cap their size."`
	Active     int           `default:"1000" help:"How many of them the traffic goes to."`
	Records    int           `default:"8000" help:"Median size of those. The default gives frames of the real size."`
	HostLimit  int           `help:"Have each host state and keep a limit of so many requests a second. A host that states none is asked slowly at first."`
	Rates      []float64     `default:"2000,3500,5000,7000,10000,14000,20000,28000,35000,42000,50000,60000" help:"Commits a second, to try in turn."`
	Each       time.Duration `default:"30s" help:"Time at each rate."`
	Command    []string      `arg:"" passthrough:"partial" help:"Like: atmirror run, or: tap run. Variables tell it its addresses."`
}

func (c *channelCmd) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "atsim-channel")
	if err != nil {
		return err
	}
	if c.Seed == 0 {
		c.Seed = rand.Uint64N(1e9)
	}
	report, err := channel.Run(ctx, channel.Options{
		Command: c.Command, Cores: c.Cores, Dir: dir, Seed: c.Seed, Rates: c.Rates, Each: c.Each, Log: os.Stderr,
		Repos:  sim.ReposConfig{Count: c.Repos, MaxRecords: c.MaxRecords, Active: c.Active, ActiveRecords: c.Records},
		Limits: sim.Limits{Limit: 10 * c.HostLimit, Window: sim.Duration(10 * time.Second)},
	})
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(report)
	}
	if err == nil && report.OK {
		return os.RemoveAll(dir)
	}
	fmt.Fprintln(os.Stderr, "the program's log and data are in", dir)
	if err == nil {
		err = errBroken
	}
	return err
}
