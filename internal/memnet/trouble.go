package memnet

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Trouble is a fault of what one machine sends to another. Either may be Anyone.
type Trouble struct {
	From, To int
	// Server, if set, picks the connections by the address that was dialled.
	Server func(netip.AddrPort) bool

	// Cut holds back every write of at least CutFrom bytes, and all that follows it.
	Cut     bool
	CutFrom int
	// Delay is added to the usual one. Rate, if set, is the bytes a second of each connection.
	Delay time.Duration
	Rate  int
}

// Begin lets a trouble last until mend is called. Troubles may overlap.
func (n *Network) Begin(t Trouble) (mend func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.troubles = append(n.troubles, &t)
	return sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.troubles = slices.DeleteFunc(n.troubles, func(other *Trouble) bool { return other == &t })
		n.mended.Fire()
	})
}

// Cut holds back what one machine sends to another, until mend is called.
func (n *Network) Cut(from, to int) (mend func()) {
	return n.Begin(Trouble{From: from, To: to, Cut: true})
}

// way is one direction of a connection.
type way struct {
	from, to int // machines
	server   netip.AddrPort
}

func (w way) back() way { return way{w.to, w.from, w.server} }

func (t *Trouble) meets(w way) bool {
	return (t.From == w.from || t.From == Anyone) && (t.To == w.to || t.To == Anyone) && (t.Server == nil || t.Server(w.server))
}

// meetsCutLocked reports whether a transfer must wait, and counts it if so.
func (n *Network) meetsCutLocked(w way, bytes int) bool {
	cut := slices.ContainsFunc(n.troubles, func(t *Trouble) bool { return t.Cut && bytes >= t.CutFrom && t.meets(w) })
	if cut {
		n.held[w.from]++
		n.held[w.to]++
	}
	return cut
}

// slowedLocked returns how much later than usual a write arrives.
func (p *pipe) slowedLocked(bytes int) (delay time.Duration) {
	for _, t := range p.net.troubles {
		if !t.meets(p.way) {
			continue
		}
		if delay += t.Delay; t.Rate > 0 {
			queued := max(0, time.Until(p.freeAt)) + time.Duration(bytes)*time.Second/time.Duration(t.Rate)
			p.freeAt, delay = time.Now().Add(queued), delay+queued
		}
	}
	return delay.Round(time.Millisecond)
}
