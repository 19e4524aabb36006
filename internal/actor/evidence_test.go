package actor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// operation is one state of the DID, with a copy of the repo as its key last signed it.
type operation struct {
	id     Identity
	at     Time
	signer *verifytest.Repo
}

// directoryRig adds a directory whose export and documents lag, each in its own way.
type directoryRig struct {
	*rig
	log       []operation
	exported  int  // entries delivered
	unread    int  // of those, the oldest, which are still to come backwards
	follows   bool // there is an export
	quiet     bool // nobody else makes an operation
	strangers int
	removed   int
	nullified map[int]bool

	// What the evidence so far proves: the log has reached this operation, and these keys were in it.
	proven int
	placed map[verify.Key]bool
}

func newDirectoryRig(t *testing.T, follows bool) *directoryRig {
	d := &directoryRig{rig: newRig(t), follows: follows, placed: map[verify.Key]bool{}, nullified: map[int]bool{}}
	d.log = []operation{{d.truth.id, d.w.Now, d.truth.repo.Clone()}}
	d.logUpTo = d.auditLog
	d.exports = func(op Operation) ExportWord {
		if !d.follows {
			return ExportUnknown
		}
		return d.search(d.log[:d.exported], op)
	}
	d.onAnswer = func(id Identity) {
		// A document proves only the first operation with its key. Without a log, one with a key
		// that has never been seen cannot be told from the newest, whatever earlier documents showed.
		if first := slices.IndexFunc(d.log, func(op operation) bool { return op.id.Key == id.Key }); !d.placed[id.Key] {
			if d.placed[id.Key] = true; d.isWeb() || first > d.proven {
				d.proven = first
			}
		}
	}
	return d
}

// auditLog ends at the operation that gave a document. If none did, it is whole.
func (d *directoryRig) auditLog(id Identity) (log []Operation, failed bool) {
	if d.isWeb() || id == (Identity{}) {
		return nil, false
	}
	end := len(d.log)
	for i := range d.log {
		if log = append(log, Operation{d.log[i].id, d.log[i].at, d.nullified[i]}); d.document == &d.log[i].id {
			return log, false
		} else if d.log[i].id == id {
			end = i + 1
		}
	}
	return log[:end], false
}

// search is identity.Resolver.Exports.
func (d *directoryRig) search(export []operation, sought Operation) ExportWord {
	if slices.ContainsFunc(export, func(op operation) bool { return op.at == sought.Made }) {
		return ExportHas
	} else if d.quiet || len(export) < len(d.log) {
		return ExportEnds
	}
	return ExportLacks
}

func (d *directoryRig) becomeWeb() {
	d.DID = "did:web:one.test"
	d.truth.repo, d.truth.versions = verifytest.NewRepo(d.DID), nil
	d.truth.id.Key = d.truth.repo.Key()
	d.truth.commit()
	d.log[0] = operation{d.truth.id, d.w.Now, d.truth.repo.Clone()}
}

// followedRig returns one that is in step, and has read the export to its end.
func followedRig(t *testing.T) *directoryRig {
	d := newDirectoryRig(t, true)
	d.catchUp()
	d.sweep(10)
	d.inStep()
	d.changes = nil
	return d
}

// change logs an operation, and returns its events.
func (d *directoryRig) change(edit func(a *account)) [][]byte {
	a := d.truth
	d.log[len(d.log)-1].signer = a.repo.Clone()
	edit(a)
	d.w.Now++ // No two operations of a DID have one date.
	d.log = append(d.log, operation{a.id, d.w.Now, a.repo.Clone()})
	return [][]byte{a.repo.IdentityFrame(1, ""), a.repo.SyncFrame(1)}
}

func (d *directoryRig) rotateTo(signer *verifytest.Repo) func(*account) {
	return func(a *account) {
		a.repo.RotateTo(signer)
		a.id.Key = a.repo.Key()
		a.note()
	}
}

func (d *directoryRig) rotate(a *account) {
	d.strangers++
	d.rotateTo(verifytest.NewRepo(verifytest.DID(100 + d.strangers)))(a)
}

