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
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Nothing outside the drill's namespace can reach the nodes, so these protect nothing.
const password, secret = "drill", "the-secret-of-a-drill"

type drill struct {
	*options
	cgroup, scratch, relays string
	nodes                   [nodeCount]*node
	log                     io.Writer

	began  atomic.Pointer[time.Time] // the traffic; nil until then
	failed atomic.Bool
}

// play is the whole run, as process 1 of its namespaces. When it returns, the kernel ends all that it started.
func play(ctx context.Context, o *options, tl *timeline, p *plan, cgroup string) error {
	d := &drill{options: o, cgroup: cgroup}
	if err := d.build(tl); err != nil {
		return fmt.Errorf("setting up: %w", err)
	}
	defer d.thawDisks()
	var addresses []string
	for n := range nodeCount {
		addresses = append(addresses, httpAddress(n))
	}
	for n, actions := range p.actions {
		if uses(actions, "start-clone") {
			addresses = append(addresses, address(n)+":2490")
		}
	}
	recorder, err := d.spawn("recorder", exec.Command(o.Audit, append([]string{
		"record", filepath.Join(o.Out, "record"), "--seed", fmt.Sprint(o.Seed), "--address", hubAddress, "--nodes", strings.Join(addresses, ","),
		"--for", p.full.String(), "--late", p.late().String(), "--relays", fmt.Sprint(tl.Relays),
		"--orders-for", p.ordersFor().String(), "--gap", tl.Gap.D().String(),
	}, o.Record...)...))
	if err != nil {
		return err
	}
	if err := d.awaitLine(ctx, recorder, "waiting for a node"); err != nil {
		return err
	}

	// The traffic waits for a ready node, so the actions at time 0 come before it.
	traffic := make(chan struct{})
	var playing sync.WaitGroup
	for i, n := range d.nodes {
		playing.Go(func() { n.act(p.actions[i], traffic) })
	}
	if err := d.awaitLine(ctx, recorder, "traffic begins"); err != nil {
		return err
	}
	began := time.Now()
	d.began.Store(&began)
	close(traffic)
	var marks []byte
	for _, m := range slices.Concat(p.marks, p.backups()) {
		marks = appendMark(marks, began.Add(m.at), m.lag, m.name)
		time.AfterFunc(m.at, func() { d.note("== %s", m.name) })
	}
	if err := os.WriteFile(filepath.Join(o.Out, "marks"), marks, 0o644); err != nil {
		return err
	}
	if p.length < p.full {
		time.AfterFunc(p.length, func() { d.fail(recorder.signal(syscall.SIGINT)) })
	}
	go func() { d.fail(d.sampleCPU(recorder)) }()
	for _, n := range d.nodes {
		go func() { d.fail(n.sampleStatus()) }()
	}
	var played atomic.Bool
	go func() {
		playing.Wait()
		played.Store(true)
	}()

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
	d.relays = "http://" + hubAddress + ":3000"
	for i := 1; i < tl.Relays; i++ {
		d.relays += fmt.Sprintf(",http://%s:%d", hubAddress, 3022+i)
	}
	err = errors.Join(unix.Mount("proc", "/proc", "proc", 0, ""), os.Setenv("ATMIRROR_PASSWORD", password), buildNetwork())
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

func (n *node) act(actions []action, traffic <-chan struct{}) {
	var start time.Time
	for _, a := range actions {
		if a.at > 0 {
			<-traffic
			time.Sleep(max(a.at-n.elapsed(), time.Until(start.Add(a.gap))))
		}
		n.note("%s %s", n.name(), a.verb)
		start = time.Now()
		if err := verbs[a.verb](n, a.group); err != nil {
			n.fail(fmt.Errorf("%s %s: %w", n.name(), a.verb, err))
		} else if took := time.Since(start); took > time.Second {
			n.note("%s %s took %.1f s", n.name(), a.verb, took.Seconds())
		}
	}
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

func appendMark(marks []byte, at time.Time, lag, name string) []byte {
	return fmt.Appendf(marks, "%.3f %s %s\n", float64(at.UnixMilli())/1000, lag, name)
}
