package tap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/handles"
)

// checking runs a story in virtual time. There, pass reads and acks for so long, and returns the handles that each account was sent with.
func (r *rig) checking(lookup handles.Lookup, story func(t *testing.T, pass func(time.Duration) map[string][]string)) {
	synctest.Test(r.t.(*testing.T), func(t *testing.T) {
		s, h := &Service{handles: newChecker(handles.Config{Lookup: lookup})}, &hub{queue: r.queue}
		defer s.handles.Close()
		r.t, r.renderers[0].handles, r.queue.now = t, s.handles, time.Now
		h.ctx, h.stop = context.WithCancelCause(t.Context())
		defer h.done.Wait()
		defer h.stop(nil)
		h.done.Go(func() { s.checkHandles(h) })
		story(t, func(d time.Duration) map[string][]string {
			told := map[string][]string{}
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(sweepEvery) {
				for _, e := range r.drain() {
					told[e.Identity.DID] = append(told[e.Identity.DID], e.Identity.Handle)
				}
				r.queue.sweep(time.Time{})
			}
			return told
		})
	})
}

func TestEveryHandleOfABackfillFollowsThoughDNSIsSlowAndFailsAtFirst(t *testing.T) {
	const repos = 3000
	r := newRig(t, 1)
	for i := range repos {
		handle := fmt.Sprintf("user%d.example.com", i)
		r.append(0, app.Change{Kind: []app.Kind{app.Snapshot, app.Identity}[i%2], DID: "did:web:" + handle, Rev: 1, Handle: handle})
	}
	var mended time.Time
	r.checking(func(_ context.Context, handle string) (string, error) {
		if time.Sleep(200 * time.Millisecond); time.Now().Before(mended) {
			return "", errors.New("no answer")
		}
		return "did:web:" + handle, nil
	}, func(t *testing.T, pass func(time.Duration) map[string][]string) {
		mended = time.Now().Add(2 * time.Second)
		told := pass(30 * time.Second)
		for i := range repos {
			handle := fmt.Sprintf("user%d.example.com", i)
			require.Equal(t, []string{handles.None, handle}[i%2:], told["did:web:"+handle])
		}
	})
}

func TestAHandleWithoutAnAnswerKeepsItsLastVerdictAndDoesNotHoldTheLog(t *testing.T) {
	const handle = "a.example.com"
	for wasVerified, want := range map[bool][]string{true: {handle, handles.None}, false: {handles.None, handle}} {
		r := newRig(t, 1)
		checker := newChecker(handles.Config{Lookup: func(context.Context, string) (string, error) { return alice, nil }})
		if r.renderers[0].handles = checker; wasVerified {
			_, err := checker.Check(t.Context(), alice, handle)
			require.NoError(t, err)
		}
		for range 2 {
			r.append(0, app.Change{Kind: app.Identity, DID: alice, Since: 2, Rev: 2, Handle: handle})
			require.Empty(t, r.drain())
		}
		r.now = r.now.Add(checkPatience)
		r.queue.sweep(time.Time{})
		require.Equal(t, want[0], r.drain()[0].Identity.Handle)
		saved := r.saved()
		require.Equal(t, r.ends, saved)

		stopped, c := r.queue, r.claims[1]
		r.restart(saved)
		r.queue.inheritChecks(stopped)
		r.queue.decide(c, !wasVerified)
		require.Equal(t, want[1], r.drain()[0].Identity.Handle)
		require.Zero(t, r.queue.unacked+r.queue.windows[0].held)
	}
}

func TestAnUnchangedHandleWithoutAnAnswerIsNotCalledInvalid(t *testing.T) {
	const handle = "a.example.com"
	for _, changedBefore := range []bool{false, true} {
		r := newRig(t, 1)
		change := app.Change{Kind: app.Identity, DID: alice, Since: 2, Rev: 2, Active: true, Handle: handle}
		if changedBefore {
			r.append(0, change)
		}
		r.shard.Update(func(u changelog.Update, _ *changelog.Consumers) {
			change.Ops = slices.Values([]atp.Op{})
			draft, err := changelog.NewDraft(&change, nil)
			require.NoError(t, err)
			draft.SameHandle()
			draft.Append(u, new(actor.InLog))
		})
		r.append(0, app.Change{Kind: app.Identity, DID: "did:web:other.test"})
		require.Len(t, r.drain(), 1)
		r.now = r.now.Add(checkPatience)
		if r.queue.sweep(time.Time{}); changedBefore {
			require.Equal(t, handles.None, r.drain()[0].Identity.Handle)
		}
		require.Empty(t, r.drain())
		saved := r.saved()
		require.Equal(t, r.ends, saved)
		r.queue.decide(r.claims[len(r.claims)-1], true)
		require.Equal(t, handle, r.drain()[0].Identity.Handle)
		require.Zero(t, r.queue.unacked+r.queue.windows[0].held)
	}
}

func TestARunOfErasuresDoesNotProlongAHandlesHoldOnTheLog(t *testing.T) {
	r := newRig(t, 1)
	r.append(0, app.Change{Kind: app.Identity, DID: alice, Since: 2, Rev: 2, Handle: "a.example.com"})
	var saved []uint64
	for range 4 {
		r.drain()
		r.now = r.now.Add(checkPatience / 3)
		r.queue.sweep(time.Time{})
		r.drain()
		saved = r.saved()
		stopped := r.queue
		r.restart(saved)
		r.queue.inheritChecks(stopped)
	}
	require.Equal(t, r.ends, saved)
}

func TestTheNextHubKnowsThatAHandleWhichWasAnnouncedTwiceIsNew(t *testing.T) {
	r := newRig(t, 1)
	change := app.Change{Kind: app.Identity, DID: alice, Since: 2, Rev: 2, Active: true, Handle: "a.example.com", Ops: slices.Values([]atp.Op{})}
	r.append(0, change)
	r.append(0, app.Change{Kind: app.Identity, DID: "did:web:other.test"})
	r.shard.Update(func(u changelog.Update, _ *changelog.Consumers) {
		draft, err := changelog.NewDraft(&change, nil)
		require.NoError(t, err)
		draft.SameHandle()
		draft.Append(u, new(actor.InLog))
	})
	r.append(0, app.Change{Kind: app.Identity, DID: "did:web:other.test"})
	require.Len(t, r.drain(), 2)

	saved := r.saved()
	handled := r.queue.handled(0)
	r.restart(saved)
	r.handled[0] = handled
	require.False(t, slices.ContainsFunc(r.drain(), func(e wireEvent) bool { return e.Identity.DID == alice }))
	r.now = r.now.Add(checkPatience)
	r.queue.sweep(time.Time{})
	told := r.drain()
	require.Len(t, told, 1)
	require.Equal(t, "handle.invalid", told[0].Identity.Handle)
	saved = r.saved()
	require.Equal(t, r.ends, saved)
}

func TestMovesDoNotProlongAHandlesHoldOnTheLog(t *testing.T) {
	r := newMirror(t, true)
	r.shard.Edit(alice, func(_ changelog.Update, s *actor.State) { s.Handle = "a.example.com" })
	r.do(alice, "create a")
	for range 4 {
		r.move(r.saved())
		r.queue.checkPatience = 15 * time.Second
		r.after(0)
		r.after(8 * time.Second)
	}
	require.Greater(t, r.saved()[0], r.logs[0][0].Slot)
}
