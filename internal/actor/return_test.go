package actor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// chosenRig has yet to follow the export, but can search it.
func chosenRig(t *testing.T) *directoryRig {
	d := newDirectoryRig(t, false)
	d.w.Chosen, d.exports = true, func(op Operation) ExportWord { return d.search(d.log, op) }
	d.do(func() { d.Track(d.w) })
	d.sweep(10)
	require.NotZero(t, d.OperatedAt)
	d.inStep()
	return d
}

// followExport gives a chosen repo the entries that have been made since its first lookup.
func (d *directoryRig) followExport() {
	d.follows, d.exported, d.w.VouchedFrom = true, max(d.exported, 1), d.log[0].at
	d.catchUp()
}

func (d *directoryRig) announce() { d.do(func() { d.Announced(d.w) }) }

// rotateQuietly changes the key, and the host signs nothing anew.
func (d *directoryRig) rotateQuietly(a *account) {
	d.strangers++
	a.id.Key = verifytest.NewRepo(verifytest.DID(100 + d.strangers)).Key()
}

// leaveBehind has the documents show the first operation, whose host goes on signing with its key.
func (d *directoryRig) leaveBehind() {
	copied := d.log[0].signer.Clone()
	copied.SetRev(d.Rev + 1)
	copied.Commit(verifytest.Put("app.test.note/stolen", map[string]any{}))
	d.document, d.elsewhere = &d.log[0].id, new(copied.Head())
}

func webRig(t *testing.T) *directoryRig {
	d := newDirectoryRig(t, false)
	d.becomeWeb()
	d.sweep(10)
	d.change(d.rotateQuietly)
	d.sweep(10)
	require.Equal(t, d.truth.id, d.held())
	d.document = new(Identity)
	d.sweep(10)
	require.Empty(t, d.Key)
	return d
}

func TestADIDWebThatHasNotSignedWithItsKeyRecoversFromA404(t *testing.T) {
	d := webRig(t)
	d.document = nil
	d.sweep(5)
	require.Equal(t, d.truth.id, d.held())
	require.True(t, d.HasKey(d.w))
}

func TestADIDWebThatMovesAfterA404IsFollowed(t *testing.T) {
	d := webRig(t)
	d.change(func(a *account) { a.id.Host = "https://two.test" })
	d.document = nil
	d.sweep(5)
	require.Equal(t, d.truth.id, d.held())
}

func TestA404DoesNotBringADIDWebsRetiredKeyBack(t *testing.T) {
	d := webRig(t)
	d.document = &d.log[0].id
	d.sweep(20)
	require.NotEqual(t, d.log[0].id.Key, d.Key)
}

func TestA404DoesNotBringBackAKeyThatWasRetiredWhileTheSiteHadNoHost(t *testing.T) {
	d := newDirectoryRig(t, false)
	d.becomeWeb()
	d.sweep(10)
	retired := d.Key
	d.document = &Identity{Key: retired}
	d.sweep(10)
	d.change(d.rotateQuietly)
	for _, d.document = range []*Identity{{Key: d.truth.id.Key}, {}} {
		d.announce()
		d.sweep(10)
		require.Equal(t, d.document.Key, d.Key)
	}
	d.document = &Identity{Key: retired, Host: "https://two.test"}
	d.announce()
	d.sweep(20)
	require.NotEqual(t, retired, d.Key)
}

func TestAnIdleAccountThatMovesIsFollowedWhileLogsFail(t *testing.T) {
	for _, dated := range []bool{false, true} {
		for _, key := range []string{"kept", "new", "new, and has signed"} {
			t.Run(fmt.Sprint(dated, " ", key), func(t *testing.T) {
				d := chosenRig(t)
				if d.logUpTo = failingLog; !dated {
					d.OperatedAt = 0
				}
				d.change(func(a *account) {
					if a.id.Host = "https://two.test"; key == "new" {
						d.rotateQuietly(a)
					} else if key != "kept" {
						d.rotate(a)
					}
				})
				d.deliver(d.truth.repo.IdentityFrame(1, ""), d.truth.repo.AccountFrame(1, Deactivated))
				d.sweep(10)
				require.Equal(t, d.truth.id, d.held())
				d.inStep()
			})
		}
	}
}

