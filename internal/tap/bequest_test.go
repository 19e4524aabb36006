package tap

import (
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// overtakeByMuch has more overtake a slow client than a bequest holds.
func (r *rig) overtakeByMuch() (slow wireEvent) {
	slow, _ = r.overtake()
	record := map[string]any{"pad": strings.Repeat("x", bequestBytes/2)}
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 4, Rev: 5}, put(r.t, atp.Create, "a.b.c/5", record))
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 5, Rev: 6}, put(r.t, atp.Create, "a.b.c/6", record))
	require.Len(r.t, r.drain(), 2)
	return slow
}

func TestABequestOfOneRepoIsBounded(t *testing.T) {
	r := newRig(t, 1)
	r.overtakeByMuch()
	sent, err := cbor.Marshal(r.queue.bequest())
	require.NoError(t, err)
	require.LessOrEqual(t, len(sent), bequestBytes)
}

func TestALargeRepeatOutlastsAMoveOfTheHub(t *testing.T) {
	r := newRig(t, 1)
	slow := r.overtakeByMuch()
	b := r.queue.bequest()
	r.restart(r.ends)
	r.queue.inheritDoubts(b.doubts(0, store.Connection{}, 0, r.now))
	r.queue.ack([]uint64{slow.ID})
	r.queue.sweep(r.now)
	repeated := r.drain()
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.NotEmpty(t, repeated) })
}

func TestALateAckThatComesBetweenTwoHubsCallsForARepeat(t *testing.T) {
	r, broken := newRig(t, 1), new(client)
	r.appendRecords(app.Commit, alice, 2, 1)
	r.appendRecords(app.Commit, alice, 3, 1)
	r.read(0, 1<<30)
	slow := r.take(broken)[0]
	r.queue.leave(broken)
	r.queue.sweep(r.now)
	all := r.drain()
	require.Len(t, all, 2)

	stopped := r.queue
	r.restart(r.ends)
	r.queue.ack([]uint64{slow.ID})
	r.queue.inheritDoubts(stopped.doubted(0))
	r.now = r.now.Add(2 * doubtFor)
	r.queue.sweep(r.now)
	r.queue.sweep(r.now)
	repeated := r.drain()
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, all[1:], repeated) })
}
