package actor

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// steal logs an operation that the account's host knows nothing of.
func (d *directoryRig) steal(edit func(*Identity)) (thief *verifytest.Repo) {
	d.strangers++
	thief = d.truth.repo.Clone()
	thief.RotateTo(verifytest.NewRepo(verifytest.DID(100 + d.strangers)))
	id := d.truth.id
	id.Key = thief.Key()
	edit(&id)
	d.w.Now++
	d.log = append(d.log, operation{id, d.w.Now, thief})
	d.document = &d.log[len(d.log)-1].id
	return thief
}

// remove takes the last operation out of the log and the export. Its number stays unused.
func (d *directoryRig) remove() {
	d.log, d.document = d.log[:len(d.log)-1], nil
	d.removed, d.exported = d.removed+1, min(d.exported, len(d.log))
}

// fromFormat2 leaves what a row of that format gives.
func (d *directoryRig) fromFormat2() {
	if d.OperatedAt = 0; d.Origin == FromLog {
		d.Origin = FromDocument
	}
	d.adoptIdentity(OldRow{Retired: d.FormerKeys + d.FormerHosts, Unsure: true})
}

// denial is a host's word that purges, unless the account may have moved.
var denial = Claim{Status: Deleted, Unlisted: true}

var thefts = map[string]func(a *account) func(*Identity){
	"key":          func(*account) func(*Identity) { return func(*Identity) {} },
	"key and host": func(*account) func(*Identity) { return func(id *Identity) { id.Host = "https://thief.test" } },
	"host": func(a *account) func(*Identity) {
		return func(id *Identity) { id.Key, id.Host = a.id.Key, "https://thief.test" }
	},
	"tombstone": func(*account) func(*Identity) { return func(id *Identity) { *id = Identity{Gone: true} } },
	"handle": func(a *account) func(*Identity) {
		return func(id *Identity) { id.Key, id.Handle = a.id.Key, "thief.test" }
	},
}

// Operations are made, undone and removed, and format 2 misses the entries that undo them.
// Documents lag or do not know the DID, and logs fail. The mirror ends at the directory's identity.
func TestTheMirrorEndsAtTheDirectorysIdentity(t *testing.T) {
	for name, theft := range thefts {
		for _, follows := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", follows), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(*seeds) / 10 {
					t.Run(fmt.Sprint(seed), func(t *testing.T) {
						d := newDirectoryRig(t, follows)
						undoThefts(d, theft, rand.New(rand.NewPCG(seed, 2)))
						d.deliver(d.truth.repo.IdentityFrame(1, ""))
						d.sweep(1)
						d.deliver(d.frames(1)...)
						d.sweep(10)
						d.inStep()
						if d.removed > 0 {
							d.sweep(60) // No host bears out a handle.
						}
						require.Equal(t, d.truth.id, d.held())
						require.True(t, d.HasKey(d.w))
					})
				}
			})
		}
	}
}

func undoThefts(d *directoryRig, theft func(*account) func(*Identity), rng *rand.Rand) {
	logs := d.logUpTo
	if !d.follows {
		d.do(func() { d.Track(d.w) })
		d.w.Chosen = true
	}
	idle := func() {
		if rng.IntN(2) == 0 {
			d.deliver(d.truth.repo.IdentityFrame(1, ""))
		}
		if d.logUpTo = logs; rng.IntN(5) == 0 {
			d.logUpTo = failingLog
		}
		d.run(time.Second + time.Duration(rng.IntN(3))*4*time.Minute)
	}
	if rng.IntN(4) == 0 {
		d.document = new(Identity)
		d.list()
		d.run(time.Second)
		d.document = nil
		d.change(d.rotate)
	}
	d.catchUp()
	d.sweep(1 + rng.IntN(10))
	for range 1 + rng.IntN(3) {
		d.steal(theft(d.truth))
		d.catchUp()
		idle()
		switch rng.IntN(3) {
		case 0:
			d.remove()
		case 1:
			d.change(func(*account) {})
			d.exported, d.document = len(d.log), nil
			d.do(func() { d.fromFormat2() })
		default:
			d.change(func(*account) {})
			d.document = nil
			d.catchUp()
		}
		idle()
	}
	d.logUpTo = logs
}

func TestARemovedOperationsKeySignsNothingOnceTheOwnerHasCommitted(t *testing.T) {
	for _, follows := range []bool{true, false} {
		d := newDirectoryRig(t, follows)
		d.catchUp()
		d.sweep(10)
		thief := d.steal(func(*Identity) {})
		d.catchUp()
		d.deliver(d.truth.repo.IdentityFrame(1, ""))
		d.run(time.Second)
		require.Equal(t, thief.Key(), d.Key)
		d.remove()
		d.deliver(d.frames(1)...)
		d.run(10 * time.Minute) // There is no event and no listing.
		d.inStep()
		require.Equal(t, d.truth.id, d.held())
	}
}

