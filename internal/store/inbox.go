package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Waiting frames sort by revision, a commit before a sync. The frame's hash
// keeps a forgery from replacing the real one.

// InboxKey names a frame within its repo's inbox.
type InboxKey string

// InboxKeyOf returns the key of the frame that ev was parsed from.
func InboxKeyOf(ev *verify.Event, frame []byte) InboxKey {
	return InboxKey(kv.Key(nil).U64(uint64(ev.Rev)).Tag(byte(ev.Kind)).U64(xxhash.Sum64(frame)))
}

// InboxKeyBefore sorts before the keys of a revision, and after those of all earlier ones.
func InboxKeyBefore(rev atp.Rev) InboxKey { return InboxKey(kv.Key(nil).U64(uint64(rev))) }

// InboxRow is a waiting frame.
type InboxRow struct {
	Key    InboxKey
	Stored actor.Stored
	Frame  []byte
}

func (s Shard) inbox(repo uint32, k InboxKey) kv.Key {
	return s.Key(kv.TagInbox).U32(repo).Str(string(k))
}

// PutInbox stores a frame.
func (w *Writes) PutInbox(repo uint32, r InboxRow) {
	w.Set(w.Shard.inbox(repo, r.Key), append(kv.Key(nil).U32(r.Stored.Asked), r.Frame...))
}

// DeleteInbox removes a frame.
func (w *Writes) DeleteInbox(repo uint32, k InboxKey) { w.Delete(w.Shard.inbox(repo, k)) }

// ClearInbox removes every frame that v shows.
func (w *Writes) ClearInbox(v View, repo uint32) error {
	return w.deletePrefix(v, w.Shard.inbox(repo, ""))
}

// InInbox reports whether a frame is stored already.
func (v View) InInbox(repo uint32, k InboxKey, pending *Pending) (bool, error) {
	full := v.Shard.inbox(repo, k)
	if r, found := pending.Find(full); found {
		return !r.Deleted, nil
	}
	return v.Get(full, func([]byte) error { return nil })
}

// Inbox returns up to n frames after a key, and no more than about 4 MB.
func (v View) Inbox(repo uint32, afterKey InboxKey, n int) (rows []InboxRow, err error) {
	size := 0
	err = v.ScanValues(v.Shard.inbox(repo, ""), kv.After(string(afterKey)), func(rest, value []byte) error {
		rows = append(rows, InboxRow{InboxKey(rest), actor.Stored{Asked: binary.BigEndian.Uint32(value)}, bytes.Clone(value[4:])})
		size += len(value)
		return StopUnless(len(rows) < n && size < 4<<20)
	})
	return rows, err
}
