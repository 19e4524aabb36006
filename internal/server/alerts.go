package server

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/shard/apps"
)

// Thresholds, in seconds.
const (
	promisedLag     = 5
	stallAfter      = 10
	streamDownAfter = 15
)

// Alert is something that an operator should look at.
type Alert struct {
	Name     string   `json:"name"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
}

// Severity says whether an alert can wait.
type Severity string

// The severities.
const (
	Critical Severity = "critical" // the mirror is, or is about to be, out of date
	Warning  Severity = "warning"
)

// rules are the alerts. Each check raises its own once for each thing that is wrong.
//
// None looks at throughput. No commits can mean a stall or a quiet night; the
// difference is whether anything is waiting.
var rules = []struct {
	name     string
	severity Severity
	check    func(*Status, raiser)
}{
	{"Stalled", Critical, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(n.OldestSeconds > stallAfter, "node %s has held an event for %.0f s without applying it", name, n.OldestSeconds)
	})},
	{"Lagging", Critical, func(s *Status, raise raiser) {
		raise(s.Now.LagP99 > promisedLag, "the slowest 1%% of commits take about %.0f s", s.Now.LagP99)
	}},
	{"StreamLate", Critical, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(n.StreamLateSeconds > promisedLag, "commits are about %.0[2]f s old when they reach node %[1]s", name, n.StreamLateSeconds)
	})},
	{"StreamDown", Critical, eachNode(func(name string, n NodeStats, raise raiser) {
		var why []string
		for _, stream := range n.Streams {
			why = append(why, stream.URL+": "+whyDown(stream))
		}
		raise(n.DisconnectedSeconds > streamDownAfter, "node %s has had no relay for %.0f s: %s", name, n.DisconnectedSeconds, strings.Join(why, "; "))
	})},
	{"ReposBehind", Critical, checkReposBehind},
	{"LabelsBehind", Critical, checkLabelers},
	{"Unavailable", Critical, func(s *Status, raise raiser) {
		raise(len(s.Unread) > 0, "some shards do not answer, so these could not be read: %s", strings.Join(slices.Sorted(maps.Keys(s.Unread)), ", "))
	}},
	{"AppFailing", Critical, func(s *Status, raise raiser) {
		for _, a := range s.apps {
			raise(a.Loading && strings.HasPrefix(a.WaitingFor, apps.FailedOn), "version %d of app %s cannot be built: %s", a.Version, a.Name, a.WaitingFor)
		}
	}},
	{"NoSeal", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(n.Disk.Unsealed != "", "node %s keeps no seal, so its next start waits for every voter: %s", name, n.Disk.Unsealed)
	})},
	{"DiskFull", Critical, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(n.Disk.DiskFull, "node %s is out of disk space, and takes no writes", name)
	})},
	{"DiskLow", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(n.Disk.DiskLow && !n.Disk.DiskFull, "node %s is nearly out of disk space, so backfill has stopped, and wipes and changes of collections wait", name)
	})},
	{"RepoLacksRoom", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(n.WaitsForDisk != "", "node %s cannot fetch a repo for lack of disk space: %s", name, n.WaitsForDisk)
	})},
	{"ErasingStuck", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(n.ErasingStuck != "", "node %s cannot take deleted data off its disk: %s", name, n.ErasingStuck)
	})},
	{"IndexStuck", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(n.Layers.IndexStuck != "", "the index of node %s has stopped growing, so apps' reads get slower: %s", name, n.Layers.IndexStuck)
	})},
	{"DiskDamaged", Critical, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(len(n.Scrub.Damage) > 0, "node %s has damaged rows that it has not rebuilt: %s", name, strings.Join(n.Scrub.Damage, "; "))
	})},
	{"ConsumerLapsed", Critical, func(s *Status, raise raiser) {
		for _, c := range s.Consumers {
			raise(c.Lapsed, "consumer %s has fallen behind the log, and must take replacements or start again; or it is Tap's, and a damaged repo was resynced", c.Name)
		}
	}},
	{"ConsumerRestored", Critical, func(s *Status, raise raiser) {
		for _, c := range s.Consumers {
			raise(c.Restored && !c.Lapsed, "consumer %s may have had writes that a restore, a recovery or trust-disk gave up, and gets nothing until it takes replacements, or is dropped or resumed", c.Name)
		}
	}},
	{"BackupOld", Warning, backupOld},
	{"BackupFailing", Warning, backupFailing},
	{"ClusterDegraded", Warning, func(s *Status, raise raiser) {
		for _, problem := range s.Cluster.Problems {
			raise(true, "%s", problem)
		}
	}},
	{"VersionNotRaised", Warning, func(s *Status, raise raiser) {
		v := s.Cluster.Version
		raise(v.Possible > v.Active, "the cluster is at version %d, and lacks the fixes of version %d, which all its nodes have", v.Active, v.Possible)
	}},
	{"AppMissing", Warning, func(s *Status, raise raiser) {
		for _, n := range s.Cluster.Nodes {
			raise(len(n.Lacks) > 0, "node %s lacks %s, so it can neither lead nor answer that app's reads", n.Name, strings.Join(n.Lacks, " and "))
		}
	}},
	{"NodesDisagree", Warning, func(s *Status, raise raiser) {
		var told []string
		scopes := map[string]bool{}
		for _, name := range slices.Sorted(maps.Keys(s.Nodes)) {
			told, scopes[s.Nodes[name].Scope] = append(told, name+" "+s.Nodes[name].Scope), true
		}
		raise(len(scopes) > 1, "the nodes were told to mirror different things: %s", strings.Join(told, "; "))
	}},
	{"RelayDown", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		for _, stream := range n.Streams {
			raise(!stream.Works() && n.IncompleteSeconds > streamDownAfter && n.DisconnectedSeconds <= streamDownAfter,
				"node %s is without %s: %s", name, stream.URL, whyDown(stream))
		}
	})},
	{"CommitsMissed", Warning, checkCommitsMissed},
	{"HostsDropped", Warning, checkHostsDropped},
	{"RelaySilent", Warning, checkRelaySilent},
	{"RelayLate", Warning, checkRelayLate},
	{"ConsumerBehind", Warning, checkConsumerBehind},
	{"TakedownsUnknown", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		raise(len(n.UnheardRelays) > 0, "node %s cannot learn which accounts %s has taken down", name, strings.Join(n.UnheardRelays, " or "))
	})},
	{"ExportDown", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		if p := n.Directory; p != nil {
			raise(p.FailingSeconds > 60, "node %s has had nothing of the directory's export for %.0f s: %s", name, p.FailingSeconds, p.Error)
		}
	})},
	{"ClockWrong", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		const format = "the clock of node %s is %.0f s %s the relay's and the directory's"
		raise(n.ClockSeconds > clock.Tolerance.Seconds(), format, name, n.ClockSeconds, "ahead of")
		raise(-n.ClockSeconds > clock.Tolerance.Seconds(), format, name, -n.ClockSeconds, "behind")
	})},
	{"CatchingUp", Warning, eachNode(func(name string, n NodeStats, raise raiser) {
		for _, stream := range n.Streams {
			raise(stream.Behind > 0, "node %s is replaying the past of %s for %d shards", name, stream.URL, stream.Behind)
		}
	})},
	// Some repos always fail, on hosts that have gone. When most do, the fault is near.
	{"NotLoading", Warning, func(s *Status, raise raiser) {
		if r := s.Repos; r != nil {
			raise(2*r.Failing > r.Known, "%d of %d repos fail to load; the log, or `repo DID`, says whether the directory or their host is why", r.Failing, r.Known)
		}
	}},
	// Some hosts are always gone, but those hold few of the repos.
	{"HostsUnreachable", Warning, func(s *Status, raise raiser) {
		if h, r := s.Hosts, s.Repos; h != nil && r != nil {
			stranded := min(h.Stranded, r.Pending+r.Failing)
			raise(100*stranded > r.Known, "%d of %d hosts are unreachable, so about %d repos cannot be loaded", h.Unreachable, h.Total, stranded)
			var loaded int64
			for _, host := range h.Hosts {
				if its := host.Mirrored.Synchronized + host.Mirrored.Behind; host.State == "unreachable" && its > 0 {
					loaded += its
					raise(r.Kept.ToFetch > 0, "%s is unreachable, so the added collections cannot be fetched from it", host.Host)
				}
			}
			raise(100*loaded > r.Known, "%d of %d hosts are unreachable, so %d loaded repos or more cannot be checked or repaired", h.Unreachable, h.Total, loaded)
		}
	}},
	{"ReposParked", Warning, func(s *Status, raise raiser) {
		if s.Repos != nil {
			raise(s.Repos.Parked > 0, "%d repos wait because an app failed on them or their copy is damaged", s.Repos.Parked)
		}
	}},
	{"KeysUnsupported", Warning, func(s *Status, raise raiser) {
		if r := s.Repos; r != nil {
			raise(r.UnsupportedKeys > 0, "%d repos have a kind of signing key that is not supported, so their commits cannot be taken", r.UnsupportedKeys)
		}
	}},
	{"AppInexact", Warning, func(s *Status, raise raiser) {
		for _, a := range s.apps {
			raise(a.Inexact > 0, "reads of version %d of app %s fail while %d shards build it again, since a repo was deleted, hidden or resynced while damaged", a.Version, a.Name, a.Inexact)
		}
	}},
	{"HostTooSlow", Warning, func(s *Status, raise raiser) {
		if s.Hosts != nil {
			raise(s.Hosts.TooSlow > 0, "%d hosts cannot be listed in time to find a lost commit within 10 minutes", s.Hosts.TooSlow)
		}
	}},
}

func whyDown(stream firehose.Status) string {
	return cmp.Or(stream.Error, "it accepts connections, and ends them before sending anything")
}

// raiser raises an alert if a condition holds.
type raiser func(condition bool, format string, args ...any)

func eachNode(check func(name string, n NodeStats, raise raiser)) func(*Status, raiser) {
	return func(s *Status, raise raiser) {
		for _, name := range slices.Sorted(maps.Keys(s.Nodes)) {
			check(name, s.Nodes[name], raise)
		}
	}
}

func alerts(s *Status) []Alert {
	raised := []Alert{}
	for _, rule := range rules {
		rule.check(s, func(condition bool, format string, args ...any) {
			if condition {
				raised = append(raised, Alert{rule.name, rule.severity, fmt.Sprintf(format, args...)})
			}
		})
	}
	return raised
}
