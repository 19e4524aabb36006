package change

import (
	"sync"
	"time"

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

const pinPatience = 5 * time.Second

// bodies is what a change has side-loaded.
type bodies struct {
	spreading sync.WaitGroup
	bytes     int // to which its writes point
	since     time.Time
	pins      []func() // release the files that those are in
}

// strain stops holding a change that has had bodies for pinPatience. Their files hold other repos too, and no erasure can rewrite those meanwhile.
func (p *Prepared) strain() string {
	if len(p.bodies.pins) > 0 && time.Since(p.bodies.since) >= pinPatience {
		return ""
	}
	return p.shard.Log.Strain()
}

// unpinWith returns a release that also lets go of the bodies so far, which the log is about to take over.
func (p *Prepared) unpinWith(release func()) func() {
	pins := p.bodies.pins
	p.bodies.pins = nil
	return func() {
		for _, unpin := range pins {
			unpin()
		}
		release()
	}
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
	leaveRoom, err := sched.Propose(p.ctx, p.strain, 0, bytes)
	if err != nil {
		return err
	}
	p.bodies.spreading.Add(1)
	lean, release := p.shard.Log.Lead.SideLoad(whole, func() {
		leaveRoom()
		p.bodies.spreading.Done()
	})
	release = sync.OnceFunc(release)
	if p.release = append(p.release, release); len(lean) == len(whole) {
		return nil
	} else if len(p.bodies.pins) == 0 {
		p.bodies.since = time.Now()
	}
	p.bodies.bytes, p.bodies.pins = p.bodies.bytes+bytes, append(p.bodies.pins, release)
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
