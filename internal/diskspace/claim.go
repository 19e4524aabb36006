package diskspace

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"
)

const (
	// LargeBytes is the size from which work must claim its room.
	LargeBytes = 16 << 20
	// Work that has a claim looks at this disk each lookEvery, and at the others each askEvery.
	lookEvery, askEvery = 100 * time.Millisecond, 500 * time.Millisecond
)

// ErrNoRoom says nothing about the work, and a later try may succeed.
var ErrNoRoom = errors.New("too little disk space")

// Other is the disk of another node.
type Other struct {
	Node          string
	Free, Reserve int64
	Full          bool // it takes no writes
}

// Work is something that may need much room.
type Work struct {
	// Name is the same at each try. Work without one is not reported.
	Name string
	// Urgent work may use half of the reserve.
	Urgent bool
	// Others, if set, returns the disks that get a copy too.
	Others func() []Other
	// GiveUp gets an ErrNoRoom once the work cannot have or keep its room. The work must then free all that it has written.
	GiveUp func(error)
}

// Claim is the room of one try at some work. One goroutine uses it.
type Claim struct {
	Work
	disk *Disk

	written, promised int64 // guarded by disk.mu
	copyBytes         atomic.Int64
	stop, stopped     chan struct{}
}

// Claim returns one with no room yet, which the caller must Close.
func (d *Disk) Claim(w Work) *Claim { return &Claim{Work: w, disk: d} }

func (c *Claim) spare(free, reserve int64) int64 {
	if c.Urgent {
		return free - reserve/2
	}
	return free - reserve
}

// spareElsewhere returns the least that another node can spare. Urgent work does not wait for one that its group has left behind.
func (c *Claim) spareElsewhere() (least int64, node string) {
	if least = math.MaxInt64; c.Others != nil {
		for _, o := range c.Others() {
			if spare := c.spare(o.Free, o.Reserve); spare < least && (!o.Full || !c.Urgent) {
				least, node = spare, o.Node
			}
		}
	}
	return least, node
}

// Resume fails while the room that an earlier try lacked is still missing, so that the work need not begin.
func (c *Claim) Resume() error {
	s, known := c.disk.lacked(c.Name)
	if !known {
		return nil
	} else if s.node == "" {
		s.spare = c.spare(c.disk.look())
	} else {
		s.spare, s.node = c.spareElsewhere()
	}
	if s.spare >= s.bytes {
		return nil
	}
	return c.refuse(s)
}

// Need says that the work has so many bytes on this disk, and sets aside so many more, in place of what it last asked for.
func (c *Claim) Need(written, more int64) error {
	d := c.disk
	spare := c.spare(d.look())
	d.mu.Lock()
	d.promised -= c.promised
	c.written, c.promised = written, 0
	if spare -= d.promised; spare >= more {
		d.promised, c.promised = d.promised+more, more
	}
	d.mu.Unlock()
	if spare < more {
		return c.refuse(shortage{bytes: written + more, spare: written + spare, measured: time.Now()})
	} else if c.stop == nil {
		c.stop, c.stopped = make(chan struct{}), make(chan struct{})
		go c.watch()
	}
	return nil
}

// NeedCopy is Need for bytes that the other nodes write too.
func (c *Claim) NeedCopy(written, bytes int64) error {
	if spare, node := c.spareElsewhere(); spare < bytes {
		return c.refuse(shortage{node: node, bytes: bytes, spare: spare, measured: time.Now()})
	}
	c.copyBytes.Store(bytes)
	return c.Need(written, bytes)
}

// watch ends the work if its room goes all the same: to other programs, to the stream, or to more writes than it foresaw.
func (c *Claim) watch() {
	defer close(c.stopped)
	ticker, asked := time.NewTicker(lookEvery), time.Now()
	defer ticker.Stop()
	for {
		select {
		case <-c.stop:
			return
		case <-ticker.C:
		}
		s := shortage{spare: c.spare(c.disk.look()), measured: time.Now()}
		if s.spare < 0 {
			c.disk.mu.Lock()
			s.bytes, s.spare = c.written+c.promised, c.written+s.spare
			c.disk.mu.Unlock()
		} else if s.bytes = c.copyBytes.Load(); s.bytes == 0 || time.Since(asked) < askEvery {
			continue
		} else if s.spare, s.node = c.spareElsewhere(); s.spare >= 0 {
			asked = time.Now()
			continue
		}
		_ = c.refuse(s) // It goes to GiveUp.
		return
	}
}

func (c *Claim) refuse(s shortage) error {
	if c.Name != "" {
		c.disk.note(c.Name, s)
	}
	err := fmt.Errorf("%w: it %s", ErrNoRoom, s)
	c.GiveUp(err)
	return err
}

// Close gives the room back. If the work is done, it no longer counts as waiting.
func (c *Claim) Close(done bool) {
	if c.stop != nil {
		close(c.stop)
		<-c.stopped
	}
	d := c.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.promised -= c.promised; done {
		delete(d.waiting, c.Name)
	}
}
