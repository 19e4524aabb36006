package actor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// robAndRestore has a thief commit at some host. Then the first document is back, with nothing to date it, and the owner does not post.
func (d *directoryRig) robAndRestore(host string, after time.Duration) (loot []byte) {
	owner, id, versions := d.truth.repo, d.truth.id, len(d.truth.versions)
	d.truth.repo = d.steal(func(id *Identity) { id.Host = host })
	d.truth.id = *d.document
	d.catchUp()
	d.announce()
	d.deliver(d.frames(1)...)
	d.run(after)
	d.inStep()
	loot = d.truth.repo.Commit(verifytest.Put("app.test.note/stolen", map[string]any{})).Frame(1)
	d.truth.repo, d.truth.id, d.truth.versions = owner, id, d.truth.versions[:versions]
	d.remove()
	return loot
}

func loadedWebRig(t *testing.T) *directoryRig {
	d := newDirectoryRig(t, false)
	d.becomeWeb()
	d.sweep(10)
	return d
}

func TestAThiefSignsNothingOnceTheFirstDocumentIsBack(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *directoryRig{"did:web": loadedWebRig, "removed": followedRig, "removed, chosen": chosenRig} {
		for _, host := range []string{"https://one.test", "https://thief.test"} {
			for _, after := range []time.Duration{16 * time.Second, 2 * time.Hour} {
				t.Run(fmt.Sprint(name, " ", host, " ", after), func(t *testing.T) {
					d := start(t)
					loot := d.robAndRestore(host, after)
					stolen := d.Rev
					d.announce()
					for _, minutes := range []int{9, 120} {
						d.sweep(minutes)
						d.deliver(loot)
						d.run(time.Minute)
						require.Equal(t, stolen, d.Rev)
						require.False(t, d.Served())
					}
					d.truth.repo.SetRev(stolen)
					d.deliver(d.frames(1)...)
					d.sweep(10)
					d.inStep()
				})
			}
		}
	}
}

func TestADIDWebsThiefSignsNothingWhateverTheOwnersHostSays(t *testing.T) {
	for name, edit := range map[string]func(*Identity){
		"it refuses":                func(id *Identity) { id.Host = "https://closed.test" },
		"it signs with another key": func(*Identity) {},
	} {
		t.Run(name, func(t *testing.T) {
			d := loadedWebRig(t)
			d.change(d.rotateQuietly)
			d.sweep(10)
			loot := d.robAndRestore("https://thief.test", time.Minute)
			d.document = new(d.truth.id)
			edit(d.document)
			d.announce()
			d.run(9 * time.Minute)
			d.deliver(loot)
			d.run(time.Minute)
			require.False(t, d.HasKey(d.w))
			require.False(t, d.Served())

			d.document = nil
			d.truth.repo.RotateTo(verifytest.NewRepo(verifytest.DID(100 + 1))) // rotateQuietly gave the document its key.
			d.truth.repo.SetRev(d.Rev)
			d.deliver(d.frames(1)...)
			d.sweep(10)
			d.inStep()
		})
	}
}

func TestADIDWebIsReadAgainAlthoughNoHostListsIt(t *testing.T) {
	d := loadedWebRig(t)
	loot := d.robAndRestore("https://thief.test", time.Minute)
	stolen := d.Rev
	d.run(15 * time.Minute)
	d.deliver(loot)
	d.run(time.Minute)
	require.Equal(t, stolen, d.Rev)
}

// The former host has yet to close its copy, or has done so.
func TestAnAccountThatAStaleDocumentHasHiddenReturns(t *testing.T) {
	for _, closed := range []bool{false, true} {
		for _, commits := range []int{0, 2} {
			d := loadedWebRig(t)
			left := d.truth.head().head
			d.deliver(d.change(func(a *account) { a.id.Host = "https://two.test"; d.rotate(a) })...)
			d.deliver(d.frames(1)...)
			d.sweep(1)
			if d.document = &d.log[0].id; !closed {
				d.elsewhere = &left
			}
			d.sweep(120)
			require.Equal(t, d.log[1].id, d.held())
			d.deliver(d.frames(commits)...)
			d.document = nil
			d.sweep(6)
			d.inStep()
		}
	}
}

func TestOneStaleReadOfADIDWebHidesItOnlyUntilTheNext(t *testing.T) {
	d := loadedWebRig(t)
	left := d.truth.head().head
	d.deliver(d.change(func(a *account) { a.id.Host = "https://two.test"; d.rotate(a) })...)
	d.deliver(d.frames(1)...)
	d.sweep(10)
	d.document, d.elsewhere = &d.log[0].id, &left
	d.do(func() { d.askForLookup(d.w, 0) })
	d.pass(time.Second)
	d.answer(false)
	require.Equal(t, Desynchronized, d.Status)
	d.document = nil
	d.run(10 * time.Second)
	d.inStep()
}

// failLookups lets time go by while no lookup gets an answer.
func (d *directoryRig) failLookups(seconds int) {
	for range seconds {
		d.answer(true)
		d.pass(time.Second)
	}
}

func TestADIDWebsCommitsWaitWhileItsKeyIsOldAndItsSiteIsDown(t *testing.T) {
	d := loadedWebRig(t)
	held := d.Rev
	d.pass(20 * time.Minute)
	d.deliver(d.frames(1)...)
	d.failLookups(1800)
	d.failOver()
	d.failLookups(1800)
	require.Equal(t, held, d.Rev)
	require.Equal(t, PhaseCatchingUp, d.Phase())
	require.Contains(t, d.Problem, "could not be looked up")
	d.run(time.Minute)
	d.inStep()
}

func TestASiteThatIsDownEndsNoOtherWait(t *testing.T) {
	for name, warn := range map[string]func(*directoryRig, []byte){
		"an event before the commit": func(d *directoryRig, loot []byte) { d.announce(); d.deliver(loot) },
		"an event after it":          func(d *directoryRig, loot []byte) { d.deliver(loot); d.announce() },
		"the site answered once":     func(d *directoryRig, loot []byte) { d.deliver(loot); d.answer(false) },
	} {
		t.Run(name, func(t *testing.T) {
			d := loadedWebRig(t)
			loot := d.robAndRestore("https://thief.test", time.Minute)
			stolen := d.Rev
			d.pass(20 * time.Minute)
			warn(d, loot)
			d.failLookups(3600)
			require.Equal(t, stolen, d.Rev)
			require.False(t, d.HasKey(d.w))
		})
	}
}
