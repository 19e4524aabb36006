package replica

// Watcher keeps something in step with the shards' keys. Its methods must not block.
type Watcher interface {
	// Writing precedes each batch, and done follows its commit, before any barrier can pass it. The batch is nil for [Host.Hold].
	Writing(shard uint16, batch []byte) (done func())
	// Serving says whether a replica is ready from now on. The keys of one that is not may change untold.
	Serving(shard uint16, ready bool)
}

func (h *Host) writing(group uint16, batch []byte) (done func()) {
	if h.cfg.Watcher == nil || group == MetaGroup {
		return func() {}
	}
	return h.cfg.Watcher.Writing(group, batch)
}

func (h *Host) serving(group uint16, ready bool) {
	if h.cfg.Watcher != nil && group != MetaGroup {
		h.cfg.Watcher.Serving(group, ready)
	}
}
