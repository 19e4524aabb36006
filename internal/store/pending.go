package store

import "github.com/larkfeed/atmirror/internal/store/internal/kv"

// Pending is one repo's writes that may not have reached the store. A nil one is empty.
//
// Most are never searched, so each is indexed only when a later change needs an earlier value.
type Pending struct {
	writes  []*Writes // oldest first
	indexed int       // so many of them are in rows
	rows    map[string]pendingRow
}

// pendingRow is the last write to a key.
type pendingRow struct {
	kv.Row
	by *Writes
}

// Add takes the repo's newest writes, which must not change afterwards.
func (p *Pending) Add(w *Writes) { p.writes = append(p.writes, w) }

// DropOldest forgets the oldest writes, once the store shows them.
func (p *Pending) DropOldest() {
	oldest := p.writes[0]
	p.writes[0], p.writes = nil, p.writes[1:]
	if p.indexed == 0 {
		return
	}
	if p.indexed--; p.indexed == 0 {
		p.rows = nil
		return
	}
	must(kv.EachRow(oldest.Repr(), func(r kv.Row) {
		if p.rows[string(r.Key)].by == oldest {
			delete(p.rows, string(r.Key))
		}
	}))
}

// Find returns the last write to k.
func (p *Pending) Find(k []byte) (last kv.Row, found bool) {
	if p == nil {
		return kv.Row{}, false
	}
	for ; p.indexed < len(p.writes); p.indexed++ {
		if p.rows == nil {
			p.rows = map[string]pendingRow{}
		}
		w := p.writes[p.indexed]
		must(kv.EachRow(w.Repr(), func(r kv.Row) { p.rows[string(r.Key)] = pendingRow{r, w} }))
	}
	written, found := p.rows[string(k)]
	return written.Row, found
}
