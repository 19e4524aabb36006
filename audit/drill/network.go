//go:build linux

package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The drill's own namespace holds the recorder, and routes between the nodes, each of which is on a link of its own.
// So a packet is lost on its way, and its sender is told nothing.
const (
	hubAddress = "10.42.0.1"
	mtu        = 60000 // few packets, so that the far link costs little CPU
)

func address(node int) string     { return fmt.Sprintf("10.42.0.%d", 10+node) }
func httpAddress(node int) string { return address(node) + ":2480" }
func peerAddress(node int) string { return address(node) + ":2481" }

func buildNetwork(nodes int) error {
	if err := errors.Join(os.MkdirAll("/run/netns", 0o755), unix.Mount("tmpfs", "/run/netns", "tmpfs", 0, "")); err != nil {
		return err
	}
	for name, value := range map[string]string{
		"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0",
		"conf/default/accept_local": "1", "ip_early_demux": "0", // so that the recorder's packets can take the far link
	} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	lines := []string{
		"ip link set lo up", "ip address add " + hubAddress + " dev lo",
		"ip rule add priority 40 lookup local", "ip rule del priority 0", // so that the other rules also apply to the recorder
	}
	for n := range nodes {
		fill := strings.NewReplacer("NODE", fmt.Sprint("node", n), "MTU", fmt.Sprint(mtu), "IP", address(n), "HUB", hubAddress,
			"MAC", "02:00:00:00:00:01", "THEIRS", "02:00:00:00:00:02") // fixed, as the rules would upset ARP
		lines = append(lines, strings.Split(fill.Replace(`ip netns add NODE
			ip link add name NODE address MAC mtu MTU up type veth peer name eth0 address THEIRS mtu MTU netns NODE
			ip neighbour add IP lladdr THEIRS dev NODE
			ip route add IP dev NODE src HUB
			ip -n NODE link set lo up
			ip -n NODE link set eth0 up
			ip -n NODE address add IP dev eth0
			ip -n NODE route add default via HUB dev eth0 onlink
			ip -n NODE neighbour add HUB lladdr MAC dev eth0`), "\n")...)
	}
	return shell(lines...)
}

// drop loses every packet from one address to another, until heal.
func (n *node) drop(from, to string) error {
	return n.addRule("priority 10 from " + from + " to " + to + " blackhole")
}

func (n *node) addRule(rule string) error {
	return n.untilHealed("ip rule", fmt.Sprint(rule, " protocol ", 100+n.index)) // the protocol tells two nodes' rules apart
}

// untilHealed adds an entry to one of the kernel's tables.
func (n *node) untilHealed(table, entry string) error {
	n.cures = append(n.cures, func() error { return shell(table + " del " + entry) })
	return shell(table + " add " + entry)
}

// cut loses what the node sends to the peers outside its group, or what they send to it.
func (n *node) cut(group []int, sends bool) error {
	for other := range n.nodes {
		if slices.Contains(group, other) {
			continue
		}
		from, to := address(other), address(n.index)
		if sends {
			from, to = to, from
		}
		if err := n.drop(from, to); err != nil {
			return err
		}
	}
	if len(group) == 1 {
		n.markAway()
	}
	return nil
}

func (n *node) heal() (err error) {
	n.markBack()
	for _, cure := range slices.Backward(n.cures) {
		err = errors.Join(err, cure())
	}
	n.cures = nil
	return err
}

// buildFarLink sends what crosses between the zones through this process, since not every kernel can delay packets.
func buildFarLink(far []int, bytesPerSecond float64, delay time.Duration) error {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("the far zone needs /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq("far")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return fmt.Errorf("making the far link: %w", err)
	}
	lines := []string{
		fmt.Sprintf("ip link set far mtu %d txqueuelen 10000 up", mtu),
		"ip route add default dev far src " + hubAddress + " table 100",
		"ip rule add priority 20 iif far lookup local",
		"ip rule add priority 21 iif far lookup main",
	}
	for _, a := range far {
		for _, b := range far {
			lines = append(lines, "ip rule add priority 25 from "+address(a)+" to "+address(b)+" lookup main")
		}
		lines = append(lines, "ip rule add priority 30 from "+address(a)+" lookup 100", "ip rule add priority 30 to "+address(a)+" lookup 100")
	}
	go relay(fd, bytesPerSecond, delay)
	return shell(lines...)
}

type packet struct {
	bytes []byte
	due   time.Time
}

// relay writes each packet back after the delay, and holds each connection to the rate.
func relay(fd int, bytesPerSecond float64, farDelay time.Duration) {
	const longestQueue = 100 * time.Millisecond
	var lanes [8192]struct { // connections seldom share one
		packets chan packet
		free    time.Time
	}
	buffer := make([]byte, 1<<16)
	for {
		size, err := unix.Read(fd, buffer)
		if errors.Is(err, unix.EINTR) || err == nil && size < 24 {
			continue
		} else if err != nil {
			panic(err)
		}
		delay := farDelay
		if found, bad := badLinks.Load([2]netip.Addr{netip.AddrFrom4([4]byte(buffer[12:])), netip.AddrFrom4([4]byte(buffer[16:]))}); bad {
			if delay = found.(badLink).delay; found.(badLink).loses(size) {
				continue
			}
		}
		lane, now := &lanes[int(crc32.ChecksumIEEE(buffer[12:24]))%len(lanes)], time.Now() // both addresses and ports
		if lane.packets == nil {
			lane.packets = make(chan packet, 2048)
			go deliver(fd, lane.packets)
		}
		if lane.free.Before(now) {
			lane.free = now
		}
		if lane.free.Sub(now) < longestQueue && len(lane.packets) < cap(lane.packets) {
			lane.free = lane.free.Add(time.Duration(float64(size) / bytesPerSecond * float64(time.Second)))
			lane.packets <- packet{slices.Clone(buffer[:size]), lane.free.Add(delay)}
		}
	}
}

func deliver(fd int, packets <-chan packet) {
	for p := range packets {
		time.Sleep(time.Until(p.due))
		_, _ = unix.Write(fd, p.bytes) // a link may lose a packet
	}
}
