package judge

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/audit/record"
)

// RecoveryTime is how long a node may take to serve, with no operator, once all are up.
const RecoveryTime = time.Minute

// The manual gives no time in which a probe must notice a fault. It gives live 15 s, a minute and 1%, to which these add a margin.
const (
	readyTime = 7 * time.Second
	spareTime = 4 * time.Second

	liveSilence = 20 * time.Second
	liveLag     = 65 * time.Second
	liveOneIn   = 50
)

// until returns the time of the first mark that matches, or the default.
func until(marks []Mark, otherwise record.Time, match func(Mark) bool) record.Time {
	if i := slices.IndexFunc(marks, match); i >= 0 {
		return marks[i].At
	}
	return otherwise
}

// checkProbes demands that a node which is away fails /readyz, and that all fail /restartz meanwhile.
func (j *judge) checkProbes(marks []Mark) {
	j.Checked["probes that passed"] = len(j.rec.Probes)
	for i, away := range marks {
		if away.Note != Away {
			continue
		}
		j.Checked["nodes away"]++
		back := until(marks[i:], never, func(m Mark) bool { return m.Note == Back && m.Name == away.Name })
		for _, probe := range j.rec.Probes {
			switch node, after := j.rec.Nodes[probe.Node], probe.Start.Sub(away.At); {
			case probe.End >= back:
			case probe.Claim == record.Ready && node == away.Name && after > readyTime:
				j.violate(FalseReady, probe.End, "%s, after %v", node, after)
			case probe.Claim == record.Spare && after > spareTime:
				j.violate(FalseSpare, probe.End, "%s says so %v after %s went away", node, after, away.Name)
			}
		}
	}
}

// checkRecovery demands that each node of a whole cluster is ready and answers a count, which needs every shard.
// A next fault that comes within RecoveryTime ends the demand.
func (j *judge) checkRecovery(marks []Mark) {
	for i, whole := range marks {
		if whole.Note != Whole {
			continue
		}
		j.Checked["recoveries"]++
		due := whole.At + record.Time(RecoveryTime)
		if until(marks[i:], j.rec.Quiet, func(m Mark) bool { return !m.opensNoWindow() }) < due {
			continue
		}
		for node, name := range j.rec.Nodes {
			inTime := func(c record.Call) bool { return c.Node == node && whole.At <= c.Start && c.End <= due }
			ready := slices.ContainsFunc(j.rec.Probes, func(p record.Probe) bool { return p.Claim == record.Ready && inTime(p.Call) })
			counts := slices.ContainsFunc(j.rec.CountReads, func(r record.CountRead) bool { return inTime(r.Call) })
			if !ready || !counts {
				j.violate(Stuck, due, "%s after %v (ready: %t, answers a count: %t)", name, RecoveryTime, ready, counts)
			}
		}
	}
}

// checkLive refutes the claim once the traffic has ended, or while too many of the repos with commits are far behind.
func (j *judge) checkLive(e *epoch) {
	for _, probe := range j.rec.Probes {
		if probe.Claim != record.Live || !e.holds(probe.End) {
			continue
		}
		j.Checked["claims to be live"]++
		if silence := probe.Start.Sub(j.rec.Quiet); silence > liveSilence {
			j.violate(FalseLive, probe.End, "%s, %v after the traffic", j.rec.Nodes[probe.Node], silence)
		} else if behind, active := j.countBehind(e, probe.Call); behind*liveOneIn > active {
			j.violate(FalseLive, probe.End, "%s, with %d of %d active repos over %v behind", j.rec.Nodes[probe.Node], behind, active, liveLag)
		}
	}
}

// countBehind counts the repos that have had a commit, and those of them that lacked an old and sound one throughout a call.
// Clients get healthyLag to see what the mirror had.
func (j *judge) countBehind(e *epoch, call record.Call) (behind, active int) {
	for r := range j.rec.Repos {
		repo := &j.rec.Repos[r]
		if len(repo.Revs) == 1 || repo.Revs[1].At > call.End {
			continue
		}
		active++
		next := e.floor(int32(r), call.End+record.Time(healthyLag)) + 1
		if next > 0 && next < len(repo.Revs) && !repo.Acted && !repo.Revs[next].Damaged && call.Start.Sub(repo.Revs[next].At) > liveLag {
			behind++
		}
	}
	return behind, active
}
