package changelog

import "time"

// watchedAfterResume is how long format 3 sent a resumed consumer each account again that came out of hiding.
const watchedAfterResume = 72 * time.Hour

// mostGranted is how many loads format 3 granted ahead of the last.
const mostGranted = 1024

// upgradeToFormat4 brings a consumer of an earlier format up to date. The caller stores it.
func (cs *Consumers) upgradeToFormat4(u Update, c *consumer) {
	// Until it connects, nothing says whether it takes replacements. Format 1 did not mark Tap's channel.
	if c.Granted = u.Header.Changes.Loads + mostGranted; !c.Numbered && (c.Own == nil || c.Name != "tap") {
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
