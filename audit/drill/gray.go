//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// These faults leave a machine running, and bad at its work. heal ends them all.

// The ports of the simulated network.
const relayPorts, hostPorts = "3000", "3002-3022"

// badLink is what happens to the packets between one node and its peers.
type badLink struct {
	largest int // bytes
	loss    float64
	delay   time.Duration // each way
}

// badLinks has a badLink for some pairs of addresses, by sender and receiver.
var badLinks sync.Map

func (l badLink) loses(bytes int) bool { return bytes > l.largest || rand.Float64() < l.loss }

// spoilLinks takes the node's traffic with its peers through the drill. Unless both ends are told the link's largest packet, they send larger ones.
func (n *node) spoilLinks(link badLink, told bool) (err error) {
	for other := range n.nodes {
		for _, way := range [][2]int{{n.index, other}, {other, n.index}} {
			if other == n.index {
				continue
			}
			from, to := address(way[0]), address(way[1])
			key := [2]netip.Addr{netip.MustParseAddr(from), netip.MustParseAddr(to)}
			badLinks.Store(key, link)
			n.cures = append(n.cures, func() error { badLinks.Delete(key); return nil })
			err = errors.Join(err, n.addRule("priority 22 from "+from+" to "+to+" lookup 100"))
			if told {
				err = errors.Join(err, n.untilHealed(fmt.Sprint("ip -n node", way[0], " route"), fmt.Sprint(to, " via ", hubAddress, " dev eth0 onlink mtu ", link.largest)))
			}
		}
	}
	return err
}

// shutOut loses what the node sends to some ports of the simulated network, and what comes from them.
func (n *node) shutOut(ports string) error {
	return errors.Join(n.drop(address(n.index), hubAddress+" ipproto tcp dport "+ports), n.drop(hubAddress, address(n.index)+" ipproto tcp sport "+ports))
}

// starve lets the node run for 10 ms in every 100.
func (n *node) starve() error {
	p := n.process.Load()
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() {
		var err error
		for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			err = p.signal(syscall.SIGSTOP)
			time.Sleep(90 * time.Millisecond)
			err = errors.Join(err, p.signal(syscall.SIGCONT))
		}
		ended <- err
	}()
	n.cures = append(n.cures, func() error { stop(); return <-ended })
	return nil
}

func (n *node) hangDisk() error {
	n.cures = append(n.cures, n.disk.thaw)
	return n.disk.freeze()
}
