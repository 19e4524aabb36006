package change

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/version"
)

// Seals reports whether RunApps has left a purged account's private keys in place. The caller must then write a [store.Seal].
func (p *Prepared) Seals() bool { return p.seals }

// maySeal reports whether a change is a purge that the operator has not ordered.
func (p *Prepared) maySeal(base *actor.State, kind app.Kind) bool {
	if kind == app.Purge && base.Loaded() && base.Status == actor.Deleted && p.shard.Log.Version() >= version.Sixth {
		for range p.apps.Fed {
			return true
		}
	}
	return false
}

// unseal returns the seal that a change ends, if any. If the account has returned, it puts the keys into draft.
func (p *Prepared) unseal(base *actor.State, kind app.Kind, draft *layers.Draft) (seal store.Seal, ends bool, err error) {
	loads := kind == app.Commit || kind == app.Snapshot
	if base.Loaded() || base.Rev == 0 || !loads && kind != app.Purge {
		return seal, false, nil
	}
	seal, ends, err = p.shard.View.Seal(base.ID)
	if ends && loads && seal.Until != 0 && (seal.Announcer == "" || seal.Announcer != base.Host) {
		for a := range p.apps.Fed {
			draft.Inherit(p.shard.View, layers.Space{App: a.ID(), Repo: seal.Retired})
		}
	}
	return seal, ends, err
}
