package vouching

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
)

const (
	// quickEntries a second, in the whole cluster, are ten times the keys that lookups could bring.
	quickEntries = 3000
	// An export is taken to be quick for firstPace, and is judged by its last paceMemory.
	firstPace, paceMemory = 3 * time.Second, 20 * time.Second
	// Nothing counts on its pace for longer than this. A host whose repos are all old could have had lookups meanwhile.
	pacePatience = 3 * time.Minute
)

// notePace takes the length of a run of the export.
func (d *Evidence) notePace(entries int, partial bool) {
	if !partial {
		d.quickUntil.Store(0)
		return
	}
	now := d.Now()
	earned := time.Duration(entries*d.Shards) * time.Second / quickEntries
	d.quickUntil.Store(min(max(d.quickUntil.Load(), now.Add(-paceMemory)).Add(earned), now.Add(paceMemory), d.Start.Add(pacePatience)))
}

func (d *Evidence) firstQuickUntil() actor.Time {
	if d.Chosen || d.read.Load() && !d.partial.Load() {
		return 0
	}
	return d.Start.Add(firstPace)
}

// IsQuick reports whether the export's older entries are coming so fast that other ways to a repo's key or host are a waste.
func (d *Evidence) IsQuick() bool { return d.Now() < d.quickUntil.Load() }
