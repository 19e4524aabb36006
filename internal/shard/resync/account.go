package resync

import (
	"context"
	"errors"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
)

// The steps of a job that ask about the account. What each answer may do is the actor's business.

// ClaimOf puts an answer in the actor's terms.
func ClaimOf(s hosts.RepoStatus) actor.Claim {
	if s.Missing {
		s.Status = actor.Deleted
	}
	return actor.Claim{Active: s.Active, Status: s.Status, Rev: s.Rev, Head: s.Head, Redirected: s.Redirected}
}

// check asks the host for the account's status.
func (j *Job) check(state *actor.State) func(*actor.Repo) {
	var epoch uint64
	if err := j.shard.Call(j.did, func(r *actor.Repo) { epoch, *state = r.Epoch, r.State }); err != nil || state.Host != j.host {
		return func(*actor.Repo) {}
	}
	claim, by, err := j.askHost(state)
	return j.verdict(state, epoch, claim, by, err)
}

func (j *Job) askHost(state *actor.State) (actor.Claim, actor.Party, error) {
	status, err := j.turn.Status(j.ctx, j.did, state.Claimed)
	if !errors.Is(err, hosts.ErrNoAnswer) {
		return ClaimOf(status), actor.ByHost, err
	}
	other := ClaimOf(status)
	if inDoubt := !other.Active || !state.Active() || state.Heard != ""; inDoubt && !state.Refused(j.shard.World(), other.Rev) {
		if status, err = j.turn.Exports(j.ctx, j.did, state.Rev); !errors.Is(err, hosts.ErrNoAnswer) {
			status.Rev, status.Head = other.Rev, other.Head
			return ClaimOf(status), actor.ByExport, err
		}
	}
	return state.Hearsay(other), actor.ByHearsay, nil
}

// confirmsLoss reports whether a host that has no export of an account says nothing else of it either.
// One that still has a status for it is failing, and its word purges nothing.
func (j *Job) confirmsLoss() bool {
	status, err := j.turn.Status(j.ctx, j.did, false)
	return errors.Is(err, hosts.ErrNoAnswer) || err == nil && ClaimOf(status).Status == actor.Deleted
}

// verdict takes the word of the host, or of what stands in for it, unless the repo
// has changed since epoch.
func (j *Job) verdict(state *actor.State, epoch uint64, claim actor.Claim, by actor.Party, err error) func(*actor.Repo) {
	switch {
	case err != nil:
	case !claim.Active && claim.Status == actor.Deleted && state.Loaded():
		// The old home of a migrated account says the same. A changed host moves the epoch.
		err = j.shard.Refresh(j.ctx, j.did, true)
	case claim.Active && state.Upstream:
		var takedown actor.Claim
		if takedown, err = j.relayTakedown(state); takedown.TakenDown() {
			claim, by = takedown, actor.ByRelay
		}
	}
	return func(r *actor.Repo) {
		switch w := j.shard.World(); {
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
func (j *Job) relayTakedown(state *actor.State) (standing actor.Claim, failure error) {
	for _, relay := range j.shard.Hosts.Relays() {
		if relay == j.host {
			continue
		}
		claim, err := j.shard.AskRelay(j.ctx, relay, j.did, actor.Repair)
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
func (j *Job) needsVetting(s *actor.State) bool {
	if j.vetted || s.Served() {
		return false
	}
	select {
	case <-j.shard.Hosts.BansKnown():
		return len(j.unheardRelays(s)) > 0
	default:
		return true
	}
}

// unheardRelays returns those that may have taken down, unknown to us, an account that is about to be loaded.
func (j *Job) unheardRelays(s *actor.State) (relays []string) {
	if s.Loaded() || s.Upstream || !s.Known && s.Probed {
		return nil
	}
	for _, relay := range j.shard.Hosts.Relays() {
		if relay != s.Relay && relay != s.Host && !j.shard.Hosts.Relay(relay).Covered() {
			relays = append(relays, relay)
		}
	}
	return relays
}

// vet waits for the relays' bans, and asks those whose takedowns have not been read.
// One that fails holds nothing up for long, and is asked again later.
func (j *Job) vet(state *actor.State) func(*actor.Repo) {
	s := j.shard
	var takedown actor.Claim
	select {
	case <-s.Hosts.BansKnown():
	case <-j.ctx.Done():
	}
	for _, relay := range j.unheardRelays(state) {
		claim, err := s.AskRelay(j.ctx, relay, j.did, j.class)
		switch {
		case claim.TakenDown():
			takedown = claim
		case err != nil && claim.Status != actor.Deleted: // A relay that does not know the account will not list it either.
			j.unheard = j.unheard || !errors.Is(err, hosts.ErrNoAnswer)
			s.Hosts.AwaitReading(j.ctx, relay)
		}
	}
	return func(r *actor.Repo) {
		j.vetted = j.ctx.Err() == nil
		r.Relayed(s.World(), takedown)
	}
}

// AskRelay returns a relay's word on an account.
func (s *Shard) AskRelay(ctx context.Context, relay, did string, class actor.Class) (actor.Claim, error) {
	status, err := s.Hosts.AskRelay(ctx, relay, did, class)
	claim := ClaimOf(status)
	claim.Relay = relay
	return claim, err
}
