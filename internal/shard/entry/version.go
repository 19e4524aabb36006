package entry

import "github.com/larkfeed/atmirror/internal/store"

// Version is the cluster version in which to write the shard's rows. Under the log's lock, use the header's Format.
//
// The header goes out with every entry, so no row is ever newer than its shard's header says. And a
// leader whose node has yet to hear of a raise carries on in the version that its predecessor wrote.
func (l *Log) Version() (v int) {
	l.Locked(func(h *store.Header) {
		l.followVersionLocked()
		v = h.Format
	})
	return v
}

func (l *Log) followVersionLocked() {
	if l.ActiveVersion != nil {
		l.header.Format = max(l.header.Format, l.ActiveVersion())
	}
}
