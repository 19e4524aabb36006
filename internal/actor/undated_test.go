package actor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (d *directoryRig) move(a *account) { a.id.Host = "https://two.test"; d.rotate(a) }

func TestAnUndatedMoveThatABusyDirectoryTakesBackIsUndone(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *directoryRig{"chosen": chosenRig, "followed": followedRig} {
		t.Run(name, func(t *testing.T) {
			d := start(t)
			logs := d.logUpTo
			d.logUpTo = noLog
			owner, id, versions := d.truth.repo.Clone(), d.truth.id, len(d.truth.versions)
			d.deliver(d.change(d.move)...)
			d.sweep(10)
			require.Equal(t, d.truth.id, d.held())
			d.truth.repo, d.truth.id, d.truth.versions, d.logUpTo = owner, id, d.truth.versions[:versions], logs
			d.remove()
			owner.SetRev(d.Rev)
			d.w.ExportedUntil = d.w.Now
			d.announce()
			d.deliver(d.frames(1)...)
			d.sweep(10)
			require.Equal(t, id, d.held())
			d.inStep()
		})
	}
}

// The former host has the old key, and goes on signing with it.
func TestAnUndatedMoveThatStandsOutlastsAStaleReplica(t *testing.T) {
	for name, late := range map[string]func(d *directoryRig) (logsReturn bool){
		"it showed at once":      func(*directoryRig) bool { return false },
		"the mirror was stopped": func(d *directoryRig) bool { d.pass(5 * time.Hour); return false },
		"it showed late":         func(d *directoryRig) bool { d.lookUpFor(50 * time.Minute); return false },
		"it showed hours late, and a log has dated it since": func(d *directoryRig) bool { d.lookUpFor(3 * time.Hour); return true },
	} {
		t.Run(name, func(t *testing.T) { moveLate(t, late) })
	}
}

func TestAMoveThatShowedHoursLateAndInNoLogOutlastsAStaleReplica(t *testing.T) {
	moveLate(t, func(d *directoryRig) bool { d.lookUpFor(3 * time.Hour); return false })
}

func moveLate(t *testing.T, late func(*directoryRig) (logsReturn bool)) {
	d := chosenRig(t)
	logs := d.logUpTo
	events := d.change(d.move)
	d.logUpTo, d.document = noLog, &d.log[0].id
	logsReturn := late(d)
	d.document = nil
	d.deliver(events...)
	d.sweep(10)
	require.Equal(t, d.truth.id, d.held())
	if d.logUpTo = logs; logsReturn {
		d.lookUpFor(RetryCap)
	}
	d.leaveBehind()
	d.announce()
	d.run(2 * time.Hour)
	require.Equal(t, d.truth.id, d.held())
}

// lookUpFor makes a chosen repo's routine lookups.
func (d *directoryRig) lookUpFor(span time.Duration) {
	for range span / RetryCap {
		d.pass(RetryCap)
		d.do(func() { d.askForLookup(d.w, 0) })
		d.answer(false)
	}
}

func TestAnExportThatHasYetToReachAnUndatedMoveClearsNoFormerHost(t *testing.T) {
	d := followedRig(t)
	d.logUpTo, d.w.ExportedUntil, d.quiet = noLog, d.w.Now.Add(-time.Second), true
	d.deliver(d.change(d.move)...)
	d.sweep(10)
	d.leaveBehind()
	d.announce()
	d.run(2 * time.Hour)
	require.Equal(t, d.truth.id, d.held())
}

func TestATombstoneThatWasSeenHoursLateOutlastsAStaleReplica(t *testing.T) {
	d := chosenRig(t)
	stale, _ := d.logUpTo(d.truth.id)
	d.logUpTo = func(Identity) ([]Operation, bool) { return stale, false }
	d.steal(func(id *Identity) { *id = Identity{Gone: true} })
	d.pass(3 * time.Hour)
	d.followExport()
	d.run(time.Second)
	require.False(t, d.Served())
	d.run(maxLag + time.Minute)
	require.False(t, d.Loaded())
	d.document = &d.log[0].id
	d.sweep(120)
	require.False(t, d.Loaded())
}

func TestAFalseTombstoneIsUndoneAtADirectoryThatHasGoneQuiet(t *testing.T) {
	for i, start := range []func(*testing.T) *directoryRig{chosenRig, followedRig} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			d := start(t)
			d.quiet, d.logUpTo, d.document = true, noLog, &Identity{Gone: true}
			d.announce()
			d.run(time.Second)
			require.False(t, d.Loaded())
			d.document = nil
			d.sweep(55)
			require.False(t, d.Loaded(), "so far it may be a replica that is behind")
			d.sweep(15)
			d.inStep()
		})
	}
}
