package shard

import (
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/resync"
)

// vettingPatience is how long a first commit waits for a relay's answer. A later one still hides the account.
const vettingPatience = 2 * time.Second

// commitWorld is the world in which the repo's commits are judged.
func (r *repo) commitWorld() actor.World {
	w := r.l.world()
	w.Signal = r.l.env.Signal
	w.Unvetted = !r.Loaded() && !r.asking && (!r.l.jobs.KnowsBans() || len(r.l.jobs.UnheardRelays(&r.State)) > 0)
	return w
}

// startVetting has the relays asked beside the queue, if a first commit waits for that. It needs no turn at the host, which may be down.
func (r *repo) startVetting() {
	if !r.Vetting || r.asking {
		return
	}
	l, did, state := r.l, r.DID, r.State
	r.asking = true
	r.holds++
	l.spawn(func() error { return l.vet(did, &state) })
}

func (l *Leader) vet(did string, state *actor.State) error {
	select {
	case <-l.env.Hosts.BansKnown():
	case <-l.ctx.Done():
		return nil
	}
	// A call fails only once the leader has stopped, which the last reports.
	patience := time.AfterFunc(vettingPatience, func() { _, _ = l.call(did, (*repo).Vetted) })
	gaps := map[string]uint64{}
	var asking sync.WaitGroup
	var failed sync.Map
	for _, relay := range l.jobs.UnheardRelays(state) {
		gaps[relay] = l.env.Hosts.Relay(relay).Gaps
		asking.Go(func() {
			if claim, err := l.jobs.AskRelay(l.ctx, relay, did, state, actor.Repair); claim.TakenDown() {
				_, _ = l.call(did, func(r *repo) { r.Relayed(l.world(), claim) })
			} else if !resync.Heard(err) {
				failed.Store(relay, err)
			}
		})
	}
	asking.Wait()
	patience.Stop()
	_, _ = l.call(did, (*repo).Vetted)
	for relay, before := range gaps {
		if _, unheard := failed.Load(relay); unheard || l.env.Hosts.Relay(relay).Gaps != before {
			l.Reviews.Owe([]string{relay})
		}
	}
	_, err := l.call(did, func(r *repo) {
		r.asking = false
		r.holds--
	})
	return err
}
