package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/fitness"
)

// fitnessGauge is what a Host keeps to judge its own fitness.
type fitnessGauge struct {
	last  atomic.Pointer[judged]
	judge fitness.Judge // belongs to checkFitness
}

type judged struct {
	verdict fitness.Verdict
	told    fitness.Waits
}

// Fitness is this node's verdict on itself, as of the last tick. It is cheap.
func (h *Host) Fitness() fitness.Verdict { return h.fitness.last.Load().verdict }

func (h *Host) uptime() time.Duration { return time.Since(h.opened) }

// watchFitness judges the node once a tick. A nap of a whole tick could keep in step with a CPU quota.
func (h *Host) watchFitness() {
	var cores fitness.Cores
	for naps := 0; cores.Nap(h.ctx, h.cfg.Tick/2); naps++ {
		if naps%2 == 0 {
			h.checkFitness(&cores)
		}
	}
}

// checkFitness touches neither the disk nor the data store, which may hang.
func (h *Host) checkFitness(cores *fitness.Cores) {
	f := &h.fitness
	own, coresFull := fitness.Waits{}, false
	if h.cfg.Work != nil {
		own, coresFull = h.cfg.Work()
	}
	own[fitness.Disk], own[fitness.CPU] = h.log.Stalled(), cores.Withheld()
	peers := h.timeLinks(&own)
	next := new(judged)
	next.verdict, next.told = f.judge.Step(time.Now(), own, fitness.Load{CoresFull: coresFull, Queueing: cores.Queueing()}, peers)
	h.setFlags(flagCoresFull, coresFull)
	h.setFlags(flagUnfit, next.verdict.Unfit != "")
	switch was, now := f.last.Swap(next).verdict, next.verdict; {
	case now.Unfit != was.Unfit && now.Unfit != "":
		h.cfg.Logger.Warn("this node is unfit, and hands its work to others", "because", now.Unfit)
	case now.Unfit != was.Unfit:
		h.cfg.Logger.Info("this node is fit again")
	case now.Distant != was.Distant:
		h.cfg.Logger.Info("this node's distance from the others has changed", "distant", now.Distant, "roundTrip", own[fitness.Distance])
	}
}

// timeLinks fills in the waits that are about peers, and returns the live ones.
func (h *Host) timeLinks(own *fitness.Waits) (peers []fitness.Peer) {
	var live []*peer
	var links []fitness.Waits
	h.eachPeer(func(p *peer) {
		link, theirs := p.timer.read(h, p.live() && p.silence() < silentTicks/2)
		if p.live() {
			live, links = append(live, p), append(links, link)
			peers = append(peers, fitness.Peer{Waits: theirs, Unfit: p.flags.Load()&flagUnfit != 0})
		}
	})
	// One slow link does not show at which end the fault is, and the others may be idle.
	if slices.ContainsFunc(links, func(link fitness.Waits) bool { return link[fitness.Links] >= overdueTicks*h.cfg.Tick }) {
		for _, p := range live {
			p.sendMark(markPadding)
		}
	}
	for _, kind := range []fitness.Kind{fitness.Links, fitness.Delay, fitness.Distance} {
		waits := make([]time.Duration, len(links))
		for i, link := range links {
			waits[i] = link[kind]
		}
		own[kind] = fitness.Median(waits)
	}
	return peers
}

// RoundTrip is the time in which this node reaches half of its peers, or 0 if it has none.
func (h *Host) RoundTrip() time.Duration { return max(h.fitness.last.Load().told[fitness.Distance], 0) }
