package engine

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	workPoll = 200 * time.Millisecond
	// So many peers are asked to dial a server, and get peerDialTime for it.
	dialingPeers = 2
	peerDialTime = time.Second
)

// workTimer times those kinds of a node's work that its replicas cannot see, for package fitness.
type workTimer struct {
	directory, hosts fitness.Answers
	named            map[string]*fitness.Answers // by the address of each server that the operator has named
	reach            map[fitness.Kind]*fitness.Reach
	age, standstill  atomic.Int64 // of the events in hand; each is a time.Duration
	lagging          atomic.Bool  // some shard is behind, and getting further
	saturated        atomic.Bool  // most are
	lateness         atomic.Pointer[cluster.Lateness]
	dial             *rpc.NodeMethod[[]string, bool]
}

func (w *workTimer) waits() (waits fitness.Waits) {
	for kind, reach := range w.reach {
		waits[kind] = reach.Wait()
	}
	waits[fitness.Commits] = time.Duration(w.standstill.Load())
	return waits
}

func (w *workTimer) backlog() cluster.Lateness {
	return *cmp.Or(w.lateness.Load(), new(cluster.Lateness))
}

func (w *workTimer) behind() bool { return time.Duration(w.age.Load()) > fitness.Behind }

// wireFitness returns the network for requests to the hosts and the directory.
func (n *Node) wireFitness() machine.Network {
	w := &n.work
	w.standstill.Store(int64(fitness.Unknown))
	w.dial = rpc.RegisterNode(n.cluster.Calls(), "fitness.dial", func(ctx context.Context, addrs []string) (bool, error) { return n.dialAny(ctx, addrs), nil })
	reach := func(silence func() fitness.Silence) *fitness.Reach {
		return &fitness.Reach{Dial: n.dialAny, PeerDials: n.peerDials, Silence: func() fitness.Silence {
			if n.cluster.Size() == 1 {
				return fitness.Silence{}
			}
			return silence()
		}}
	}
	w.reach = map[fitness.Kind]*fitness.Reach{fitness.Relay: reach(n.relaySilence), fitness.Directory: reach(w.directory.Silence), fitness.Hosts: reach(w.hosts.Silence)}
	w.reach[fitness.Hosts].Others = w.hosts.Answered
	w.named = map[string]*fitness.Answers{dialAddr(n.env.Seed): &w.hosts}
	for _, src := range n.env.Sources {
		w.named[dialAddr(src.Origin)] = new(fitness.Answers)
	}
	w.named[dialAddr(n.cfg.PLC)], w.named[dialAddr(n.cfg.PLCExport)] = &w.directory, &w.directory
	return fitness.Watched{Network: cmp.Or(n.cfg.Net, machine.TCP), AnswersOf: func(addr string) *fitness.Answers { return cmp.Or(w.named[addr], &w.hosts) }}
}

// watchWork runs until the node stops.
func (n *Node) watchWork() {
	for _, reach := range n.work.reach {
		n.wg.Go(func() { reach.Run(n.ctx) })
	}
	var oldest map[*shard.Leader]time.Time
	var gauge lateGauge
	var commits int64
	for movedAt, timelyAt := time.Now(), time.Now(); syncx.Sleep(n.ctx, workPoll); {
		var ages []time.Duration
		before, lagging := oldest, false
		oldest = map[*shard.Leader]time.Time{}
		for _, found := range n.leaders.Range {
			l := found.(*shard.Leader)
			if oldest[l], ages = l.Oldest(), append(ages, l.OwnDelay()); !before[l].IsZero() && !before[l].Equal(oldest[l]) {
				movedAt, lagging = time.Now(), lagging || l.OwnDelay() > cluster.LateAge
			}
		}
		if now := n.env.Stats.Tried.Load(); now != commits { // Many events may have come at the same moment.
			commits, movedAt = now, time.Now()
		}
		age := fitness.Median(ages)
		standstill := min(age, time.Since(movedAt))
		if len(ages) < 2 {
			standstill = fitness.Unknown // One shard that is stuck would be so on any node.
		}
		// A full ring caps how long events wait on a node. So the time for which they have been late counts too.
		if age < cluster.LateAge {
			timelyAt = time.Now()
		}
		n.work.age.Store(int64(max(age, time.Since(timelyAt))))
		n.work.standstill.Store(int64(standstill))
		n.work.lagging.Store(lagging)
		n.gaugeLateness(&gauge)
	}
}

// relaySilence is that of the relay which has fallen silent last, on a stream that this node reads itself, or to its questions.
func (n *Node) relaySilence() (latest fitness.Silence) {
	note := func(s fitness.Silence) {
		if time.Since(s.Since) >= workPoll && s.Since.After(latest.Since) {
			latest = s
		}
	}
	for _, s := range n.streams {
		addr := dialAddr(s.Origin)
		note(n.work.named[addr].Silence())
		if st := s.Status(); !st.Routed {
			note(fitness.Silence{Since: cmp.Or(st.LastFrame, n.started), Addr: addr})
		}
	}
	return latest
}

// dialAny keeps to the address guard, but for the servers that the operator has named.
func (n *Node) dialAny(ctx context.Context, addrs []string) bool {
	return fitness.Any(ctx, addrs, func(ctx context.Context, addr string) bool {
		dialer := new(net.Dialer)
		if n.work.named[addr] == nil {
			dialer.Control = func(_, resolved string, _ syscall.RawConn) error {
				target, err := netip.ParseAddrPort(resolved)
				return cmp.Or(err, guard.AllowNet(n.cfg.AllowNet).Check(target, true))
			}
		}
		conn, err := cmp.Or(n.cfg.Net, machine.TCP).Dial(ctx, dialer, addr)
		return err == nil && conn.Close() == nil
	})
}

func (n *Node) peerDials(ctx context.Context, addrs []string) bool {
	ctx, cancel := context.WithTimeout(ctx, peerDialTime)
	defer cancel()
	living := n.cluster.Living()
	delete(living, n.cluster.Node())
	peers := slices.Sorted(maps.Keys(living))
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return fitness.Any(ctx, peers[:min(len(peers), dialingPeers)], func(ctx context.Context, id cluster.NodeID) bool {
		return n.work.dial.CallEach(ctx, []cluster.NodeID{id}, func(cluster.NodeID) []string { return addrs })[0].Resp
	})
}

// dialAddr returns the host and port at which a URL's server is dialled.
func dialAddr(server string) string {
	u, err := url.Parse(server)
	if err != nil || u.Host == "" {
		return ""
	}
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), map[string]string{"http": "80", "ws": "80"}[u.Scheme], "443"))
}
