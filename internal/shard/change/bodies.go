package change

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/version"
)

// sideLoadBytes of packs and stages are worth syncs of their own. Fewer go through the log, and are written twice.
const sideLoadBytes = 64 << 10

// entryBodyBytes is about the most that a part refers to. A follower that is behind can do nothing until it has all of that.
const entryBodyBytes = 2 << 20

// bodies is what a change has side-loaded.
type bodies struct {
	spreading sync.WaitGroup
	bytes     int // to which its writes point
}

// sideLoad sends the packs and stages among the writes to the replicas' files, and leaves pointers in their place.
func (p *Prepared) sideLoad() error {
	if !p.paced || p.Writes.Len() < sideLoadBytes || p.shard.Log.Version() < version.Eighth {
		return nil
	}
	whole := p.Writes.Repr()
	bytes := bulk.Bytes(whole)
	if bytes < sideLoadBytes {
		return nil
	}
	leaveRoom, err := sched.Propose(p.ctx, p.shard.Log.Strain, 0, bytes)
	if err != nil {
		return err
	}
	p.bodies.spreading.Add(1)
	lean, release := p.shard.Log.Lead.SideLoad(whole, func() {
		leaveRoom()
		p.bodies.spreading.Done()
	})
	if p.release = append(p.release, release); len(lean) == len(whole) {
		return nil
	}
	p.bodies.bytes += bytes
	p.Writes.Reset()
	for r := batchrepr.Read(lean); len(r) > 0; {
		kind, k, value, _, _ := r.Next()
		p.Writes.Repeat(kind, k, value)
	}
	return nil
}

// makeRoom side-loads what it can, and reports whether the writes must go ahead all the same.
func (p *Prepared) makeRoom() (full bool, err error) {
	err = p.sideLoad()
	return err == nil && (p.Writes.Len() >= entry.PartBytes/2 || p.bodies.bytes >= entryBodyBytes), err
}

// awaitBodies must come before the writes go into the log.
func (p *Prepared) awaitBodies() error {
	err := p.sideLoad()
	p.bodies.spreading.Wait()
	p.bodies.bytes = 0
	return err
}
