package hoststream

import "time"

// A relay may bring only some of a host's accounts. No flow stops then, and the newest revisions
// agree. So a few lost commits have the host's stream read for a while, and the counts compared.

// thinning is the signs of that for one host.
type thinning struct {
	relayed int       // all its commits that relays have brought
	lost    int       // listed commits that they have not
	since   time.Time // the date from which those count
}

func (t *thinning) lose(m Missed, date time.Time) {
	if oldest := date.Add(-blindReplay); t.since.Before(oldest.Add(-blindReplay)) {
		t.since, t.lost = oldest, 0
	}
	if m.Named.Time().After(t.since) {
		t.lost += m.Repos
	}
}

// compare begins a comparison. What was lost before it starts no other, or the sweep after an outage would start many.
func (t *thinning) compare(date, now time.Time) *comparison {
	t.since, t.lost = date, 0
	return &comparison{relayed: t.relayed, from: now, until: now.Add(quietAfter)}
}

// comparison has the counts of a host's own stream and of the relays as of a moment.
type comparison struct {
	own, relayed int
	from, until  time.Time
	thin         bool
}

// step takes the present counts. A nil comparison is over.
func (c *comparison) step(own, relayed int, now time.Time) (lasts, thin bool) {
	if c == nil || now.After(c.until) {
		return false, false
	}
	more := float64(own - c.own)
	onTheirWay := more * closeBehind.Seconds() / now.Sub(c.from).Seconds()
	if more-float64(relayed-c.relayed) >= manyMisses+onTheirWay {
		*c = comparison{own: own, relayed: relayed, from: now, until: now.Add(retryAfter), thin: true}
	}
	return true, c.thin
}
