//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"
)

// Nothing outside the drill's namespace can reach the nodes, so these protect nothing.
const password, secret = "drill", "the-secret-of-a-drill"

// The flags of a small run. The operator's limit on the first of the small hosts is below that host's own.
var (
	smallLoad  = []string{"--rate=30", "--repos=1500", "--spare-requests=100", "--records=30", "--order-pause=1s", "--read-slower=10", "--host-limit=15"}
	smallNodes = []string{"--shards=8", "--cache=64MiB", "--host-limit=" + hubAddress + ":3004=15/5s"}
)

type drill struct {
	*options
	cgroup, scratch, relays string
	nodes                   []*node
	nodeFlags               []string
	log, marks              io.Writer

	began  atomic.Pointer[time.Time] // the traffic; nil until then
	failed atomic.Bool
}

// play is the whole run, as process 1 of its namespaces. When it returns, the kernel ends all that it started.
func play(ctx context.Context, o *options, tl *timeline, p *plan, cgroup string) error {
	d := &drill{options: o, cgroup: cgroup, nodes: make([]*node, len(p.actions))}
	var load []string
	if tl.Small {
		load, d.nodeFlags = smallLoad, smallNodes
	}
	if err := d.build(tl); err != nil {
		return fmt.Errorf("setting up: %w", err)
	}
	defer d.thawDisks()
	var addresses []string
	for n := range d.nodes {
		addresses = append(addresses, httpAddress(n))
	}
	for n, actions := range p.actions {
		if uses(actions, "start-clone") {
			addresses = append(addresses, address(n)+":2490")
		}
	}
	recorder, err := d.spawn("recorder", exec.Command(o.Audit, append([]string{
		"record", filepath.Join(o.Out, "record"), "--seed", fmt.Sprint(o.Seed), "--address", hubAddress, "--nodes", strings.Join(addresses, ","),
		"--for", p.longest().String(), "--late", p.late().String(), "--relays", fmt.Sprint(tl.Relays),
		"--orders-for", p.ordersFor().String(), "--gap", tl.Gap.D().String(),
	}, slices.Concat(load, o.Record)...)...))
	if err != nil {
		return err
	}
	if err := d.awaitLine(ctx, recorder, "waiting for a node"); err != nil {
		return err
	}

	// The traffic waits for a ready node, so the actions at time 0 come before it.
	traffic := make(chan struct{})
	var played atomic.Bool
	go func() {
		d.fail(d.perform(p, traffic))
		played.Store(true)
		if len(p.waits) > 0 {
			d.fail(recorder.signal(syscall.SIGINT))
		}
	}()
	if err := d.awaitLine(ctx, recorder, "traffic begins"); err != nil {
		return err
	}
	began := time.Now()
	d.began.Store(&began)
	close(traffic)
	if len(p.waits) == 0 && p.length < p.full {
		time.AfterFunc(p.length, func() { d.fail(recorder.signal(syscall.SIGINT)) })
	}
	go func() { d.fail(d.sampleCPU(recorder)) }()
	for _, n := range d.nodes {
		go func() { d.fail(n.sampleStatus()) }()
	}

	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-recorder.exited:
	}
	d.note("the recorder has ended")
	d.fail(recorder.err)
	if !played.Load() {
		d.fail(errors.New("the timeline had not ended"))
	}
	if d.failed.Load() {
		return errors.New("see FAILED in drill.log")
	}
	return nil
}

func (d *drill) build(tl *timeline) error {
	log, err := d.open("drill.log")
	if err != nil {
		return err
	}
	d.log = io.MultiWriter(log, os.Stdout)
	d.note("%s", strings.Join(os.Args[1:], " "))
	if d.marks, err = d.open("marks"); err != nil {
		return err
	}
	text, err := toml.Marshal(tl)
	if err != nil {
		return err
	}
	d.relays = "http://" + hubAddress + ":3000"
	for i := 1; i < tl.Relays; i++ {
		d.relays += fmt.Sprintf(",http://%s:%d", hubAddress, 3022+i)
	}
	err = errors.Join(os.WriteFile(filepath.Join(d.Out, "timeline.toml"), text, 0o644), os.Setenv("ATMIRROR_PASSWORD", password),
		unix.Mount("proc", "/proc", "proc", 0, ""), buildNetwork(len(d.nodes)))
	if err == nil {
		err = buildFarLink(tl.Far, d.FarRate*1e6, d.RoundTrip/2)
	}
	if err == nil && d.cgroup != "" {
		err = os.WriteFile(filepath.Join(d.cgroup, "cgroup.procs"), []byte("0"), 0)
	}
	if err != nil {
		return err
	}
	d.scratch = filepath.Join(d.Out, "disks")
	if !d.OnDisk {
		if err := unix.Mount("tmpfs", d.scratch, "tmpfs", 0, "size=90%"); err != nil {
			return err
		}
	}
	for i := range d.nodes {
		d.nodes[i] = &node{drill: d, index: i}
		if d.nodes[i].disk, err = newDisk(d.scratch); err != nil {
			return err
		}
	}
	return nil
}

// thawDisks lets the kernel end the nodes, should the run be cut short while a disk hangs.
func (d *drill) thawDisks() {
	images, _ := filepath.Glob(filepath.Join(d.scratch, "disk*.img"))
	for _, image := range images {
		_ = disk(strings.TrimSuffix(image, ".img")).thaw() // which fails unless it is frozen
	}
}

// awaitLine waits for the recorder to log the text.
func (d *drill) awaitLine(ctx context.Context, recorder *process, text string) error {
	for ctx.Err() == nil && recorder.running() && !d.failed.Load() {
		log, err := os.ReadFile(filepath.Join(d.Out, "recorder.log"))
		if err != nil || bytes.Contains(log, []byte(text)) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return fmt.Errorf("the recorder never said %q: see the logs in %s", text, d.Out)
}

func (d *drill) elapsed() time.Duration {
	if began := d.began.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

func (d *drill) note(format string, args ...any) {
	fmt.Fprintf(d.log, "%s %5.1f %s\n", time.Now().Format("15:04:05.000"), d.elapsed().Seconds(), fmt.Sprintf(format, args...))
}

// fail makes the run fail if there is an error, but lets it go on.
func (d *drill) fail(err error) {
	if err != nil {
		d.failed.Store(true)
		d.note("FAILED: %v", err)
	}
}

func (d *drill) open(name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(d.Out, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// mark adds a line for the judge.
func (d *drill) mark(at time.Time, kind, name string) {
	_, err := fmt.Fprintf(d.marks, "%.3f %s %s\n", float64(at.UnixMilli())/1000, kind, name)
	d.fail(err)
}
