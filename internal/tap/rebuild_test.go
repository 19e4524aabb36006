package tap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

func (r *rig) deleteAndReturn() {
	r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 4, Rev: 4, Status: "deleted"})
	r.append(0, app.Change{Kind: app.Snapshot, DID: alice, Rev: 5}, put(r.t, atp.Create, "a.b.c/back", map[string]any{}))
	require.Len(r.t, r.drain(), 3)
}

func TestASecondSlowClientBringsBackNoDeletionThatTheSavedPositionHasPassed(t *testing.T) {
	r := newRig(t, 1)
	slow, _ := r.overtake()
	r.queue.ack([]uint64{slow.ID})
	r.queue.sweep(r.now)
	require.Len(t, r.drain(), 1)
	r.queue.sweep(r.now)
	r.deleteAndReturn()
	saved, _ := r.queue.sweep(r.now)
	require.Equal(t, r.ends, saved)

	r.appendRecords(app.Commit, alice, 6, 1)
	r.appendRecords(app.Commit, alice, 7, 1)
	r.read(0, 1<<30)
	slow = r.take(new(client))[0]
	r.queue.sweep(r.now.Add(time.Second))
	all := r.drain()
	require.Len(t, all, 2)
	r.queue.ack([]uint64{slow.ID})
	r.queue.sweep(r.now)
	require.Equal(t, all[1:], r.drain())
}

func TestALostAckHoldsTheSavedPositionForOnlyPartOfAShortLog(t *testing.T) {
	r := newRig(t, 1)
	r.queue.fitLog(time.Minute)
	slow, _ := r.overtake()
	r.deleteAndReturn()
	saved, _ := r.queue.sweep(r.now)
	require.Less(t, saved[0], r.ends[0])
	r.now = r.now.Add(16 * time.Second)
	saved, _ = r.queue.sweep(r.now)
	require.Equal(t, r.ends, saved)

	r.queue.ack([]uint64{slow.ID})
	r.queue.sweep(r.now)
	repeated := r.drain()
	require.Len(t, repeated, 2, "the deletion is left out, since a restart could no longer mend it")
}
