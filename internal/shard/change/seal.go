package change

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// Seals reports whether RunApps has left a purged account's private keys in place.
func (p *Prepared) Seals() bool { return p.seal != nil }

// PutSeal follows a purge, and writes its seal if it has one. heir is the repo's new ID.
func (p *Prepared) PutSeal(heir uint32, until actor.Time) {
	if p.seal != nil {
		p.seal.Heir, p.seal.Until = heir, until
		p.Writes.PutSeal(*p.seal)
	}
}

// newSeal returns nil unless the change is a purge that the operator has not ordered.
func (p *Prepared) newSeal(base *actor.State, c *app.Change) *store.Seal {
	if c.Kind == app.Purge && base.Loaded() && base.Status == actor.Deleted {
		for range p.apps.Fed {
			return &store.Seal{Retired: base.ID, DID: c.DID, Announcer: base.DeletedBy()}
		}
	}
	return nil
}

// endedSeal returns the seal that a change ends, if any.
func (p *Prepared) endedSeal(base *actor.State, kind app.Kind) (store.Seal, bool, error) {
	if base.Loaded() || base.Rev == 0 || kind != app.Commit && kind != app.Snapshot && kind != app.Purge {
		return store.Seal{}, false, nil
	}
	return p.shard.View.Seal(base.ID)
}

// givesBack reports whether the keys are whole, and the account that returns is the one that had them.
func givesBack(seal store.Seal, base *actor.State) bool {
	return seal.Until != 0 && (seal.Announcer == "" || seal.Announcer != base.Host)
}

// giveBack starts an app with its sealed keys if it has asked for them. Any other counts on starting from nothing.
func (p *Prepared) giveBack(a *apps.Version, draft *layers.Draft, seal store.Seal) {
	for name, value := range draft.Sealed(p.shard.View, layers.Space{App: a.ID(), Repo: seal.Retired}) {
		if !a.KeepsKeys() {
			p.shard.Apps.WarnOfDroppedKeys(a, seal.DID)
			return
		}
		draft.Put(layers.Space{App: a.ID(), Repo: draft.Repo}, name, value)
	}
}
