package shard

import (
	"github.com/larkfeed/atmirror/internal/diskspace"
	"github.com/larkfeed/atmirror/internal/store"
)

// countInboxes must come before the leader's first change to an inbox. Each save of a state then keeps the count.
func (l *Leader) countInboxes() {
	snapshot := l.env.DB.NewSnapshot()
	counting := l.spawn(func() error {
		defer snapshot.Close()
		bytes, _ := store.View{Shard: l.shard, Reader: snapshot}.InboxBytes(l.ctx) // Damage must not end the lead here.
		l.inboxBytes.Add(bytes)
		return nil
	})
	if !counting {
		snapshot.Close()
	}
}

// InboxBytes is the size of the frames that wait in the shard, those of hidden accounts included.
func (l *Leader) InboxBytes() int64 { return max(l.inboxBytes.Load(), 0) }

// diskKeeps reports whether the disk has room for one more frame in the repo's inbox.
func (r *repo) diskKeeps(frame []byte) bool {
	bytes := r.InboxBytes + int64(len(frame))
	return r.l.env.Disk.Keeps(diskspace.Inbox{
		Bytes: bytes, ShardBytes: r.l.inboxBytes.Load() + bytes - r.saved.InboxBytes, Shards: r.l.env.Shards, Hidden: !r.Active(),
	})
}
