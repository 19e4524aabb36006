package diskspace

import (
	"fmt"
	"maps"
	"time"
)

const (
	// A shortage is reported for waitsFor after a try, which outlasts the wait for the next.
	// The size that was needed is believed for measuredFor, since a repo can shrink.
	waitsFor, measuredFor = 10 * time.Minute, 30 * time.Minute
	maxWaiting            = 1000
)

// shortage is what some work needed, and did not get.
type shortage struct {
	node            string // "" for this one
	bytes, spare    int64
	measured, tried time.Time
}

func (s shortage) String() string {
	where := ""
	if s.node != "" {
		where = " on node " + s.node
	}
	return fmt.Sprintf("needs at least %d MiB%s, and %d MiB can be spared", s.bytes>>20, where, max(s.spare, 0)>>20)
}

func (d *Disk) note(name string, s shortage) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.waiting, func(_ string, s shortage) bool { return time.Since(s.tried) > waitsFor })
	if d.waiting == nil {
		d.waiting = map[string]shortage{}
	}
	if _, known := d.waiting[name]; known || len(d.waiting) < maxWaiting {
		s.tried = time.Now()
		d.waiting[name] = s
	}
}

func (d *Disk) lacked(name string) (shortage, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s, known := d.waiting[name]
	return s, known && time.Since(s.measured) <= measuredFor
}

// Waiting names the largest work that has lately lacked room, or returns "".
func (d *Disk) Waiting() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	name, bytes, count := "", int64(-1), 0
	for n, s := range d.waiting {
		if time.Since(s.tried) <= waitsFor {
			if count++; s.bytes > bytes || s.bytes == bytes && n < name {
				name, bytes = n, s.bytes
			}
		}
	}
	switch count {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf("%s %s", name, d.waiting[name])
	}
	return fmt.Sprintf("%s %s (the largest of %d)", name, d.waiting[name], count)
}
