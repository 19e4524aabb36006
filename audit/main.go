// Command audit records what the clients of a running Larkfeed cluster see, and judges the record against the
// mirror's promises. It was written from the docs alone, and shares only the simulated network with the other checks.
// It starts no node and injects no node's fault, so it works with any way of running and breaking machines.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larkfeed/atmirror/audit/judge"
	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

type recordCommand struct {
	File          string        `arg:"" help:"Where to write the record."`
	Nodes         []string      `required:"" help:"HTTP addresses of all nodes that there will be, as host:port."`
	Password      string        `env:"ATMIRROR_PASSWORD" help:"The nodes' password."`
	Address       string        `default:"127.0.0.1" help:"IP address at which the nodes reach the network."`
	Port          int           `default:"3000" help:"The relay's port. The directory's is two higher, and the hosts take 20 more."`
	Seed          uint64        `required:"" help:"Decides the repos and the traffic."`
	Rate          float64       `default:"15000" help:"Commits a second."`
	For           time.Duration `default:"8m" help:"Length of the traffic. Ctrl-C ends it early."`
	Repos         int           `default:"60000" help:"Accounts. The hosts' limits make their backfill last as long as the traffic."`
	SpareRequests int           `default:"10" help:"What each host allows in 10 s beyond the backfill's needs."`
	Records       int           `default:"300" help:"Median size of the repos that get traffic, which decides the frame size."`
	Relays        int           `default:"1" help:"Relays, each with a part of the hosts. The further ones take the ports after the hosts'."`
	Late          time.Duration `default:"1m" help:"When the third consumer joins."`
	OrdersFor     time.Duration `help:"How long the operator erases and hides accounts. Default: as long as the traffic."`
	OrderPause    time.Duration `default:"5s" help:"Time between the operator's orders."`
	ReadSlower    int           `default:"1" help:"Makes the readers' pauses this many times as long, up to a second."`
	HostLimit     int           `help:"The N of a --host-limit HOST=N/5s that the nodes have for the host at --port plus 4."`
	Gap           time.Duration `help:"When the relay is down for 2 s, and loses its replay window. Default: never."`
	Settle        time.Duration `default:"10m" help:"How long the mirror may take to match the quiet network."`
}

func (c *recordCommand) network() sim.Config {
	const smallHosts, window = 19, 10 * time.Second
	limits := func(share float64) sim.Limits {
		return sim.Limits{Limit: c.SpareRequests + int(share*float64(c.Repos)*window.Seconds()/c.For.Seconds()), Window: sim.Duration(window)}
	}
	cfg := sim.Config{
		Seed: c.Seed, Address: c.Address, BasePort: c.Port,
		Repos: sim.ReposConfig{Count: c.Repos, MaxRecords: max(c.Records, 500), Active: c.Repos / 30, ActiveRecords: c.Records},
		Hosts: []sim.HostGroup{
			{Share: 0.7, Limits: limits(0.7), Latency: sim.Duration(20 * time.Millisecond)},
			{Count: smallHosts, Limits: limits(0.3 / smallHosts)},
		},
		Directory: sim.DirectoryConfig{Limits: sim.Limits{Limit: 2000, Window: sim.Duration(window)}},
		Relay:     sim.RelayConfig{Parts: c.Relays, ReplayBytes: 4 << 30 / int64(max(c.Relays, 1))},
		Traffic:   []sim.Phase{{Rate: c.Rate, For: sim.Duration(c.For)}},
	}
	for i, kind := range []string{"drop", "duplicate", "reorder", "tamper-signature", "tamper-ops", "forge", "lose-last"} {
		cfg.Faults = append(cfg.Faults, sim.Fault{Kind: kind, At: sim.Duration(time.Duration(i+2) * time.Second), Every: sim.Duration(window)})
	}
	if c.Gap > 0 {
		cfg.Faults = append(cfg.Faults, sim.Fault{Kind: "relay-expire", At: sim.Duration(c.Gap)})
	}
	return cfg
}

func (c *recordCommand) Run() error {
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	context.AfterFunc(interrupted, stop) // so that a second one ends the process
	rec, err := record.Run(context.Background(), record.Config{
		Network: c.network(), Nodes: c.Nodes, Password: c.Password, Late: c.Late, OrdersFor: c.OrdersFor,
		OrderPause: c.OrderPause, ReadSlower: c.ReadSlower, HostLimit: c.HostLimit, Settle: c.Settle, Stop: interrupted.Done(),
	})
	if err != nil {
		return err
	}
	return rec.Save(c.File)
}

type judgeCommand struct {
	File    string `arg:"" help:"A record."`
	Marks   []byte `type:"filecontent" help:"File with a line for each fault or procedure: Unix time; promised lag, -, backup, saved, restore, away, back or whole; name."`
	Verbose bool   `help:"First print every connection, failed request and second."`
}

func (c *judgeCommand) Run() error {
	marks, err := judge.ParseMarks(string(c.Marks))
	if err != nil {
		return fmt.Errorf("marks: %w", err)
	}
	rec, err := record.Load(c.File)
	if err != nil {
		return fmt.Errorf("reading the record: %w", err)
	}
	report := judge.Judge(rec, marks)
	if c.Verbose {
		printConnections(os.Stdout, rec)
		printTimeline(os.Stdout, rec, report)
	}
	printReport(os.Stdout, rec, report)
	if len(report.Violations) > 0 {
		return errors.New("a promise was broken")
	}
	fmt.Println("\nevery promise held")
	return nil
}

func main() {
	var commands struct {
		Record recordCommand `cmd:"" help:"Serve a simulated network, and record what clients see of a cluster that mirrors it."`
		Judge  judgeCommand  `cmd:"" help:"Check a record against the promises."`
	}
	ctx := kong.Parse(&commands, kong.Name("audit"))
	ctx.FatalIfErrorf(ctx.Run())
}
