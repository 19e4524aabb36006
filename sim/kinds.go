package sim

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// shared says what a fault's Share is a share of.
type shared uint8

const (
	nothing shared = iota
	commits
	exports
)

// kind is how a fault is applied. It has one of the three functions.
type kind struct {
	repo    func(*Network, *fault, *account) // called with the account locked
	host    func(*Network, *fault, *Host)
	network func(*Network, *fault) error

	shared      shared
	defaultRepo string
}

var kinds map[string]kind

func init() {
	kinds = map[string]kind{
		"commits":             {network: (*Network).commitsFault},
		"rewrite":             {network: func(n *Network, f *fault) error { return n.applyToRepo(f, (*Network).rewrite) }},
		"create":              {network: (*Network).createAccounts},
		"create-web":          {network: (*Network).createAccounts},
		"create-counter-revs": {network: (*Network).createAccounts},
		"deactivate":          {repo: setStatus(StatusDeactivated)},
		"takedown":            {repo: setStatus(StatusTakendown)},
		"suspend":             {repo: setStatus(StatusSuspended)},
		"delete":              {repo: setStatus(StatusDeleted)},
		"tombstone":           {repo: setStatus(StatusDeleted)},
		"activate":            {repo: setStatus(StatusActive)},
		"change-handle":       {repo: (*Network).changeHandle},
		"announce-handle":     {repo: (*Network).changeHandle},
		"rotate-key":          {repo: (*Network).rotateKey},
		"retired-key":         {repo: (*Network).rotateKey},
		"forge-retired":       {repo: (*Network).forgeRetired},
		"rotate-back":         {repo: (*Network).rotateKey},
		"migrate":             {repo: (*Network).migrate},
		"migrate-stay-active": {repo: (*Network).migrate},
		"sync":                {repo: (*Network).syncFault},
		"sync-reset":          {repo: (*Network).syncFault},
		"rollback":            {repo: (*Network).rollback},
		"replay-delete":       {repo: (*Network).replayDelete},
		"relay-takedown":      {repo: func(n *Network, f *fault, a *account) { n.spreadRumor(f, a, StatusTakendown) }},
		"relay-inactive":      {repo: (*Network).relayInactive},
		"short-rev":           {repo: (*Network).spoilHead},
		"bad-key":             {repo: (*Network).spoilHead},
		"mldsa-key":           {repo: (*Network).takeMLDSAKey},
		"unlisted":            {repo: (*Network).hideFromListing, defaultRepo: "idle"},
		"listed-rev":          {repo: (*Network).listWrongRev, defaultRepo: "idle"},

		"gap":          {repo: func(n *Network, f *fault, a *account) { n.provokeFetch(a); f.fire(a.index) }, defaultRepo: "idle"},
		"resync-race":  {network: (*Network).resyncRace},
		"export-stale": {repo: (*Network).armExport},
		"export-begin": {repo: (*Network).watchExport},
		"export-done":  {repo: (*Network).watchExport},

		"limits": {host: func(n *Network, f *fault, h *Host) {
			h.gate.setLimits(f.Limits)
			h.faults.remove(h.faults.of("limits")) // Requests now meet this one instead.
			h.faults.hold(n, f)
			n.undo(f, func() { h.gate.setLimits(h.Group.Limits) })
		}},

		"directory-limits": {network: func(n *Network, f *fault) error {
			n.directory.gate.setLimits(f.Limits)
			n.undo(f, func() { n.directory.gate.setLimits(n.cfg.Directory.Limits) })
			return markNetwork(n, f)
		}},

		"relay-disconnect":  {network: (*Network).relayFault},
		"relay-stall":       {network: (*Network).relayFault},
		"relay-quiet-stall": {network: (*Network).relayFault},
		"spare-stall":       {network: (*Network).spareFault},
		"spare-down":        {network: (*Network).spareFault},
		"relay-down":        {network: (*Network).relayFault},
		"relay-silence":     {network: (*Network).relayFault},
		"relay-expire":      {network: (*Network).relayFault},
		"relay-renumber":    {network: (*Network).relayFault},
		"relay-replay":      {network: (*Network).relayFault},
		"unknown-message":   {network: (*Network).sendUnknown},
		"relay-late":        {network: markNetwork},
		"spare-narrow":      {network: markNetwork},
		"seq-gap":           {network: (*Network).relayFault},
	}
	for name := range flaws {
		kinds[name] = kind{shared: commits, repo: func(n *Network, f *fault, a *account) {
			if a.writable() {
				n.commit(a, time.Now(), f)
			}
		}}
	}
	maps.Copy(kinds, refusalKinds)
	maps.Copy(kinds, statusKinds)
	maps.Copy(kinds, hostStreamKinds)
	kinds["lose-last"] = kind{repo: (*Network).loseLast, defaultRepo: "idle"}
	for _, name := range []string{"tear", "cut", "cut-between", "dead-blocks", "hang", "trickle", "slow", "501", "redirect"} {
		kinds["export-"+name] = kind{shared: exports, repo: (*Network).armExport}
	}
	for _, name := range []string{"down", "reset", "hang", "slow", "trickle", "mute", "no-latest-commit", "empty-rev", "number-rev", "first-rev", "bare-rows"} {
		kinds["host-"+name] = kind{host: markHost}
	}
	for _, name := range []string{"down", "lag", "lag-documents", "lag-export", "lookup-500"} {
		kinds["directory-"+name] = kind{network: markNetwork}
	}
	reserveWords(slices.Collect(maps.Keys(kinds)))
}