// The former host has the old key, and goes on signing with it.
func TestAnExportThatHasTheOperationOutweighsAStaleReplicaAndTheFormerHost(t *testing.T) {
	d := followedRig(t)
	d.steal(func(id *Identity) { id.Host = "https://two.test" })
	d.catchUp()
	d.document = &d.log[0].id
	for range 30 {
		d.deliver(append(d.frames(1), d.truth.repo.IdentityFrame(1, ""))...)
		d.run(5 * time.Minute)
		require.Equal(t, d.log[1].id, d.held())
	}
}

func TestALogThatEndsAtAnEarlierReturnIsBehind(t *testing.T) {
	d := rotatedRig(t)
	for op := range 2 {
		d.deliver(d.change(d.rotateTo(d.log[op].signer))...)
		d.run(20 * time.Minute)
		d.inStep()
	}
	d.document = &d.log[2].id
	d.deliver(d.truth.repo.IdentityFrame(1, ""), d.forgery(2))
	d.run(2 * time.Hour)
	require.Equal(t, d.truth.id, d.held())
}

func TestAKeyThatFormat2MayHaveLeftWrongWaitsForALookup(t *testing.T) {
	d := followedRig(t)
	thief := d.steal(func(*Identity) {})
	d.catchUp()
	d.change(func(*account) {})
	d.log[1].signer = thief
	d.exported, d.document = len(d.log), nil
	d.run(time.Hour)
	d.do(func() { d.fromFormat2() })
	d.deliver(d.forgery(1))
	d.run(time.Second)
	require.Equal(t, d.truth.id, d.held())
	d.inStep()
}

// The first document to show a change may not show the one that was announced.
func TestAnEarlierChangeDoesNotAccountForAnAnnouncement(t *testing.T) {
	for _, follows := range []bool{false, true} {
		for _, firstAnnounced := range []bool{false, true} {
			d := newDirectoryRig(t, follows)
			d.catchUp()
			d.sweep(10)
			d.document = new(d.truth.id)
			if events := d.change(func(a *account) { a.id.Handle = "two.test" }); firstAnnounced {
				d.deliver(events[0])
			}
			d.run(3 * time.Second)
			event := d.change(d.rotate)[0]
			d.document = &d.log[1].id
			d.nextEntry()
			d.deliver(event)
			d.run(8 * time.Second)
			d.document = nil
			if d.run(50 * time.Second); !follows && firstAnnounced {
				require.Equal(t, d.truth.id, d.held())
			}
			d.deliver(d.forgery(1))
			d.run(time.Minute)
			require.Equal(t, d.truth.id, d.held())
		}
	}
}

func TestAnEarlierChangeDoesNotLetAFormerHostPurge(t *testing.T) {
	changes := map[string]func(*directoryRig) [][]byte{
		"key":    func(d *directoryRig) [][]byte { return d.change(d.rotate) },
		"handle": func(d *directoryRig) [][]byte { return d.change(func(a *account) { a.id.Handle = "two.test" }) },
	}
	for name, change := range changes {
		for _, apart := range []time.Duration{3 * time.Second, 30 * time.Second} {
			for _, shows := range []string{"at once", "in the export", "in a document", "unannounced"} {
				if shows == "unannounced" && apart < dateMargin {
					continue // Nothing tells its date from the move's.
				}
				t.Run(fmt.Sprint(name, " ", apart, " ", shows), func(t *testing.T) {
					d := followedRig(t)
					d.document = new(d.truth.id)
					change(d)
					if shows == "at once" {
						d.catchUp()
						d.document = &d.log[1].id
					}
					if shows != "unannounced" {
						d.do(func() { d.Announced(d.w) })
					}
					d.run(apart)
					d.change(func(a *account) { a.id.Host = "https://two.test" })
					if d.document = &d.log[1].id; shows == "in the export" {
						d.nextEntry()
					}
					d.do(func() { d.Announced(d.w) })
					d.answer(false)
					d.do(func() { d.Decided(d.w, denial, ByHost) })
					require.True(t, d.Loaded())
				})
			}
		}
	}
}

func TestAChangeThatHasShownHoldsNoPurge(t *testing.T) {
	for _, exportFirst := range []bool{false, true} {
		d := followedRig(t)
		if d.change(d.rotate); exportFirst {
			d.catchUp()
		}
		for range 2 { // The stream repeats the event.
			d.do(func() { d.AnnouncedOn(d.w, d.log[1].at) })
			d.run(time.Second)
		}
		d.do(func() { d.Decided(d.w, denial, ByHost) })
		require.False(t, d.Loaded())
	}
}

