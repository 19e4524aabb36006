package replica

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Timeouts, in ticks.
const (
	silentTicks  = 8   // a node not heard for this long is taken for dead
	staggerTicks = 2   // then its followers campaign in turn, this far apart
	quorumTicks  = 15  // Raft's own check of the quorum, and its limit for a transfer
	idleTicks    = 10  // between an idle group's heartbeats
	orphanTicks  = 40  // a leader whose node lives, but which says nothing for this long, is gone
	declineTicks = 300 // for which a replica that could not lead is not asked to again
	offerTicks   = 5   // between offers of a snapshot
)

// timers is the part of a group that decides when it campaigns.
type timers struct {
	tickedAt      int64
	activeAt      int64  // when entries last moved
	leaderAt      int64  // when the leader last spoke
	leaderBoot    uint64 // its node's boot at that time
	campaignAt    int64
	campaigns     int    // since there last was a leader
	favourite     uint64 // campaigns first, until the group has had a leader
	declinesUntil int64
	declines      int
	giveUpAt      int64  // when an unfit leader stops waiting for its successor to catch up, or 0
	lastResort    uint64 // the term that this node was asked to lead although it was unfit

	earlyPreVote *pb.Message // the last one since the leader spoke
	pinsAtStart  *pins       // when the role or the term last changed
}

func (g *group) leading() bool { return g.role == raft.StateLeader }

// established reports whether the replica leads and has applied all entries of earlier terms.
func (g *group) established() bool { return g.leading() && g.applied.Term == g.hard.Term }

// touch notes that the group is not idle.
func (g *group) touch() {
	g.activeAt = g.host.now()
	g.idle.Store(false)
}

func (g *group) tick(now int64) {
	beat := now/idleTicks != g.tickedAt/idleTicks
	g.tickedAt, g.stale = now, true
	quiet := g.ready && now-g.activeAt > 1 && !g.rounds.pending() && len(g.waits)+len(g.held) == 0
	switch {
	case g.doubt.hearing:
		// A leftover of a group that has moved on would ask for ever, so it asks less often.
		if now-g.activeAt < orphanTicks || beat {
			g.ask()
		}
	case g.leading():
		quiet = g.tickLeader(now, quiet, beat)
	default:
		g.tickFollower(now)
	}
	g.idle.Store(quiet && g.leader != 0)
}

func (g *group) tickLeader(now int64, quiet, beat bool) (stillQuiet bool) {
	h := g.host
	if !g.members.quorum(func(node uint64) bool { return node == h.id || h.peer(node).silence() < silentTicks+2*staggerTicks }) {
		g.logger.Debug("stepping down: most voters are silent")
		// The first check clears Raft's record of who is active, and the second steps down.
		g.step(local(pb.MsgCheckQuorum, 0))
		g.step(local(pb.MsgCheckQuorum, 0))
		return false
	}
	replicated, strained := g.hard.Commit, false
	for node, pr := range g.followers() {
		replicated = min(replicated, pr.Match)
		p := h.peer(node)
		if !p.live() {
			g.node.ReportUnreachable(node)
			delete(g.appliedBy, node) // It may return with less.
			continue
		}
		quiet = quiet && pr.Match == g.last.Index
		lagging := pr.State == tracker.StateReplicate && !pr.IsLearner && pr.Match+strainedEntries < g.last.Index
		strained = strained || lagging || p.flags.Load()&flagStrained != 0
		if pr.State == tracker.StateSnapshot && now%offerTicks == 0 {
			g.node.ReportSnapshot(node, raft.SnapshotFailure) // So that it is offered again.
		}
	}
	g.replicated.Store(replicated)
	g.strained.Store(strained)
	if quiet = !g.shedLead(now) && quiet && !g.transferring(); !quiet || beat {
		g.node.Tick()
	}
	return quiet
}

func (g *group) tickFollower(now int64) {
	// Should this replica come to lead, it knows for how long each voter has been gone.
	g.host.keepInTouch(g.members.Voters)
	g.host.keepInTouch(g.members.Learners) // One may be taking a snapshot from here.
	if g.leader != 0 {
		p := g.host.peer(g.leader)
		p.use()
		restarted := g.leaderBoot != 0 && p.boot.Load() != g.leaderBoot
		if p.silence() < silentTicks && now-g.leaderAt < orphanTicks && !restarted {
			return
		}
		g.logger.Debug("the leader is gone", "leader", g.leader, "silentTicks", p.silence(), "restarted", restarted)
		g.forgetLeader()
	}
	if g.last.Before(g.doubt.floor) && now%offerTicks == 0 {
		g.setFloor()
		g.ask()
	} else if g.members.joint() && now%idleTicks == 0 {
		g.ask()
	}
	if !g.hollow && g.copiesUnled() {
		g.hollowOut()
	}
}

// followers returns the leader's view of the other replicas.
func (g *group) followers() map[uint64]tracker.Progress {
	all := map[uint64]tracker.Progress{}
	g.node.WithProgress(func(node uint64, _ raft.ProgressType, pr tracker.Progress) {
		if node != g.host.id {
			all[node] = pr
		}
	})
	return all
}

