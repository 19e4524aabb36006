//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larkfeed/atmirror/audit/judge"
)

const exitLimit = 20 * time.Second // well over the 8 s that handing over the leads may take

// A node is one machine. Only the goroutine that plays its actions changes it.
type node struct {
	*drill
	index      int
	disk, copy disk
	cures      []func() error // of the faults that heal ends
	backups    int
	away       bool // by its last mark

	process, clone atomic.Pointer[process]
}

// verbs are what a timeline can do to a node. They are given the nodes that were named with it.
var verbs = map[string]func(n *node, group []int) error{
	"start": func(n *node, _ []int) error {
		return n.start(&n.process, n.disk, 2480, n.peerFlags(peerAddress(n.index)))
	},
	"start-listening": func(n *node, _ []int) error {
		return n.start(&n.process, n.disk, 2480, []string{"--peer-listen", peerAddress(n.index), "--join", peerAddress(n.index)})
	},
	"start-alone": func(n *node, _ []int) error { return n.start(&n.process, n.disk, 2480, nil) },
	"stop":        func(n *node, _ []int) error { return n.takeAway((*process).end, syscall.SIGTERM) },
	"kill":        func(n *node, _ []int) error { return n.takeAway((*process).end, syscall.SIGKILL) },
	"pause":       func(n *node, _ []int) error { return n.takeAway((*process).signal, syscall.SIGSTOP) },
	"resume":      func(n *node, _ []int) error { n.markBack(); return n.process.Load().signal(syscall.SIGCONT) },
	"expect-exit": func(n *node, _ []int) error { return n.process.Load().expectExit() },
	"await-exit":  func(n *node, _ []int) error { return n.process.Load().awaitExit() },
	"await-ready": func(n *node, _ []int) error { return n.awaitReady() },
	"await-stops": func(n *node, _ []int) error { n.awaitStops(); return nil },

	"lose-seal": func(n *node, _ []int) error { return os.RemoveAll(seals(n.name())) },
	"power-off": func(n *node, _ []int) error { return n.powerOff() },
	"power-on":  func(n *node, _ []int) error { return errors.Join(n.disk.unmount(), n.disk.mount(), n.heal()) },

	"mute":   func(n *node, group []int) error { return n.cut(group, true) },
	"deafen": func(n *node, group []int) error { return n.cut(group, false) },
	"heal":   func(n *node, _ []int) error { return n.heal() },

	"lose-large": func(n *node, _ []int) error { return n.spoilLinks(badLink{largest: 1500}, false) },
	"lossy": func(n *node, _ []int) error {
		return n.spoilLinks(badLink{largest: 1500, loss: 0.02, delay: 40 * time.Millisecond}, true)
	},
	"shut-port":  func(n *node, _ []int) error { return n.drop("all", address(n.index)+" ipproto tcp dport 2481") },
	"lose-hosts": func(n *node, _ []int) error { return n.shutOut(hostPorts) },
	"lose-relay": func(n *node, _ []int) error { return n.shutOut(relayPorts) },
	"starve":     func(n *node, _ []int) error { return n.starve() },
	"hang-disk":  func(n *node, _ []int) error { return n.hangDisk() },

	"slow-disk": func(n *node, _ []int) error { return n.disk.throttle(n.cgroup, slowBytes, slowOperations) },
	"fast-disk": func(n *node, _ []int) error { return n.disk.throttle(n.cgroup, 0, 0) },
	"fill-disk": func(n *node, _ []int) error { return n.disk.fill() },
	"free-disk": func(n *node, _ []int) error { return os.Remove(n.disk.ballast()) },
	"wipe":      func(n *node, _ []int) error { return os.RemoveAll(n.disk.data()) },

	"copy":     func(n *node, _ []int) error { return n.takeCopy() },
	"use-copy": func(n *node, _ []int) error { return n.useCopy() },
	"start-clone": func(n *node, _ []int) error {
		return n.start(&n.clone, n.copy, 2490, n.peerFlags(address(n.index)+":2491"))
	},
	"stop-clone": func(n *node, _ []int) error { return n.clone.Load().end(syscall.SIGTERM) },

	"drain":             func(n *node, _ []int) error { return n.administer("drain") },
	"remove":            func(n *node, _ []int) error { return n.administer("remove") },
	"readmit":           func(n *node, _ []int) error { return n.administer("resume") },
	"trust-disk":        func(n *node, _ []int) error { return n.run("cluster", "trust-disk", "--node", httpAddress(n.index)) },
	"backup":            func(n *node, _ []int) error { return n.takeBackup(n.index) },
	"backup-changes":    func(n *node, _ []int) error { return n.takeBackup((n.index+1)%len(n.nodes), "--base", n.backup()) },
	"export-exclusions": func(n *node, _ []int) error { return n.exportExclusions() },
	"restore": func(n *node, _ []int) error {
		return n.run(append([]string{"restore", n.backup(), "--no-exclusions", "--data", n.disk.data()}, n.peerFlags(peerAddress(n.index))...)...)
	},
}

func (d *drill) peerFlags(listen string) []string {
	var all []string
	for n := range d.nodes {
		all = append(all, peerAddress(n))
	}
	return []string{"--peer-listen", listen, "--join", strings.Join(all, ",")}
}

