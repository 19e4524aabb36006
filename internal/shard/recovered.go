package shard

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// Present is what is the mirror's, although each shard has a copy. One that goes back in time takes it from those that have not.
type Present struct {
	Scope     store.Scope
	Apps      map[string]bool
	Consumers map[string]uint64 // the digest of each one's spec
}

// PresentOf is what one shard says.
func PresentOf(scope store.Scope, apps []store.App, consumers []store.Consumer) Present {
	p := Present{scope, map[string]bool{}, map[string]uint64{}}
	for _, a := range apps {
		p.Apps[a.Name] = true
	}
	for _, c := range consumers {
		p.Consumers[c.Name] = specDigest(c)
	}
	return p
}

func specDigest(c store.Consumer) uint64 {
	sum := sha256.Sum256(c.Spec)
	return binary.BigEndian.Uint64(sum[:])
}

// ReadPresent is [PresentOf] a shard's rows.
func ReadPresent(v store.View) (Present, error) {
	h, err := v.Header()
	apps, appsErr := v.Apps()
	consumers, consumersErr := v.Consumers()
	return PresentOf(h.Scope, apps, consumers), errors.Join(err, appsErr, consumersErr)
}

// Add merges another shard's word.
func (p *Present) Add(other Present) {
	p.Scope = cmp.Or(p.Scope, other.Scope)
	maps.Copy(p.Apps, other.Apps)
	maps.Copy(p.Consumers, other.Consumers)
}

// Outdates reports whether a shard has something that the mirror has since changed or dropped.
func (p *Present) Outdates(old Present) bool {
	for name := range old.Apps {
		if !p.Apps[name] {
			return true
		}
	}
	for name, digest := range old.Consumers {
		if p.Consumers[name] != digest {
			return true
		}
	}
	return old.Scope != 0 && old.Scope != p.Scope
}

// PutScope comes before [New], which goes by the recorded scope.
func (p *Present) PutScope(v store.View, lead entry.Lead) error {
	h, err := v.Header()
	if err != nil || p.Scope == 0 || h.Scope == p.Scope {
		return err
	}
	h.Scope, h.Narrowed = p.Scope, false
	w, done := v.Shard.NewWrites(), make(chan struct{})
	w.PutHeader(&h)
	lead.Propose(w.Repr(), func() { close(done) })
	select {
	case <-done:
		return nil
	case <-lead.Context().Done():
		return entry.ErrStopped
	}
}

// DropRevived drops the apps and the consumers that the mirror no longer has. Call it before [Leader.Run], which reports a failure.
func (l *Leader) DropRevived(p *Present) {
	apps, err := l.view.Apps()
	l.fail(err)
	for _, a := range apps {
		if !p.Apps[a.Name] {
			l.fail(l.apps.Drop(l.ctx, a.Name, a.Version, a.ID))
		}
	}
	consumers, err := l.view.Consumers()
	l.fail(err)
	for _, c := range consumers {
		// A drop that the copy has caught halfway would be finished in all shards, whoever has the name now.
		if p.Consumers[c.Name] != specDigest(c) || c.Dropped != 0 {
			l.fail(l.Retention.UpdateConsumers(l.ctx, func(u changelog.Update, cs *changelog.Consumers) error { return cs.Forget(u, l.view, c.Name) }))
		}
	}
}
