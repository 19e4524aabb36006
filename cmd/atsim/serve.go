package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

type serveCmd struct {
	File string `arg:"" optional:"" help:"A scenario file whose [network] to serve. By default: 1,000 small repos on 4 hosts, and 100 commits a second."`

	Seed       *uint64       `help:"The seed of the repos, the traffic and the faults."`
	Repos      *int          `help:"The number of repos."`
	MaxRecords *int          `help:"Cap the size of repos. 60000 gives the real mean."`
	Hosts      *int          `help:"Serve this many hosts without limits, in place of the file's."`
	Rate       *float64      `help:"Play this many commits a second, in place of the file's traffic."`
	For        time.Duration `default:"1h" help:"How long --rate lasts. The network keeps serving afterwards."`
	Delay      time.Duration `help:"Wait this long before the traffic and the faults begin."`
	AwaitFile  string        `placeholder:"PATH" help:"Then wait until this file exists."`
	Address    *string       `help:"Bind and advertise this IP address, for clients on other machines."`
	BasePort   *int          `help:"Give the relay this port, the directory the next but one, and the hosts those after it."`
}

const (
	defaultServeRate       = 100
	defaultServeMaxRecords = 2000
)

// Run serves until it is interrupted.
func (c *serveCmd) Run(ctx context.Context) error { return c.serve(ctx, os.Stdout, os.Stderr) }

func (c *serveCmd) config() (sim.Config, error) {
	phase := sim.Phase{Rate: defaultServeRate, For: sim.Duration(c.For)}
	override(&phase.Rate, c.Rate)
	cfg := sim.Config{Seed: 1, Repos: sim.ReposConfig{MaxRecords: defaultServeMaxRecords}}
	if c.File != "" {
		s, err := scenario.Load(c.File)
		if err != nil {
			return cfg, err
		}
		cfg = s.Network
		cfg.Seed = s.Seed
	}
	if c.File == "" || c.Rate != nil {
		cfg.Traffic = []sim.Phase{phase}
	}
	if c.Hosts != nil {
		cfg.Hosts = []sim.HostGroup{{Count: *c.Hosts}}
	}
	override(&cfg.Seed, c.Seed)
	override(&cfg.Repos.Count, c.Repos)
	override(&cfg.Repos.MaxRecords, c.MaxRecords)
	override(&cfg.Address, c.Address)
	override(&cfg.BasePort, c.BasePort)
	return cfg, nil
}

// serve writes two lines of JSON to out: the addresses once they answer, and the totals at the end.
func (c *serveCmd) serve(ctx context.Context, out, log io.Writer) error {
	cfg, err := c.config()
	if err != nil {
		return err
	}
	network, err := sim.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer network.Close()
	trust := ""
	if root := network.RootCertificate(); root != nil {
		file, err := os.CreateTemp("", "atsim-*.pem")
		if err != nil {
			return err
		}
		defer os.Remove(file.Name())
		_, err = file.Write(root)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		trust = "SSL_CERT_FILE=" + file.Name() + " "
	}
	fmt.Fprintf(log, "Serving %d repos with %d records on %d hosts. Mirror them with:\n\n"+
		"  %satmirror run --data ./data --relay %s --plc %s --allow-net %s\n\n",
		network.NumRepos(), network.Records(), len(network.Hosts()), trust, strings.Join(network.RelayURLs(), " --relay "), network.DirectoryURL(), network.AllowNet())
	lines := json.NewEncoder(out)
	if err := lines.Encode(map[string]string{
		"relay": network.RelayURL(), "spare_relay": network.SpareRelayURL(), "plc": network.DirectoryURL(), "allow_net": network.AllowNet(),
	}); err != nil {
		return err
	}

	begin, played, progress := time.After(c.Delay), make(chan error, 1), time.Tick(progressEvery)
	for last := network.Stats(); ; {
		select {
		case <-begin:
			if _, err := os.Stat(c.AwaitFile); c.AwaitFile != "" && err != nil {
				begin = time.After(100 * time.Millisecond)
				continue
			}
			go func() { played <- network.Play(ctx) }()
		case err := <-played:
			if err != nil && ctx.Err() == nil {
				return err
			}
		case <-progress:
			now, seconds := network.Stats(), progressEvery.Seconds()
			fmt.Fprintf(log, "%.0f commits/s to %d consumers; %d/%d repos exported, %.0f records/s; %d requests refused\n",
				float64(now.Commits-last.Commits)/seconds, now.Consumers, now.LoadedRepos, network.NumRepos(),
				float64(now.ExportRecords-last.ExportRecords)/seconds, now.Refused)
			last = now
		case <-ctx.Done():
			return lines.Encode(map[string]any{"stats": network.Stats(), "faults": network.Faults()})
		}
	}
}
