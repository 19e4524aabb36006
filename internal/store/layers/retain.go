package layers

import "github.com/larkfeed/atmirror/internal/store"

// Retain returns the Moment that v reads, for a caller who keeps it beyond its read, and then releases it.
func Retain(v store.View) *Moment {
	m := v.Reader.(*Moment)
	m.users.Add(1)
	return m
}
