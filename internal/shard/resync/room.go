package resync

import (
	"context"
	"errors"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/diskspace"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A large fetch has its export in a temporary file until its new copy is published. Were it to wait for room
// meanwhile, it could be waiting for itself. So it claims the room for both, and ends if it cannot have or keep that.

// withExport gives fetch an empty export, within the room that the disk can spare.
func (j *Job) withExport(state *actor.State, fetch func(*verify.Export) error) (err error) {
	j.room = j.shard.Disk.Claim(diskspace.Work{
		Name: j.did, Others: j.shard.OtherDisks, GiveUp: j.cancel,
		Urgent: change.SchedClass(j.class) == sched.Repair || state.Loaded() && state.Inbox > 0, // Neither yields to a low disk.
	})
	defer func() { j.room.Close(err == nil || errors.Is(err, actor.ErrUnchanged)) }()
	if !state.Forced || state.Strikes > 0 { // The first try after an order measures the repo anew.
		if err := j.room.Resume(); err != nil {
			return err
		}
	}
	var x *verify.Export
	spool := j.shard.Spool
	spool.Room = func(written, more int64) error {
		if !state.Loaded() { // A loaded repo may differ too little to need a copy.
			more += x.Size()
		}
		return j.room.Need(written, more)
	}
	x = verify.NewExport(spool)
	defer x.Close()
	if err = fetch(x); err != nil && errors.Is(context.Cause(j.ctx), diskspace.ErrNoRoom) {
		return context.Cause(j.ctx)
	}
	return err
}

// claimCopy comes before a new copy is made of an export. That is smaller, which leaves some room for the apps' rows.
func (j *Job) claimCopy(x *verify.Export) error {
	if x.Size() < diskspace.LargeBytes {
		return nil
	}
	return j.room.NeedCopy(x.FileBytes(), x.Size())
}

// Peek returns an export of which no copy will be made, and a function that closes it.
func (s *Shard) Peek() (*verify.Export, func()) {
	room, spool := s.Disk.Claim(diskspace.Work{Urgent: true, GiveUp: func(error) {}}), s.Spool // Nothing waits with it, so it need only stop growing.
	spool.Room = room.Need
	x := verify.NewExport(spool)
	return x, func() {
		x.Close()
		room.Close(true)
	}
}
