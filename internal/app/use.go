package app

import "github.com/larkfeed/atmirror/internal/atp"

// Use is what an app has done in a purge, or in the change with which the account returns. It shows which
// private keys follow from the records, or stand for something that the purge has undone.
type Use struct {
	ReadOps bool // it has ranged over the records

	batch  *Batch
	purge  bool
	shared bool // it has changed a counter, its index or its log
	keys   map[string]keyUse
	path   string // of the record that it has before it, if any
	shapes keyShapes
}

type keyUse uint8

const (
	keyRead keyUse = iota + 1
	keyPut
	keyDeleted
)

// Watch follows an app through one change. Call it before Apply.
func Watch(b *Batch, c *Change) *Use {
	u, ops := &Use{batch: b, purge: c.Kind == Purge, keys: map[string]keyUse{}}, c.Ops
	b.use, c.Ops = u, func(yield func(atp.Op) bool) {
		u.ReadOps = true
		ops(func(op atp.Op) bool {
			u.path = op.Path
			return yield(op)
		})
		u.path = ""
	}
	return u
}

// note keeps only what the draft cannot tell: a purge's keys that remain, and a return's that do not.
func (u *Use) note(key []byte, how keyUse) {
	switch {
	case u == nil:
	case !u.purge && how == keyPut && u.path != "":
		u.shapes.learn(string(key), u.path)
		fallthrough
	case u.purge == (how == keyDeleted):
		delete(u.keys, string(key))
	default:
		u.keys[string(key)] = max(u.keys[string(key)], how)
	}
}

func (u *Use) noteShared() {
	if u != nil {
		u.shared = true
	}
}

// DeleteSpent deletes the keys that a purge has set, or has read and may have acted on.
func (u *Use) DeleteSpent() {
	for key, how := range u.keys {
		if how == keyPut || u.shared {
			u.batch.Delete([]byte(key))
		}
	}
}

// Outdates reports whether a change that started from nothing has set or deleted a key, or would have if some record were still there.
func (u *Use) Outdates(key []byte) bool {
	return u.keys[string(key)] == keyDeleted || u.shapes.fit(string(key)) || u.batch.Get(key) != nil
}