func TestAHandleThatADocumentShowedFirstDoesNotGoBack(t *testing.T) {
	for changes := 1; changes <= 2; changes++ {
		d := followedRig(t)
		var event []byte
		for i := range changes {
			event = d.change(func(a *account) { a.id.Handle = fmt.Sprint(i, ".test") })[0]
		}
		d.deliver(event)
		d.run(2 * time.Second)
		d.catchUp()
		d.document = &d.log[0].id
		d.deliver(event)
		d.run(10 * time.Second)
		require.Equal(t, d.truth.id, d.held())
	}
}

func TestALateDocumentUndoesNoChangeOfHandle(t *testing.T) {
	for _, handles := range [][2]string{{"", "new.test"}, {"old.test", ""}, {"old.test", "new.test"}} {
		for _, first := range []string{"the export", "a document", "the export, while the account is deleted"} {
			t.Run(fmt.Sprint(handles, " ", first), func(t *testing.T) {
				d := newDirectoryRig(t, true)
				d.truth.id.Handle, d.log[0].id.Handle = handles[0], handles[0]
				d.catchUp()
				d.sweep(10)
				deleted := strings.HasSuffix(first, "deleted")
				if deleted {
					d.deliver(d.setStatus(Deleted))
					d.run(time.Minute)
					d.do(func() { d.Forget(d.w, true) })
					require.True(t, d.Gone())
				}
				event := d.change(func(a *account) { a.id.Handle = handles[1] })[0]
				if first == "a document" {
					d.deliver(event)
					d.run(2 * time.Second)
				}
				d.catchUp()
				d.document = &d.log[0].id
				if deleted {
					d.do(func() { d.Forget(d.w, true) })
					d.deliver(d.setStatus(""))
					d.run(time.Second)
					d.do(func() { d.Forget(d.w, true) })
				} else {
					d.deliver(event)
				}
				d.run(10 * time.Second)
				require.True(t, d.Handle == handles[1] || deleted && d.Handle == "", "it is %q", d.Handle)
				d.document = nil
				d.run(15 * time.Second)
				require.Equal(t, handles[1], d.Handle, "the document has caught up")
				d.run(6 * time.Minute)
				require.Equal(t, d.truth.id, d.held())

				d.run(maxLag)
				d.deliver(d.change(func(a *account) { a.id.Handle = handles[0] })[0])
				d.run(time.Second)
				d.catchUp()
				d.run(time.Second)
				require.Equal(t, d.truth.id, d.held(), "an entry brings the first one back at once")
				d.run(2 * maxLag)
				lookups := d.lookups
				d.run(time.Hour)
				require.Equal(t, lookups, d.lookups)
			})
		}
	}
}

func TestWithoutLogsAQuietAccountReturnsFromATombstone(t *testing.T) {
	d := newDirectoryRig(t, false)
	d.logUpTo = noLog
	d.sweep(10)
	id := d.truth.id
	for _, next := range []Identity{{Gone: true}, id} {
		d.deliver(d.change(func(a *account) { a.id = next })[0])
		d.run(5 * time.Second)
	}
	d.run(10 * time.Minute)
	d.inStep()
}

func TestAnUndatedChangeDoesNotLetAFormerHostPurge(t *testing.T) {
	d := newDirectoryRig(t, false)
	d.logUpTo = noLog
	d.sweep(10)
	d.change(d.rotate)
	d.document = new(d.truth.id)
	d.change(func(a *account) { a.id.Host = "https://two.test" })
	d.do(func() { d.Announced(d.w) })
	d.answer(false)
	d.do(func() { d.Decided(d.w, denial, ByHost) })
	require.True(t, d.Loaded())
}

func TestAChosenRepoIgnoresAChangeThatWasUndoneBeforeItsFirstLookup(t *testing.T) {
	d := newDirectoryRig(t, false)
	d.change(d.rotate)
	d.pass(100 * time.Second)
	d.change(d.rotateTo(d.log[0].signer))
	d.w.Chosen = true
	d.do(func() { d.Track(d.w) })
	d.run(10 * time.Second)
	d.document = &d.log[1].id
	d.do(func() { d.Announced(d.w) })
	d.run(10 * time.Second)
	require.NotEqual(t, d.log[1].id.Key, d.Key)
	d.document = nil
	d.run(10 * time.Minute)
	d.inStep()
}

// The former host has the old key, and goes on signing with it.
func TestAnExportThatWasNotSearchedDoesNotClearAFormerHost(t *testing.T) {
	for _, legacy := range []bool{false, true} {
		d := followedRig(t)
		d.steal(func(id *Identity) { id.Host = "https://two.test" })
		d.catchUp()
		d.run(time.Hour)
		d.frames(1)
		if legacy {
			d.fromFormat2()
		}
		d.document = &d.log[0].id
		d.exports = func(Operation) ExportWord { return ExportUnknown }
		d.do(d.refresh)
		require.Equal(t, d.log[1].id, d.held())
	}
}