func (d *directoryRig) nextEntry() {
	if i := d.exported; d.follows && i < len(d.log) {
		d.exported++
		d.proven, d.placed[d.log[i].id.Key] = max(d.proven, i), true
		d.do(func() {
			d.Exported(d.w, Entry{Identity: d.log[i].id, Seq: int64(i + 1 + d.removed), Made: d.log[i].at})
		})
	}
}

// split has the log read from here on, and what it has so far backwards.
func (d *directoryRig) split() {
	d.exported, d.unread, d.w.DirectoryPartial = len(d.log), len(d.log), true
}

func (d *directoryRig) earlierEntry() {
	if d.unread > 0 && d.w.DirectoryRead {
		d.unread--
		i := d.unread
		d.proven, d.placed[d.log[i].id.Key] = max(d.proven, i), true
		d.do(func() { d.Exported(d.w, Entry{Identity: d.log[i].id, Seq: int64(i + 1), Made: d.log[i].at}) })
		d.w.DirectoryPartial = i > 0
	}
}

func (d *directoryRig) catchUp() {
	for d.follows && d.exported < len(d.log) {
		d.nextEntry()
	}
	if d.follows {
		d.readExport()
	}
}

func (d *directoryRig) seenRetired(key verify.Key) bool {
	return d.placed[key] && !slices.ContainsFunc(d.log[d.proven:], func(op operation) bool { return op.id.Key == key })
}

// forgery follows the last revision that an operation's key signed.
func (d *directoryRig) forgery(op int) []byte {
	return d.log[op].signer.Clone().Commit(verifytest.Put("app.test.note/stolen", map[string]any{})).Frame(1)
}

// At no step may a key be in use that the evidence has shown to be retired. Once the
// directory has caught up, the repo is in step under its newest identity within ten minutes.
func TestARetiredKeySignsNothingInAnyOrderOfEvidence(t *testing.T) {
	for _, mode := range []string{"followed", "first reading", "newest first", "old format", "chosen", "did:web"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*seeds) / 2 {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { interleave(t, mode, rand.New(rand.NewPCG(seed, 1))) })
			}
		})
	}
}