func (g *group) heardLeader(m *pb.Message) {
	if m.GetTerm() >= g.hard.Term {
		g.leaderAt, g.leaderBoot, g.earlyPreVote = g.host.now(), g.host.peer(m.GetFrom()).boot.Load(), nil
	}
}

// forgetLeader lets the replica vote for another, and starts the wait for its own turn.
func (g *group) forgetLeader() {
	// The other followers need time to notice a silence, but they all meet a refusal at once.
	wait := int64(staggerTicks)
	if g.leaderRefuses() {
		wait = 0
	}
	must(g.node.ForgetLeader())
	g.advance()
	g.scheduleCampaign(wait)
}

// heedRefusal also answers a candidate that has met the refusal a moment sooner.
func (g *group) heedRefusal() {
	if g.advance(); g.doubt.hearing || !g.leaderRefuses() {
		return
	}
	early := g.earlyPreVote
	if g.forgetLeader(); early != nil {
		g.receive(early)
	}
}

func (g *group) leaderRefuses() bool {
	return g.leader != 0 && !g.leading() && g.host.peer(g.leader).refusing.Load()
}

func (g *group) leaderChanged() {
	g.touch()
	g.stale, g.giveUpAt, g.pinsAtStart = true, 0, g.host.roster.current.Load()
	if g.lead != nil && (!g.leading() || g.lead.term != g.hard.Term) {
		g.endLead()
	}
	if g.leader != 0 {
		g.campaigns, g.favourite = 0, 0
		g.rounds.sentAt = -retryTicks
	} else {
		g.backOff() // An election is under way.
	}
}

// Favourite is the voter whose turn to campaign comes first while all are live.
func Favourite(group uint16, voters []uint64) uint64 {
	if len(voters) == 0 {
		return 0
	}
	return union(voters)[int(group)%len(voters)]
}

// scheduleCampaign gives each live voter a turn of its own, so that votes do not split. The order
// differs between groups, so that a dead node's leads spread.
func (g *group) scheduleCampaign(wait int64) {
	voters := slices.DeleteFunc(g.members.allVoters(), func(node uint64) bool { return !g.host.Live(node) })
	if turn := slices.Index(voters, g.host.id); turn >= 0 {
		first := slices.Index(voters, g.favourite)
		if first < 0 {
			first = int(g.id) % len(voters)
		}
		wait += staggerTicks * int64((turn+len(voters)-first)%len(voters))
	}
	if g.favourite != 0 && g.favourite != g.host.id {
		wait += silentTicks // The favourite's first try may reach voters that are still hearing.
	}
	g.campaignAt = g.host.now() + wait + g.reluctance()
}

// backOff waits longer after each failed campaign, as a slow disk needs time to record its vote.
func (g *group) backOff() {
	span := int64(2*staggerTicks) << min(g.campaigns/2, 2)
	if g.favourite == g.host.id && g.campaigns < 3 && g.role != raft.StateCandidate {
		span = 1
	}
	g.campaignAt = g.host.now() + span + rand.Int64N(span) + g.reluctance()
}

// reluctance lets the fit voters campaign before an unfit one does.
func (g *group) reluctance() (ticks int64) {
	if g.host.flags.Load()&flagUnfit != 0 && slices.ContainsFunc(g.members.Voters, g.fitPeer) {
		return silentTicks
	}
	return 0
}

func (g *group) maybeCampaign() {
	if g.leader != 0 || g.doubt.hearing || g.host.now() < g.campaignAt || !g.mayLead() || g.applied.Index < g.members.Since {
		return
	}
	g.campaigns++
	g.backOff()
	must(g.node.Campaign())
	g.advance()
}

func (g *group) mayLead() bool {
	barred := g.id != MetaGroup && g.host.flags.Load()&flagBarred != 0
	return !g.hollow && !g.doubt.givenUp && !barred && !g.last.Before(g.doubt.floor)
}

// willing reports whether a node with these flags may be given the group's lead.
func (g *group) willing(flags uint64) bool {
	return flags&flagsBadDisk == 0 && (g.id == MetaGroup || flags&flagBarred == 0)
}

// SetCanLead says whether this node may lead shards. While it may not, it does not campaign, refuses
// transfers, and hands over the leads that it has. MetaGroup is not affected.
func (h *Host) SetCanLead(can bool) { h.setFlags(flagBarred, !can) }

func (h *Host) setFlags(flags uint64, on bool) {
	var before uint64
	if on {
		before = ^h.flags.Or(flags)
	} else {
		before = h.flags.And(^flags)
	}
	if before&flags != 0 {
		h.alarm.Store(true)
	}
}

// reelect starts a new term at once, with this node as the candidate.
func (g *group) reelect() {
	g.step(local(pb.MsgHeartbeatResp, g.hard.Term+1))
	if g.mayLead() {
		g.step(local(pb.MsgTimeoutNow, 0))
	}
	g.advance()
}
