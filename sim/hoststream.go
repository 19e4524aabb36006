package sim

import (
	"cmp"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/wire"
)

// leastHostWindow keeps a relay's small replay window from shrinking those of the hosts.
const leastHostWindow = 64 << 20

// hostWindows bounds the replay windows of all hosts together, so that they reach equally far back.
type hostWindows struct {
	mu    sync.Mutex
	order []*frameLog // where each kept frame is, the oldest first
	bytes int64
}

// hasStream reports whether the host serves subscribeRepos. It cannot if other processes make the frames.
func (h *Host) hasStream() bool { return !h.Group.NoStream && len(h.net.cfg.RemoteRelays) == 0 }

// publish puts a frame on the host's own stream.
func (h *Host) publish(f frame) {
	if !h.hasStream() {
		return
	}
	w := &h.net.hostWindows
	w.mu.Lock()
	defer w.mu.Unlock()
	h.stream.log.add(f)
	w.order, w.bytes = append(w.order, h.stream.log), w.bytes+int64(len(f.data))
	for w.bytes > max(h.net.cfg.Relay.ReplayBytes, leastHostWindow) {
		w.bytes -= w.order[0].dropOldest()
		w.order = w.order[1:]
	}
}

// Subscribers counts the open connections to the host's own stream.
func (h *Host) Subscribers() int {
	h.stream.mu.Lock()
	defer h.stream.mu.Unlock()
	return len(h.stream.consumers)
}

// hostStreamKinds are the faults of hosts' own streams, and of what only those carry.
var hostStreamKinds = map[string]kind{
	"stream-disconnect": {host: func(_ *Network, f *fault, h *Host) { h.stream.interrupt(f) }},
	"stream-stall":      {host: func(_ *Network, f *fault, h *Host) { h.stream.interrupt(f) }},
	"stream-renumber": {host: func(_ *Network, f *fault, h *Host) {
		h.stream.forget(f, true)
		h.stream.interrupt(f)
	}},
	"stream-expire": {host: func(n *Network, f *fault, h *Host) {
		h.faults.add(f)
		h.stream.interrupt(nil)
		n.later(f, cmp.Or(f.For, defaultOutage).D(), func() {
			h.stream.forget(f, false)
			h.faults.remove(f)
		})
	}},
	"stream-flood": {host: func(n *Network, f *fault, h *Host) { f.pending.Go(func() { n.flood(f, h) }) }},
	"repo-mute": {repo: func(n *Network, f *fault, a *account) {
		a.muted = f
		n.undoLocked(f, a, func() { a.muted = nil })
	}},
	"stream-slander": {repo: (*Network).slander},
	"stream-former": {repo: func(n *Network, f *fault, a *account) {
		if a.former != nil {
			n.hosts[a.former.host].publish(n.retiredFrame(a))
			f.fire(a.index)
		}
	}},
	"stream-defy": {repo: func(n *Network, f *fault, a *account) {
		n.hosts[a.host].publish(accountFrame(a.did, StatusActive))
		f.fire(a.index)
	}},
}

// slander has every other host that is being read lie about an account: that its status is the
// opposite, and that it has a commit under a key that it has retired, or never had.
func (n *Network) slander(f *fault, a *account) {
	lies := []frame{accountFrame(a.did, StatusActive)}
	if a.writable() {
		d := n.rivalDraft(a, time.Now())
		defer drafts.Put(d)
		if d.sign(new(n.key(a.index, -1))); a.retired != nil {
			d.sign(&a.retired.key)
		}
		lies = []frame{d.message.frame(), accountFrame(a.did, StatusTakendown), accountFrame(a.did, StatusDeleted)}
	}
	for _, h := range n.hosts {
		// A mirror that has yet to learn of a move is right to believe the former host.
		if h.Index != a.host && a.former == nil && h.Subscribers() > 0 {
			for _, lie := range lies {
				h.publish(lie)
			}
			f.fire(a.index)
		}
	}
}

// flood has a host announce Count invented accounts a second.
func (n *Network) flood(f *fault, h *Host) {
	const rounds = 10
	for end := time.Now().Add(cmp.Or(f.For, defaultOutage).D()); time.Now().Before(end) && syncx.Sleep(n.ctx, time.Second/rounds); {
		for range cmp.Or(f.Count, 1000) / rounds {
			h.publish(syncFrame(n.plcDID(maxRepos+f.intn(maxRepos)), wire.NewTID(time.Now().UnixMicro(), 0).String(), nil))
		}
		f.fire(-1)
	}
}
