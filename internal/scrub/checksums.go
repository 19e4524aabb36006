package scrub

import (
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// checkSums reads on through a shard's rows, which tests the checksums of the files that hold them.
func (pass *scrubPass) checkSums(s int) (worked bool, err error) {
	sv := pass.sv
	p, err := sv.local(s).Checksums()
	if err != nil {
		p = store.Checksums{} // Saving it again is the cure.
	}
	now := actor.At(time.Now())
	if p.From == nil && !due(p.Began, now, pass.every) {
		return false, nil
	} else if p.From == nil {
		p = store.Checksums{Began: now}
	}
	err = pass.read(s, func(v store.View) error { return sv.readOn(v, &p) })
	if err != nil {
		return false, err
	}
	if p.From == nil && !p.SkipsRecords {
		sv.mendTables(s, pass.rest)
	}
	return true, errors.Join(store.Shard(s).SaveChecksums(sv.cfg.DB, p), pass.rest())
}

// readOn makes one step of a pass, and reports the damage that it meets.
func (sv *Service) readOn(v store.View, p *store.Checksums) error {
	for began := time.Now(); time.Since(began) < scrubStep || p.From == nil; {
		next, err := v.ReadThrough(p.From, !p.SkipsRecords)
		switch {
		case store.IsDamage(err) && !p.SkipsRecords:
			// Damaged records can be fetched again. Go on to see if more is wrong.
			sv.FoundBadFile(int(v.Shard), err)
			p.SkipsRecords = true
			continue
		case store.IsDamage(err):
			sv.cfg.Reports.Add(int(v.Shard), "", err)
			next = nil // What lies behind it cannot be reached.
		case err != nil:
			return err
		}
		if p.From = next; next == nil {
			break
		}
	}
	return nil
}