func TestARotationIsFollowedWhileLogsFail(t *testing.T) {
	d := chosenRig(t)
	d.logUpTo = failingLog
	d.deliver(d.change(d.rotate)...)
	d.run(10 * time.Minute)
	d.inStep()
}

func TestAnIdleAccountReturnsFromATombstoneThatNoLogHas(t *testing.T) { passingTombstone(t, true) }

func TestATombstoneThatNoLogHasIsUndoneAtABusyDirectory(t *testing.T) { passingTombstone(t, false) }

func TestATombstoneThatWasTakenWhileLogsLaggedOutlastsAStaleReplica(t *testing.T) {
	d := chosenRig(t)
	stale, _ := d.logUpTo(d.truth.id)
	d.logUpTo = func(Identity) ([]Operation, bool) { return stale, false }
	d.steal(func(id *Identity) { *id = Identity{Gone: true} })
	d.pass(RetryCap + maxLag)
	d.followExport()
	d.run(time.Second)
	require.False(t, d.Served())
	d.run(maxLag + time.Minute)
	require.False(t, d.Loaded())
	d.document = &d.log[0].id
	d.sweep(120)
	require.False(t, d.Loaded())
}

func passingTombstone(t *testing.T, quiet bool) {
	d := chosenRig(t)
	d.followExport()
	d.document = &Identity{Gone: true}
	d.announce()
	d.run(time.Second)
	require.True(t, d.Served(), "the log outweighs the document")
	d.logUpTo = noLog
	d.announce()
	d.run(time.Second)
	require.False(t, d.Loaded())
	if d.document = nil; quiet {
		d.sweep(60)
	} else {
		d.w.ExportedUntil = d.w.Now.Add(time.Minute)
	}
	d.sweep(10)
	d.inStep()
}

func TestAReplicaThatLacksATombstoneBringsNoAccountBack(t *testing.T) {
	for _, retracked := range []bool{false, true} {
		d := chosenRig(t)
		d.steal(func(id *Identity) { *id = Identity{Gone: true} })
		d.announce()
		d.run(time.Second)
		if d.document = &d.log[0].id; retracked {
			d.do(d.Untrack)
			d.do(func() { d.Track(d.w) })
		}
		d.sweep(120)
		require.False(t, d.Loaded())
	}
}

func TestWithoutLogsAnAccountThatIsTrackedAgainReturnsFromATombstone(t *testing.T) {
	d := newDirectoryRig(t, false)
	d.logUpTo = noLog
	d.sweep(10)
	id := d.truth.id
	for _, next := range []Identity{{Gone: true}, id} {
		d.deliver(d.change(func(a *account) { a.id = next })[0])
		d.run(5 * time.Second)
	}
	d.do(d.Untrack)
	d.do(func() { d.Track(d.w) })
	d.sweep(10)
	d.inStep()
}

// The former host has the old key, and goes on signing with it.
func TestAStaleReplicaAndAFormerHostUndoNoMove(t *testing.T) {
	for name, then := range map[string]func(d *directoryRig){
		"format 2 chose it": func(d *directoryRig) { d.OperatedAt = 0 },
		"format 1 had it": func(d *directoryRig) {
			d.OperatedAt, d.FormerKeys, d.FormerHosts, d.ChangedAt, d.w.Chosen = 0, "", "", 0, false
		},
		"a handle follows, over a page of the export later": func(d *directoryRig) {
			d.exports = func(op Operation) ExportWord { return d.search(d.log[:2], op) }
			d.Handle = "two.test"
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := chosenRig(t)
			d.deliver(d.change(func(a *account) { a.id.Host = "https://two.test"; d.rotate(a) })...)
			d.run(time.Hour)
			then(d)
			d.leaveBehind()
			d.announce()
			d.run(2 * time.Hour)
			require.Equal(t, d.log[1].id.Key, d.Key)
		})
	}
}

func TestAKeyThatOnlyALogHasShownDoesNotReturnWhileLogsFail(t *testing.T) {
	d := chosenRig(t)
	d.change(d.rotate)
	d.change(d.rotateQuietly)
	d.announce()
	d.run(time.Hour)
	d.document, d.logUpTo = &d.log[1].id, failingLog
	d.announce()
	d.run(2 * time.Hour)
	require.Equal(t, d.truth.id, d.held())
}
