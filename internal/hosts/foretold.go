package hosts

import (
	"slices"
	"time"
)

// The directory's export and a relay's list together tell all that a host's first listing would. A row that comes
// before them costs a write of its own, and the repo's load then costs the relay a question. After them it costs nothing.

// KeySupply is how the directory's export serves a shard's first loads.
type KeySupply uint8

// The supplies.
const (
	KeysTrickle KeySupply = iota // or do not come at all
	KeysPour                     // all will soon have come
	KeysAreIn
)

const (
	// A relay's first list is waited for while it has brought quickPages a second, and for listPatience at most.
	quickPages   = 3
	listPatience = 3 * time.Minute
)

// isForetold reports whether a host's first listing is to wait for those two. A large host's is long, and decides when the load ends.
func (o *owner) isForetold(host string) bool {
	s := o.s
	if o.keys == nil || s.cfg.Seed != "" {
		return false
	}
	keys := o.keys()
	return slices.ContainsFunc(s.relays, func(name string) bool { return foretells(keys, s.Relay(name), time.Since(s.views[name].since)) }) && !s.isLarge(host)
}

// foretells takes a relay whose list has had so long.
func foretells(keys KeySupply, r RelayState, took time.Duration) bool {
	switch keys {
	case KeysPour:
		return r.BeingRead() || r.Done && r.Pages > 0
	case KeysAreIn:
		return r.BeingRead() && !r.Again && r.Pages >= pagesPerSave && float64(r.Pages) >= quickPages*took.Seconds() && took < listPatience
	}
	return false
}
