package cluster

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SaveLayoutOn leaves another member's disk as a greeting from this node would.
func (c *Cluster) SaveLayoutOn(disk vfs.FS) error {
	file, err := readNodeFile(disk, c.cfg.Dir)
	if err != nil {
		return err
	}
	file.Layout = c.view.Load().layout
	return file.write(disk, c.cfg.Dir)
}

// DropLate delivers an order to delete a shard's replica, from when its group was at a term and
// an index, to a node whose layout is still of that time.
func (c *Cluster) DropLate(shard int, term, commit uint64) {
	c.viewMu.Lock()
	defer c.viewMu.Unlock()
	now := c.view.Load()
	c.view.Store(&view{layout: now.layout, held: make([]bool, len(now.held)), replaced: now.replaced})
	defer c.view.Store(now)
	c.drop(order{Version: now.Version, Drop: []removal{{shard, term, commit}}})
}

// NoteUnreached is what a node's own survey finds after a pause, before it hears its peers again.
func (c *Cluster) NoteUnreached() { c.unreached.Store(true) }

// MissController is as if the controller had not called for long.
func (c *Cluster) MissController() { c.briefed.Store(new(time.Time)) }

// BriefedSince reports whether the controller has called.
func (c *Cluster) BriefedSince(t time.Time) bool {
	at := c.briefed.Load()
	return at != nil && at.After(t)
}

// Bar makes a change of the layout that moves nothing, if this node is the controller.
func (c *Cluster) Bar(addr string) (err error) {
	if ctl := c.controller.Load(); ctl != nil {
		_, err = ctl.update(func(l *layout) error { l.Barred = append(l.Barred, addr); return nil })
	}
	return err
}
