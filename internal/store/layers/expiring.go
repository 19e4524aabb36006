package layers

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// An expiring counter has a row for each minute in which some of its additions lapse. Those rows are counters like any
// other, under a kind of their own. A read sums the ones that are yet to lapse, and a merge drops the ones that have.

// keepLapsed is how long a lapsed row stays, so that nodes whose dates differ a little agree in their answers.
const keepLapsed = 10 * time.Minute

// expirySuffix is the length of what follows the escaped name in such a row's key.
const expirySuffix = 6

// minuteOf counts the whole minutes since 1970.
func minuteOf(t time.Time) uint32 { return uint32(min(max(t.Unix()/60, 0), math.MaxUint32)) }

// lapsed reports whether k is an expiring counter's row that no longer counts in a minute.
func lapsed(k []byte, minute uint32) bool {
	_, rest := splitApp(k)
	return rest[0] == kindExpiring && binary.BigEndian.Uint32(k[len(k)-4:]) <= minute
}

// AddUntil changes an expiring counter until a time, which is rounded up to a minute.
func (d *Draft) AddUntil(s Space, name []byte, delta int64, until, now time.Time) {
	minute := minuteOf(until.Add(time.Minute - 1))
	if minute <= minuteOf(now.Add(-keepLapsed)) {
		return
	}
	at := len(d.arena)
	d.arena = s.start(d.arena, kindExpiring).Escaped(name).Tag(0).Tag(1).U32(minute)
	d.addCounter(at, delta)
}

// droppableMinute is the last minute whose rows a merge drops.
func (m *Merger) droppableMinute() uint32 {
	if m.Date == nil {
		return 0
	}
	return minuteOf(m.Date().Add(-keepLapsed))
}

func eachAppRow(v store.View, app uint32, s kv.Span, fn func(*kv.Row) bool) error {
	rows, err := OpenAppRows(v)
	if err != nil {
		return err
	}
	for found := rows.merged(rows.layersOf(app), s, leastAhead); found.next() && fn(&found.Row); {
	}
	return rows.Close()
}
