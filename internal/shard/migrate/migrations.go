// Package migrate rewrites the rows of earlier releases that cannot be read in their old form.
package migrate

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/visit"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// Migrator lasts for one lead.
type Migrator struct {
	*visit.Shard
	DB        *pebble.DB
	Logger    *slog.Logger
	Consumers *changelog.Consumers // guarded by the log's lock
	// BeganPartial says that the shard's first list of collections left some out.
	BeganPartial bool
	// Spawn runs a function in the background, once the shard serves. Its error ends the leader.
	Spawn func(func() error)
	// Save writes a repo's state although it is unchanged. Purge purges it if that is still due.
	Save         func(did string) error
	Purge        func(did string, due func(*actor.State) bool) error
	ReportDamage func(did string, err error)
}

// migration brings up to date rows that an earlier release wrote. Its mark in the header is set after its last write,
// and the next leader begins again without it. So each step of run must leave the shard sound, and bear repeating.
type migration struct {
	name string
	// blocks is set if the shard must not serve before its end. The others run side by side, in the background.
	blocks bool
	mark   func(*store.Header) *bool
	// needless reports whether the header alone shows that there is nothing to do.
	needless func(*store.Header) bool
	run      func(*Migrator) error
}

// migrations are numbered from 1, and a new one goes last. Rows that need none are read in their old form (oldformat*.go).
var migrations = []migration{
	1: {"complete the purges of format 1", true, func(h *store.Header) *bool { return &h.PurgesComplete }, isEmpty, (*Migrator).completePurges},
	2: {"number the accounts without a copy", true, func(h *store.Header) *bool { return &h.Changes.AllNumbered }, isEmpty, (*Migrator).numberUnloaded},
	3: {"count the records that are not kept", false, func(h *store.Header) *bool { return &h.Counted }, isEmpty, (*Migrator).countUnkept},
	4: {"index the troubled repos", false, func(h *store.Header) *bool { return &h.TroubledIndexed }, hasNoTrouble, (*Migrator).indexTroubled},
	5: {"look for thefts from before format 4", false, func(h *store.Header) *bool { return &h.TheftsSought }, isEmpty, (*Migrator).findOldThefts},
}

var beforeMark = crashpoint.New("migration-before-mark")

func isEmpty(h *store.Header) bool      { return h.LastRepo == 0 }
func hasNoTrouble(h *store.Header) bool { return h.Repos.Troubled() == 0 }

// Raise fits the header that a new leader has read to this program. It goes out with the first entry.
func Raise(h *store.Header) {
	h.Excluded = h.EarlyList()
	if h.Format < version.Oldest { // Before the fifth release, migration 2 overlooked the returns of format 2.
		h.Format, h.Changes.AllNumbered = version.Oldest, false
	}
	for _, m := range migrations[1:] {
		*m.mark(h) = *m.mark(h) || m.needless(h)
	}
}

// Run returns once those that block have ended, and has begun the others.
func (mg *Migrator) Run() error {
	if err := mg.countOwed(); err != nil { // No repo has had a step yet.
		return err
	}
	for number, m := range migrations {
		done := number == 0
		if mg.Log.Locked(func(h *store.Header) { done = done || *m.mark(h) }); done {
			continue
		}
		run := func() error {
			if err := errors.Join(m.run(mg), mg.Ctx.Err()); err != nil {
				return err
			}
			beforeMark.Hit()
			mg.Logger.Info("a migration has ended", "number", number, "migration", m.name)
			return mg.Log.Commit(mg.Ctx, func(e *entry.Entry) { *m.mark(e.Header) = true })
		}
		if !m.blocks {
			mg.Spawn(run)
		} else if err := run(); err != nil {
			return err
		}
	}
	return nil
}
