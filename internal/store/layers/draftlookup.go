package layers

// ownEntries finds a draft's index entries. Most apps never read one, so it learns of rows only when it is asked.
type ownEntries struct {
	latest map[string]int // of the draft's rows
	known  int            // so many rows are in latest
}

// Indexed returns the value of the repo's index entry, or nil.
func (d *Draft) Indexed(s Space, name []byte) []byte {
	own := &d.entries
	if own.latest == nil {
		own.latest = map[string]int{}
	}
	for ; own.known < len(d.rows); own.known++ {
		if k := d.keyOf(d.rows[own.known]); appKind(k) == kindIndex {
			own.latest[string(k)] = own.known
		}
	}
	return d.read(s.index(nil, name), own.latest)
}
