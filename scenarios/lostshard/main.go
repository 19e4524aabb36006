// Command lostshard kills every node that has a copy of one shard, under load, and recovers that shard from the hosts.
// It times the other shards' commits as one consumer of the whole feed gets them, and checks that this consumer ends exact.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

const (
	shards   = 64
	lagLimit = 5 * time.Second
)

var (
	bin     = flag.String("bin", "bin/larkfeed", "the mirror's program")
	count   = flag.Int("nodes", 18, "how many nodes; with fewer, more shards lose their majority")
	repos   = flag.Int("repos", 20000, "how many repos, of which nine tenths are active")
	dead    = flag.Int("dead", 0, "how many dead hosts, for which the refill may wait 15 minutes")
	rate    = flag.Float64("rate", 15000, "commits a second")
	seed    = flag.Uint64("seed", 1, "of the network")
	outage  = flag.Duration("outage", 15*time.Second, "the time from the loss to the operator's order")
	timeout = flag.Duration("timeout", 5*time.Minute, "of the whole run")
)

func main() {
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: lostshard [flags] DIR")
	} else if err := run(flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func run(dir string) error {
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	hosts := []sim.HostGroup{{Count: 90}}
	if *dead > 0 {
		hosts = append(hosts, sim.HostGroup{Count: *dead, Share: 0.05, Dead: "refuse"})
	}
	world, err := sim.Start(ctx, sim.Config{
		Seed: *seed, Hosts: hosts,
		Repos:   sim.ReposConfig{Count: *repos, MedianRecords: 10, MaxRecords: 200, Active: *repos * 9 / 10, ActiveRecords: 100},
		Traffic: []sim.Phase{{Rate: *rate, For: sim.Duration(*timeout)}},
	})
	if err != nil {
		return err
	}
	defer world.Close()
	cluster, err := nodes.New(nodes.Config{Bin: *bin, Dir: dir, Relay: world.RelayURL(), GoMaxProcs: 4, Args: []string{
		"--plc", world.DirectoryURL(), "--allow-net", world.AllowNet(), "--shards", fmt.Sprint(shards), "--cache", "256MiB",
	}}, *count)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := errors.Join(os.MkdirAll(dir, 0o750), cluster.Each(ctx, func(_ context.Context, n *nodes.Node) error { return n.Start() })); err != nil {
		return err
	}
	victims, names, survivor, err := chooseVictims(ctx, cluster.Nodes())
	if err != nil {
		return err
	}
	c := &consumer{revs: map[string]sim.Rev{}}
	go c.follow(ctx, survivor)
	if err := await(ctx, "the first load", func() error { return c.compare(world) }); err != nil {
		return err
	}

	playing, stop := context.WithCancel(ctx)
	defer stop()
	played := make(chan error)
	go func() { played <- world.Play(playing) }()
	syncx.Sleep(ctx, 10*time.Second)
	before, _ := c.takeLag(nil)
	for _, n := range victims {
		err = errors.Join(err, n.Kill())
	}
	syncx.Sleep(ctx, *outage)
	ordered := time.Now()
	var report recovery
	order := map[string]any{"lost": names, "no_backup": true, "exclusions": struct{}{}, "confirmed": true}
	if err := errors.Join(err, call(ctx, survivor+"/v1/cluster/recover", order, &report)); err != nil {
		return err
	}
	command := time.Since(ordered)
	if err := await(ctx, "the refill", func() error { return checkWhole(ctx, survivor) }); err != nil {
		return err
	}
	whole := time.Since(ordered)
	syncx.Sleep(ctx, 10*time.Second) // Replicas are still being rebuilt.
	stop()
	if err := <-played; !errors.Is(err, context.Canceled) {
		return fmt.Errorf("the traffic ended early: %w", err)
	}
	if err := await(ctx, "the consumer", func() error { return c.compare(world) }); err != nil {
		return err
	}
	forked := slices.Concat(report.FromHosts, report.FromCopy)
	lag, commits := c.takeLag(forked)
	fmt.Printf("%d shards lost every copy and %d their majority. The command took %.1f s, and all were whole after %.1f s.\n", len(report.FromHosts), len(report.FromCopy), command.Seconds(), whole.Seconds())
	fmt.Printf("Greatest lag before: %.2f s. In the other shards, over %d commits since: %.2f s\n", before.Seconds(), commits, lag.Seconds())
	if lag > lagLimit {
		return errors.New("that is too late")
	}
	return c.verdict(client.Lost{Shards: forked, Of: shards})
}

// chooseVictims waits for the balance, and picks the shard whose nodes have a majority of the fewest others.
func chooseVictims(ctx context.Context, all []*nodes.Node) (victims []*nodes.Node, names []string, survivor string, _ error) {
	type shard struct{ Voters []string }
	var status struct {
		Node     string
		Balanced bool
		Shards   []shard
	}
	err := await(ctx, "the balance", func() error {
		if err := call(ctx, all[0].URL+"/v1/cluster", nil, &status); err != nil || status.Balanced {
			return err
		}
		return errors.New("replicas are moving")
	})
	if err != nil {
		return nil, nil, "", err
	}
	stops := func(s shard) (n int) {
		for _, other := range status.Shards {
			if len(slices.DeleteFunc(slices.Clone(other.Voters), func(v string) bool { return slices.Contains(s.Voters, v) })) < 2 {
				n++
			}
		}
		return n
	}
	names = slices.Clone(slices.MinFunc(status.Shards, func(a, b shard) int { return stops(a) - stops(b) }).Voters)
	for _, n := range all {
		if err = errors.Join(err, call(ctx, n.URL+"/v1/cluster", nil, &status)); slices.Contains(names, status.Node) {
			victims = append(victims, n)
		} else {
			survivor = n.URL
		}
	}
	return victims, names, survivor, err
}

type recovery struct {
	FromCopy  []int          `json:"from_copy"`
	FromHosts []int          `json:"from_hosts"`
	Refilling map[int]string `json:"refilling"`
}

func checkWhole(ctx context.Context, node string) error {
	var report recovery
	if err := call(ctx, node+"/v1/cluster/recover", struct{}{}, &report); err != nil {
		return err
	}
	for shard, why := range report.Refilling {
		if *dead == 0 || !strings.Contains(why, "could not be listed") {
			return fmt.Errorf("shard %d: %s", shard, why)
		}
	}
	return nil
}

func await(ctx context.Context, what string, check func() error) (last error) {
	for syncx.Sleep(ctx, 500*time.Millisecond) {
		if err := check(); err == nil {
			log.Print(what, " is done")
			return nil
		} else if ctx.Err() == nil {
			last = err
		}
	}
	return fmt.Errorf("waiting for %s: %w", what, last)
}

// call posts the body, if there is one.
func call(ctx context.Context, url string, body, reply any) error {
	method, text := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		text, _ = json.Marshal(body)
	}
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(text))
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if text, err = io.ReadAll(resp.Body); err != nil || resp.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s: %s", url, strings.TrimSpace(string(text))))
	}
	return json.Unmarshal(text, reply)
}