func (n *node) name() string { return fmt.Sprint("node", n.index) }

// backup names the node's newest backup.
func (n *node) backup() string { return filepath.Join(n.scratch, fmt.Sprint("backup", n.backups)) }

func (d *drill) exclusions() string { return filepath.Join(d.Out, "exclusions.csv") }

func (n *node) takeBackup(from int, flags ...string) error {
	n.backups++
	if err := n.run(append([]string{"backup", n.backup(), "--node", httpAddress(from)}, flags...)...); err != nil {
		return err
	}
	n.mark(time.Now(), "saved", "backup")
	return nil
}

// seals names the memory of the machine that runs a node or a clone, which a reboot empties. It is in the drill's own tmpfs.
func seals(name string) string { return "/run/netns/seals/" + name }

func (n *node) takeAway(send func(*process, syscall.Signal) error, s syscall.Signal) error {
	defer n.markAway()
	return send(n.process.Load(), s)
}

// markAway tells the judge that the node can no longer take part. It follows the fault, as markBack precedes the cure.
func (n *node) markAway() {
	if !n.away {
		n.away = true
		n.mark(time.Now(), judge.Away, httpAddress(n.index))
	}
}

func (n *node) markBack() {
	if n.away {
		n.away = false
		n.mark(time.Now(), judge.Back, httpAddress(n.index))
	}
}

// exportExclusions saves the list with which every node is started from then on.
func (n *node) exportExclusions() error {
	list, err := exec.Command(n.Larkfeed, "exclusions", "export", "--node", httpAddress(n.index)).Output()
	if err != nil {
		return err
	}
	return os.WriteFile(n.exclusions(), list, 0o644)
}

// launch starts Larkfeed on the node, with its output in the log of that name. `ip netns exec` would keep every disk mounted.
func (n *node) launch(name string, args ...string) (*process, error) {
	cmd := exec.Command("nsenter", append([]string{"--net=/run/netns/" + n.name(), n.Larkfeed}, args...)...)
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", n.Cores), "ATMIRROR_SECRET="+secret, "ATMIRROR_SEAL_DIR="+seals(name))
	return n.spawn(name, cmd)
}

func (n *node) start(slot *atomic.Pointer[process], d disk, port int, flags []string) error {
	if d == "" {
		return errNoCopy
	}
	if slot.Load().running() {
		return errors.New("it is already running")
	}
	if _, err := os.Stat(n.exclusions()); err == nil {
		flags = append(flags, "--exclusions", n.exclusions())
	}
	name := n.name()
	if slot == &n.clone {
		name += "-clone"
	}
	if err := os.MkdirAll(seals(name), 0o700); err != nil {
		return err
	}
	n.markBack()
	p, err := n.launch(name, append([]string{
		"run", "--data", d.data(), "--listen", fmt.Sprint("0.0.0.0:", port), "--relay", n.relays, "--plc", "http://" + hubAddress + ":3002",
		"--allow-net", hubAddress + "/32", "--tap-collections", "app.bsky.actor.profile,app.bsky.graph.*",
	}, slices.Concat(n.nodeFlags, flags)...)...)
	if err != nil {
		return err
	}
	slot.Store(p)
	go func() {
		if <-p.exited; !p.expected.Load() {
			n.fail(fmt.Errorf("%s ended by itself: %v", name, p.cmd.ProcessState))
		}
	}()
	return nil
}

// run waits for a command of Larkfeed's on the node.
func (n *node) run(args ...string) error {
	p, err := n.launch(n.name(), args...)
	if err != nil {
		return err
	}
	<-p.exited
	return p.err
}

func (n *node) administer(verb string) error {
	return n.run("cluster", verb, peerAddress(n.index), "--node", httpAddress((n.index+2)%len(n.nodes)))
}

// powerOff silences the node first, so that no connection is closed.
func (n *node) powerOff() error {
	defer n.markAway()
	p := n.process.Load()
	return errors.Join(p.signal(syscall.SIGSTOP), n.drop(address(n.index), "all"), n.drop("all", address(n.index)),
		n.disk.cutPower(), p.end(syscall.SIGKILL), os.RemoveAll(seals(n.name())))
}

var errNoCopy = errors.New("no copy of its disk has been taken")

func (n *node) takeCopy() (err error) {
	if n.copy, err = newDisk(n.scratch); err != nil {
		return err
	}
	return errors.Join(command("cp", "-a", n.disk.data(), n.copy.data()), command("sync", "-f", string(n.copy)))
}

func (n *node) useCopy() error {
	if n.copy == "" {
		return errNoCopy
	}
	old := n.disk
	n.disk, n.copy = n.copy, ""
	go func() { n.fail(old.destroy()) }() // which takes seconds, and would put off the start
	return nil
}

// awaitReady waits for all nodes, as a rolling restart must.
func (n *node) awaitReady() error {
	deadline := time.Now().Add(time.Minute)
	for other := range n.nodes {
		for {
			_, err := get(httpAddress(other), "/restartz")
			if err == nil {
				break
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("node%d: %w", other, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

// awaitStops waits for every node that is being stopped, as a restore must.
func (d *drill) awaitStops() {
	for _, n := range d.nodes {
		if p := n.process.Load(); p != nil && p.expected.Load() {
			<-p.exited
		}
	}
}
