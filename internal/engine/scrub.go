package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// DefaultScrubEvery is the time from the start of one pass to the next.
	DefaultScrubEvery = 24 * time.Hour
	// The scrub rests scrubRest times as long as it has worked or waited for the
	// disk, so it takes at most a quarter of one core.
	scrubRest = 3
	// scrubStep is about how long one snapshot is kept, large repos aside.
	scrubStep = 200 * time.Millisecond
)

// scrubber checks each replica on this node's disk, a step at a time.
type scrubber struct {
	hurry   sync.Map // shard -> none: begin a new pass now
	records atomic.Int64
	rested  time.Time
}

// ScrubStats is what a node has done about the soundness of its disk since it started.
type ScrubStats struct {
	Records int64 `json:"records"` // checked
	Folds   int64 `json:"folds"`
	// Rebuilds counts the replicas discarded as damaged, and Marked the repos
	// of which no replica had a sound copy.
	Rebuilds int64 `json:"rebuilds"`
	Marked   int64 `json:"repos_damaged"`
	// Damage describes the shards with rows that cannot be read or rebuilt.
	Damage []string `json:"damage,omitempty"`
}

func (n *Node) scrubStats() ScrubStats {
	d := n.doctor
	stats := ScrubStats{Records: n.scrubber.records.Load(), Folds: n.env.Stats.Folds.Load(), Rebuilds: d.rebuilds.Load(), Marked: d.marked.Load()}
	d.badRows.Range(func(s, err any) bool {
		stats.Damage = append(stats.Damage, fmt.Sprintf("shard %d: %.200v", s, err))
		return true
	})
	slices.Sort(stats.Damage)
	return stats
}

// scrub takes the shards in turn, so that all advance together.
func (n *Node) scrub() {
	every := cmp.Or(n.cfg.ScrubEvery, DefaultScrubEvery)
	for idle := false; !idle || syncx.Sleep(n.ctx, min(every, time.Second)); {
		idle = true
		for s := range n.Shards() {
			if worked, err := n.scrubShard(s, every); n.ctx.Err() != nil {
				return
			} else if err == nil && worked {
				idle = false
			}
		}
	}
}

// scrubShard makes one step if one is due. It fails while the replica is not ready.
func (n *Node) scrubShard(s int, every time.Duration) (worked bool, err error) {
	p, err := n.local(s).Scrub()
	if err != nil {
		p = store.Scrub{} // Saving it again is the cure.
	}
	now := actor.At(time.Now())
	_, hurried := n.scrubber.hurry.LoadAndDelete(s)
	switch {
	case !n.cluster.Holds(s) && p.Began != 0:
		return false, store.Shard(s).SaveScrub(n.db, store.Scrub{})
	case hurried || !p.Running && (p.Began.Add(every) <= now || p.Began > now):
		p = store.Scrub{Whole: min(p.Whole, now), Began: now, Running: true}
	case !p.Running:
		return false, nil
	}
	if err := n.yield(); err != nil {
		return false, err
	}
	n.scrubber.rested = time.Now()
	var quiet []string
	err = n.committed(s, func(v store.View) (err error) {
		if !p.ReposDone {
			quiet, err = n.scrubRepos(v, &p)
		} else if p.From, err = v.ReadThrough(p.From, false); p.From == nil && err == nil {
			p = store.Scrub{Whole: p.Began, Began: p.Began}
		}
		if store.IsDamage(err) {
			// What lies behind it cannot be reached. The pass ends, and vouches for nothing.
			n.doctor.report(s, "", err)
			p, err = store.Scrub{Whole: p.Whole, Began: p.Began}, nil
		}
		return err
	})
	if err != nil {
		return false, err
	}
	if l, leading := n.leaders.Load(s); leading {
		for _, did := range quiet {
			l.(*shard.Leader).FoldLater(n.ctx, did)
		}
	}
	return true, errors.Join(store.Shard(s).SaveScrub(n.db, p), n.rest())
}

// scrubRepos checks the next repos, and returns those with rows to fold.
func (n *Node) scrubRepos(v store.View, p *store.Scrub) (quiet []string, err error) {
	began, whole := time.Now(), true
	var stopped error
	err = v.States(p.After, func(did string, s *actor.State) bool {
		if s.Loaded() && !s.Damaged {
			if failure := v.Check(did, s, n.rest); store.IsDamage(failure) {
				n.doctor.report(int(v.Shard), did, failure)
			} else if stopped = failure; stopped == nil && s.Rows >= shard.FoldQuiet {
				quiet = append(quiet, did)
			}
			n.scrubber.records.Add(s.Records)
		}
		p.After, stopped = did, cmp.Or(stopped, n.rest())
		whole = stopped == nil && time.Since(began) < scrubStep
		return whole
	})
	p.ReposDone = whole
	return quiet, errors.Join(err, stopped)
}

// rest pays for the work done since the last rest, once there is enough of it.
// It does not yield, since the snapshot in hand keeps deleted data on the disk.
func (n *Node) rest() error {
	worked := time.Since(n.scrubber.rested)
	if worked < 5*time.Millisecond {
		return n.ctx.Err()
	}
	syncx.Sleep(n.ctx, min(scrubRest*worked, time.Second))
	n.scrubber.rested = time.Now()
	return n.ctx.Err()
}

// yield waits while live work or this node's disk is under strain.
func (n *Node) yield() error {
	return n.env.Pacer.Yield(n.ctx, func() string { return n.cluster.Replicas().Health().Strain })
}