func (n *Network) loseLast(f *fault, a *account) {
	if at := time.Now(); a.writable() {
		n.commit(a, at, f)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.lost = append(f.lost, lostCommit{a.index, at})
	}
}

// commitsFault makes Count commits on one repo, evenly over For.
func (n *Network) commitsFault(f *fault) error {
	return n.applyToRepo(f, func(n *Network, f *fault, a *account) {
		if f.For > 0 {
			f.pending.Go(func() { n.commitOver(f, a) })
			return
		}
		for i := 0; i < f.count() && a.writable(); i++ {
			n.commit(a, time.Now(), f)
		}
	})
}

func (n *Network) commitOver(f *fault, a *account) {
	start := time.Now()
	for i := range f.count() {
		at := start.Add(f.For.D() / time.Duration(f.count()) * time.Duration(i))
		if !syncx.Sleep(n.ctx, time.Until(at)) {
			return
		}
		a.locked(func() {
			if a.writable() {
				n.commit(a, at, f)
			}
		})
	}
}

// resyncRace makes a mirror fetch a repo, and commits to it once the export has begun.
func (n *Network) resyncRace(f *fault) error {
	return n.applyToRepo(f, func(n *Network, f *fault, a *account) {
		a.armed.add(f)
		n.provokeFetch(a)
		f.pending.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, patience)
			defer cancel()
			select {
			case <-f.fired:
				n.commitOver(f, a)
			case <-ctx.Done():
				a.armed.remove(f)
			}
		})
	})
}

// provokeFetch loses a commit between two that arrive.
func (n *Network) provokeFetch(a *account) {
	if a.writable() {
		n.write(a)
		n.commitAs(a, time.Now(), "drop", planEach)
		n.write(a)
	}
}

// armExport spoils the repo's next export, or all of them for For, and makes a mirror ask for one.
func (n *Network) armExport(f *fault, a *account) {
	if f.Kind == "export-stale" {
		a.stale = a.keepHead()
	}
	a.armed.hold(n, f)
	if !f.Silent {
		n.provokeFetch(a)
	}
}

// watchExport does no harm: it fires when the repo's next export begins or is done, for others to follow.
func (n *Network) watchExport(f *fault, a *account) { a.armed.add(f) }

const defaultOutage = Duration(2 * time.Second)

func (n *Network) spareFault(f *fault) error {
	if f.Kind == "spare-down" {
		n.outages.hold(n, f)
	}
	n.spare.interrupt(f)
	return nil
}

func (n *Network) relayFault(f *fault) error {
	r := n.relays[0]
	switch f.Kind {
	case "relay-silence":
		n.outages.hold(n, f)
	case "relay-down":
		n.outages.hold(n, f)
		r.interrupt(f)
	case "relay-quiet-stall":
		if f.For > 0 {
			r.stalling.hold(n, f)
		}
		r.interrupt(f)
	case "relay-expire":
		n.outages.add(f)
		r.interrupt(nil)
		n.later(f, cmp.Or(f.For, defaultOutage).D(), func() {
			r.forget(f, false)
			n.outages.remove(f)
		})
	case "relay-renumber":
		// It counts as an outage for a moment, because consumers miss what is sent while they reconnect.
		n.outages.add(f)
		n.later(f, cmp.Or(f.For, defaultOutage).D(), func() { n.outages.remove(f) })
		r.forget(f, true)
		r.interrupt(f)
	case "relay-replay":
		for _, old := range r.log.tail(cmp.Or(f.Count, 1000)) {
			r.publish(old)
			f.fire(-1)
		}
	case "seq-gap":
		r.log.skip(f.count())
		f.fire(-1)
	default:
		r.interrupt(f)
	}
	return nil
}
