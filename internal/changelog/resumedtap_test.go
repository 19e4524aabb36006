package changelog_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// resumedTap has an account without a copy, which has had some load numbers.
func resumedTap(t *testing.T, everyLoad bool, loads int) (*mirror, string) {
	m, did := mirrorOfOne(t)
	for range loads {
		m.setUnloaded(did, "")
		m.Change(app.Snapshot, did, numbered(0, 2, 1))
		purge(m.Shard, did, actor.Deleted)
	}
	m.say(did, actor.Deactivated)
	m.Change(app.Snapshot, bob, numbered(0, 2, 1))
	k := newTap(t, m.Shard)
	k.readToEnd()
	k.ack()
	m.restore(m.backup())
	m.say(did, actor.Takendown)
	m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
	m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.SetEveryLoad(u, "keeper", everyLoad) })
	return m, did
}

// readSlots reads to the end, and returns the slot from which each item's ids are made.
func (k *keeper) readSlots() (slots []uint64) {
	for more := true; more; more = k.read() {
		page, err := k.shard.Read(k.req)
		require.NoError(k.t, err)
		for _, item := range page.Items {
			slots = append(slots, item.Slot+item.Shift)
		}
	}
	return slots
}

func TestAnAccountsReturnMovesNoIDOfAResumedTap(t *testing.T) {
	for _, everyLoad := range []bool{false, true} {
		m, did := resumedTap(t, everyLoad, 0)
		first := newTap(t, m.Shard)
		used := first.readSlots()
		require.Contains(t, first.log, "status "+did)
		m.setUnloaded(did, "")
		m.Change(app.Snapshot, did, numbered(0, 2, 1))
		again := newTap(t, m.Shard)
		if !everyLoad {
			require.Greater(t, again.req.From.Slot+again.req.Consumer.SlotShift, first.req.From.Slot+first.req.Consumer.SlotShift)
			require.Greater(t, slices.Min(again.readSlots()), slices.Max(used), "all ids are new")
			require.Subset(t, again.log, first.log)
			again.requireExact(did, bob)
			continue
		}
		require.Equal(t, used, again.readSlots()[:len(used)])
		again.requireExact(did, bob)
		require.Equal(t, first.req.Consumer.SlotShift, again.req.Consumer.SlotShift)
		require.Equal(t, first.log, again.log[:len(first.log)])
	}
}

// Version 5 gave an account one turn, and its ids must not move.
func TestATapThatWasResumedBeforeTheRaiseKeepsTheTurnsOfVersion5(t *testing.T) {
	m, did := resumedTap(t, false, 2)
	k, turns := newTap(t, m.Shard), 0
	k.readToEnd()
	for _, line := range k.log[1:] { // after the takedown
		if line == "status "+did {
			turns++
		}
	}
	require.Equal(t, 1, turns, k.log)
}

func TestASecondReadingGivesTapNoOtherHandleInTheSameSlot(t *testing.T) {
	m, did := mirrorOfOne(t)
	claim := func(handle string) { m.Edit(did, func(_ changelog.Update, s *actor.State) { s.Handle = handle }) }
	claim("old.test")
	m.Change(app.Snapshot, did, numbered(0, 1, 1))
	newTap(t, m.Shard).readToEnd()
	claim("new.test")
	m.Change(app.Identity, did, nil)

	var handles []string
	for req, done := newTap(t, m.Shard).req, false; !done; {
		page, err := m.Read(req)
		require.NoError(t, err)
		for _, item := range page.Items {
			part, err := changelog.DecodePart(item.Data)
			require.NoError(t, err)
			handles = append(handles, part.Handle)
		}
		req.From, req.Path, done = page.Next, page.Path, page.AtEnd
	}
	require.Equal(t, []string{"", "new.test"}, handles)
}
