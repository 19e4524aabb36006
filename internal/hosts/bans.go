package hosts

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// Only a relay's whole list of hosts ends a ban. Its owner reads that list, but the owner's shard may be stopped, or led
// by a node that follows other relays. So every shard keeps a copy of the bans, and any node can read them for itself.

// ownerPatience is how long a node goes without the owner's word before it does so.
const ownerPatience = 10 * time.Second

// take takes the owner's state.
func (v *relayView) take(state RelayState) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.sure = state.HostsTried; !v.sure {
		state.Banned = v.state.Load().Banned
	}
	v.state.Store(&state)
}

// takeBans takes what the node has read for itself.
func (v *relayView) takeBans(banned []string, whole bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.sure = v.sure || whole
	v.setBansLocked(banned, whole)
}

// recallBans takes a shard's copy, unless the node knows better.
func (v *relayView) recallBans(banned []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.sure {
		v.setBansLocked(banned, false)
	}
}

func (v *relayView) setBansLocked(banned []string, whole bool) {
	state := *v.state.Load()
	if !whole {
		banned = slices.Concat(banned, state.Banned)
		slices.Sort(banned)
		banned = slices.Compact(banned)
	}
	state.Banned = banned
	v.state.Store(&state)
}

// readBans follows a relay's list of hosts as its owner would, but saves nothing.
func (s *Service) readBans(ctx context.Context, name string) (r *relay, stop func()) {
	s.recallLocalBans(name)
	ctx, cancel := context.WithCancel(ctx)
	r = &relay{o: s.newOwner(ctx, nil, nil), name: name}
	var reading sync.WaitGroup
	reading.Go(func() { s.discover(ctx, r) })
	return r, func() {
		cancel()
		reading.Wait()
	}
}

// recallLocalBans is for a node that leads no shard, and may yet be a deputy.
func (s *Service) recallLocalBans(name string) {
	if s.cfg.LocalRows == nil || s.cfg.IgnoreBans {
		return
	}
	for shard := range s.cluster.Shards() {
		_ = s.cfg.LocalRows(shard, func(key string, row []byte) { // Any one shard's copy will do.
			var state RelayState
			if key == relayRow+name && cbor.Unmarshal(row, &state) == nil {
				s.views[name].recallBans(state.Banned)
			}
		})
	}
}

// restoreRelay reads a relay's row. In a shard that does not own the relay, that has only the bans.
func (o *owner) restoreRelay(name string, row []byte) error {
	var state RelayState
	v := o.s.views[name]
	if err := cbor.Unmarshal(row, &state); err != nil || v == nil {
		return err
	}
	if r := o.relays[name]; r != nil {
		r.state = state
	}
	if o.copiedBans[name] = state.Banned; !o.s.cfg.IgnoreBans {
		v.recallBans(state.Banned)
	}
	return nil
}

// copyBansLocked is a part of save.
func (o *owner) copyBansLocked() {
	for name, v := range o.s.views {
		if banned := v.state.Load().Banned; o.relays[name] == nil && !slices.Equal(banned, o.copiedBans[name]) {
			o.copiedBans[name], o.unsaved[relayRow+name] = banned, encodeRow(RelayState{Banned: banned})
		}
	}
}
