package changelog

import (
	"math"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// Up to format 3 a cluster's whole life was one timeline, whose name is the cluster's mark.

// upgradeTimelines turns what such a log knows of its last restore into a fork.
func (cs *Consumers) upgradeTimelines(u Update) {
	log := &u.Header.Changes
	if old := log.Format3Log; old.Backup != 0 {
		f := store.Fork{Timeline: old.Former, Named: log.NamedAtLoss}
		if log.Start < old.Backup { // It was no salvage without a log.
			f.Head = old.Backup
		}
		cs.putFork(u, f)
		log.Format3Log, log.LostAt = store.Format3Log{}, max(log.LostAt, old.Backup)
	}
	for _, c := range cs.byName {
		if c.Restored || uint64(c.Rewound) != log.Era {
			c.Loss = store.CertainLoss
		} else if c.AckInDoubt {
			c.Loss = store.PossibleLoss
		}
		c.Format3Consumer = store.Format3Consumer{}
	}
}

// judgeOwnOld is for a position without a timeline: no place at all, or one that this cluster gave out in an
// earlier format. A log of format 1 no longer changes, so nothing of it can be lost.
func (cs *Consumers) judgeOwnOld(log store.ChangeLog, p Position) (standing, error) {
	if p.Log == 0 {
		return kept, nil
	} else if f, err := cs.fork(cs.era.Cluster); err != nil || f.Timeline == 0 && log.LostAt == 0 {
		return kept, err
	}
	p.Timeline = cs.era.Cluster
	return cs.judge(log, p)
}

// everyone is the consumer of the notice in which each leader of format 3 gave the head that it found.
const everyone = math.MaxUint32

// inGap reports whether the reader stands before such a notice, and past that head: in writes that trust-disk gave up.
// One that began "now" has its first position from another shard.
func (r *reader) inGap(e *Entry) bool {
	return e.form == formNotice && e.consumer == everyone && r.Consumer.ID != 0 && r.Next.Log > e.found && r.Next.Log != r.Consumer.Began
}

// watchedAfterResume is how long format 3 sent a resumed consumer each account again that came out of hiding.
const watchedAfterResume = 72 * time.Hour

// mostGranted is how many loads format 3 granted ahead of the last.
const mostGranted = 1024

// upgradeToFormat4 brings a consumer of an earlier format up to date. The caller stores it.
func (cs *Consumers) upgradeToFormat4(u Update, c *consumer) {
	// Until it connects, nothing says whether it takes replacements. Format 1 did not mark Tap's channel.
	if c.Granted = u.Header.Changes.Loads + mostGranted; !c.Numbered && (c.Own == nil || c.Name != tapName) {
		c.NeedsDeletes = c.Began
	}
	if c.Resumed == 0 {
		return
	}
	if c.givesOutSlots() { // Format 3 made other items of some entries.
		cs.shift(u, c, unackedSlots)
	}
	if TimeOf(c.ack.Position.Log).Before(TimeOf(c.Resumed).Add(watchedAfterResume)) {
		notify(u, c.ID, turnsAgain)
	}
}
