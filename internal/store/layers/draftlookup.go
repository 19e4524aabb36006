package layers

import "github.com/cockroachdb/pebble/v2"

// draftLookup finds a draft's rows of one kind. A first load seldom reads one, so it learns of rows only when it is asked.
type draftLookup struct {
	latest map[string]int // of the draft's rows
	known  int            // so many rows have been looked at
}

// Get returns a private key's value, or nil.
func (d *Draft) Get(s Space, name []byte) []byte { return d.read(s.private(nil, name), &d.private) }

// Indexed returns the value of the repo's index entry, or nil.
func (d *Draft) Indexed(s Space, name []byte) []byte { return d.read(s.index(nil, name), &d.entries) }

func (d *Draft) read(k []byte, own *draftLookup) []byte {
	for kind := appKind(k); own.known < len(d.rows); own.known++ {
		if written := d.keyOf(d.rows[own.known]); appKind(written) == kind {
			if own.latest == nil {
				own.latest = map[string]int{}
			}
			own.latest[string(written)] = own.known
		}
	}
	if i, ok := own.latest[string(k)]; ok {
		if d.rows[i].kind == pebble.InternalKeyKindDelete {
			return nil
		}
		return append([]byte{}, d.valueOf(d.rows[i])...)
	}
	value, err := d.ahead.Earlier(k, d.stages)
	d.fail(err)
	return value
}
