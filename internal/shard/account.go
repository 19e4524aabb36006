package shard

import (
	"errors"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
)

// The steps of a job that ask about the account. What each answer may do is the actor's business.

func claimOf(s hosts.RepoStatus) actor.Claim {
	if s.Missing {
		s.Status = actor.Deleted
	}
	return actor.Claim{Active: s.Active, Status: s.Status, Rev: s.Rev, Head: s.Head, Redirected: s.Redirected}
}

// check asks the host for the account's status.
func (j *job) check(state *actor.State) func(*repo) {
	var epoch uint64
	if _, err := j.l.call(j.did, func(r *repo) { epoch, *state = r.Epoch, r.State }); err != nil || state.Host != j.host {
		return func(*repo) {}
	}
	claim, by, err := j.askHost(state)
	return j.verdict(state, epoch, claim, by, err)
}

func (j *job) askHost(state *actor.State) (actor.Claim, actor.Party, error) {
	status, err := j.turn.Status(j.ctx, j.did, state.Claimed)
	if !errors.Is(err, hosts.ErrNoAnswer) {
		return claimOf(status), actor.ByHost, err
	}
	other := claimOf(status)
	if inDoubt := !other.Active || !state.Active() || state.Heard != ""; inDoubt && !state.Refused(j.l.world(), other.Rev) {
		if status, err = j.turn.Exports(j.ctx, j.did, state.Rev); !errors.Is(err, hosts.ErrNoAnswer) {
			status.Rev, status.Head = other.Rev, other.Head
			return claimOf(status), actor.ByExport, err
		}
	}
	return state.Hearsay(other), actor.ByHearsay, nil
}

// confirmsLoss reports whether a host that has no export of an account says nothing else of it either.
// One that still has a status for it is failing, and its word purges nothing.
func (j *job) confirmsLoss() bool {
	status, err := j.turn.Status(j.ctx, j.did, false)
	return errors.Is(err, hosts.ErrNoAnswer) || err == nil && claimOf(status).Status == actor.Deleted
}

// verdict takes the word of the host, or of what stands in for it, unless the repo
// has changed since epoch.
func (j *job) verdict(state *actor.State, epoch uint64, claim actor.Claim, by actor.Party, err error) func(*repo) {
	switch {
	case err != nil:
	case !claim.Active && claim.Status == actor.Deleted && state.Loaded():
		// The old home of a migrated account says the same. A changed host moves the epoch.
		err = j.l.refresh(j.ctx, j.did, true)
	case claim.Active && state.Upstream:
		var takedown actor.Claim
		if takedown, err = j.relayTakedown(state); takedown.TakenDown() {
			claim, by = takedown, actor.ByRelay
		}
	}
	return func(r *repo) {
		switch w := j.l.world(); {
		case r.Epoch != epoch:
		case err == nil:
			r.Decided(w, claim, by)
		case r.Check:
			r.CheckFailed(w, err)
		default:
			r.FetchFailed(w, err, true)
		}
	}
}

// relayTakedown returns the word of a relay that has itself taken down an account
// that its host shows, if any has. A relay that gives no answer has lifted nothing,
// but nor has it taken down anything that it has not told of.
func (j *job) relayTakedown(state *actor.State) (standing actor.Claim, failure error) {
	for _, relay := range j.l.env.Hosts.Relays() {
		if relay == j.host {
			continue
		}
		claim, err := j.l.askRelay(j.ctx, relay, j.did, actor.Repair)
		switch {
		case claim.TakenDown():
			return claim, nil
		case err == nil || !state.HeldBy(relay):
		case errors.Is(err, hosts.ErrNoAnswer):
			standing = actor.Claim{Status: actor.Takendown, Relay: relay}
		default:
			failure = err
		}
	}
	return standing, failure
}

// needsVetting reports whether the relays must be heard before the account is shown.
func (j *job) needsVetting(s *actor.State) bool {
	if j.vetted || s.Served() {
		return false
	}
	select {
	case <-j.l.env.Hosts.BansKnown():
		return len(j.unheardRelays(s)) > 0
	default:
		return true
	}
}

// unheardRelays returns those that may have taken down, unknown to us, an account that is about to be loaded.
func (j *job) unheardRelays(s *actor.State) (relays []string) {
	if s.Loaded() || s.Upstream || !s.Known && s.Probed {
		return nil
	}
	for _, relay := range j.l.env.Hosts.Relays() {
		if relay != s.Relay && relay != s.Host && !j.l.env.Hosts.Relay(relay).Covered() {
			relays = append(relays, relay)
		}
	}
	return relays
}

// vet waits for the relays' bans, and asks those whose takedowns have not been read.
// One that fails holds nothing up for long, and is asked again later.
func (j *job) vet(state *actor.State) func(*repo) {
	l := j.l
	var takedown actor.Claim
	select {
	case <-l.env.Hosts.BansKnown():
	case <-j.ctx.Done():
	}
	for _, relay := range j.unheardRelays(state) {
		claim, err := l.askRelay(j.ctx, relay, j.did, j.class)
		switch {
		case claim.TakenDown():
			takedown = claim
		case err != nil && claim.Status != actor.Deleted: // A relay that does not know the account will not list it either.
			j.unheard = j.unheard || !errors.Is(err, hosts.ErrNoAnswer)
			l.env.Hosts.AwaitReading(j.ctx, relay)
		}
	}
	return func(r *repo) {
		j.vetted = j.ctx.Err() == nil
		r.Relayed(l.world(), takedown)
	}
}
