package virtual

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/memnet"
)

// HalfBreak gives the machine one of the faults of [scenario.HalfBreaks], until Mend.
func (n *node) HalfBreak(how string) error {
	c := n.cluster
	bothWays := func(other int, t memnet.Trouble) {
		t.From, t.To = n.index, other
		n.mends = append(n.mends, c.net.Begin(t))
		t.From, t.To = other, n.index
		n.mends = append(n.mends, c.net.Begin(t))
	}
	own := netip.MustParseAddrPort(peerAddress(n.index))
	isPeer := func(server netip.AddrPort) bool { return server.Port() == own.Port() }
	isRelay := func(server netip.AddrPort) bool {
		return slices.ContainsFunc(c.world.RelayURLs(), func(url string) bool { return strings.HasSuffix(url, fmt.Sprint(":", server.Port())) })
	}
	switch how {
	case "lose-large-packets":
		bothWays(memnet.Anyone, memnet.Trouble{Server: isPeer, Cut: true, CutFrom: 1500})
	case "lossy-links": // This is TCP's rate at 80 ms and 2% loss.
		bothWays(memnet.Anyone, memnet.Trouble{Server: isPeer, Delay: 40 * time.Millisecond, Rate: 150_000})
	case "shut-peer-port":
		bothWays(memnet.Anyone, memnet.Trouble{Server: func(server netip.AddrPort) bool { return server == own }, Cut: true})
	case "lose-hosts":
		bothWays(worldMachine, memnet.Trouble{Server: func(server netip.AddrPort) bool { return !isRelay(server) }, Cut: true})
	case "lose-relay":
		bothWays(worldMachine, memnet.Trouble{Server: isRelay, Cut: true})
	case "hang-disk":
		mended := make(chan struct{})
		n.diskMended.Store(&mended)
		n.mends = append(n.mends, func() { close(mended) })
	case "starve": // CPU is free here, so all that the machine sends and receives is late instead.
		bothWays(memnet.Anyone, memnet.Trouble{Delay: 300 * time.Millisecond, Rate: 100_000})
	default:
		return fmt.Errorf("there is no fault %q", how)
	}
	return nil
}

func (n *node) Mend() {
	for _, mend := range n.mends {
		mend()
	}
	n.mends = nil
}

// awaitSync takes the time of a sync of the Raft log.
func (n *node) awaitSync() {
	time.Sleep(n.cluster.plan.Machines.SyncTime.D())
	if mended := n.diskMended.Load(); mended != nil {
		<-*mended
	}
}
