package diskspace

const (
	// leastShare is what a shard's inboxes may hold on any disk.
	leastShare = 64 << 10
	// fewFrames covers the commits that overtake the news of an account's return.
	fewFrames = 32 << 10
)

// Inbox describes a repo's inbox as it would be with one more frame.
type Inbox struct {
	Bytes, ShardBytes int64
	Shards            int
	Hidden            bool // so its frames may never leave
}

// Keeps reports whether there is room for that frame. If not, a fetch must make up for it.
//
// The inboxes of all shards share a quarter of the reserve, so that is the most on a node, whichever shards it has.
// Those of hidden accounts stop at half of it. The others may go past it while the disk has room to spare.
func (d *Disk) Keeps(in Inbox) bool {
	if in.ShardBytes <= leastShare {
		return true
	}
	free, reserve := d.look()
	share := reserve / 4 / int64(max(1, in.Shards))
	switch {
	case in.ShardBytes <= share/2:
		return true
	case free >= 2*reserve:
		return !in.Hidden || in.Bytes <= fewFrames
	}
	return !in.Hidden && in.ShardBytes <= share
}
