package replica

import (
	"context"
	"slices"
	"time"
)

// A barrier passes any number of groups with one probe of each peer, which concurrent barriers share, and wakes none of them.
// A group has passed once, all after the call began,
//
//  1. a node that holds its Lead for some term has given its commit index,
//  2. the local replica is ready, is in that term, and has applied that index and an entry of that term (see givenup.go), and
//  3. a quorum of the voters that it knows by then have been seen in that term.
//
// By 3 no later leader had been elected when the call began, so by 1 nothing beyond that index had been committed.
// These are ReadIndex's conditions, and no clock has a part in them. journal/one-barrier.md has the hard cases.
//
// A group that takes long also joins a ReadIndex, which goes on through elections and snapshots.
type barrier struct {
	host  *Host
	asked []asking
}

// asking is a peer, and the first of its probes that went after the call began.
type asking struct {
	*peer
	number uint64
}

// passage is one group's way through a barrier.
type passage struct {
	*group
	place        int
	term, commit uint64 // the Lead's, once known
	knownAt      time.Time
	round        *round
}

// ConfirmAll is Confirm for many groups, with an error or nil for each. Twice a tick, giveUp may end the
// wait for one with an error. It is told for how long the replica has known what it must apply.
func (h *Host) ConfirmAll(ctx context.Context, groups []int, giveUp func(group int, behind time.Duration) error) []error {
	errs, waiting := make([]error, len(groups)), make([]passage, 0, len(groups))
	for i, id := range groups {
		if g, err := h.find(uint16(id)); err != nil {
			errs[i] = err
		} else {
			waiting = append(waiting, passage{group: g, place: i})
		}
	}
	b := barrier{host: h, asked: make([]asking, 0, 8)}
	var slow *time.Ticker
	for len(waiting) > 0 {
		// All must pass, so only the first is watched. The others have sent for their answers by the time that it waits.
		first := &waiting[0]
		var answered, applied, read <-chan struct{}
		if applied = first.changed.Wait(); first.commit == 0 || first.applier.index.Load() >= first.commit {
			answered = h.probed.Wait()
		}
		if b.passes(first) {
			waiting = waiting[1:]
			continue
		} else if first.round != nil {
			read = first.round.done
		}
		for i := range waiting[1:] {
			b.learnCommit(&waiting[1+i])
		}
		if slow == nil {
			slow = time.NewTicker(h.cfg.Tick / 2)
			defer slow.Stop()
		}
		select {
		case <-answered:
		case <-applied:
		case <-read:
		case <-first.ctx.Done():
			errs[first.place], waiting = first.gone(), waiting[1:]
		case <-ctx.Done():
			for _, p := range waiting {
				errs[p.place] = ctx.Err()
			}
			return errs
		case <-slow.C:
			waiting = b.retry(waiting, errs, giveUp)
		}
	}
	return errs
}

// retry returns those that go on waiting. A probe may have been lost, or answered before an election.
func (b *barrier) retry(waiting []passage, errs []error, giveUp func(int, time.Duration) error) (rest []passage) {
	for _, a := range b.asked {
		a.probe()
	}
	for _, p := range waiting {
		var behind time.Duration
		if b.passes(&p) {
			continue
		} else if p.applier.index.Load() < p.commit {
			behind = time.Since(p.knownAt)
		}
		if errs[p.place] = giveUp(int(p.id), behind); errs[p.place] == nil {
			if p.round == nil {
				p.round = p.joinRound()
			}
			rest = append(rest, p)
		}
	}
	return rest
}

// view returns a node's word on a group from after the call began, or the zero one.
func (b *barrier) view(node uint64, g *group) probeView {
	if node == b.host.id {
		return g.probeView()
	}
	i := slices.IndexFunc(b.asked, func(a asking) bool { return a.id == node })
	if i < 0 {
		p := b.host.peer(node)
		b.asked = append(b.asked, asking{p, p.probe()})
	} else if a := b.asked[i].probes.answered.Load(); a != nil && a.number >= b.asked[i].number {
		return a.of(g.id)
	}
	return probeView{}
}

// learnCommit keeps the first index that it learns in a term, since each later one would be more to wait for.
func (b *barrier) learnCommit(p *passage) {
	status := p.status.Load()
	if p.commit != 0 && p.term == status.Term || status.Leader == 0 {
		return
	}
	lead := b.view(status.Leader, p.group)
	if p.term, p.commit = lead.term, lead.commit; p.commit != 0 {
		p.knownAt = time.Now()
	}
	// A follower and its leader are a quorum of three. Otherwise all voters are asked now, and not after the wait.
	if !status.members.quorum(func(node uint64) bool { return node == b.host.id || node == status.Leader }) {
		b.hasQuorum(p, status.members)
	}
}

func (b *barrier) hasQuorum(p *passage, m members) bool {
	return m.quorum(func(node uint64) bool { return b.view(node, p.group).term == p.term })
}

func (b *barrier) passes(p *passage) bool {
	if b.learnCommit(p); p.commit != 0 && p.applier.index.Load() >= p.commit {
		// The members are read only now, so they are no older than the leader's.
		if status := p.status.Load(); status.Ready && status.Term == p.term && status.appliedTerm == p.term && b.hasQuorum(p, status.members) {
			return true
		}
	}
	if p.round == nil {
		return false
	}
	select {
	case <-p.round.done:
		return true
	default:
		return false
	}
}
