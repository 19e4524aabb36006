package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// stepDownWait is how long a plan waits for a leader to notice that its majority is gone, or for an election to end.
const stepDownWait = 10 * time.Second

var errStillLed = errors.New("still has a leader, although most of its voters do not answer here: make sure that they are switched off")

var errElecting = errors.New("has no leader, although most of its voters are up: wait for its election, or see `cluster status`")

// RecoveryPlan is what a recovery would do.
type RecoveryPlan struct {
	// Date is the recovery's, if the caller knows it better than this machine's clock.
	Date time.Time

	Lost  []string
	Forks []Fork

	lost            []NodeID
	picture         *picture
	copies          []copies // by slot
	forksMembership bool
	highest         uint64 // of the layout's version, and all terms and indexes
}

// FirstLiving returns the member that is to carry a recovery out, so that no two run at once.
func (c *Cluster) FirstLiving(ctx context.Context) NodeID {
	return slices.Min(append(slices.Collect(maps.Keys(c.survey(ctx, c.view.Load().layout, noBriefing).reports)), c.id))
}

// PlanRecovery changes nothing. The operator must have named exactly the members that are silent.
func (c *Cluster) PlanRecovery(ctx context.Context, lost []string) (*RecoveryPlan, error) {
	if c.pool == nil || c.Restoring() {
		return nil, fmt.Errorf("%w: a node that runs alone, or is being restored, has nothing to recover", ErrRefused)
	}
	for began := time.Now(); ; {
		plan, err := c.planRecovery(ctx, lost)
		if !errors.Is(err, errStillLed) && !errors.Is(err, errElecting) || time.Since(began) > stepDownWait || !syncx.Sleep(ctx, surveyEvery) {
			return plan, err
		}
	}
}

func (c *Cluster) planRecovery(ctx context.Context, lost []string) (*RecoveryPlan, error) {
	p, err := c.surveyNewest(ctx)
	if err != nil {
		return nil, err
	}
	plan := &RecoveryPlan{picture: p, highest: p.Version}
	var unnamed []string
	for _, m := range p.Nodes {
		switch named := slices.Contains(lost, m.name()) || slices.Contains(lost, m.ID.String()); {
		case p.reports[m.ID] != nil && named && !p.reports[m.ID].Blank:
			return nil, fmt.Errorf("%w: %s is up; if that is a new node in a lost one's place, leave it out, as the lost one needs no naming", ErrRefused, m.name())
		case p.reports[m.ID] != nil || slices.Contains(p.Removed, m.ID):
		case named || m.Addr == "":
			plan.lost, plan.Lost = append(plan.lost, m.ID), append(plan.Lost, m.name())
		default:
			unnamed = append(unnamed, m.name())
		}
	}
	if unnamed != nil {
		return nil, fmt.Errorf("%w: these nodes do not answer, so start them, or name them as lost: %s", ErrRefused, strings.Join(unnamed, " "))
	}
	if plan.copies, err = c.findCopies(ctx, p); err != nil {
		return nil, err
	}
	return plan, plan.chooseForks()
}

// copies are a group's replicas on the nodes that are up.
type copies map[NodeID]replica.Status

// best returns the whole one whose log goes furthest, or 0.
func (all copies) best() (holder NodeID) {
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if s := all[id]; !s.Installing && s.Applied > 0 && all[holder].Last.Before(s.Last) {
			holder = id
		}
	}
	return holder
}

func (all copies) led() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(all)), func(s replica.Status) bool { return s.Leading })
}

// serveReplicas leaves Trusted set only where the replica has had its vote, and the node has been in touch, ever since it caught up.
func (c *Cluster) serveReplicas(ctx context.Context, _ struct{}) ([]replica.Status, error) {
	if err := errors.Join(c.host.FinishForks(ctx), c.host.AwaitReplay(ctx)); err != nil {
		return nil, err
	}
	all, v := c.host.Statuses(), c.view.Load()
	missed := c.outOfTouch() || c.host.Space().Spare < 0
	for i, s := range all {
		all[i].Forgotten = s.Forgotten || s.GivenUp // Neither helps to elect a leader.
		all[i].Trusted = s.Trusted && !missed && slices.Contains(s.Voters, uint64(c.id)) && !slices.Contains(*c.untrusted.Load(), v.slot(s.Group))
	}
	return all, nil
}

