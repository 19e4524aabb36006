package scrub

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The scrub is two passes that run side by side on each node's own replicas. One reads
// every row for the sake of the files' checksums, which is what finds a failing disk
// (checksums.go). The other rebuilds each repo's root, which costs far more
// and finds what was written wrong.
const (
	// DefaultEvery is the time from the start of one pass to the next.
	DefaultEvery = 24 * time.Hour
	// A check of the roots that takes long is spaced rootsSpacing times its length apart, up to maxRootsSpacing periods.
	rootsSpacing, maxRootsSpacing = 8, 7
	// A pass rests Rest times as long as it has worked or waited for the
	// disk, so it takes at most a quarter of one core.
	Rest = 3
	// scrubStep is about how long one snapshot is kept, large repos aside.
	scrubStep = 200 * time.Millisecond
)

// scrubPass is one goroutine's way through the shards.
type scrubPass struct {
	sv     *Service
	every  time.Duration
	rested time.Time
}

// Stats is what a node has done about the soundness of its disk since it started.
type Stats struct {
	Records int64 `json:"records"` // checked
	Folds   int64 `json:"folds"`
	// Rebuilds counts the replicas discarded as damaged, and Marked the repos
	// of which no replica had a sound copy.
	Rebuilds int64 `json:"rebuilds"`
	Marked   int64 `json:"repos_damaged"`
	// Mended counts the tables that were damaged outside their rows, and have been written anew.
	Mended int64 `json:"tables_mended,omitempty"`
	// Damage describes the shards with rows that cannot be read or rebuilt.
	Damage []string `json:"damage,omitempty"`
}

// Stats leaves Folds to the caller.
func (sv *Service) Stats() Stats {
	stats := Stats{Records: sv.records.Load(), Rebuilds: sv.rebuilds.Load(), Marked: sv.marked.Load(), Mended: sv.mended.Load()}
	sv.cfg.Reports.badRows.Range(func(s, err any) bool {
		stats.Damage = append(stats.Damage, fmt.Sprintf("shard %d: %.200v", s, err))
		return true
	})
	if err := sv.cfg.Reports.compactions.lasting(); err != nil {
		stats.Damage = append(stats.Damage, fmt.Sprintf("its compactions keep failing: %.200v", err))
	}
	slices.Sort(stats.Damage)
	return stats
}

// scrub takes the shards in turn, so that all advance together. step makes one
// step if one is due, and fails while the replica is not ready.
func (sv *Service) scrub(step func(p *scrubPass, shard int) (worked bool, err error)) {
	p := &scrubPass{sv: sv, every: cmp.Or(sv.cfg.Every, DefaultEvery)}
	for idle := false; !idle || syncx.Sleep(sv.ctx, min(p.every, time.Second)); {
		idle = true
		for s := range sv.cfg.Cluster.Shards() {
			if worked, err := step(p, s); sv.ctx.Err() != nil {
				return
			} else if err == nil && worked {
				idle = false
			}
		}
	}
}

// read shows fn the shard once live work allows it.
func (pass *scrubPass) read(s int, fn func(store.View) error) error {
	if err := pass.sv.cfg.Yield(); err != nil {
		return err
	}
	pass.rested = time.Now()
	return pass.sv.Committed(s, fn)
}

// due reports whether a pass that began at a time is to be made again. A time in the future is a wrong clock's.
func due(began, now actor.Time, every time.Duration) bool {
	return began.Add(every) <= now || began > now
}

// rootsEvery spaces the checks of the roots, given how long the last one took.
func rootsEvery(every, took time.Duration) time.Duration {
	return min(max(every, rootsSpacing*took), maxRootsSpacing*every)
}

func (pass *scrubPass) checkRoots(s int) (worked bool, err error) {
	sv := pass.sv
	p, err := sv.local(s).Scrub()
	if err != nil {
		p = store.Scrub{} // Saving it again is the cure.
	}
	now := actor.At(time.Now())
	hurried := false
	if !p.Running || !sv.hurrying[s] { // Damage that is met again and again must not keep the check from reaching it.
		_, hurried = sv.hurry.LoadAndDelete(s)
		sv.hurrying[s] = hurried
	}
	switch held := sv.cfg.Cluster.Holds(s); {
	case !held && p.Began != 0:
		return false, store.Shard(s).SaveScrub(sv.cfg.DB, store.Scrub{})
	case !held: // A copy that waits to be dropped can still be read.
		return false, nil
	case hurried || !p.Running && due(p.Began, now, rootsEvery(pass.every, p.Took)):
		p = store.Scrub{Whole: min(p.Whole, now), Began: now, Running: true}
	case !p.Running:
		return false, nil
	}
	var quiet []string
	err = pass.read(s, func(v store.View) (err error) {
		var whole bool
		quiet, whole, err = pass.scrubRepos(v, &p)
		if store.IsDamage(err) {
			// What lies behind it cannot be reached. The pass ends, and vouches for nothing.
			sv.cfg.Reports.Add(s, "", err)
			p, err = store.Scrub{Whole: p.Whole, Began: p.Began}, nil
		} else if whole && err == nil {
			p = store.Scrub{Whole: p.Began, Began: p.Began, Took: time.Since(p.Began.Std())}
		}
		return err
	})
	if err != nil {
		return false, err
	}
	for _, did := range quiet {
		sv.cfg.Fold(s, did)
	}
	return true, errors.Join(store.Shard(s).SaveScrub(sv.cfg.DB, p), pass.rest())
}

// scrubRepos checks the next repos. It returns those with rows to fold, and whether it has come to the end.
func (pass *scrubPass) scrubRepos(v store.View, p *store.Scrub) (quiet []string, whole bool, err error) {
	sv := pass.sv
	began, whole := time.Now(), true
	var stopped error
	err = v.States(p.After, func(did string, s *actor.State) bool {
		if s.Loaded() && !s.Damaged {
			if failure := v.Check(did, s, pass.rest); store.IsDamage(failure) {
				sv.cfg.Reports.Add(int(v.Shard), did, failure)
			} else if stopped = failure; stopped == nil && s.Rows >= sv.cfg.FoldRows {
				quiet = append(quiet, did)
			}
			sv.records.Add(s.Records)
		}
		p.After, stopped = did, cmp.Or(stopped, pass.rest())
		whole = stopped == nil && time.Since(began) < scrubStep
		return whole
	})
	return quiet, whole, errors.Join(err, stopped)
}

// rest pays for the work done since the last rest, once there is enough of it.
// It does not yield, since the snapshot in hand keeps deleted data on the disk.
func (pass *scrubPass) rest() error {
	if worked := time.Since(pass.rested); worked >= 5*time.Millisecond {
		syncx.Sleep(pass.sv.ctx, min(Rest*worked, time.Second))
		pass.rested = time.Now()
	}
	return pass.sv.ctx.Err()
}