func interleave(t *testing.T, mode string, rng *rand.Rand) {
	d := newDirectoryRig(t, mode != "chosen" && mode != "did:web")
	switch mode {
	case "followed":
		d.catchUp()
	case "chosen":
		d.do(func() { d.Track(d.w) })
		d.w.Chosen = true
	case "did:web":
		d.becomeWeb()
	}
	if rng.IntN(3) > 0 {
		d.sweep(1 + 9*rng.IntN(2))
	}
	a, start := d.truth, d.w.Now
	var stream [][]byte
	change := func(edit func(*account)) func() {
		return func() {
			if len(d.log) < 7 && !a.id.Gone {
				stream = append(stream, d.change(edit)...)
			}
		}
	}
	if mode == "newest first" {
		for range rng.IntN(4) {
			change(d.rotate)()
		}
		d.split()
	}
	stolen, logs := map[verify.Key]bool{}, d.logUpTo
	moves := []struct {
		weight int
		do     func()
	}{
		{3, change(d.rotate)},
		{2, change(func(a *account) { a.id.Host = fmt.Sprintf("https://%d.test", rng.IntN(3)); d.rotate(a) })},
		{1, change(func(a *account) { a.id.Host = fmt.Sprintf("https://%d.test", rng.IntN(3)); a.rotateInPlace() })},
		{1, change(func(a *account) { a.id.Handle = []string{"", "h1.test", "h2.test"}[rng.IntN(3)]; a.rotateInPlace() })},
		{2, func() {
			// An owner takes no key back that a thief is using.
			if op := d.log[rng.IntN(len(d.log))]; !stolen[op.id.Key] && !op.id.Gone {
				change(d.rotateTo(op.signer))()
			}
		}},
		{1, func() {
			// A tombstone, and the recovery that nullifies it.
			if id := a.id; len(d.log) < 6 {
				d.change(func(a *account) { a.id = Identity{Gone: true} })
				stream = append(stream, d.change(func(a *account) { a.id = id })...)
			}
		}},
		{6, func() { stream = append(stream, d.frames(1)...) }},
		{14, func() {
			if len(stream) > 0 {
				if rng.IntN(8) > 0 {
					d.deliver(stream[0])
				}
				stream = stream[1:]
			}
		}},
		{8, func() {
			if i := rng.IntN(len(d.log)); !d.log[i].id.Gone && d.seenRetired(d.log[i].id.Key) {
				stolen[d.log[i].id.Key] = true
				d.deliver(d.forgery(i))
			}
		}},
		{6, d.nextEntry},
		{1, func() {
			if mode != "old format" {
				d.catchUp()
			}
		}},
		{1, func() { d.exportUp = d.w.DirectoryRead && rng.IntN(2) == 0 }},
		{12, func() {
			// Each lookup may meet another replica, up to a minute behind.
			oldest := max(0, slices.IndexFunc(d.log, func(op operation) bool { return op.at.Add(time.Minute) > d.w.Now })-1)
			if d.log[len(d.log)-1].at.Add(time.Minute) <= d.w.Now {
				oldest = len(d.log) - 1
			}
			d.document = &d.log[oldest+rng.IntN(len(d.log)-oldest)].id
		}},
		{2, func() {
			if d.logUpTo = logs; rng.IntN(3) == 0 {
				d.logUpTo = failingLog
			}
		}},
		{12, func() { d.answer(rng.IntN(8) == 0) }},
		{8, func() { d.begin() }},
		{8, func() { d.end(rng.IntN(8) == 0) }},
		{10, func() { d.pass(time.Duration(rng.ExpFloat64() * float64(3*time.Second))) }},
		{2, d.list},
		{1, func() { d.failOver(); d.exportUp = false }},
	}
	var deck []func()
	if d.unread > 0 {
		deck = slices.Repeat([]func(){d.earlierEntry, d.earlierEntry, d.catchUp}, 3)
	}
	for _, m := range moves {
		deck = append(deck, slices.Repeat([]func(){m.do}, m.weight)...)
	}
	for steps := 20 + rng.IntN(200); steps > 0 && d.w.Now < start.Add(maxLag); steps-- {
		deck[rng.IntN(len(deck))]()
		require.False(t, d.HasKey(d.w) && d.Key != "" && d.seenRetired(d.Key), "a retired key is in use: %+v", d.State)
	}

	d.document, d.logUpTo = nil, logs
	d.answer(false)
	d.end(false)
	for range d.log {
		d.nextEntry()
	}
	if mode != "old format" {
		d.catchUp()
	}
	for range d.log {
		d.earlierEntry()
	}
	d.deliver(a.repo.IdentityFrame(1, ""), d.setStatus(""))
	d.deliver(d.frames(1)...)
	d.sweep(10)
	d.inStep()
	require.Equal(t, a.id, d.held())
	lookups := d.lookups
	d.sweep(30)
	require.True(t, d.isWeb() || d.lookups <= lookups+1 || d.w.Chosen && d.lookups <= lookups+3, "it is looked up for ever")
}

// rotateInPlace makes the new revision that a #sync tells of, under the same key.
func (a *account) rotateInPlace() {
	a.repo.RotateTo(a.repo)
	a.note()
}

func TestAStaleDocumentDoesNotUndoTheExport(t *testing.T) {
	d := followedRig(t)
	d.document = &d.log[0].id
	events := d.change(d.rotate)
	d.deliver(events[0])
	d.run(time.Second)
	d.catchUp()
	for range 10 {
		d.deliver(events[0], d.forgery(0))
		d.run(time.Hour)
	}
	d.deliver(events[1])
	d.run(time.Second)
	d.told("identity", "commit 1")
}

func TestWithoutAnExportCommitsAfterAnAnnouncementNeedAFreshDocument(t *testing.T) {
	for _, lag := range []time.Duration{time.Second, 6 * time.Second, 50 * time.Second, 4 * time.Minute} {
		d := newDirectoryRig(t, false)
		d.sweep(10)
		d.changes, d.document = nil, &d.log[0].id
		d.deliver(d.change(d.rotate)[0])
		d.run(lag)
		d.document = nil
		d.run(lookupSpacing + time.Millisecond)
		d.deliver(d.forgery(0))
		d.run(time.Hour)
		d.told("identity")
	}
}