func (c *Cluster) findCopies(ctx context.Context, p *picture) ([]copies, error) {
	found := make([]copies, len(p.Place))
	for slot := range found {
		found[slot] = copies{}
	}
	living := slices.Sorted(maps.Keys(p.reports))
	for i, result := range c.own.replicas.CallEach(ctx, living, nothing) {
		if result.Err != nil {
			return nil, fmt.Errorf("%s: %w", p.names(living[i])[0], result.Err)
		}
		for _, s := range result.Resp {
			found[p.slot(s.Group)][living[i]] = s
		}
	}
	return found, nil
}

// IsCurrent reports whether a shard's best copy lacks at most the last seconds before its majority was lost.
func (plan *RecoveryPlan) IsCurrent(shard int) bool {
	holder := plan.copies[shard].best()
	// An older program says Trusted even if it has been out of touch.
	return plan.copies[shard][holder].Trusted
}

// Spares returns the other nodes with a whole copy of a fork's shard, which the fork would cost. Those in equal have all of its writes.
func (plan *RecoveryPlan) Spares(f Fork) (equal, older []NodeID) {
	all := plan.copies[f.Shard]
	for _, id := range slices.Sorted(maps.Keys(all)) {
		switch s := all[id]; {
		case id == f.Node || s.Installing || s.Applied == 0:
		case s.Last == all[f.Node].Last:
			equal = append(equal, id)
		default:
			older = append(older, id)
		}
	}
	return equal, older
}

// Name returns a member's name.
func (plan *RecoveryPlan) Name(id NodeID) string { return plan.picture.names(id)[0] }

func most(voters []NodeID, are func(NodeID) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(voters), are)) < len(voters)
}

func (plan *RecoveryPlan) chooseForks() error {
	p := plan.picture
	loading := map[NodeID]int{}
	load := func(id NodeID) int {
		return p.reports[id].shards(p.layout) + loading[id] + p.Shards*oneIf(p.member(id).Draining)
	}
	for slot, all := range plan.copies {
		for _, s := range all {
			plan.highest = max(plan.highest, s.Term, s.Last.Index)
		}
		takesPart := func(id NodeID) bool {
			s := all[id]
			return p.reports[id] != nil && !s.Forgotten && !slices.ContainsFunc(nodeIDs(s.WaitingFor), func(other NodeID) bool { return s.Blank || p.reports[other] == nil })
		}
		// An old copy names voters that have since given the group away, as its own node has.
		canVote := func(id NodeID) bool {
			s, held := all[id]
			return takesPart(id) && slices.Contains(p.Place[slot], id) || held && s.Trusted
		}
		g, holder := p.groups[slot], all.best()
		switch best := all[holder]; {
		case g != nil && most(g.Voters, takesPart):
		case g != nil || all.led():
			return fmt.Errorf("%w: %s %w", ErrRefused, p.slotName(slot), errStillLed)
		case most(nodeIDs(best.Voters), canVote) && !best.Changing:
			return fmt.Errorf("%w: %s %w", ErrRefused, p.slotName(slot), errElecting)
		case slot == p.metaSlot():
			plan.forksMembership = true
		case holder != 0:
			plan.Forks = append(plan.Forks, Fork{slot, holder, true, best.Last.Index})
		default:
			emptiest := slices.MinFunc(slices.Sorted(maps.Keys(p.reports)), func(a, b NodeID) int { return load(a) - load(b) })
			plan.Forks = append(plan.Forks, Fork{Shard: slot, Node: emptiest})
			loading[emptiest]++
		}
	}
	return nil
}

// checkPlan is for when the lost nodes are shut out. Until then one of them may have come back, and helped a shard to go on.
func (c *Cluster) checkPlan(ctx context.Context, plan *RecoveryPlan) error {
	found, err := c.findCopies(ctx, plan.picture)
	if err != nil {
		return err
	}
	for _, f := range plan.Forks {
		then, now := plan.copies[f.Shard], found[f.Shard]
		kept := then[then.best()].Last
		if f.HasCopy { // Whatever that has gained is kept too.
			kept = now[f.Node].Last
			delete(now, f.Node)
		}
		if now.led() || kept.Before(now[now.best()].Last) {
			return fmt.Errorf("%w: shard %d has gone on since the recovery was planned: make sure that the lost nodes are switched off, and repeat it", ErrRefused, f.Shard)
		}
	}
	return nil
}