func TestTheNewKeysFirstCommitsAreKeptUntilTheKeyShows(t *testing.T) {
	d := followedRig(t)
	fetches := d.fetches
	d.document = &d.log[0].id
	d.deliver(append(d.change(d.rotate), d.frames(1)...)...)
	d.run(time.Second)
	d.catchUp()
	d.told("identity", "commit 1", "commit 2")
	require.Equal(t, fetches, d.fetches)
}

func TestARevisionThatOnlyARetiredKeyVouchedForIsForgotten(t *testing.T) {
	d := followedRig(t)
	d.change(d.rotate)
	thief := d.log[0].signer
	thief.SetRev(d.Rev + 1<<30)
	thief.Commit()
	d.deliver(d.forgery(0))
	require.True(t, d.Behind)
	d.catchUp()
	d.run(time.Minute)
	d.inStep()
}

func TestWhileOlderEntriesAreUnreadADocumentsKeyWaitsForTheExport(t *testing.T) {
	for i := range 4 {
		d, stale, logged := newDirectoryRig(t, true), i%2 == 0, i < 2
		if !logged {
			d.logUpTo = noLog
		}
		events := d.change(d.rotate)
		d.split()
		d.catchUp()
		d.earlierEntry()
		d.sweep(1)
		require.Zero(t, d.lookups)
		d.changes = nil
		if stale {
			d.document = &d.log[0].id
		} else {
			events = d.change(d.rotate)
		}
		d.deliver(events[0], d.forgery(0))
		d.run(time.Second)
		require.Equal(t, logged || !stale, d.HasKey(d.w), "only a log or the host can place a document so soon")
		require.NotEqual(t, d.log[0].id.Key, d.Key)
		d.document = nil
		d.catchUp()
		d.earlierEntry()
		d.deliver(events[1])
		d.run(5 * time.Second)
		d.inStep()
	}
}

func TestARotationSoonAfterALookupDoesNotWaitForOlderEntries(t *testing.T) {
	d := newDirectoryRig(t, true)
	d.split()
	d.catchUp()
	d.list()
	d.run(10 * time.Second)
	d.inStep()
	d.deliver(d.change(d.rotate)...)
	d.catchUp()
	d.run(5 * time.Second)
	d.inStep()
}

func TestARecoveredTombstoneInTheExportPurgesNothing(t *testing.T) {
	d := followedRig(t)
	id := d.truth.id
	d.change(func(a *account) { a.id = Identity{Gone: true} })
	d.change(func(a *account) { a.id = id })
	d.catchUp()
	d.sweep(1)
	d.told()
	d.inStep()
}

// Format 1 has no marks, and no DirectorySeq for an entry that agreed with a lookup.
func TestAStateOfFormat1IsOrderedByItsNextEntry(t *testing.T) {
	d := followedRig(t)
	d.Origin, d.DirectorySeq, d.OperatedAt, d.ChangedAt = FromDocument, 0, 0, 0
	d.document = &d.log[0].id
	events := d.change(d.rotate)
	d.catchUp()
	d.deliver(events[0], d.forgery(0), events[1])
	d.run(time.Minute)
	d.told("identity", "commit 1")
}

func TestARepoThatIsListedElsewhereDoesNotWaitForItsOldHost(t *testing.T) {
	g := newRig(t)
	g.list()
	g.truth.id.Host = "https://two.test"
	g.list()
	g.answer(false)
	require.Equal(t, "https://two.test", g.Host)
}

func TestWithoutSinceTheTreeIsTheLink(t *testing.T) {
	g := loadedRig(t)
	var frames [][]byte
	for range 4 {
		c := g.truth.commit()
		c.Since = 0
		frames = append(frames, c.Frame(1))
	}
	g.deliver(frames[0], frames[2], frames[3])
	g.told("commit 1")
	require.True(t, g.Behind)
	g.deliver(frames[1])
	g.run(time.Minute)
	g.told("commit 2", "commit 3", "commit 4")
	require.Zero(t, g.fetches)

	unloaded := newRig(t)
	unloaded.deliver(frames[3])
	require.Zero(t, unloaded.Inbox, "it was taken for the repo's first commit")
}
